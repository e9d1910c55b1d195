package admission

import (
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// maxPredictedFailureCount bounds the ids of one prediction.
const maxPredictedFailureCount = 64

// PredictFailures returns what would happen if the nodes, links and risk groups in ids, which commas separate, failed now.
func PredictFailures(in Input, ids string) (api.WhatIf, error) {
	failures, err := parseFailures(in.State, ids)
	if err != nil {
		return api.WhatIf{}, err
	}
	current, graph := in.State.SelectInstant(in.Now), in.State.Graph()
	var failureIDs []string
	for _, failure := range failures {
		failureIDs = append(failureIDs, graph.FailureID(failure))
	}
	prediction := api.WhatIf{Failure: strings.Join(failureIDs, ","), DetouredStreams: []string{}, InterruptedStreams: []string{}}
	outage := current.Outage().Union(coverage.NewOutage(graph, failureIDs...))
	cutOff := listCutOffSites(current, outage)
	var overloaded []topology.ArcIndex
	prediction.Arcs, overloaded = predictArcs(current, failures)
	for _, stream := range current.ListStreams() {
		exposed := current.ListExposedFailures(stream)
		interrupts := func(failure topology.FailureIndex) bool {
			return slices.Contains(exposed, failure) || containsEndpoint(current, failure, stream) || detoursOver(graph, stream, failure, overloaded)
		}
		if len(cutOff[stream.ID]) > 0 || slices.ContainsFunc(failures, interrupts) {
			prediction.InterruptedStreams = append(prediction.InterruptedStreams, stream.ID)
		} else if slices.ContainsFunc(failures, func(failure topology.FailureIndex) bool { return isOnPrimaryTree(graph, stream, failure) }) {
			prediction.DetouredStreams = append(prediction.DetouredStreams, stream.ID)
		}
	}
	return prediction, predictReconnections(in, outage, cutOff, &prediction)
}

func parseFailures(current *state.State, ids string) (failures []topology.FailureIndex, err error) {
	if count := 1 + strings.Count(ids, ","); count > maxPredictedFailureCount {
		return nil, newInvalidProblem("the prediction has %d failures, must have at most %d", count, maxPredictedFailureCount)
	}
	for id := range strings.SplitSeq(ids, ",") {
		failure, err := findFailure(current, strings.TrimSpace(id))
		if err != nil {
			return nil, err
		}
		failures = append(failures, failure)
	}
	return subtractIDs(failures, nil), nil
}

// predictArcs returns the load of the detours that failures would start, and the arcs on which those of several failures would not fit.
func predictArcs(current *state.State, failures []topology.FailureIndex) (arcs []api.WhatIfArc, overloaded []topology.ArcIndex) {
	graph := current.Graph()
	var addedIDs []string
	for _, failure := range failures {
		if !current.Outage().ContainsFailure(failure) {
			addedIDs = append(addedIDs, graph.FailureID(failure))
		}
	}
	added, reserved := coverage.NewOutage(graph, addedIDs...), current.Outage().DegradeLedger(current.Ledger())
	load := added.ListDetourLoad(reserved)
	added.RecountDetourLoad(load, reserved, iterateStreamDetours(current, added), func(plan.ArcReservation) bool { return true })
	arcs = []api.WhatIfArc{}
	for _, detours := range load {
		if added.BlocksArc(detours.Arc) {
			continue
		}
		arc, primaryBps := graph.Arc(detours.Arc), reserved.PrimaryBps(detours.Arc)
		arcs = append(arcs, api.WhatIfArc{
			Link: graph.LinkID(detours.Arc.Link()), From: graph.NodeID(arc.From), To: graph.NodeID(arc.To),
			CapacityBps: arc.CapacityBps, PrimaryBps: primaryBps, DetourBps: detours.PrimaryBps,
		})
		// Under one further failure, the streams' exposures already tell whose detours lose.
		if len(addedIDs) > 1 && primaryBps+detours.PrimaryBps > reserved.ReservableBps(detours.Arc) {
			overloaded = append(overloaded, detours.Arc)
		}
	}
	return arcs, overloaded
}

// detoursOver reports whether failure starts a detour of stream over one of arcs.
func detoursOver(graph *topology.Graph, stream *state.Stream, failure topology.FailureIndex, arcs []topology.ArcIndex) bool {
	return slices.ContainsFunc(arcs, func(arc topology.ArcIndex) bool {
		return slices.ContainsFunc(stream.Generations, func(generation state.Generation) bool {
			return generation.Plan.ReservesArc(graph, arc, failure) && !generation.Plan.ReservesArc(graph, arc, topology.NoFailure)
		})
	})
}

// containsEndpoint reports whether failure contains a gateway of stream whose partner cannot do its work: every live
// source, every live gateway of a receiver, or the only one of a pair that has outputs of its own. A partner in poweredOff is not live.
func containsEndpoint(current *state.State, failure topology.FailureIndex, stream *state.Stream, poweredOff ...topology.FailureIndex) bool {
	graph, base := current.Graph(), stream.Base().Plan
	isContained := func(gateway topology.NodeIndex) bool { return graph.ContainsNode(failure, gateway) }
	survives := func(gateway topology.NodeIndex) bool {
		isPoweredOff := slices.ContainsFunc(poweredOff, func(target topology.FailureIndex) bool { return graph.ContainsNode(target, gateway) })
		return !isContained(gateway) && !isPoweredOff && (stream.IsDormant() || !current.Outage().ContainsNode(gateway))
	}
	containsLastOrigin := slices.ContainsFunc(base.ListOrigins(graph), isContained) && !slices.ContainsFunc(base.ListOrigins(graph), survives)
	return containsLastOrigin || slices.ContainsFunc(base.ListReceivers(graph), func(receiver topology.NodeIndex) bool {
		if !isContained(receiver) {
			return false
		}
		partner, _ := graph.FindPartner(receiver)
		if _, hasPartner := base.FindNode(partner); !hasPartner || !survives(partner) {
			return true
		}
		return state.HasUnpairedOutputs(graph, stream, receiver)
	})
}

// isOnPrimaryTree reports whether failure would start a detour, or remove a source, in some generation of stream.
func isOnPrimaryTree(graph *topology.Graph, stream *state.Stream, failure topology.FailureIndex) bool {
	for _, generation := range stream.Generations {
		for _, part := range generation.Plan.ListParts() {
			for range part.IterateDetouredNodes(graph, failure) {
				return true
			}
			if graph.ContainsNode(failure, part.Source) {
				return true
			}
		}
	}
	return false
}
