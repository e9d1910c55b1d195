package admission

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// PredictFailure returns what would happen if the node, link or risk group with the given id failed now.
func PredictFailure(current *state.State, id string) (api.WhatIf, error) {
	failure, err := findFailure(current, id)
	if err != nil {
		return api.WhatIf{}, err
	}
	graph := current.Graph()
	prediction := api.WhatIf{Failure: graph.FailureID(failure), DetouredStreams: []string{}, InterruptedStreams: []string{}, Arcs: []api.WhatIfArc{}}
	for _, stream := range current.ListStreams() {
		if slices.Contains(current.ListExposedFailures(stream), failure) || containsEndpoint(current, failure, stream) {
			prediction.InterruptedStreams = append(prediction.InterruptedStreams, stream.ID)
		} else if isOnPrimaryTree(graph, stream, failure) {
			prediction.DetouredStreams = append(prediction.DetouredStreams, stream.ID)
		}
	}
	reserved := current.Outage().DegradeLedger(current.Ledger())
	for index := range topology.ArcIndex(graph.ArcCount()) {
		if arc, detourBps := graph.Arc(index), reserved.SpareBps(index, failure); detourBps > 0 && !current.Outage().ContainsFailure(failure) {
			prediction.Arcs = append(prediction.Arcs, api.WhatIfArc{
				Link: graph.LinkID(index.Link()), From: graph.NodeID(arc.From), To: graph.NodeID(arc.To),
				CapacityBps: arc.CapacityBps, PrimaryBps: reserved.PrimaryBps(index), DetourBps: detourBps,
			})
		}
	}
	return prediction, nil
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
