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
		if slices.Contains(current.ListExposedFailures(stream), failure) || containsEndpoint(graph, failure, stream) {
			prediction.InterruptedStreams = append(prediction.InterruptedStreams, stream.ID)
		} else if isOnPrimaryTree(graph, stream, failure) {
			prediction.DetouredStreams = append(prediction.DetouredStreams, stream.ID)
		}
	}
	reserved := current.Outage().DegradeLedger(current.Ledger())
	for index := range topology.ArcIndex(graph.ArcCount()) {
		if arc, detourBps := graph.Arc(index), reserved.SpareBps(index, failure); detourBps > 0 {
			prediction.Arcs = append(prediction.Arcs, api.WhatIfArc{
				Link: graph.LinkID(index.Link()), From: graph.NodeID(arc.From), To: graph.NodeID(arc.To),
				CapacityBps: arc.CapacityBps, PrimaryBps: reserved.PrimaryBps(index), DetourBps: detourBps,
			})
		}
	}
	return prediction, nil
}

// containsEndpoint reports whether failure contains a gateway of stream whose partner cannot do its work: every
// source, every gateway of a receiver, or the only one of a pair that has outputs of its own.
func containsEndpoint(graph *topology.Graph, failure topology.FailureIndex, stream *state.Stream) bool {
	base := stream.Base().Plan
	hasOwnOutputs := func(gateway topology.NodeIndex) bool {
		id := graph.NodeID(gateway)
		return len(stream.Spec.Outputs[id]) > 0 && findSiteID(graph, id) != id
	}
	hasLiveOrigin := slices.ContainsFunc(base.ListOrigins(graph), func(origin topology.NodeIndex) bool { return !graph.ContainsNode(failure, origin) })
	return !hasLiveOrigin || slices.ContainsFunc(base.ListReceivers(graph), func(receiver topology.NodeIndex) bool {
		if !graph.ContainsNode(failure, receiver) {
			return false
		}
		partner, _ := graph.FindPartner(receiver)
		if _, hasPartner := base.FindNode(partner); !hasPartner || graph.ContainsNode(failure, partner) {
			return true
		}
		return hasOwnOutputs(receiver) && !hasOwnOutputs(partner)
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
