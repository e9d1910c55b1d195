package admission

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// recordProgress commits the changes whose streams have not changed since the Reconciler looked.
type recordProgress []state.StreamChange

func (r recordProgress) decide(in Input) (Decision, error) {
	return commitChanges(slices.DeleteFunc(slices.Clone(r), func(change state.StreamChange) bool {
		return !in.State.HasStreamVersion(change.ID, change.Expected)
	})...), nil
}

// newConfirmation completes the change in progress. It releases a deleted stream, and retires all but the target generations of any other.
func newConfirmation(stream *state.Stream) state.StreamChange {
	if stream.IsDeleted {
		return state.StreamChange{ID: stream.ID, Expected: stream.Version, Delete: true}
	}
	change := state.StreamChange{ID: stream.ID, Expected: stream.Version, Confirm: true}
	if hasPendingTruncation(stream) {
		change.Schedule = new(stream.Schedule)
		change.Schedule.Period = computePeriod(stream)
	}
	for _, generation := range stream.Generations {
		if generation.Number != stream.Base().Number && generation.Number != stream.Newest().Number {
			change.Retire = append(change.Retire, generation.Number)
		}
	}
	return change
}

// ListPendingNodes returns the ids of the live nodes that an installing stream waits for.
func (h *Health) ListPendingNodes(stream *state.Stream) []string {
	if stream.Phase == state.PhaseStopping {
		return listNodeIDs(h.graph, subtractIDs(append(h.listRunningNodes(stream), h.listPlayingReceivers(stream)...), nil))
	}
	var pending []topology.NodeIndex
	for _, generation := range stream.ListTargets() {
		if generation.Number > stream.ConfirmedGeneration {
			pending = append(pending, h.listLaggingNodes(generation)...)
		}
	}
	if len(pending) == 0 {
		pending = h.listPendingGateways(stream)
	}
	for _, d := range listScheduleDeliveries(stream) {
		if !h.isDelivered(d) {
			pending = append(pending, d.node)
		}
	}
	slices.Sort(pending)
	return listNodeIDs(h.graph, slices.Compact(pending))
}

// listLaggingNodes returns the live nodes of generation, backups included, that have not installed it.
func (h *Health) listLaggingNodes(generation state.Generation) []topology.NodeIndex {
	if h.getOldestInstalled().Compare(generation.CommittedAt) >= 0 {
		return nil
	}
	var lagging []topology.NodeIndex
	for _, node := range generation.Plan.ListAllNodes() {
		if h.isLagging(node.Index, generation.CommittedAt) {
			lagging = append(lagging, node.Index)
		}
	}
	return lagging
}

func (h *Health) isLagging(node topology.NodeIndex, position nodeapi.Position) bool {
	return h.getInstalled(node).Compare(position) < 0 && !h.outage.ContainsNode(node)
}

func (h *Health) getInstalled(node topology.NodeIndex) nodeapi.Position {
	if record := h.records[node]; record != nil {
		return record.report.Installed
	}
	return nodeapi.Position{}
}

// findOldestInstalled returns the highest position at which no node is lagging.
func (h *Health) findOldestInstalled() nodeapi.Position {
	oldest := state.PendingPosition
	for node := range topology.NodeIndex(len(h.records)) {
		if h.isLagging(node, oldest) {
			oldest = h.getInstalled(node)
		}
	}
	return oldest
}

func (h *Health) listPendingGateways(stream *state.Stream) []topology.NodeIndex {
	var pending []topology.NodeIndex
	base, targets := stream.Base().Plan, stream.ListTargets()
	for _, origin := range base.ListOrigins(h.graph) {
		if h.isLagging(origin, stream.EndpointsChangedAt) {
			pending = append(pending, origin)
		}
	}
	for _, receiver := range base.ListReceivers(h.graph) {
		if h.isLagging(receiver, stream.EndpointsChangedAt) || !h.canSwitchReceiver(stream, targets, receiver) {
			pending = append(pending, receiver)
		}
	}
	// Only the older generations name a removed receiver, and a repeated request must still find it (I10).
	for _, removed := range listRemovedGateways(h.graph, stream) {
		if !h.isDelivered(delivery{node: removed, position: stream.Base().CommittedAt, stream: stream}) {
			pending = append(pending, removed)
		}
	}
	return pending
}

// canSwitchReceiver reports whether receiver loses nothing if only targets remain (I4):
// a marker has crossed each of them that can reach it, and it depends on no other generation.
func (h *Health) canSwitchReceiver(stream *state.Stream, targets []state.Generation, receiver topology.NodeIndex) bool {
	if liveOrigins := slices.DeleteFunc(stream.Base().Plan.ListOrigins(h.graph), h.outage.ContainsNode); len(liveOrigins) == 0 || h.outage.ContainsNode(receiver) {
		return true
	}
	report, _ := h.GetReport(receiver)
	for _, generation := range targets {
		isUnconfirmed := slices.ContainsFunc(generation.ListRouted(), func(routed state.Generation) bool {
			hasLostSource := generation.Plan.RemoteBackup != nil && h.outage.ContainsNode(routed.Plan.Source)
			return !hasLostSource && slices.Contains(report.Unconfirmed, nodeapi.StreamGeneration{Stream: stream.Number, Generation: routed.Number})
		})
		if isUnconfirmed && (h.stableOutage == nil || h.stableOutage.Delivers(generation.Plan, receiver)) {
			return false
		}
	}
	if len(targets) == len(stream.Generations) {
		return true // No generation ends.
	}
	return !slices.ContainsFunc(h.listPossibleOutages(h.graph, h.outage), func(outage *coverage.Outage) bool {
		return !outage.IsEmpty() && (!keepsDelivery(outage, stream, targets, receiver) ||
			losesPath(stream.Base().Plan.ListOrigins(h.graph), receiver, routing{stream.Generations, outage}, routing{targets, outage}))
	})
}

// keepsDelivery reports whether targets reach receiver during outage, and with
// a guarantee, if any of the stream's generations does.
func keepsDelivery(outage *coverage.Outage, stream *state.Stream, targets []state.Generation, receiver topology.NodeIndex) bool {
	for _, excludedArcs := range [...][]topology.ArcIndex{nil, stream.UncoveredArcs} {
		delivers := func(generation state.Generation) bool {
			return outage.Delivers(generation.Plan, receiver, excludedArcs...)
		}
		if !slices.ContainsFunc(targets, delivers) && slices.ContainsFunc(stream.Generations, delivers) {
			return false
		}
	}
	return true
}

// canReturnToBase reports whether the base generation again carries and protects the stream without its bypass.
func (h *Health) canReturnToBase(stream *state.Stream) bool {
	base := stream.Base()
	if h.outage.Intersects(base.Plan) || len(h.listLaggingNodes(base)) > 0 || coverage.NewOutage(h.graph, h.listDegradedCircuits()...).Intersects(base.Plan) {
		return false
	}
	return !slices.ContainsFunc(base.Plan.ListReceivers(h.graph), func(receiver topology.NodeIndex) bool {
		return !h.canSwitchReceiver(stream, []state.Generation{base}, receiver)
	})
}
