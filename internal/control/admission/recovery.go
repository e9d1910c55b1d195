package admission

import (
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// ListRecoveringStreams returns the ids of the streams that do not yet have the protection that the
// relays and links in service allow. While there is one, the next relay must not be taken out of service.
func (h *Health) ListRecoveringStreams(current *state.State) []string {
	isDetoured := map[uint32]bool{}
	for node := range topology.NodeIndex(len(h.records)) {
		if report, _ := h.GetReport(node); !h.outage.ContainsNode(node) {
			for _, number := range report.DetouredStreams {
				isDetoured[number] = true
			}
		}
	}
	pathsByExcluded := map[string]reachability{} // A booking also avoids the maintenance windows that are still ahead.
	var ids []string
	for _, stream := range current.ListStreams() {
		if !stream.IsInTables() {
			continue
		}
		base, excluded := stream.Base(), current.SelectConditions(stream).Excluded()
		key := strings.Join(excluded.IDs(), " ")
		paths, found := pathsByExcluded[key]
		if !found {
			paths = reachability{graph: h.graph, unavailable: h.outage.Union(excluded), cache: map[reachabilityKey][]bool{}}
			pathsByExcluded[key] = paths
		}
		// A failure lasts until the nodes that have returned hold their tables, and its detours are dropped.
		isReverting := !paths.unavailable.Intersects(base.Plan) && (len(h.listLaggingNodes(base)) > 0 || (isDetoured[stream.Number] && h.outage.IsEmpty()))
		isAdmittedExposed := stream.Spec.AllowExposed && base.Kind == state.Requested && base.IsExposed
		if isReverting || h.awaitsGatewayBuffer(current, stream, paths) || (!isAdmittedExposed && slices.ContainsFunc(current.ListPlanExposures(stream), func(failure topology.FailureIndex) bool {
			// The planner has found that the links' delays allow no timely failover.
			isUnavoidablyLate := stream.ReplanRefusal != "" && slices.Contains(current.CheckTiming(stream, stream.Newest()).LateFailures, failure)
			return !isUnavoidablyLate && paths.canAvoid(stream, failure)
		})) {
			ids = append(ids, stream.ID)
		}
	}
	return ids
}

// awaitsGatewayBuffer reports whether one gateway of a pair plays stream, and the other has a path but could not yet replace it.
func (h *Health) awaitsGatewayBuffer(current *state.State, stream *state.Stream, paths reachability) bool {
	base, hasURLs := stream.Base().Plan, func(key string) bool { return len(stream.Spec.Outputs[key]) > 0 }
	isBuffering := func(gateway topology.NodeIndex) bool {
		return slices.Contains(h.GetMeasurements(gateway).BufferingStreams, stream.Number)
	}
	for _, siteID := range stream.Spec.Receivers {
		for _, gateway := range h.graph.FindGateways(siteID) {
			partner, isPaired := h.graph.FindPartner(gateway)
			if !isPaired || (!hasURLs(siteID) && !hasURLs(h.graph.NodeID(gateway))) || !base.IncludesNode(gateway) || h.outage.ContainsNode(partner) ||
				!paths.markReachable(base.Source, topology.NoFailure)[gateway] {
				continue
			}
			ownState := h.GetReceivers(gateway)[stream.Number].State
			isUnready := ownState == "" || ownState == api.EndpointWaiting || isBuffering(gateway)
			if isUnready && isReceiving(h.GetReceivers(partner)[stream.Number]) && !isBuffering(partner) &&
				current.ViewTable(h.graph.NodeID(gateway)).BuildEntry(stream).Output != nil { // the partner of a source has none
				return true
			}
		}
	}
	return false
}

// reachability caches which nodes a source reaches without what is unavailable and one further failure.
type reachability struct {
	graph       *topology.Graph
	unavailable *coverage.Outage
	cache       map[reachabilityKey][]bool
}

type reachabilityKey struct {
	source  topology.NodeIndex
	failure topology.FailureIndex
}

// canAvoid reports whether each receiver of stream that has a path also has one without failure.
func (r reachability) canAvoid(stream *state.Stream, failure topology.FailureIndex) bool {
	base := stream.Base().Plan
	before, after := r.markReachable(base.Source, topology.NoFailure), r.markReachable(base.Source, failure)
	return !slices.ContainsFunc(base.ListReceivers(r.graph), func(receiver topology.NodeIndex) bool { return before[receiver] && !after[receiver] })
}

func (r reachability) markReachable(source topology.NodeIndex, failure topology.FailureIndex) []bool {
	key := reachabilityKey{source, failure}
	if r.cache[key] == nil {
		r.cache[key] = r.unavailable.Union(coverage.NewOutage(r.graph, r.graph.FailureID(failure))).MarkReachable(source)
	}
	return r.cache[key]
}
