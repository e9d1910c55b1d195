package admission

import (
	"maps"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/planner"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// computeTakerBps returns the highest rate at which a plan of taker, present or future, may cross the links of a taken site.
func computeTakerBps(taker *state.Stream) int64 {
	reservedBps := plan.ComputeReservedBps(topology.ConvertMbpsToBps(taker.Spec.RateMbps))
	for _, generation := range taker.Generations {
		reservedBps = max(reservedBps, generation.ReservedBps())
	}
	return reservedBps
}

func describeOnDemandReceivers(graph *topology.Graph, stream *state.Stream) (receivers planner.OnDemandReceivers) {
	for _, site := range stream.ListOnDemandSites() {
		receivers.Gateways = append(receivers.Gateways, graph.FindGateways(site)...)
		receivers.Arcs = append(receivers.Arcs, state.ListInboundArcs(graph, site, stream.TakenSites[site])...)
	}
	return receivers
}

func listSiteLinkIDs(graph *topology.Graph, siteID string) (ids []string) {
	for _, gateway := range graph.FindGateways(siteID) {
		for _, neighbor := range graph.Neighbors(gateway) {
			ids = append(ids, graph.LinkID(neighbor.Arc.Link()))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(ids)))
}

// reserveTakes completes draft. It returns the generations that lead the taker to its new sites, if it has any.
// They may use each link of such a site on which its owner can hold the taker's rate, and the owner holds those that they use.
func (in Input) reserveTakes(draft takeDraft) ([]state.Generation, *refusedPlan, error) {
	graph, taker := in.State.Graph(), draft.taker
	newSites := subtractIDs(draft.listSites(), taker.ListAllReceivers())
	taker.TakenSites = maps.Collect(maps.All(taker.TakenSites))
	for _, site := range intersectIDs(draft.listSites(), taker.Spec.Receivers) {
		taker.TakenSites[site] = slices.Clip(taker.TakenSites[site])
	}
	for _, site := range newSites {
		taker.TakenSites[site] = listSiteLinkIDs(graph, site)
	}
	in.Scope.AddCharge(&in.State.FindStream(taker.ID).Definition, &taker.Definition)
	draft.copyLinks()
	shortageErr := in.checkTakeCapacity(taker.ID, draft.listOwners()...)
	for _, owner := range draft.listOwners() {
		for _, shortfall := range in.State.ListTakeShortfalls(owner) {
			site := graph.Site(graph.NodeSite(graph.Arc(shortfall.Arc).To)).ID
			if !slices.Contains(newSites, site) {
				return nil, nil, shortageErr
			}
			taker.TakenSites[site] = subtractIDs(taker.TakenSites[site], []string{graph.LinkID(shortfall.Arc.Link())})
		}
	}
	if len(newSites) == 0 {
		return nil, nil, nil
	}
	if !canAddGenerations(taker) {
		return nil, nil, api.NewProblem(api.ProblemOverloaded, "stream %s has too many changes that nodes are still installing; retry later", taker.ID)
	}
	generations, refused := in.selectStream(taker).planRequested(taker)
	switch {
	case refused != nil && shortageErr != nil && !refused.hasReason(planner.ReasonCapacity):
		return nil, nil, shortageErr
	case refused != nil:
		return nil, refused, nil
	}
	for _, site := range newSites {
		taker.TakenSites[site] = slices.DeleteFunc(taker.TakenSites[site], func(id string) bool {
			failure, _ := graph.FindFailure(id)
			return !slices.ContainsFunc(generations, func(generation state.Generation) bool { return coverage.UsesFailure(graph, generation.Plan, failure) })
		})
	}
	draft.copyLinks()
	return generations, nil, nil
}

// copyLinks gives each take of the taker at a site of d the links that the taker may use there.
func (d takeDraft) copyLinks() {
	for site, owner := range d.owners {
		timeline := owner.ListSiteTakes(site)
		for index := range timeline {
			if timeline[index].TakerNumber == d.taker.Number {
				timeline[index].Links = d.taker.TakenSites[site]
			}
		}
	}
}

// checkTakeCapacity refuses the request for the stream id if one of owners, the next version of a stream, cannot hold its takes.
func (in Input) checkTakeCapacity(id string, owners ...*state.Stream) error {
	in = in.selectAllTime()
	for _, owner := range owners {
		if shortfalls := in.State.ListTakeShortfalls(owner); len(shortfalls) > 0 {
			return in.explainTakeShortfalls(id, owner, shortfalls)
		}
	}
	return nil
}

func (in Input) explainTakeShortfalls(id string, owner *state.Stream, shortfalls []ledger.Shortfall) error {
	graph := in.State.Graph()
	refusal := &planner.Refusal{Reason: planner.ReasonCapacity, Shortfalls: shortfalls}
	refusal.Message = shortfalls[0].Describe(graph) + ", beside the reservation that the take shares with stream " + owner.ID
	refusal.Receivers = []topology.NodeIndex{graph.Arc(shortfalls[0].Arc).To}
	in.Options.DisableRateSearch = true
	problem := in.selectStream(owner).explainRefusal(&refusedPlan{streamID: id}, refusal)
	problem.Refusal.BlockingStreams = subtractIDs(problem.Refusal.BlockingStreams, []string{owner.ID})
	return problem
}

// checkTakeChanges refuses changes that the state machine would reject, such as for the throughput of a node.
func (in Input) checkTakeChanges(id string, changes []state.StreamChange) error {
	if _, err := tryChanges(in.selectAllTime().State, changes...); err != nil {
		return api.NewProblem(api.ProblemRefused, "stream %s: the take does not fit: %v", id, err)
	}
	return nil
}

// updateTakes applies patch to the part that stream, which has its new specification and schedule, has in takes.
// A removed receiver stops at once, so it also ends the takes there.
func (in Input) updateTakes(stream *state.Stream, patch api.StreamPatch) error {
	if len(stream.Takes)+len(stream.TakenSites) == 0 {
		return nil
	}
	stream.Takes = slices.DeleteFunc(slices.Clone(stream.Takes), func(take state.Take) bool { return slices.Contains(patch.RemoveReceivers, take.Site) })
	stream.TakenSites = maps.Clone(stream.TakenSites)
	for _, site := range patch.RemoveReceivers {
		delete(stream.TakenSites, site)
	}
	if site := findSiteID(in.State.Graph(), stream.Spec.BackupSource); slices.Contains(stream.ListOnDemandSites(), site) {
		return newInvalidProblem("backup_source is at site %s, whose outputs the stream takes; release them first", site)
	}
	if stream.IsPreempted() {
		return nil
	}
	return in.checkTakeCapacity(stream.ID, stream)
}

// describeRemovedTakes lists the differences in takes that need a new generation.
func describeRemovedTakes(previous, stream *state.Stream) []string {
	if removed := subtractIDs(previous.ListOnDemandSites(), stream.ListAllReceivers()); len(removed) > 0 {
		return []string{"ended its take at " + formatIDs(removed)}
	}
	return nil
}
