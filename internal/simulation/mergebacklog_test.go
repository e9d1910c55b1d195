package simulation

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
)

// runSiteOutage disconnects the receiving site of a merged stream for 4.3 s, and runs its catch-up.
// If hasTakeover is set, a pause of src-a makes src-b the origin 2 s into that outage.
// hasPair selects a site with two gateways instead of one.
func runSiteOutage(t *testing.T, hasPair, hasTakeover bool) *Network {
	t.Helper()
	description, linkIDs := newSquareTopology(nil), []string{"dst-a:r2", "dst-b:r4"}
	request := newSquareRequest()
	request.Spec.RateMbps = 2
	if !hasPair {
		description.Sites = append(description.Sites, api.TopologyNode{ID: "edge"})
		for _, relayID := range []string{"r2", "r4"} {
			description.Links = append(description.Links, api.TopologyLink{A: "edge", B: relayID, CapacityMbps: 10, DelayMs: 1})
		}
		linkIDs = []string{"edge:r2", "edge:r4"}
		request.Spec.Receivers = []string{"edge"}
		request.Spec.Outputs = map[string]api.URLList{"edge": request.Spec.Outputs["dst"]}
	}
	network := startNetwork(t, description, 1)
	submitRequest(t, network, request)
	waitUntilActive(t, network)
	network.Run(pairSettleTime)
	network.SetMaxGap(7 * time.Second)
	for _, id := range linkIDs {
		network.SetFailed(id, true)
	}
	network.Run(2 * time.Second)
	network.SetPaused("src-a", hasTakeover)
	network.Run(300 * time.Millisecond)
	network.SetPaused("src-a", false)
	network.Run(2 * time.Second)
	for _, id := range linkIDs {
		network.SetFailed(id, false)
	}
	network.Run(8 * time.Second)
	return network
}

func TestMergeKeepsTheBacklogOfADisconnectedSite(t *testing.T) {
	t.Parallel()
	checkPromises(t, runSiteOutage(t, true, false))
	checkPromises(t, runSiteOutage(t, false, false))
}

func TestMergeKeepsTheBacklogOfADisconnectedSiteAcrossATakeover(t *testing.T) {
	t.Parallel()
	var symptom error
	for _, violation := range runSiteOutage(t, true, true).Finish() {
		if strings.Contains(violation, "lost: feed@dst") {
			symptom = errors.New(violation)
		} else {
			t.Error(violation)
		}
	}
	knownbug.ExpectFailure(t, "merge-takeover-loses-a-backlog", symptom)
}

func TestDisconnectedSiteGetsTheNewTermOfAMergeFromItsStart(t *testing.T) {
	const maxLostCount = 380 // 2 s before the takeover, at 2 Mbit/s
	for _, hasPair := range []bool{false, true} {
		t.Run(fmt.Sprint("hasPair=", hasPair), func(t *testing.T) {
			t.Parallel()
			for _, violation := range runSiteOutage(t, hasPair, true).Finish() {
				var actualIndex, expectedIndex int
				_, indexes, _ := strings.Cut(violation, " got message ")
				_, err := fmt.Sscanf(indexes, "%d, expected %d", &actualIndex, &expectedIndex)
				if err != nil || !strings.Contains(violation, "lost: ") || actualIndex-expectedIndex > maxLostCount {
					t.Errorf("%s; expected only a loss of at most %d messages", violation, maxLostCount)
				}
			}
		})
	}
}
