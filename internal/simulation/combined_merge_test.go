package simulation

import "testing"

func TestLateContributionStaysWithItsBooking(t *testing.T) {
	for _, seed := range []uint64{21096, 21972} {
		runCombinedChannels(t, seed, (*process).runChannel)
	}
}
