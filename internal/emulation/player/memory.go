package player

import (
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

// EstimateMemoryGrowth returns how many bytes the nodes allocate while the events play, if no stream is deleted.
func (s Scenario) EstimateMemoryGrowth() int {
	size := len(topology.ListNodes(s.Topology)) * heapGrowthBytes
	for _, event := range s.Events {
		if event.Op == workload.OpCreate {
			relayCount := min(len(s.Topology.Relays), len(event.Spec.Receivers))
			size += prefault.EstimateLogBytes(event.Spec.RateMbps * bpsPerMbps * (1 + relayLogShare*float64(relayCount)))
		}
	}
	return size
}
