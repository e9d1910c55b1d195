package state

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// standbyCache holds the standby feeds of a stream's plans, because the entry of each
// node needs them. They depend on this build's budgets, so they are not replicated.
// Every watch reads it at the same moment, so it has no lock, and a list is immutable once stored.
type standbyCache = atomic.Pointer[[]standbyRanks]

type standbyRanks struct {
	graph *topology.Graph
	plan  *plan.Plan
	// getRanks returns the result of computeStandbyRanks, which it calls once.
	getRanks func() []uint8
}

// getStandbyRank returns nodeapi.Route.StandbyRank for a node of one of stream's plans.
func (s *State) getStandbyRank(stream *Stream, p *plan.Plan, node topology.NodeIndex) uint8 {
	for graph := s.graph; ; {
		var cached []standbyRanks
		loaded := stream.timing.standby.Load()
		if loaded != nil {
			cached = *loaded
		}
		for _, ranks := range cached {
			if ranks.graph == graph && ranks.plan == p {
				return ranks.getRanks()[node]
			}
		}
		if len(cached) > 2*len(stream.Generations)+1 || (len(cached) > 0 && cached[0].graph != graph) {
			cached = nil
		}
		stream.timing.standby.CompareAndSwap(loaded, new(append(slices.Clip(cached), newStandbyRanks(graph, p))))
	}
}

func newStandbyRanks(graph *topology.Graph, p *plan.Plan) standbyRanks {
	return standbyRanks{graph, p, sync.OnceValue(func() []uint8 { return computeStandbyRanks(graph, p) })}
}

// computeStandbyRanks returns the ranks by node index.
func computeStandbyRanks(graph *topology.Graph, p *plan.Plan) []uint8 {
	ranks := make([]uint8, graph.NodeCount())
	for node, worth := range p.ComputeStandbyFeeds(graph) {
		ranks[node] = plan.ComputeFeedRank(worth)
	}
	return ranks
}
