package planner

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// RemoteBackup asks for a backup source at a site that is neither the source's nor a receiver's.
type RemoteBackup struct {
	Source topology.NodeIndex
	// NeedsContribution also asks for a flow of the backup input to the source.
	NeedsContribution bool
	// Generations holds those that make up Request.Held. A stream and a contribution cannot reuse each other's capacity.
	Generations []plan.Generation
	// OmittedBySource and OmittedByBackup hold the gateways that the parts from each source leave out.
	OmittedBySource, OmittedByBackup []topology.NodeIndex
}

// findRemotePlan plans one part at a time, each beside the parts before it.
func findRemotePlan(l *ledger.Ledger, request Request, options Options) (*plan.Plan, error) {
	graph, remote, previous := l.Graph(), request.RemoteBackup, cmp.Or(request.Previous, new(plan.Plan))
	sourceSite, remoteSite := graph.Gateways(graph.NodeSite(request.Source)), graph.Gateways(graph.NodeSite(remote.Source))
	options.RelaxDisjointness = false // the lease needs two disjoint paths between the sources

	part := request
	part.RemoteBackup, part.Receivers = nil, subtractNodes(slices.Concat(request.Receivers, remoteSite), remote.OmittedBySource)
	found, err := findClosestPlan(l, part, options)
	if err != nil {
		return nil, err
	}
	generation, others := plan.Generation{Plan: found, ReservedBps: request.ReservedBps()}, l.Clone()
	others.Remove(request.Held)
	addFoundParts := func() *ledger.Ledger {
		reserved := others.Clone()
		reserved.Add(plan.ComputeReservations(graph, generation))
		return reserved
	}

	part.Source, part.Previous = remote.Source, previous.RemoteBackup
	part.Receivers = subtractNodes(slices.Concat(request.Receivers, sourceSite), remote.OmittedByBackup)
	part.Held, part.PrefersHeldArcs = plan.ComputeReservations(graph, generation), true
	if found.RemoteBackup, err = findClosestPlan(addFoundParts(), part, options); err != nil {
		return nil, err
	}
	if remote.NeedsContribution && !slices.Contains(remote.OmittedByBackup, request.Source) {
		part.Receivers, part.Previous, part.Held, part.PrefersHeldArcs = subtractNodes(sourceSite, remote.OmittedByBackup), previous.Contribution, nil, false
		if found.Contribution, err = findClosestPlan(addFoundParts(), part, options); err != nil {
			return nil, err
		}
	}
	if refusal := checkRemotePlan(others, generation, request); refusal != nil {
		return nil, refusal
	}
	return found, nil
}

func subtractNodes(nodes, omitted []topology.NodeIndex) []topology.NodeIndex {
	return slices.DeleteFunc(slices.Clone(nodes), func(node topology.NodeIndex) bool { return slices.Contains(omitted, node) })
}

// findClosestPlan is FindPlan that returns the closest plan in place of a refusal for capacity.
func findClosestPlan(l *ledger.Ledger, request Request, options Options) (*plan.Plan, error) {
	found, err := FindPlan(l, request, options)
	if refusal, isRefusal := errors.AsType[*Refusal](err); isRefusal && refusal.Reason == ReasonCapacity {
		return refusal.Plan, nil
	}
	return found, err
}

// checkRemotePlan checks I2 and I3 for all the parts together.
func checkRemotePlan(others *ledger.Ledger, generation plan.Generation, request Request) *Refusal {
	graph := others.Graph()
	if gap := generation.Plan.ComputeTiming(graph, request.PayloadBps).PredictedGap; gap > plan.MaxGap {
		return &Refusal{Reason: ReasonGap, Message: fmt.Sprintf(
			"backup source %s is so far from source %s that the predicted gap of a takeover is %.0f ms; the limit is %.0f ms",
			graph.NodeID(request.RemoteBackup.Source), graph.NodeID(request.Source), convertToMs(gap), convertToMs(plan.MaxGap))}
	}
	if shortfalls := ListShortfalls(others, generation.Plan, request); len(shortfalls) > 0 {
		return newCapacityRefusal(graph, generation.Plan, shortfalls)
	}
	return nil
}

// ListShortfalls checks a plan for request against the other streams. A contribution adds to the stream in the earlier generations, and the reverse.
func ListShortfalls(others *ledger.Ledger, p *plan.Plan, request Request) []ledger.Shortfall {
	graph, generation := others.Graph(), plan.Generation{Plan: p, ReservedBps: request.ReservedBps()}
	needed := plan.ComputeReservations(graph, generation)
	if request.RemoteBackup == nil {
		return append(others.CheckArcs(needed), listThroughputShortfalls(others, generation, request)...)
	}
	all := plan.ComputeReservations(graph, append(slices.Clip(request.RemoteBackup.Generations), generation)...)
	shortfalls := slices.DeleteFunc(others.CheckArcs(all), func(shortfall ledger.Shortfall) bool {
		_, isNeeded := needed.FindArc(shortfall.Arc) // an earlier generation may be on a derated arc
		return !isNeeded
	})
	return append(shortfalls, others.CheckThroughput(all, request.Held, request.computeTolerated(graph))...)
}
