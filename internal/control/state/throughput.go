package state

import (
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// checkThroughput is the check on apply of the nodes' limits for part of the holding of stream, the next value of previous.
// peak lacks the stream, which held kept. A bypass replaces arcs that the outage blocks and detours that it has
// activated, so the first do not count against it and the second may stay. The base, which outlasts the outage, has neither allowance.
func (s *State) checkThroughput(peak *ledger.Ledger, previous, stream *Stream, part ledger.Holding, kept plan.Reservations) error {
	if !s.graph.HasThroughputLimits() {
		return nil
	}
	var shortfalls []ledger.Shortfall
	bases, keptBases := part.Reservations, kept
	if slices.ContainsFunc(stream.Generations, isBypass) {
		held := s.outage.DegradeReservations(plan.ComputeReservations(s.graph, ListReservedPlans(previous.Generations)...))
		shortfalls = peak.BlockArcs(s.outage.BlocksArc).CheckThroughput(part.Reservations, held, held)
		bases = ledger.ComputeMinimum(bases, plan.ComputeReservations(s.graph, stream.ListBasePlans()...))
	}
	if slices.ContainsFunc(previous.Generations, isBypass) {
		keptBases = ledger.ComputeMinimum(kept, plan.ComputeReservations(s.graph, previous.ListBasePlans()...))
	}
	shortfalls = append(shortfalls, peak.CheckThroughput(bases, kept, keptBases)...)
	if len(shortfalls) > 0 {
		return fmt.Errorf("%w: %s", ErrConflict, shortfalls[0].Describe(s.graph))
	}
	return nil
}

func isBypass(generation Generation) bool { return generation.Kind == Bypass }

// ListBasePlans returns the plan and the reserved rate of each generation that is not a Bypass.
func (s *Stream) ListBasePlans() []plan.Generation {
	return ListReservedPlans(slices.DeleteFunc(slices.Clone(s.Generations), isBypass))
}

// checkThroughputLimits returns an error if a new topology puts a node further above its limit than it was in previous, which may be nil.
// The reservations can exceed a limit while a stream has both a bypass and the arcs that it replaces.
func checkThroughputLimits(previous, next *ledger.Ledger) error {
	graph := next.Graph()
	if !graph.HasThroughputLimits() || previous == nil {
		return nil
	}
	toleratedBps := map[string]int64{}
	if previous.Graph().HasThroughputLimits() {
		for _, shortfall := range previous.ComputePeak(ledger.Period{}).ListThroughputShortfalls() {
			toleratedBps[previous.Graph().NodeID(shortfall.Throughput.Node)] = shortfall.Bps
		}
	}
	for _, shortfall := range next.ComputePeak(ledger.Period{}).ListThroughputShortfalls() {
		if shortfall.Bps > toleratedBps[graph.NodeID(shortfall.Throughput.Node)] {
			return errors.New(shortfall.Describe(graph))
		}
	}
	return nil
}

// ComputeNodePeaksBps returns the highest load under any one failure of each node with a throughput limit. s must be a selection.
func (s *State) ComputeNodePeaksBps() map[topology.NodeIndex]int64 {
	peaksBps, live := map[topology.NodeIndex]int64{}, s.ledger.BlockArcs(s.outage.BlocksArc)
	for index, limit := range s.graph.ListThroughputLimits() {
		peaksBps[limit.Node] = live.ComputeNodeLoadBps(index)
	}
	return peaksBps
}
