package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// A pre-emption takes two commands. The first stops the victims, which keep their capacity. Once the
// nodes have confirmed that, the second releases the capacity and admits the request, so nothing else
// can take it in between. A Claim keeps the rest of what the request needs. If no second command follows, the Reconciler restores the victims.

// displacementPrefix precedes the displacing stream's id in the message of api.EventStreamPreempted.
const displacementPrefix = "displaced by stream "

// stopVictims returns the first command.
func (in Input) stopVictims(request Request, cleared *plan.Plan, victims []victim) Decision {
	decision := Decision{Command: new(state.Command)}
	for _, v := range victims {
		schedule := in.buildStoppingSchedule(v.Stream)
		decision.Await = append(decision.Await, v.ID)
		decision.Command.Streams = append(decision.Command.Streams, state.StreamChange{ID: v.ID, Expected: v.Version, Schedule: &schedule})
		decision.Command.Events = append(decision.Command.Events, in.newEvent(api.EventStreamPreempted, v.ID,
			displacementPrefix+"%s with priority %d%s", in.subject.ID, in.subject.Spec.Priority, describeTimes(schedule.PreemptAt, time.Time{})))
	}
	decision.Retry = releaseVictims{victimIDs: decision.Await, requesterID: in.subject.ID, retry: in.newRetry(request, cleared)}
	return decision
}

// buildStoppingSchedule returns the schedule of a victim after the first command. It stays on air for as long as the selected stream allows.
func (in Input) buildStoppingSchedule(stream *state.Stream) state.Schedule {
	schedule := stream.Schedule
	schedule.PreemptedBy, schedule.PreemptAt = in.subject.ID, time.Time{}
	endAt := in.subject.Period.GetReserved().Start.ToTime().Add(-computeEndMargin(stream))
	if !stream.IsPreempted() && endAt.After(stream.Spec.StartAt) && endAt.After(in.Now) {
		schedule.PreemptAt = endAt
	} else if stream.IsInTables() {
		schedule.Phase = state.PhaseStopping
	}
	return schedule
}

// buildReleasedSchedule returns the schedule of a victim after the second command.
func buildReleasedSchedule(stream *state.Stream) state.Schedule {
	schedule := stream.Schedule
	if stream.PreemptAt.IsZero() {
		schedule.Phase = state.PhasePreempted
	} else {
		schedule.Period = computePeriod(stream)
	}
	return schedule
}

// releaseVictims decides retry without the victims, and puts their release into the same command.
type releaseVictims struct {
	victimIDs   []string
	requesterID string
	retry       Request
}

func (r releaseVictims) decide(in Input) (decision Decision, err error) {
	var releases []state.StreamChange
	for _, id := range r.victimIDs {
		stream := in.State.FindStream(id)
		if stream == nil {
			continue
		}
		if stream.PreemptedBy != r.requesterID || !stream.IsActive || (stream.PreemptAt.IsZero() && stream.IsInTables()) {
			return Decision{}, api.NewProblem(api.ProblemOverloaded, "the nodes have not confirmed the pre-emption of stream %s; retry later", id)
		}
		releases = append(releases, state.StreamChange{ID: id, Expected: stream.Version, Schedule: new(buildReleasedSchedule(stream))})
	}
	if in.State, err = tryChanges(in.State, releases...); err != nil {
		return Decision{}, api.NewProblem(api.ProblemRefused, "stream %s cannot shorten its victims: %v", r.requesterID, err)
	}
	if decision, err = r.retry.decide(in); err == nil {
		decision.Command = cmp.Or(decision.Command, new(state.Command))
		decision.Command.Streams = append(releases, decision.Command.Streams...)
	} else if api.IsProblem(err, api.ProblemRefused) && !in.isSimulated { // A refusal would mean that nothing has changed.
		err = api.NewProblem(api.ProblemOverloaded, "the cluster changed during the pre-emption, whose victims return; retry later: %v", err)
	}
	return decision, err
}

// listRunningNodes returns the nodes that may still carry a stopping stream. A link carries nothing once either end has removed it.
func (h *Health) listRunningNodes(stream *state.Stream) (running []topology.NodeIndex) {
	isLagging := func(node topology.NodeIndex) bool { return h.isLagging(node, stream.ScheduleChangedAt) }
	hasLaggingTail := func(arc topology.ArcIndex) bool { return arc != topology.NoArc && isLagging(h.graph.Arc(arc).From) }
	for _, generation := range stream.Generations {
		for _, node := range generation.Plan.ListAllNodes() {
			if isLagging(node.Index) && (hasLaggingTail(node.PrimaryArc) || hasLaggingTail(node.BackupArc) ||
				!h.isDelivered(delivery{node.Index, stream.ScheduleChangedAt, generation.Plan, stream})) {
				running = append(running, node.Index)
			}
		}
	}
	return subtractIDs(running, nil)
}

// listPlayingReceivers returns the live receivers that may still play a stopping stream out of their buffers.
func (h *Health) listPlayingReceivers(stream *state.Stream) (playing []topology.NodeIndex) {
	for _, generation := range stream.Generations {
		for _, receiver := range generation.Plan.ListReceivers(h.graph) {
			if h.isLagging(receiver, stream.ScheduleChangedAt) && h.getLiveNodes()[receiver] {
				playing = append(playing, receiver)
			}
		}
	}
	return playing
}

// ListVictimIDs returns the ids of the streams that the stream requesterID displaces.
func ListVictimIDs(current *state.State, requesterID string) (ids []string) {
	for _, stream := range current.ListStreams() {
		if stream.PreemptedBy == requesterID {
			ids = append(ids, stream.ID)
		}
	}
	return ids
}

// ListRequestVictimIDs returns the ids of the streams that a request for the stream requesterID displaced between initial and after.
// A request that changed nothing may repeat the one that displaced them, so its result is each victim that the stream may displace.
func ListRequestVictimIDs(initial, after *state.State, requesterID string) []string {
	requester := after.FindStream(requesterID)
	return slices.DeleteFunc(ListVictimIDs(after, requesterID), func(id string) bool {
		previous, stream := initial.FindStream(id), after.FindStream(id)
		if initial.FindStream(requesterID) == requester {
			return !mayDisplace(requester, stream)
		}
		return previous != nil && previous.Schedule == stream.Schedule
	})
}

func mayDisplace(requester, stream *state.Stream) bool {
	return stream.Spec.Preemptible && stream.Spec.Priority < requester.Spec.Priority && stream.ID != requester.ID
}
