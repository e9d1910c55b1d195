package admission

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

const (
	// releaseTimeout exceeds the wait between the two commands of a pre-emption, apart from the victim's burst.
	releaseTimeout = settleTimeout + 2*time.Second
	// restorationInterval is the time from the end of one round of restoration to the next.
	restorationInterval = time.Second
)

// listVictims returns the streams that are or will be pre-empted, highest priority first.
func listVictims(current *state.State) (victims []*state.Stream) {
	for _, stream := range current.ListReservedStreams() {
		if stream.PreemptedBy != "" && !stream.IsDeleted {
			victims = append(victims, stream)
		}
	}
	slices.SortFunc(victims, comparePrecedence)
	return victims
}

// comparePrecedence orders streams by descending priority, and then by age.
func comparePrecedence(a, b *state.Stream) int {
	return cmp.Or(cmp.Compare(b.Spec.Priority, a.Spec.Priority), cmp.Compare(a.Number, b.Number))
}

// restoration decides its requests in order, many to a command.
type restoration struct {
	round   *round
	pending []Request
}

func newRestoration(now time.Time, victims []*state.Stream) restoration {
	r := restoration{round: startRound(now)}
	for _, stream := range victims {
		r.pending = append(r.pending, restoreVictim{stream.ID, stream.Version})
	}
	return r
}

func (r restoration) decide(in Input) (decision Decision, err error) {
	decision, _, r.pending, err = in.decideBatch(r.pending)
	timeout := restorationInterval
	if decision.Await = nil; len(r.pending) > 0 { // A restoration frees no capacity to wait for.
		decision.Retry, timeout = r, roundTimeout
	}
	r.round.setDeadline(in.Now.Add(timeout))
	return decision, err
}

// restoreVictim gives a pre-empted stream its whole period back if that fits.
type restoreVictim struct {
	id       string
	expected state.Version
}

func (r restoreVictim) decide(in Input) (Decision, error) {
	if stream := in.State.FindStream(r.id); stream != nil && stream.Version == r.expected {
		return in.restoreStream(stream), nil
	}
	return Decision{}, nil
}

func (in Input) restoreStream(previous *state.Stream) Decision {
	stream := new(*previous)
	stream.Phase, stream.PreemptedBy, stream.PreemptAt = in.computePhase(stream.Spec.StartAt, !previous.IsDormant()), "", time.Time{}
	stream.Period = computePeriod(stream)
	in = in.selectStream(stream)
	in.mustFitDeratings = true
	change := state.StreamChange{ID: stream.ID, Expected: stream.Version, Schedule: &stream.Schedule}
	if previous.IsPreempted() || !in.fitsWithoutReplanning() {
		if in.mayBeOnAir(previous) || in.hasPassed(stream.Spec.EndAt, 0) {
			return Decision{}
		}
		generations, refused := in.planRequested(stream)
		if refused != nil && previous.Phase == state.PhaseStopping && previous.IsActive {
			change.Schedule = new(buildReleasedSchedule(previous))
			return commitChanges(change)
		} else if refused != nil {
			return Decision{}
		}
		change.Retire, change.Add = listGenerationNumbers(previous), generations
	}
	if in.startIntervals(previous, stream); stream.LatestStart != previous.LatestStart { // A gateway can miss a whole pre-emption.
		change.Definition = &stream.Definition
	}
	return commitWithEvent(state.Command{Streams: []state.StreamChange{change}},
		in.newEvent(api.EventStreamRestored, stream.ID, "has its capacity again after the pre-emption by stream %s", previous.PreemptedBy))
}

// restorationSchedule tries each version of a victim once, and again whenever capacity may have been released.
type restorationSchedule struct {
	attempts map[state.Version]restorationAttempt
	round    *round
}

type restorationAttempt struct {
	firstSeenAt time.Time
	// conditions describes the state of the latest attempt.
	conditions string
}

func (s *restorationSchedule) listDue(now time.Time, applied *state.State) []Request {
	if s.round.isRunning(now) {
		return nil
	}
	var due []*state.Stream
	conditions, previous := fmt.Sprint(applied.ReleaseCount(), applied.TopologyVersion(), applied.ListDrains()), s.attempts
	s.attempts = map[state.Version]restorationAttempt{}
	for _, stream := range listVictims(applied) {
		attempt := cmp.Or(previous[stream.Version], restorationAttempt{firstSeenAt: now})
		isReleased := buildReleasedSchedule(stream) == stream.Schedule
		if attempt.conditions != conditions && (isReleased || now.Sub(attempt.firstSeenAt) >= releaseTimeout+stream.Burst()) {
			attempt.conditions, due = conditions, append(due, stream)
		}
		s.attempts[stream.Version] = attempt
	}
	if len(due) == 0 {
		return nil
	}
	request := newRestoration(now, due)
	s.round = request.round
	return []Request{request}
}
