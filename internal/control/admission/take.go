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
	changes = append(changes, state.StreamChange{ID: r.ID, Expected: stored.Version, Definition: &draft.taker.Definition, Add: generations})
	if err := cmp.Or(in.Scope.NewRateCheck(in.Now, in.State).CheckChanges(in.State, changes), in.checkTakeChanges(r.ID, changes)); err != nil {
		return Decision{}, err
	}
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

// appendTakeChange appends the change to owner, unless the stored stream has the same takes.
func (in Input) appendTakeChange(changes []state.StreamChange, owner *state.Stream) []state.StreamChange {
	if state.AreTakesEqual(owner.Takes, in.selectAllTime().State.FindStream(owner.ID).Takes) {
		return changes
	}
	return append(changes, state.StreamChange{ID: owner.ID, Expected: owner.Version, Definition: &owner.Definition})
}
