package admission

import (
	"fmt"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// The network has churn while links and nodes fail so often that each bypass would be outdated before the last stream has one.
// Plans, uncovered arcs and exposures then follow only the failures that last. See journal/churn.md.
const (
	// Churn starts with churnFailureCount independent failures within replanDuration.
	// It ends when fewer elements than that have failed briefly within churnStableTime.
	churnFailureCount = 8
	churnStableTime   = 3 * linkStableTime
	// A plan avoids the churning links only if they are at most 1/maxChurningShareDivisor of all links.
	maxChurningShareDivisor = 8
)

// churnTracker is not safe for concurrent use.
type churnTracker struct {
	// links and nodes hold the outages of each kind of element.
	links, nodes faultHistory
	// current.avoidedLinks was last replaced at updatedAt.
	current   churn
	updatedAt time.Time
}

// churn is immutable, and zero without churn. Its lists are sorted.
type churn struct {
	// briefCount counts the elements that have failed briefly within churnStableTime.
	briefCount int
	// lastingIDs holds the nodes and links whose present outage has outlasted the brief ones.
	lastingIDs []string
	// churningLinks holds the links with a brief outage that no stall explains. It is empty if they are too many to avoid.
	churningLinks []string
	// avoidedLinks is churningLinks as it was up to linkStableTime ago, because each change of it concerns nearly every stream.
	// It is empty unless most failures recur on those links, because a bypass would otherwise cure nothing.
	avoidedLinks []string
}

func (c churn) isActive() bool { return c.briefCount > 0 }

// recordOutage notes what the nodes report as down, because a leader that falls behind records only a few of the outages.
// A link leaves the outage while one of its ends is in it, which does not end a lasting fault.
func (t *churnTracker) recordOutage(now time.Time, health *Health) {
	outage := health.outage
	var linkIDs, nodeIDs []string
	for _, id := range outage.IDs() {
		if _, isLink := health.graph.FindLink(id); isLink {
			linkIDs = append(linkIDs, id)
		} else {
			nodeIDs = append(nodeIDs, id)
		}
	}
	for _, id := range t.current.lastingIDs {
		if link, isLink := health.graph.FindLink(id); isLink && outage.BlocksArc(link.Arcs()[0]) && !outage.ContainsLink(link) {
			linkIDs = append(linkIDs, id)
		}
	}
	t.links.recordFaults(now, linkIDs, churnStableTime)
	t.links.markStalls(health, linkStableTime)
	t.nodes.recordFaults(now, nodeIDs, churnStableTime)
}

// assessChurn follows each change of t.links and t.nodes.
func (t *churnTracker) assessChurn(now time.Time, graph *topology.Graph) churn {
	isBrief := func(r faultRecord) bool { return r.getLatest().getDuration() < linkStableTime }
	next := churn{briefCount: len(t.links.listIDs(isBrief)) + len(t.nodes.listIDs(isBrief))}
	if next.briefCount < churnFailureCount || (!t.current.isActive() && t.countIndependentFailures(now, graph) < churnFailureCount) {
		t.current = churn{}
		return t.current
	}
	lastingNodes := coverage.NewOutage(graph, t.nodes.listLastingIDs()...)
	next.lastingIDs = mergeIDs(lastingNodes.IDs(), slices.DeleteFunc(t.links.listLastingIDs(), func(id string) bool {
		link, found := graph.FindLink(id)
		return !found || lastingNodes.BlocksArc(link.Arcs()[0])
	}))
	churning := t.links.listIDs(func(r faultRecord) bool { return isBrief(r) && r.countCircuitFaults() > 0 })
	if len(churning) <= graph.LinkCount()/maxChurningShareDivisor {
		next.churningLinks = slices.Sorted(slices.Values(churning))
	}
	next.avoidedLinks = t.current.avoidedLinks
	if len(next.avoidedLinks) == 0 || now.Sub(t.updatedAt) >= linkStableTime {
		next.avoidedLinks = nil
		if t.areFailuresRecurring(now) {
			next.avoidedLinks = next.churningLinks
		}
		t.updatedAt = now
	}
	t.current = next
	return next
}

// listLastingIDs returns the elements whose fault is active, and has lasted for twice as long as any brief one that has ended.
func (h faultHistory) listLastingIDs() []string {
	var longestBrief time.Duration
	for _, record := range h {
		for index, fault := range record.faults {
			hasEnded := !record.isActive || index < len(record.faults)-1
			if hasEnded && fault.getDuration() < linkStableTime {
				longestBrief = max(longestBrief, fault.getDuration())
			}
		}
	}
	minDuration := min(2*longestBrief, linkStableTime)
	return h.listIDs(func(r faultRecord) bool { return r.isActive && r.getLatest().getDuration() >= minDuration })
}

// areFailuresRecurring reports whether most circuits that have failed within linkStableTime had failed before.
func (t *churnTracker) areFailuresRecurring(now time.Time) bool {
	var firstCount, recurringCount int
	for _, record := range t.links {
		switch latest := record.getLatest(); {
		case latest.isStall || now.Sub(latest.startedAt) >= linkStableTime:
		case record.countCircuitFaults() > 1:
			recurringCount++
		default:
			firstCount++
		}
	}
	return recurringCount > firstCount
}

// countIndependentFailures counts the outages that began within replanDuration. A relay counts once together with its links and its gateways.
func (t *churnTracker) countIndependentFailures(now time.Time, graph *topology.Graph) (count int) {
	isRecent := func(r faultRecord) bool { return now.Sub(r.getLatest().startedAt) < replanDuration }
	var nodes []topology.NodeIndex
	for _, id := range t.nodes.listIDs(isRecent) {
		if node, found := graph.FindNode(id); found {
			nodes = append(nodes, node)
		}
	}
	slices.Sort(nodes) // Relays are first.
	isExplained := map[topology.NodeIndex]bool{}
	for _, node := range nodes {
		isNeighborDown := func(neighbor topology.Neighbor) bool { return isExplained[neighbor.Node] }
		if graph.IsRelay(node) || !slices.ContainsFunc(graph.Neighbors(node), isNeighborDown) {
			count++
		}
		isExplained[node] = true
	}
	for _, id := range slices.Sorted(slices.Values(t.links.listIDs(isRecent))) {
		link, found := graph.FindLink(id)
		if !found {
			continue
		}
		if ends := graph.Arc(link.Arcs()[0]); !isExplained[ends.From] && !isExplained[ends.To] {
			isExplained[ends.From] = true
			isExplained[ends.To] = true
			count++
		}
	}
	return count
}

// selectLastingIDs returns the lasting failures that outage has.
func (c churn) selectLastingIDs(graph *topology.Graph, outage *coverage.Outage) []string {
	return slices.DeleteFunc(slices.Clone(c.lastingIDs), func(id string) bool {
		link, isLink := graph.FindLink(id)
		return !slices.Contains(outage.IDs(), id) && (!isLink || !outage.BlocksArc(link.Arcs()[0]))
	})
}

// dampOutage returns current with only the lasting failures, during churn. h may be nil.
func (h *Health) dampOutage(current *state.State) *state.State {
	if h == nil || !h.churn.isActive() {
		return current
	}
	return current.SelectOutage(h.churn.selectLastingIDs(current.Graph(), current.Outage()))
}

// awaitsStallingGateways reports whether only gateways delay a bypass during churn. Its replacement would wait for the same ones.
func (h *Health) awaitsStallingGateways(stream *state.Stream, pendingIDs []string) bool {
	return h.churn.isActive() && stream.Newest().Kind == state.Bypass && !slices.ContainsFunc(pendingIDs, func(id string) bool {
		node, _ := h.graph.FindNode(id)
		return h.graph.IsRelay(node)
	})
}

// ListChurnWarnings tells that brief failures are being ignored, if they are.
func (h *Health) ListChurnWarnings() []string {
	if !h.churn.isActive() {
		return nil
	}
	return []string{fmt.Sprintf("%d links and nodes have failed briefly within %v; bypasses and exposed_failures follow only lasting or recurring failures",
		h.churn.briefCount, churnStableTime)}
}

// ListChurningCircuits returns the churning backbone links, which the base plan of a new stream should avoid. h may be nil.
func (h *Health) ListChurningCircuits() []string {
	if h == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(h.churn.churningLinks), func(id string) bool {
		link, found := h.graph.FindLink(id)
		return !found || !h.graph.IsBackbone(link.Arcs()[0])
	})
}

// planAroundChurn returns a base plan for a new stream that avoids the churning circuits as well as avoided, if one has no exposure.
func (in Input) planAroundChurn(stream *state.Stream, avoided []topology.FailureIndex) (base state.Generation, found bool) {
	linkIDs := slices.Concat(in.ChurningCircuits, in.Health.ListChurningCircuits())
	if len(linkIDs) == 0 || len(stream.Generations) > 0 || stream.IsDormant() || in.clearedPlan != nil {
		return base, false
	}
	request := newPlanRequest(in.State.Graph(), stream)
	request.Avoid = slices.Clone(avoided)
	request.AllowExposed = false
	request.IsOptional = true
	for _, id := range linkIDs {
		if failure, found := in.State.Graph().FindFailure(id); found {
			request.Avoid = append(request.Avoid, failure)
		}
	}
	base, err := in.findGeneration(stream, state.Requested, request)
	return base, err == nil && base.Plan.Hitless == request.Hitless
}
