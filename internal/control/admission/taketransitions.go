package admission

import (
	"maps"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// takerSite identifies the takes of one stream at one site.
type takerSite struct {
	number uint32
	site   string
}

// takeEvents holds the sites of each event that is due, by its kind and its subject.
type takeEvents map[api.EventKind]map[string][]string

func (e takeEvents) addSite(kind api.EventKind, take state.Take) {
	e[kind][take.TakerID] = append(e[kind][take.TakerID], take.Site)
}

// addTakeTransitions records the takes that have started and ended, and releases the capacity of those that have played out.
func (in Input) addTakeTransitions(command *state.Command) {
	events := takeEvents{api.EventStreamTaken: {}, api.EventStreamReleased: {}}
	isHeld := map[takerSite]bool{}
	var takers []*state.Stream
	for _, stream := range in.State.ListReservedStreams() {
		for _, take := range stream.Takes {
			isHeld[takerSite{take.TakerNumber, take.Site}] = true
		}
		if stream.IsDeleted {
			continue
		}
		if takes := in.advanceTakes(stream, events); !state.AreTakesEqual(takes, stream.Takes) {
			definition := stream.Definition
			definition.Takes = takes
			command.Streams = append(command.Streams, state.StreamChange{ID: stream.ID, Expected: stream.Version, Definition: &definition})
		} else if len(stream.TakenSites) > 0 {
			takers = append(takers, stream)
		}
	}
	for _, taker := range takers {
		unused := slices.DeleteFunc(slices.Collect(maps.Keys(taker.TakenSites)), func(site string) bool { return isHeld[takerSite{taker.Number, site}] })
		if len(unused) > 0 && canAddGenerations(taker) {
			command.Streams = append(command.Streams, removeTakenSites(in.State.Graph(), taker, unused))
		}
	}
	for _, kind := range [...]api.EventKind{api.EventStreamTaken, api.EventStreamReleased} {
		verb := map[api.EventKind]string{api.EventStreamTaken: "has taken", api.EventStreamReleased: "has returned"}[kind]
		for _, id := range slices.Sorted(maps.Keys(events[kind])) {
			command.Events = append(command.Events, in.newEvent(kind, id, "%s the outputs of %s, as booked", verb, formatIDs(subtractIDs(events[kind][id], nil))))
		}
	}
}

// advanceTakes returns the takes that owner must have now.
func (in Input) advanceTakes(owner *state.Stream, events takeEvents) (takes []state.Take) {
	if owner.Phase == state.PhasePreempted {
		return nil
	}
	for _, take := range owner.Takes {
		taker := in.State.FindTaker(take)
		if taker == nil {
			continue
		}
		if take.Phase == state.TakeBooked && in.hasPassed(take.StartAt, 0) {
			take.Phase = state.TakeStarted
			events.addSite(api.EventStreamTaken, take)
		}
		switch {
		case take.Phase == state.TakeStarted && in.hasPassed(take.EndAt, nodeapi.MaxClockError):
			take.Phase = state.TakeEnded
			events.addSite(api.EventStreamReleased, take)
		case take.Phase == state.TakeEnded && owner.IsActive && in.hasPassed(take.EndAt, InstallationTimeout+nodeapi.MaxCutDelay+computeRetakeDelay(taker)):
			continue // Every live gateway has had the end for long enough to play the taker out.
		}
		take.ReservedBps = min(take.ReservedBps, computeTakerBps(taker))
		takes = append(takes, take)
	}
	return takes
}

// removeTakenSites returns the change that ends the part of taker in the takes at sites. Its other receivers keep their paths, so it cannot be refused.
func removeTakenSites(graph *topology.Graph, taker *state.Stream, sites []string) state.StreamChange {
	definition := taker.Definition
	definition.TakenSites = maps.Clone(taker.TakenSites)
	definition.ReceiverStarts = maps.Clone(taker.ReceiverStarts)
	var gateways []topology.NodeIndex
	for _, site := range sites {
		delete(definition.TakenSites, site)
		if !slices.Contains(taker.Spec.Receivers, site) {
			delete(definition.ReceiverStarts, site)
			gateways = append(gateways, graph.FindGateways(site)...)
		}
	}
	definition.SuspendedReceivers = intersectIDs(taker.SuspendedReceivers, definition.ListAllReceivers())
	change := state.StreamChange{ID: taker.ID, Expected: taker.Version, Definition: &definition}
	if len(gateways) == 0 {
		return change
	}
	for _, target := range taker.ListTargets() {
		pruned := state.Generation{
			Kind: target.Kind, Plan: target.Plan.RemoveReceivers(graph, gateways), RateBps: target.RateBps, WireBps: target.WireBps,
			IsPartial: target.IsPartial, IsExposedByDrain: target.IsExposedByDrain,
		}
		if pruned.Kind == state.Moved {
			pruned.Kind = state.Requested // A move may be abandoned, which would restore the sites.
		}
		if pruned.Kind != state.Bypass || (len(pruned.Plan.ListReceivers(graph)) > 0 && pruned.Plan.Validate(graph) == nil) {
			change.Add = append(change.Add, pruned)
		}
	}
	return change
}
