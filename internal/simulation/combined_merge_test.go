package simulation

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/knownbug"
	"github.com/palomar-broadcast/treecast/internal/simulation/oracle"
)

func TestLateContributionStaysWithItsBooking(t *testing.T) {
	for seed, symptoms := range map[uint64][]string{
		21096: {"lost: g4:10007 lacks 10 messages of p1,", "lost: g2:10008 lacks 10 messages of p1,"},
		21972: {"forbidden: g4:10008 got p1#616 "},
	} {
		runCombinedChannels(t, seed, func(p *process) {
			p.markKnownBug = func(violations []oracle.Violation) (others []oracle.Violation) {
				var symptom error
				for _, violation := range violations {
					if text := violation.String(); slices.ContainsFunc(symptoms, func(prefix string) bool { return strings.HasPrefix(text, prefix) }) {
						symptom = errors.New(text)
					} else {
						others = append(others, violation)
					}
				}
				knownbug.TolerateFailure(t, "late-contribution-at-a-booking-handover", symptom)
				return others
			}
			p.runChannel()
		})
	}
}
