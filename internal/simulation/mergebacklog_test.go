package simulation

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/knownbug"
)

// runSiteOutage disconnects the receiving site of a merged stream for 4.3 s, and runs its catch-up.
// If hasTakeover is set, a pause of src-a makes src-b the origin 2 s into that outage.
func runSiteOutage(t *testing.T, hasTakeover bool) *Network {
	t.Helper()
	network := startNetwork(t, newSquareTopology(nil), 1)
	request := newSquareRequest()
	request.Spec.RateMbps = 2
	submitRequest(t, network, request)
	waitUntilActive(t, network)
	network.Run(pairSettleTime)
	network.SetMaxGap(7 * time.Second)
	network.SetFailed("dst-a:r2", true)
	network.SetFailed("dst-b:r4", true)
	network.Run(2 * time.Second)
	network.SetPaused("src-a", hasTakeover)
	network.Run(300 * time.Millisecond)
	network.SetPaused("src-a", false)
	network.Run(2 * time.Second)
	network.SetFailed("dst-a:r2", false)
	network.SetFailed("dst-b:r4", false)
	network.Run(8 * time.Second)
	return network
}

func TestMergeKeepsTheBacklogOfADisconnectedSite(t *testing.T) {
	t.Parallel()
	checkPromises(t, runSiteOutage(t, false))
}

func TestMergeKeepsTheBacklogOfADisconnectedSiteAcrossATakeover(t *testing.T) {
	t.Parallel()
	var symptom error
	for _, violation := range runSiteOutage(t, true).Finish() {
		if strings.Contains(violation, "lost: feed@dst") {
			symptom = errors.New(violation)
		} else {
			t.Error(violation)
		}
	}
	knownbug.ExpectFailure(t, "merge-takeover-loses-a-backlog", symptom)
}
