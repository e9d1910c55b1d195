package simulation

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// The stalls overlap and take links down, but no circuit has a fault, so a bypass would only add traffic (I14).
func TestStallingRelaysCauseNoBypass(t *testing.T) {
	t.Parallel()
	network := startSmallPeak(t)
	graph := network.State().Graph()
	random := rand.New(rand.NewPCG(1, 1))
	for _, stream := range network.State().ListStreams() {
		network.Exempt(stream.ID)
	}
	for range 80 {
		relay := topology.NodeIndex(random.IntN(graph.RelayCount()))
		stalled := []string{graph.NodeID(relay), graph.NodeID(topology.NodeIndex(random.IntN(graph.NodeCount())))}
		for _, id := range stalled {
			network.SetPaused(id, true)
		}
		network.Run(time.Duration(90+random.IntN(160)) * time.Millisecond)
		for _, id := range stalled {
			network.SetPaused(id, false)
		}
		network.Run(time.Duration(random.IntN(20)) * time.Millisecond)
		for _, stream := range network.State().ListStreams() {
			// Until a stall ends, nothing tells it from a failure, so receivers that it cuts off may be reconnected.
			if newest := stream.Newest(); newest.Kind == state.Bypass && !admission.IsReconnection(newest) {
				t.Fatalf("stream %s has a bypass after %v", stream.ID, network.Elapsed())
			}
		}
	}
}
