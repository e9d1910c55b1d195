package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// A late extension, or a postponed start, makes some nodes remove a booking's entry and install it again.
func TestStreamResumesAfterParentsReinstallItsEntry(t *testing.T) {
	t.Parallel()
	for _, nodeIDs := range []string{"in", "a1,a2,b1,b2", "in,a1,b1"} {
		for _, absence := range []time.Duration{20 * time.Millisecond, 3 * time.Second} {
			t.Run(nodeIDs+"/"+absence.String(), func(t *testing.T) {
				network := startTwoPaths(t, api.StreamSpec{RateMbps: 1}, 20)
				network.KillManager()
				network.Exempt("video")
				for id := range strings.SplitSeq(nodeIDs, ",") {
					node := network.getNode(id)
					node.install(node.readClock(), &nodeapi.Update{RemovedStreams: []uint32{network.getStream("video").number}})
				}
				network.Run(absence)
				for id := range strings.SplitSeq(nodeIDs, ",") {
					node := network.getNode(id)
					node.install(node.readClock(), new(network.State().BuildTable(id)))
				}
				network.Run(activationTime)
				network.Reinstate("video")
				network.Run(time.Second)
				network.Kill("a1")
				network.Run(time.Second)
				checkPromises(t, network)
			})
		}
	}
}
