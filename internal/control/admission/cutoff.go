package admission

import (
	"errors"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// errUnstableLink begins the refusal of a move that only an unstable link prevents. Its text is stored in Stream.ReplanRefusal.
var errUnstableLink = errors.New("a link is unstable")

func awaitsStableLink(stream *state.Stream) bool {
	return strings.HasPrefix(stream.ReplanRefusal, errUnstableLink.Error())
}

// assumeStableLinks returns a copy of h without unstable links. h may be nil.
func (h *Health) assumeStableLinks() *Health {
	if h == nil {
		return nil
	}
	stable := *h
	stable.unstableLinks = nil
	return &stable
}

// routing is the generations of one stream during an outage.
type routing struct {
	generations []state.Generation
	outage      *coverage.Outage
}

func (r routing) hasPath(origin, receiver topology.NodeIndex) bool {
	return slices.ContainsFunc(r.generations, func(generation state.Generation) bool {
		return r.outage.DeliversFrom(generation.Plan, origin, receiver)
	})
}

// listCutOffGateways returns the ids of the live gateways of base that lose the path from a live source between before and
// after, or their last path. Each source counts by itself, because either may be the only one with a signal.
func listCutOffGateways(graph *topology.Graph, base *plan.Plan, before, after routing) []string {
	origins := base.ListOrigins(graph)
	cutOff := slices.DeleteFunc(base.ListReceivers(graph), func(receiver topology.NodeIndex) bool { return !losesPath(origins, receiver, before, after) })
	if part := base.Contribution; part != nil && !after.outage.ContainsNode(part.Source) && losesPath([]topology.NodeIndex{part.Source}, base.Source, before, after) {
		cutOff = append(cutOff, base.Source)
	}
	return listNodeIDs(graph, cutOff)
}

func losesPath(origins []topology.NodeIndex, receiver topology.NodeIndex, before, after routing) bool {
	if after.outage.ContainsNode(receiver) {
		return false
	}
	keepsPath := func(origin topology.NodeIndex) bool { return after.hasPath(origin, receiver) }
	return slices.ContainsFunc(origins, func(origin topology.NodeIndex) bool {
		isReplaced := after.outage.ContainsNode(origin) && slices.ContainsFunc(origins, keepsPath)
		return !isReplaced && !keepsPath(origin) && before.hasPath(origin, receiver)
	})
}

// listDependentGateways returns the ids of the gateways that stream would cut off, or reach only
// over an unstable link or a drained gateway, if it had only generations and the targets in poweredOff were down.
// drains are those of the cluster, because a selection of the state has the stream's later windows as in force.
func listDependentGateways(current *state.State, drains []state.Drain, health *Health, stream *state.Stream, generations []state.Generation, poweredOff ...string) []string {
	outages := []*coverage.Outage{current.Outage()}
	if !stream.IsDormant() {
		outages = health.listPossibleOutages(current.Graph(), current.Outage())
	}
	graph := current.Graph()
	for _, gateway := range state.ListDrainedGateways(graph, selectConcurrentDrains(graph, drains, stream, generations, poweredOff), stream) {
		if stream.Base().Plan.IncludesNode(gateway) { // A drained gateway stays in its plans.
			outages = append(outages, current.Outage().Union(coverage.NewOutage(graph, graph.NodeID(gateway))))
		}
	}
	for _, outage := range outages {
		after := routing{generations, outage.Union(coverage.NewOutage(current.Graph(), poweredOff...))}
		if ids := listCutOffGateways(current.Graph(), stream.Base().Plan, routing{stream.Generations, outage}, after); len(ids) > 0 {
			return ids
		}
	}
	return nil
}

// needsOneDrainedPath reports whether the bypass of stream omits a receiver that needs either the target of drain or that of a concurrent one.
// Each of those alone could be powered off, but an operator may power off all that is safe.
func needsOneDrainedPath(current *state.State, drain state.Drain, stream *state.Stream) bool {
	graph, base, others := current.Graph(), stream.Base().Plan, current.Outage()
	for _, target := range listConcurrentTargets(current, drain) {
		if id := graph.FailureID(target); id != drain.Target {
			others = others.Union(coverage.NewOutage(graph, id))
		}
	}
	before, after := routing{stream.Generations, others}, routing{stream.Generations, others.Union(coverage.NewOutage(graph, drain.Target))}
	return slices.ContainsFunc(base.ListReceivers(graph), func(receiver topology.NodeIndex) bool {
		return !stream.Newest().Plan.IncludesNode(receiver) && losesPath(base.ListOrigins(graph), receiver, before, after)
	})
}

// selectConcurrentDrains returns the drains in force, and the later windows that overlap a window of something
// that stream loses: a target in poweredOff, or one that its base plan uses and generations do not.
func selectConcurrentDrains(graph *topology.Graph, drains []state.Drain, stream *state.Stream, generations []state.Generation, poweredOff []string) []state.Drain {
	lostWindows := slices.DeleteFunc(slices.Clone(drains), func(window state.Drain) bool {
		target, _ := graph.FindFailure(window.Target)
		usesTarget := func(generation state.Generation) bool { return coverage.UsesFailure(graph, generation.Plan, target) }
		return window.EndAt.IsZero() || !window.AppliesTo(stream) || !usesTarget(stream.Base()) ||
			(!slices.Contains(poweredOff, window.Target) && slices.ContainsFunc(generations, usesTarget))
	})
	return slices.DeleteFunc(slices.Clone(drains), func(drain state.Drain) bool {
		return drain.IsPending && !slices.ContainsFunc(lostWindows, func(window state.Drain) bool {
			return ledger.NewInterval(drain.StartAt, drain.EndAt).Overlaps(ledger.NewInterval(window.StartAt, window.EndAt))
		})
	})
}

// omitsGateway reports whether after lacks a source or a receiving gateway of before. The planner omits an avoided gateway that has a partner.
func omitsGateway(graph *topology.Graph, before, after *plan.Plan) bool {
	return len(subtractIDs(before.ListOrigins(graph), after.ListOrigins(graph)))+len(subtractIDs(before.ListReceivers(graph), after.ListReceivers(graph))) > 0
}

// leavesElement reports whether after avoids one of elements that before uses. No plan avoids a source that lacks a backup source at its site.
func leavesElement(graph *topology.Graph, elements []topology.FailureIndex, before, after *plan.Plan) bool {
	return slices.ContainsFunc(elements, func(element topology.FailureIndex) bool {
		return coverage.UsesFailure(graph, before, element) && !coverage.UsesFailure(graph, after, element)
	})
}
