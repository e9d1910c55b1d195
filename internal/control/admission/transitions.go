package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

const (
	// endWarningLead is how long before the end of a stream on air an event warns of it.
	endWarningLead = 5 * time.Minute
)

// recordTransitions commits what the passage of time has done to the bookings and to one booked drain.
// The nodes do not wait for it: they start and end a booking by themselves.
type recordTransitions struct{}

func (recordTransitions) decide(in Input) (Decision, error) {
	var command state.Command
	for _, stream := range in.State.ListReservedStreams() {
		if hasSchedule(stream) {
			in.addStreamTransition(&command, stream)
		}
	}
	if len(command.Streams) == 0 { // A command changes each stream once.
		in.addTakeTransitions(&command)
	}
	if in.addDrainTransition(&command); len(command.Streams)+len(command.Events) == 0 {
		return Decision{}, nil
	}
	return Decision{Command: &command}, nil
}

// recordDrainTransitions commits what the passage of time has done to every booked drain, and leaves the bookings as they are.
type recordDrainTransitions struct{}

func (r recordDrainTransitions) decide(in Input) (Decision, error) {
	var command state.Command
	if in.addDrainTransition(&command); len(command.Events) == 0 {
		return Decision{}, nil
	}
	return Decision{Command: &command, Retry: r}, nil
}

// BeginLeadership is the first request of a leader. It also records what has started and ended while there was none.
type BeginLeadership struct {
	ManagerID string
}

func (r BeginLeadership) decide(in Input) (Decision, error) {
	decision, err := recordTransitions{}.decide(in)
	decision.Command = cmp.Or(decision.Command, new(state.Command))
	decision.Command.Events = slices.Insert(decision.Command.Events, 0, in.newEvent(api.EventLeaderElected, r.ManagerID, "is the leader"))
	return decision, err
}

func stepTransitions(now time.Time, applied *state.State) []Request {
	if decision, _ := (recordTransitions{}).decide(Input{State: applied, Now: now}); decision.Command == nil {
		return nil
	}
	return []Request{recordTransitions{}}
}

// hasPassed reports whether t is not zero, and t plus offset is not in the future.
func (in Input) hasPassed(t time.Time, offset time.Duration) bool {
	return !t.IsZero() && !in.Now.Before(t.Add(offset))
}

func (in Input) addStreamTransition(command *state.Command, stream *state.Stream) {
	spec, next := &stream.Spec, stream.Schedule
	switch isWaiting := next.Phase == state.PhaseDeferred || next.Phase == state.PhaseScheduled; {
	case next.Phase == state.PhaseDeferred && !in.hasPassed(spec.StartAt, -publicationLead):
		return
	case in.hasPassed(spec.EndAt, nodeapi.MaxClockError):
		if next.Phase == state.PhaseScheduled { // The nodes ran all of it without a leader.
			command.Events = append(command.Events, in.newStartEvent(stream))
		}
		command.Streams = append(command.Streams, newDeletion(stream))
		command.Events = append(command.Events, in.newEvent(api.EventStreamEnded, stream.ID, "ended at %s", formatTime(spec.EndAt)))
		return
	case in.hasPassed(next.PreemptAt, computeEndMargin(stream)):
		next.Phase, next.PreemptAt = state.PhasePreempted, time.Time{}
	case isWaiting && in.hasPassed(spec.StartAt, 0):
		next.Phase = state.PhaseStarted
		command.Events = append(command.Events, in.newStartEvent(stream))
	case next.Phase == state.PhaseDeferred:
		next.Phase = state.PhaseScheduled
	case next.Phase == state.PhaseStarted && !next.IsEndAnnounced && in.hasPassed(spec.EndAt, -endWarningLead):
		next.IsEndAnnounced = true
		command.Events = append(command.Events, in.newEvent(api.EventStreamEnding, stream.ID,
			"ends at %s; 'treecast stream update %s --extend DURATION' keeps it on air", formatTime(spec.EndAt), stream.ID))
	default:
		return
	}
	command.Streams = append(command.Streams, state.StreamChange{ID: stream.ID, Expected: stream.Version, Schedule: new(next)})
}

func (in Input) newStartEvent(stream *state.Stream) api.Event {
	return in.newEvent(api.EventStreamStarted, stream.ID, "started at %s", formatTime(stream.Spec.StartAt))
}

// describeStart returns an event if stream has started and previous, its last version, was still waiting.
func (in Input) describeStart(previous, stream *state.Stream) []api.Event {
	switch {
	case stream.Phase != state.PhaseStarted:
	case previous.GetState() == api.StreamScheduled:
		return []api.Event{in.newStartEvent(stream)}
	case previous.IsPreempted() && lacksStartEvent(in.State, stream):
		return []api.Event{in.newEvent(api.EventStreamStarted, stream.ID, "started at %s, after a pre-emption", formatTime(in.Now))}
	}
	return nil
}

// lacksStartEvent reports whether the event log shows that stream was created before its start, and has not started since.
func lacksStartEvent(current *state.State, stream *state.Stream) (isLacking bool) {
	for event := range current.IterateEvents() {
		switch isOwn := event.Subject == stream.ID; {
		case event.Time.Before(stream.Spec.StartAt):
			isLacking = true
		case isOwn && (event.Kind == api.EventStreamStarted || event.Kind == api.EventStreamCreated):
			return false
		}
	}
	return isLacking
}

func (in Input) addDrainTransition(command *state.Command) {
	for _, drain := range in.State.ListDrains() {
		switch {
		case in.hasPassed(drain.EndAt, 0):
			in.addUndrain(command, drain, "returned to service at the end of its window")
			return
		case drain.IsPending && in.hasPassed(drain.StartAt, -state.DrainLead):
			drain.IsPending, command.Drain = false, &drain
			command.Events = append(command.Events, in.newDrainEvent(drain))
			return
		}
	}
}

func (in Input) newDrainEvent(drain state.Drain) api.Event {
	kind, verb := api.EventDrained, "started"
	if drain.IsPending {
		kind, verb = api.EventDrainBooked, "booked"
	}
	return in.newEvent(kind, drain.Target, "drain %s with allow_exposed %v%s", verb, drain.AllowExposed, describeTimes(drain.StartAt, drain.EndAt))
}

// AdvanceTo sets the driver's time. It starts and ends the bookings that are due, and restores the pre-empted streams that fit again.
func (d *Driver) AdvanceTo(now time.Time) error {
	for d.in.Now = now; len(stepTransitions(now, d.State())) > 0; {
		if err := d.Submit(recordTransitions{}); err != nil {
			return err
		}
	}
	if d.restoredReleaseCount == d.State().ReleaseCount() {
		return nil
	}
	d.restoredReleaseCount = d.State().ReleaseCount()
	return d.Submit(newRestoration(now, listVictims(d.State())))
}
