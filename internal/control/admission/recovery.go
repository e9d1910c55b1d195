package admission

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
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
	h.reachabilities.mutex.Lock()
	defer h.reachabilities.mutex.Unlock()
	h.reachabilities.selectOutage(h.graph, h.outage)
	var ids []string
	pathsWithDrained := h.reachabilities.getReachability(h.outage.GetEmpty())
	bypassed := h.avoidBypassedLinks(current)
	withAllLinks := current.SelectAvoidedLinks(nil)
	withoutFlappingLinks := current.SelectAvoidedLinks(h.flappingLinks)
	for _, stream := range current.ListStreams() {
		if !stream.IsInTables() {
			continue
		}
		// A booking also avoids the maintenance windows that are still ahead.
		base, paths := stream.Base(), h.reachabilities.getReachability(current.SelectConditions(stream).Excluded())
		// A failure lasts until the nodes that have returned hold their tables, and its detours are dropped.
		isReverting := !paths.unavailable.Intersects(base.Plan) && (len(h.listLaggingNodes(base)) > 0 || (isDetoured[stream.Number] && h.outage.IsEmpty()))
		// The next drain would judge the stream by a bypass that is about to be retired.
		isReverting = isReverting || (hasSurplusBypass(bypassed, stream) && h.canReturnToBase(stream))
		awaitsAttempt := base.IsExposedByDrain && (stream.ReplanRefusal == "" || awaitsStableLink(stream))
		isAdmittedExposed := stream.WaivesProtection() || (stream.Spec.AllowExposed && base.Kind == state.Requested && base.IsExposed && !awaitsAttempt)
		// A flapping link that is up protects the stream again as soon as it is stable.
		awaitsStability := len(h.flappingLinks) > 0 && !stream.WaivesProtection() &&
			len(withoutFlappingLinks.ListExposedFailures(stream)) > len(withAllLinks.ListExposedFailures(stream))
		if isReverting || awaitsStability || h.awaitsGatewayBuffer(current, stream, paths) || (!isAdmittedExposed && slices.ContainsFunc(listRecoverableExposures(current, stream, paths, pathsWithDrained), func(failure topology.FailureIndex) bool {
			// The planner has found that the links' delays allow no timely failover.
			isUnavoidablyLate := stream.ReplanRefusal != "" && slices.Contains(current.CheckTiming(stream, stream.Newest()).LateFailures, failure)
			return !isUnavoidablyLate && paths.canAvoid(base.Plan, failure)
		})) {
			ids = append(ids, stream.ID)
		}
	}
	return ids
}

// listRecoverableExposures is current.ListPlanExposures without the failures that concern only receivers whose every path from a source is drained.
// Such a receiver blocks that drain, and no plan can protect it.
func listRecoverableExposures(current *state.State, stream *state.Stream, paths, pathsWithDrained reachability) []topology.FailureIndex {
	exposures, base := current.ListPlanExposures(stream), stream.Base().Plan
	if len(exposures) == 0 {
		return nil
	}
	receivers := base.ListReceivers(paths.graph)
	reachable := slices.DeleteFunc(slices.Clone(receivers), func(receiver topology.NodeIndex) bool {
		return slices.ContainsFunc(base.ListOrigins(paths.graph), func(origin topology.NodeIndex) bool {
			return !paths.markReachable(origin, topology.NoFailure)[receiver] && pathsWithDrained.markReachable(origin, topology.NoFailure)[receiver]
		})
	})
	if len(reachable) == len(receivers) {
		return exposures
	}
	return current.SelectConditions(stream).Outage().ListExposedFailures(state.ListPlans(stream.Generations), reachable, stream.UncoveredArcs)
}

// awaitsGatewayBuffer reports whether one gateway of a pair plays stream, and the other has a path but could not yet replace it.
func (h *Health) awaitsGatewayBuffer(current *state.State, stream *state.Stream, paths reachability) bool {
	base, hasURLs := stream.Base().Plan, func(key string) bool { return len(stream.Spec.Outputs[key]) > 0 }
	if !h.graph.HasPairs() || !slices.ContainsFunc(base.Nodes, func(node plan.Node) bool { return h.graph.HasPartner(node.Index) }) {
		return false
	}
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
			ownState := h.GetReceiver(gateway, stream.Number).State
			isUnready := ownState == "" || ownState == api.EndpointWaiting || isBuffering(gateway)
			if isUnready && isReceiving(h.GetReceiver(partner, stream.Number)) && !isBuffering(partner) &&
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

func newReachability(graph *topology.Graph, unavailable *coverage.Outage) reachability {
	return reachability{graph: graph, unavailable: unavailable, cache: map[reachabilityKey][]bool{}}
}

// canAvoid reports whether a source of p survives failure, and each such source keeps a path to every receiver that it reaches now.
func (r reachability) canAvoid(p *plan.Plan, failure topology.FailureIndex) bool {
	origins := slices.DeleteFunc(p.ListOrigins(r.graph), func(origin topology.NodeIndex) bool {
		return r.unavailable.ContainsNode(origin) || r.graph.ContainsNode(failure, origin)
	})
	return len(origins) > 0 && !slices.ContainsFunc(origins, func(origin topology.NodeIndex) bool {
		before, after := r.markReachable(origin, topology.NoFailure), r.markReachable(origin, failure)
		return slices.ContainsFunc(p.ListReceivers(r.graph), func(receiver topology.NodeIndex) bool { return before[receiver] && !after[receiver] })
	})
}

// hasAvoidableExposure reports whether a path that avoids the drains of current also avoids one of the exposures of p.
func hasAvoidableExposure(current *state.State, p *plan.Plan) bool {
	paths := newReachability(current.Graph(), current.Excluded())
	return slices.ContainsFunc(p.ListExposedFailures(current.Graph()), func(failure topology.FailureIndex) bool { return paths.canAvoid(p, failure) })
}

// isExposedByDrain reports whether p has an exposure that only the drains of current make unavoidable.
func isExposedByDrain(current *state.State, p *plan.Plan) bool {
	if current.Excluded().IsEmpty() {
		return false
	}
	drained, intact := newReachability(current.Graph(), current.Excluded()), newReachability(current.Graph(), current.Excluded().GetEmpty())
	return slices.ContainsFunc(p.ListExposedFailures(current.Graph()), func(failure topology.FailureIndex) bool {
		return !drained.canAvoid(p, failure) && intact.canAvoid(p, failure)
	})
}

func (r reachability) markReachable(source topology.NodeIndex, failure topology.FailureIndex) []bool {
	key := reachabilityKey{source, failure}
	if r.cache[key] == nil {
		r.cache[key] = r.unavailable.Union(coverage.NewOutage(r.graph, r.graph.FailureID(failure))).MarkReachable(source)
	}
	return r.cache[key]
}
