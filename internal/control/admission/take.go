package admission

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// TakeRequest is a TakeStream or a ReleaseStream.
type TakeRequest interface {
	Request
	GetTakerID() string
	// DescribeResult takes the states around the request, and its input without a State.
	DescribeResult(in Input, before, after *state.State) api.TakeResult
}

// TakeStream switches the outputs that other streams have at some sites to the stream ID. See journal/takes.md.
type TakeStream struct {
	ID   string
	Spec api.TakeSpec
}

// GetTakerID implements TakeRequest.
func (r TakeStream) GetTakerID() string { return r.ID }

// takeDraft holds the next versions of the streams that a TakeStream changes.
type takeDraft struct {
	taker *state.Stream
	// owners is keyed by site. Sites with one owner share its value.
	owners map[string]*state.Stream
}

func (d takeDraft) listSites() []string { return slices.Sorted(maps.Keys(d.owners)) }

func (d takeDraft) listOwners() []*state.Stream {
	return slices.Compact(slices.SortedFunc(maps.Values(d.owners), func(a, b *state.Stream) int { return cmp.Compare(a.ID, b.ID) }))
}

func (r TakeStream) decide(in Input) (Decision, error) {
	stored, err := FindVisibleStream(in.State, in.Scope, r.ID)
	if err != nil {
		return Decision{}, err
	}
	in.Now = normalizeTime(in.Now).Truncate(time.Microsecond)
	if err := cmp.Or(in.RequireClusterVersion(nodeapi.ClusterVersion4, "a take"), in.Scope.CheckTake(stored), r.validate(in, stored)); err != nil {
		return Decision{}, err
	}
	owners, _, err := r.findOwners(in, stored)
	if err != nil {
		return Decision{}, err
	}
	draft := takeDraft{taker: new(*stored), owners: owners}
	if err := cmp.Or(in.checkTakenSites(draft), r.insertTakes(in, &draft)); err != nil {
		return Decision{}, err
	}
	generations, refused, err := in.reserveTakes(draft)
	if err != nil {
		return Decision{}, err
	}
	if refused != nil {
		return in.selectStream(draft.taker).defragmentOrRefuse(r, refused)
	}
	var changes []state.StreamChange
	for _, owner := range draft.listOwners() {
		changes = in.appendTakeChange(changes, owner)
	}
	if len(changes)+len(generations) == 0 {
		return Decision{}, nil
	}
	starts := in.collectTakeStarts(draft)
	draft.taker.TakeStarts = starts[r.ID]
	changes = append(changes, state.StreamChange{ID: r.ID, Expected: stored.Version, Definition: &draft.taker.Definition, Add: generations})
	if err := cmp.Or(in.Scope.NewRateCheck(in.Now, in.State).CheckChanges(in.State, changes), in.checkTakeChanges(r.ID, changes)); err != nil {
		return Decision{}, err
	}
	delete(starts, r.ID)
	changes = in.appendTakeStartChanges(changes, starts)
	kind := api.EventStreamTaken
	if r.Spec.StartAt.After(in.Now) {
		kind = api.EventTakeBooked
	}
	event := in.newEvent(kind, r.ID, "takes the outputs of %s%s", formatIDs(draft.listSites()), describeTimes(r.Spec.StartAt, r.Spec.EndAt))
	return commitWithEvent(state.Command{Streams: changes}, event), nil
}

func (r TakeStream) validate(in Input, taker *state.Stream) error {
	switch {
	case len(r.Spec.Receivers) == 0:
		return newInvalidProblem("receivers is empty, must have a site or a KEY=VALUE selector")
	case taker.IsPreempted():
		return api.NewProblem(api.ProblemRefused, "stream %s is pre-empted, so it has nothing to send", r.ID)
	case r.Spec.From == r.ID:
		return newInvalidProblem("from is %q, must be another stream than the taker", r.Spec.From)
	}
	if err := in.validateTimes(r.Spec.StartAt, r.Spec.EndAt); err != nil {
		return err
	}
	if !state.AreConcurrent(&taker.Spec, &api.StreamSpec{StartAt: r.getStart(in), EndAt: r.Spec.EndAt}) {
		return newInvalidProblem("stream %s is not on air during the take; it is booked%s", r.ID, describeTimes(taker.Spec.StartAt, taker.Spec.EndAt))
	}
	return nil
}

func (r TakeStream) getStart(in Input) time.Time {
	if r.Spec.StartAt.After(in.Now) {
		return normalizeTime(r.Spec.StartAt).Truncate(time.Microsecond)
	}
	return in.Now
}

// insertTakes replaces each owner of draft by a copy that has the requested takes, which still lack their Links.
func (r TakeStream) insertTakes(in Input, draft *takeDraft) error {
	timelines := map[*state.Stream]map[string][]state.Take{}
	for _, site := range draft.listSites() {
		owner := draft.owners[site]
		added := state.Take{
			Site: site, TakerID: r.ID, TakerNumber: draft.taker.Number, Phase: state.TakeStarted, ReservedBps: computeTakerBps(draft.taker),
			StartAt: r.getStart(in), EndAt: normalizeTime(r.Spec.EndAt).Truncate(time.Microsecond),
		}
		if added.StartAt.Equal(in.Now) {
			added.StartAt = findEarliestStart(owner.ListSiteTakes(site), draft.taker, in.Now)
		}
		if added.StartAt.After(in.Now) {
			added.Phase = state.TakeBooked
		}
		timeline := insertTake(owner.ListSiteTakes(site), added, in.Now)
		sortTakes(timeline)
		if err := cmp.Or(in.validateTimes(added.StartAt, added.EndAt), checkTimeline(in.State, timeline, in.Now), in.checkReplacedTakes(owner, added)); err != nil {
			return err
		}
		if timelines[owner] == nil {
			timelines[owner] = map[string][]state.Take{}
		}
		timelines[owner][site] = timeline
	}
	for owner, ownerTimelines := range timelines {
		next := new(*owner)
		next.Takes = replaceTimelines(owner.Takes, ownerTimelines)
		for site := range ownerTimelines {
			draft.owners[site] = next
		}
	}
	return nil
}

// collectTakeStarts returns the Definition.TakeStarts that each taker needs with draft, by its id.
func (in Input) collectTakeStarts(draft takeDraft) map[string][]nodeapi.Mark {
	current := in.selectAllTime().State
	drafted := draft.listOwners()
	starts := map[string][]nodeapi.Mark{}
	for _, owner := range current.ListStreams() {
		if index := slices.IndexFunc(drafted, func(next *state.Stream) bool { return next.ID == owner.ID }); index >= 0 {
			owner = drafted[index]
		}
		for _, take := range owner.Takes {
			if taker := current.FindTaker(take); taker != nil && !taker.IsDeleted && isLive(take, in.Now) {
				starts[take.TakerID] = append(starts[take.TakerID], nodeapi.Mark(take.StartAt.UnixNano()))
			}
		}
	}
	for id, marks := range starts {
		slices.Sort(marks)
		starts[id] = slices.Compact(marks)
	}
	return starts
}

// appendTakeStartChanges appends a change for each taker that lacks one of its starts, because another take has divided its own.
func (in Input) appendTakeStartChanges(changes []state.StreamChange, starts map[string][]nodeapi.Mark) []state.StreamChange {
	for _, id := range slices.Sorted(maps.Keys(starts)) {
		taker := in.selectAllTime().State.FindStream(id)
		if !slices.ContainsFunc(starts[id], func(start nodeapi.Mark) bool { return !slices.Contains(taker.TakeStarts, start) }) {
			continue
		}
		index := slices.IndexFunc(changes, func(change state.StreamChange) bool { return change.ID == id })
		if index < 0 { // At another site it may be an owner that changes already.
			index = len(changes)
			changes = append(changes, state.StreamChange{ID: id, Expected: taker.Version, Definition: new(taker.Definition)})
		}
		changes[index].Definition.TakeStarts = starts[id]
	}
	return changes
}

// appendTakeChange appends the change to owner, unless the stored stream has the same takes.
func (in Input) appendTakeChange(changes []state.StreamChange, owner *state.Stream) []state.StreamChange {
	if state.AreTakesEqual(owner.Takes, in.selectAllTime().State.FindStream(owner.ID).Takes) {
		return changes
	}
	return append(changes, state.StreamChange{ID: owner.ID, Expected: owner.Version, Definition: &owner.Definition})
}
