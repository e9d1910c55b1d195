package admission

import (
	"fmt"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// maxEvacuationPassCount ends an evacuation whose streams keep displacing each other.
const maxEvacuationPassCount = 16

// evacuation moves streams off what is drained, derated or revoked. It visits them in a fixed order and waits for each
// batch, so its result does not depend on timing, and a preview is the same request on a copy of the state.
//
// A pass visits either the streams in the tables or the dormant ones. It is repeated while it moves a stream,
// because a move may free the capacity that another stream lacked.
type evacuation struct {
	round *round
	// restrictions is the result of describeRestrictions. Another evacuation takes over if it changes.
	restrictions string

	// awaited holds the ids of the streams of the last batch.
	awaited                  []string
	passCount, idlePassCount int
	// The remaining fields describe the current pass.
	isDormant, hasMoved bool
	pending             []Request
	refusals            recordProgress
}

func newEvacuation(now time.Time, current *state.State) evacuation {
	return evacuation{round: startRound(now), restrictions: describeRestrictions(current), pending: listReplans(current, false)}
}

// describeRestrictions identifies the drains, deratings and revocations. It returns "" if there are none.
func describeRestrictions(current *state.State) (text string) {
	for _, derating := range current.ListDeratings() {
		text += fmt.Sprintln(derating.Link, derating.From, derating.CapacityBps)
	}
	if len(current.ListDrains()) > 0 || !current.Excluded().IsEmpty() {
		text += fmt.Sprint(current.ListDrains(), current.Excluded().IDs())
	}
	return text
}

func listReplans(current *state.State, isDormant bool) (requests []Request) {
	for _, stream := range listByUrgency(current, isDormant) {
		if selection := current.SelectConditions(stream); isDeficient(selection, stream) || mayImprove(selection, stream) {
			requests = append(requests, ReplanStream{ID: stream.ID})
		}
	}
	return requests
}

func (e evacuation) decide(in Input) (decision Decision, err error) {
	switch {
	case e.restrictions != describeRestrictions(in.State) || e.idlePassCount == 2 || e.passCount == maxEvacuationPassCount:
	case !in.State.IsSettled(e.awaited): // A node is late. The replanSchedule takes over, with its backoff for each stream.
	case len(e.pending) == 0:
		decision, err = e.finishPass(in)
	default:
		var refusals []state.StreamChange
		decision, refusals, e.pending, err = in.decideBatch(e.pending)
		e.hasMoved, e.refusals = e.hasMoved || decision.Command != nil, slices.Concat(e.refusals, refusals)
		e.awaited = decision.Await
		decision.Retry = e
	}
	if e.round.setDeadline(in.Now.Add(roundTimeout)); err != nil || decision.Retry == nil {
		e.round.setDeadline(in.Now)
	}
	return decision, err
}

// finishPass records the refusals of a pass that moved nothing, because only those are final.
func (e evacuation) finishPass(in Input) (decision Decision, err error) {
	if e.passCount++; e.hasMoved {
		e.idlePassCount = 0
	} else {
		e.idlePassCount, e.isDormant = e.idlePassCount+1, !e.isDormant
		decision, err = e.refusals.decide(in)
	}
	e.pending, e.refusals, e.hasMoved = listReplans(in.State, e.isDormant), nil, false
	decision.Retry = e
	return decision, err
}

func (r *Reconciler) stepEvacuation(now time.Time, applied *state.State) []Request {
	previous := r.restrictions
	if r.restrictions = describeRestrictions(applied); r.restrictions == previous || r.restrictions == "" {
		return nil
	}
	request := newEvacuation(now, applied)
	r.evacuation = request.round
	return []Request{request}
}

// evacuateStreams makes the moves that the Reconciler makes after a drain or a derating.
func (d *Driver) evacuateStreams() error { return d.Submit(newEvacuation(d.in.Now, d.State())) }

// selectReplannedIDs returns those of ids whose streams have a generation in after that they lack in before.
func selectReplannedIDs(ids []string, before, after *state.State) []string {
	return slices.DeleteFunc(append([]string{}, ids...), func(id string) bool {
		return after.FindStream(id) == nil || after.FindStream(id).LastGeneration == before.FindStream(id).LastGeneration
	})
}
