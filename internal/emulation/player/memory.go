package player

import (
	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/prefault"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const (
	// heapGrowthBytes is what a node's tables and counters add to its memory.
	heapGrowthBytes = 8 << 20
	// relayLogShare is the size of a relay's log over that of the source's.
	relayLogShare = 0.06
)

// estimateMemoryGrowth returns how many bytes the nodes allocate while events play, if no stream is deleted.
func estimateMemoryGrowth(network api.Topology, events []workload.Event) int {
	size := len(topology.ListNodes(network)) * heapGrowthBytes
	for _, event := range events {
		if event.Op == workload.OpCreate {
			relayCount := min(len(network.Relays), len(event.Spec.Receivers))
			size += prefault.EstimateLogBytes(event.Spec.RateMbps * bpsPerMbps * (1 + relayLogShare*float64(relayCount)))
		}
	}
	return size
}
