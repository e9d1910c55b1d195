package state

import (
	"slices"
	"sync/atomic"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

// prunedCache holds the last result of listTableGenerations, which the table of each node needs.
type prunedCache = atomic.Pointer[prunedGenerations]

type prunedGenerations struct {
	stream      *Stream
	generations []Generation
}

// listTableGenerations returns the generations as the nodes get them.
func (s *Stream) listTableGenerations(graph *topology.Graph) []Generation {
	if s.findRateLimit() == 0 {
		return s.Generations
	}
	cached := s.timing.pruned.Load()
	if cached == nil || cached.stream != s {
		cached = &prunedGenerations{s, s.pruneGenerations(graph)}
		s.timing.pruned.Store(cached)
	}
	return cached.generations
}

// pruneGenerations returns the generations without the paths to the receivers that an extension has removed.
// A node gets these together with the new end, so it uses no such path after the old end.
func (s *Stream) pruneGenerations(graph *topology.Graph) []Generation {
	generations, offset := slices.Clone(s.Generations), s.findRateLimit()
	for earlier, generation := range generations[:offset] {
		removed := slices.DeleteFunc(generation.Plan.ListReceivers(graph), generations[offset].Plan.IncludesNode)
		generations[earlier].Plan = generation.Plan.RemoveReceivers(graph, removed)
	}
	return generations
}
