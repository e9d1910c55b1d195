package state

import (
	"slices"
	"sync/atomic"

	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// exposureCache holds the last result of listUncoveredFailures for a stream. During
// an outage that result is costly, and status pages ask for it every second.
type exposureCache = atomic.Pointer[exposure]

type exposure struct {
	stream   *Stream
	down     []string
	failures []topology.FailureIndex
}

// ListExposedFailures returns the results of ListPlanExposures and ListLeaseExposures, in order of index.
// It includes the exposure in a maintenance window, unless the stream is on air and the window is still ahead.
func (s *State) ListExposedFailures(stream *Stream) []topology.FailureIndex {
	failures, outage := s.ListPlanExposures(stream), s.outage
	if stream.IsDormant() {
		outage = outage.GetEmpty()
	}
	added := s.ListLeaseExposures(stream, outage)
	for window, poweredOff := range s.iterateWindowOutages(stream) {
		if !window.IsPending || stream.Phase != PhaseStarted {
			added = slices.Concat(added, s.listOutageExposures(stream, poweredOff))
		}
	}
	if len(added) > 0 {
		return slices.Compact(slices.Sorted(slices.Values(append(added, failures...))))
	}
	return failures
}

// ListPlanExposures returns the failures that would now cut off a receiver of stream, or interrupt it for longer than I2 allows.
func (s *State) ListPlanExposures(stream *Stream) []topology.FailureIndex {
	failures := s.SelectConditions(stream).listUncoveredFailures(stream)
	if late := s.CheckTiming(stream, stream.Newest()).LateFailures; len(late) > 0 {
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(failures, late))))
	}
	return failures
}

func (s *State) listUncoveredFailures(stream *Stream) []topology.FailureIndex {
	base := stream.Base()
	if !base.IsExposed && len(stream.UncoveredArcs) == 0 && !s.outage.Intersects(base.Plan) {
		return nil
	}
	if cached := stream.exposure.Load(); cached != nil && cached.stream == stream && slices.Equal(cached.down, s.outage.IDs()) {
		return cached.failures
	}
	failures := s.listOutageExposures(stream, s.outage)
	stream.exposure.Store(&exposure{stream: stream, down: s.outage.IDs(), failures: failures})
	return failures
}

// ListUnreachedReceivers returns the ids of the receivers that no generation of stream reaches during outage.
func (s *State) ListUnreachedReceivers(stream *Stream, outage *coverage.Outage) []string {
	if outage.IsEmpty() {
		return nil
	}
	var ids []string
	for _, receiver := range stream.Base().Plan.ListReceivers(s.graph) {
		if !slices.ContainsFunc(stream.Generations, func(generation Generation) bool { return outage.Delivers(generation.Plan, receiver) }) {
			ids = append(ids, s.graph.NodeID(receiver))
		}
	}
	return ids
}
