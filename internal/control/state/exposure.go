package state

import (
	"slices"
	"sync/atomic"

	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// exposureCache holds the last results of listUncoveredFailures for a stream. During
// an outage that result is costly, and status pages ask for it every second.
type exposureCache struct {
	inOutage, withAvoidedLinks atomic.Pointer[exposure]
	// cutOff holds the last result of listCutOffReceivers.
	cutOff atomic.Pointer[exposure]
	// detours holds the last result of ListStreamDetours.
	detours atomic.Pointer[exposure]
}

type exposure struct {
	graph    *topology.Graph
	stream   *Stream
	outage   *coverage.Outage
	failures []topology.FailureIndex
	// These are set in place of failures, in exposureCache.cutOff and exposureCache.detours.
	receiverIDs []string
	detours     plan.Reservations
}

// isValid ignores the changes of stream that leave its plans and its uncovered arcs as they are, and those of outage outside its plans (I18).
func (e *exposure) isValid(stream *Stream, outage *coverage.Outage) bool {
	hasSamePlan := func(a, b Generation) bool { return a.Plan == b.Plan && a.Kind == b.Kind }
	if e.stream != stream && (!slices.EqualFunc(e.stream.Generations, stream.Generations, hasSamePlan) || !slices.Equal(e.stream.UncoveredArcs, stream.UncoveredArcs)) {
		return false
	}
	return slices.Equal(e.outage.IDs(), outage.IDs()) ||
		!slices.ContainsFunc(stream.Generations, func(generation Generation) bool { return outage.DiffersOnPlan(e.outage, generation.Plan) })
}

// SelectInstalled returns the stream without the generations that the leader has added by itself and the nodes have not confirmed.
// A Requested generation remains, because its answer waits for the nodes (I10). So does the bypass that came with a create.
func (s *Stream) SelectInstalled() *Stream {
	isPending := func(generation Generation) bool {
		return generation.Kind != Requested && generation.Number > s.ConfirmedGeneration && generation.CommittedAt != s.Generations[0].CommittedAt
	}
	if s.IsActive || !slices.ContainsFunc(s.Generations, isPending) {
		return s
	}
	installed := new(*s)
	installed.Generations = slices.DeleteFunc(slices.Clone(s.Generations), isPending)
	return installed
}

// ListExposedFailures returns the results of ListPlanExposures and ListLeaseExposures, in order of index.
// Only the generations of SelectInstalled count. It includes the exposure in a maintenance window, unless the stream is on air and the window is still ahead,
// and the exposure without the links of SelectAvoidedLinks.
func (s *State) ListExposedFailures(stream *Stream) []topology.FailureIndex {
	failures, outage := s.ListPlanExposures(stream), s.outage
	if stream.IsDormant() {
		outage = outage.GetEmpty()
	}
	added := s.ListLeaseExposures(stream, outage)
	if len(s.avoidedLinks) > 0 && !stream.IsDormant() {
		added = slices.Concat(added, s.listUncoveredFailures(stream, s.impaired, &stream.exposure.withAvoidedLinks))
	}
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

// ListExposedFailureIDs returns the ids of the result of ListExposedFailures. It is never nil.
func (s *State) ListExposedFailureIDs(stream *Stream) []string {
	ids := []string{}
	for _, failure := range s.ListExposedFailures(stream) {
		ids = append(ids, s.graph.FailureID(failure))
	}
	return ids
}

// ListPlanExposures returns the failures that would now cut off a receiver of stream, or interrupt it for longer than I2 allows.
func (s *State) ListPlanExposures(stream *Stream) []topology.FailureIndex {
	failures := s.listUncoveredFailures(stream, s.SelectConditions(stream).outage, &stream.exposure.inOutage)
	if late := s.CheckTiming(stream, stream.Newest()).LateFailures; len(late) > 0 {
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(failures, late))))
	}
	return failures
}

func (s *State) listUncoveredFailures(stream *Stream, outage *coverage.Outage, cache *atomic.Pointer[exposure]) []topology.FailureIndex {
	stream = stream.SelectInstalled()
	base := stream.Base()
	if !base.IsExposed && !base.Plan.WaivesProtection && len(stream.UncoveredArcs) == 0 && !outage.Intersects(base.Plan) {
		return nil
	}
	if cached := cache.Load(); cached != nil && cached.graph == s.graph && cached.isValid(stream, outage) {
		return cached.failures
	}
	failures := s.listOutageExposures(stream, outage)
	if outage == s.impaired {
		failures = append(failures, s.listVitalAvoidedLinks(stream)...)
	}
	cache.Store(&exposure{graph: s.graph, stream: stream, outage: outage, failures: failures})
	return failures
}

// ListStreamDetours is coverage.Outage.ListStreamDetours with a cache. Callers must not modify the result.
func (s *State) ListStreamDetours(stream *Stream, outage *coverage.Outage) plan.Reservations {
	if cached := stream.exposure.detours.Load(); cached != nil && cached.graph == s.graph && cached.isValid(stream, outage) {
		return cached.detours
	}
	detours := outage.ListStreamDetours(ListReservedPlans(stream.Generations))
	stream.exposure.detours.Store(&exposure{graph: s.graph, stream: stream, outage: outage, detours: detours})
	return detours
}

// listCutOffReceivers returns the ids of the receivers that no installed generation of stream reaches now.
func (s *State) listCutOffReceivers(stream *Stream) []string {
	if s.outage.IsEmpty() {
		return nil
	}
	stream = stream.SelectInstalled()
	if cached := stream.exposure.cutOff.Load(); cached != nil && cached.graph == s.graph && cached.isValid(stream, s.outage) {
		return cached.receiverIDs
	}
	ids := s.ListUnreachedReceivers(stream, s.outage)
	stream.exposure.cutOff.Store(&exposure{graph: s.graph, stream: stream, outage: s.outage, receiverIDs: ids})
	return ids
}

// listVitalAvoidedLinks returns the avoided links of the base plan, if a receiver has no path without such links.
func (s *State) listVitalAvoidedLinks(stream *Stream) (failures []topology.FailureIndex) {
	if len(s.ListUnreachedReceivers(stream, s.impaired)) == len(s.ListUnreachedReceivers(stream, s.outage)) {
		return nil
	}
	for _, node := range stream.Base().Plan.ListAllNodes() {
		for _, arc := range [...]topology.ArcIndex{node.PrimaryArc, node.BackupArc} {
			if arc != topology.NoArc && s.impaired.ContainsLink(arc.Link()) && !s.outage.ContainsLink(arc.Link()) {
				failures = append(failures, s.graph.LinkFailure(arc.Link()))
			}
		}
	}
	return failures
}

// ListUnreachedReceivers returns the ids of the receivers that no generation of stream reaches during outage.
func (s *State) ListUnreachedReceivers(stream *Stream, outage *coverage.Outage) []string {
	if outage.IsEmpty() {
		return nil
	}
	unreached := stream.Base().Plan.ListReceivers(s.graph)
	for _, generation := range stream.Generations {
		unreached = outage.RemoveDelivered(generation.Plan, unreached)
	}
	var ids []string
	for _, receiver := range unreached {
		ids = append(ids, s.graph.NodeID(receiver))
	}
	return ids
}
