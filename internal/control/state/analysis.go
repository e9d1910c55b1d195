package state

import (
	"fmt"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// analysis is what Apply derives from a new generation and the graph alone.
type analysis struct {
	graph *topology.Graph
	err   error
	// plan is the result of Plan.ResolveParents.
	plan      *plan.Plan
	isExposed bool
	// reservations are those of a stream that has no other generation.
	reservations plan.Reservations
}

// Analyze does in advance the part of Apply that is independent of other commands,
// so that it can run in parallel for several. It never changes the result of Apply.
func (c *Command) Analyze(current *State) {
	if c.TopologyVersion != current.TopologyVersion() || !current.HasTopology() {
		return
	}
	for _, change := range c.Streams {
		for offset, generation := range change.Add {
			change.Add[offset].analysis = generation.getAnalysis(current.graph)
		}
	}
}

// CopyAnalyses gives c the results of Analyze for original, whose encoding c was decoded from.
func (c *Command) CopyAnalyses(original *Command) {
	for index, change := range original.Streams {
		for offset, generation := range change.Add {
			c.Streams[index].Add[offset].analysis = generation.analysis
		}
	}
}

func (g Generation) getAnalysis(graph *topology.Graph) *analysis {
	if g.analysis != nil && g.analysis.graph == graph {
		return g.analysis
	}
	if g.Plan == nil || g.RateBps <= 0 || g.WireBps < 0 {
		return &analysis{graph: graph, err: fmt.Errorf("generation with rate_bps %d must have a plan and a positive rate", g.RateBps)}
	}
	if !slices.Contains([]GenerationKind{Requested, Moved, Bypass}, g.Kind) {
		return &analysis{graph: graph, err: fmt.Errorf("generation kind is %q, must be %q, %q or %q", g.Kind, Requested, Moved, Bypass)}
	}
	resolved, err := g.Plan.ResolveParents(graph)
	if err != nil {
		return &analysis{graph: graph, err: err}
	}
	reservations, exposed, err := plan.Generation{Plan: resolved, ReservedBps: g.ReservedBps()}.Analyze(graph)
	return &analysis{graph: graph, err: err, plan: resolved, isExposed: len(exposed) > 0, reservations: reservations}
}

// getChangedReservations returns the reservations of stream, which is the result of change.
func (s *State) getChangedReservations(stream *Stream, change StreamChange) plan.Reservations {
	if len(stream.Generations) == 1 && len(change.Add) == 1 && change.Add[0].analysis != nil && stream.Phase != PhasePreempted && len(stream.Takes) == 0 {
		return change.Add[0].getAnalysis(s.graph).reservations
	}
	return stream.ComputeReservations(s.graph)
}
