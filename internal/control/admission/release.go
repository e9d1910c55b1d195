package admission

import (
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// ReleaseStream ends the takes of the stream ID at some sites or all, and cancels those that are booked there.
type ReleaseStream struct {
	ID   string
	Spec api.ReleaseSpec
}

// GetTakerID implements TakeRequest.
func (r ReleaseStream) GetTakerID() string { return r.ID }

func (r ReleaseStream) decide(in Input) (Decision, error) {
	taker, err := FindVisibleStream(in.State, in.Scope, r.ID)
	if err != nil {
		return Decision{}, err
	}
	sites, err := r.listSites(in, taker)
	if err != nil {
		return Decision{}, err
	}
	now := normalizeTime(in.Now).Truncate(time.Microsecond)
	var released []string
	var changes []state.StreamChange
	for _, owner := range editTakesOf(in.State, taker, func(take state.Take) state.Take {
		if !isLive(take, now) || !slices.Contains(sites, take.Site) {
			return take
		}
		released = append(released, take.Site)
		return endTake(take, now)
	}) {
		changes = in.appendTakeChange(changes, owner)
	}
	if len(changes) == 0 {
		return Decision{}, nil
	}
	event := in.newEvent(api.EventStreamReleased, r.ID, "returns the outputs of %s", formatIDs(subtractIDs(released, nil)))
	return commitWithEvent(state.Command{Streams: changes}, event), nil
}

func (r ReleaseStream) listSites(in Input, taker *state.Stream) ([]string, error) {
	if err := in.Scope.CheckTake(taker); err != nil {
		return nil, err
	}
	if len(r.Spec.Receivers) == 0 {
		return in.Scope.SelectSites(slices.Sorted(maps.Keys(taker.TakenSites))), nil
	}
	return in.resolveTakeSites(taker, r.Spec.Receivers)
}

// listOwnersOf returns the streams that have a take of taker.
func listOwnersOf(current *state.State, taker *state.Stream) (owners []*state.Stream) {
	for _, owner := range current.ListStreams() {
		if slices.ContainsFunc(owner.Takes, func(take state.Take) bool { return take.TakerNumber == taker.Number }) {
			owners = append(owners, owner)
		}
	}
	return owners
}

// editTakesOf returns a copy of each stream that has takes of taker, in which edit has replaced those.
func editTakesOf(current *state.State, taker *state.Stream, edit func(state.Take) state.Take) []*state.Stream {
	owners := listOwnersOf(current, taker)
	for offset, stored := range owners {
		owner := new(*stored)
		owner.Takes = slices.Clone(stored.Takes)
		for index, take := range owner.Takes {
			if take.TakerNumber == taker.Number {
				owner.Takes[index] = edit(take)
			}
		}
		sortTakes(owner.Takes)
		owners[offset] = owner
	}
	return owners
}

// followTaker returns the changes of other streams that taker, the next version of a stream, needs: a higher rate on their links, and the end of its removed takes.
func (in Input) followTaker(taker *state.Stream) (changes []state.StreamChange, err error) {
	current := in.selectAllTime().State
	if len(current.FindStream(taker.ID).TakenSites) == 0 {
		return nil, nil
	}
	owners := editTakesOf(current, taker, func(take state.Take) state.Take {
		if _, isKept := taker.TakenSites[take.Site]; !isKept {
			return endTake(take, normalizeTime(in.Now).Truncate(time.Microsecond))
		}
		take.ReservedBps = max(take.ReservedBps, computeTakerBps(taker))
		return take
	})
	for _, owner := range owners {
		changes = in.appendTakeChange(changes, owner)
	}
	if err := in.checkTakeCapacity(taker.ID, owners...); err != nil {
		return nil, err
	}
	return changes, in.checkTakeChanges(taker.ID, changes)
}

// addTakes makes i wait for the stream takerID, and for each stream whose outputs it takes.
func (i *Installation) addTakes(applied *state.State, takerID string) {
	i.addStreamOrDeletion(applied, takerID)
	if taker := applied.FindStream(takerID); taker != nil {
		for _, owner := range listOwnersOf(applied, taker) {
			i.addStream(owner)
		}
	}
}
