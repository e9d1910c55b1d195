package simulation

import "testing"

func TestLateContributionStaysWithItsBooking(t *testing.T) {
	for seed, maxBreachCounts := range map[uint64]map[string]int{
		21096: {"^lost: g4:10007 lacks 10 messages of p1,": 1, "^lost: g2:10008 lacks 10 messages of p1,": 1},
		21972: {"^forbidden: g4:10008 got p1#616 ": 102},
	} {
		runCombinedChannels(t, seed, func(p *process) {
			p.expectViolations("late-contribution-at-a-booking-handover", maxBreachCounts)
			p.runChannel()
		})
	}
}
