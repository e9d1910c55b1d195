package admission

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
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
	decision, r.pending, err = in.restoreInOrder(r.pending)
	timeout := restorationInterval
	if decision.Await = nil; len(r.pending) > 0 { // A restoration frees no capacity to wait for.
		decision.Retry, timeout = r, roundTimeout
	}
	r.round.setDeadline(in.Now.Add(timeout))
	return decision, err
}

// restoreInOrder is decideBatch that gives no victim what an earlier one of requests needs once the deleted streams are released.
// It then drops the requests that it has not decided, because that release starts another round.
func (in Input) restoreInOrder(requests []Request) (decision Decision, remaining []Request, err error) {
	if decision, _, remaining, err = in.decideBatch(requests); err != nil || len(in.State.ListDeletedStreams()) == 0 {
		return decision, remaining, err
	}
	released := in.selectAllTime()
	released.State = buildDrainedState(released.State)
	afterRelease, _, _, err := released.decideBatch(requests)
	restoredIDs, laterIDs := listRestoredIDs(decision), listRestoredIDs(afterRelease)
	if err != nil || len(subtractIDs(laterIDs, restoredIDs)) == 0 {
		return decision, remaining, err
	}
	decision, _, _, err = in.decideBatch(slices.DeleteFunc(slices.Clone(requests), func(request Request) bool {
		victim, _ := request.(restoreVictim)
		return !slices.Contains(restoredIDs, victim.id) || !slices.Contains(laterIDs, victim.id)
	}))
	return decision, nil, err
}

func listRestoredIDs(decision Decision) (ids []string) {
	for _, event := range cmp.Or(decision.Command, &state.Command{}).Events {
		if event.Kind == api.EventStreamRestored {
			ids = append(ids, event.Subject)
		}
	}
	return ids
}

// restoreVictim gives a pre-empted stream its whole period back if that fits, and otherwise postpones its pre-emption if it can.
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
	if decision := in.restoreUntil(previous, time.Time{}); decision.Command != nil {
		return decision
	}
	if preemptAt := in.findLaterPreemptAt(previous); !preemptAt.IsZero() {
		if decision := in.restoreUntil(previous, preemptAt); decision.Command != nil {
			return decision
		}
	}
	if previous.Phase == state.PhaseStopping && previous.IsActive {
		return commitChanges(state.StreamChange{ID: previous.ID, Expected: previous.Version, Schedule: new(buildReleasedSchedule(previous))})
	}
	return Decision{}
}

// restoreUntil gives a victim its capacity until preemptAt, or until its own end if that is zero. It has no command if that does not fit.
func (in Input) restoreUntil(previous *state.Stream, preemptAt time.Time) Decision {
	stream := new(*previous)
	stream.Phase, stream.PreemptedBy, stream.PreemptAt = in.computePhase(stream.Spec.StartAt, !previous.IsDormant()), "", preemptAt
	if stream.Period = computePeriod(stream); !preemptAt.IsZero() {
		stream.PreemptedBy = findDisplacerID(in.State, previous, stream.Period.Reserved.End)
	}
	in = in.selectStream(stream)
	in.mustFitDeratings = true
	change := state.StreamChange{ID: stream.ID, Expected: stream.Version, Schedule: &stream.Schedule}
	if previous.IsPreempted() || !in.fitsWithoutReplanning() {
		if in.hasPassed(stream.Spec.EndAt, 0) {
			return Decision{}
		}
		generations, refused := in.planRequested(stream)
		if refused != nil {
			return Decision{}
		}
		if in.mayBeOnAir(previous) {
			return in.moveBeforeRestoration(previous, generations)
		}
		change.Retire, change.Add = listGenerationNumbers(previous), generations
	}
	if in.startIntervals(previous, stream); stream.LatestStart != previous.LatestStart { // A gateway can miss a whole pre-emption.
		change.Definition = &stream.Definition
	}
	return commitWithEvent(state.Command{Streams: []state.StreamChange{change}, Events: in.describeStart(previous, stream)}, in.newEvent(api.EventStreamRestored, stream.ID,
		"has its capacity again after the pre-emption by stream %s%s", previous.PreemptedBy, describeTimes(time.Time{}, preemptAt)))
}

// moveBeforeRestoration is moveBeforeExtension for a victim that is still on air. The move's confirmation causes the next attempt.
func (in Input) moveBeforeRestoration(stream *state.Stream, generations []state.Generation) Decision {
	if !stream.IsActive || generations[0].Plan.Equal(stream.Base().Plan) || len(listDependentGateways(in.State, in.allTime.ListDrains(), in.Health, stream, generations)) > 0 {
		return Decision{}
	}
	generations[0].Kind = state.Moved
	return commitChanges(state.StreamChange{ID: stream.ID, Expected: stream.Version, Add: generations})
}

// findLaterPreemptAt returns how long the plan of a victim is free, or the zero Time if that gains nothing.
// A victim that has gone off air for a stream that has started returns only for all its remaining time.
func (in Input) findLaterPreemptAt(stream *state.Stream) time.Time {
	displacer := in.State.FindStream(stream.PreemptedBy)
	if stream.Phase == state.PhasePreempted && !stream.Spec.StartAt.After(in.Now) && (displacer == nil || !displacer.Spec.StartAt.After(in.Now)) {
		return time.Time{}
	}
	graph, whole := in.State.Graph(), new(*stream)
	whole.Schedule = state.Schedule{}
	whole.Period = computePeriod(whole)
	conflictAt, found := in.State.Ledger().Replace(stream.ComputeHolding(graph), ledger.Holding{}).FindFirstShortfall(whole.ComputeHolding(graph))
	preemptAt := conflictAt.ToTime().Add(-computeEndMargin(stream))
	isLater := preemptAt.After(slices.MaxFunc([]time.Time{stream.PreemptAt, stream.Spec.StartAt, in.Now}, time.Time.Compare))
	if !found || !isLater {
		return time.Time{}
	}
	return preemptAt
}

// findDisplacerID returns the latest stream that has pre-empted victim, according to the event log, and holds capacity
// at instant. Without one, it returns victim.PreemptedBy.
func findDisplacerID(current *state.State, victim *state.Stream, instant ledger.Instant) string {
	id := victim.PreemptedBy
	for event := range current.IterateEvents() {
		if event.Kind != api.EventStreamPreempted || event.Subject != victim.ID {
			continue
		}
		otherID, _, _ := strings.Cut(strings.TrimPrefix(event.Message, displacementPrefix), " ")
		if other := current.FindStream(otherID); other != nil && other.Period.CompetesWith(ledger.NewInstantPeriod(instant)) {
			id = otherID
		}
	}
	return id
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
		displacer := applied.FindStream(stream.PreemptedBy) // An extension takes the capacity only after its move has settled.
		isReleased := buildReleasedSchedule(stream) == stream.Schedule && (displacer == nil || displacer.Base().Number <= displacer.ConfirmedGeneration)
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
