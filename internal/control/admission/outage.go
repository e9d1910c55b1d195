package admission

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/alarm"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// recordOutage commits what is down, together with the detours that this leaves without capacity.
type recordOutage struct {
	health *Health
	down   []string
	// coverageIDs is the part of down for which uncovered arcs are assigned, unless keepsCoverage leaves them as they are.
	coverageIDs   []string
	keepsCoverage bool
	cache         *coverage.ReservationCache
}

func (r recordOutage) decide(in Input) (Decision, error) {
	outage := coverage.NewOutage(in.State.Graph(), r.down...)
	change := &state.OutageChange{Down: outage.IDs(), UncoveredArcs: r.listUncoveredArcs(in)}
	committed := in.State.Outage().IDs()
	if slices.Equal(change.Down, committed) && !slices.ContainsFunc(in.State.ListReservedStreams(), func(stream *state.Stream) bool {
		return !slices.Equal(stream.UncoveredArcs, change.UncoveredArcs[stream.Number])
	}) {
		return Decision{}, nil
	}
	return Decision{Command: &state.Command{Outage: change, Events: r.describeChanges(in, outage)}}, nil
}

func (r recordOutage) listUncoveredArcs(in Input) map[uint32][]topology.ArcIndex {
	if !r.keepsCoverage {
		return assignUncoveredArcs(in.State.SelectInstant(in.Now), coverage.NewOutage(in.State.Graph(), r.coverageIDs...), r.cache)
	}
	uncovered := map[uint32][]topology.ArcIndex{}
	for _, stream := range in.State.ListReservedStreams() {
		if len(stream.UncoveredArcs) > 0 {
			uncovered[stream.Number] = stream.UncoveredArcs
		}
	}
	return uncovered
}

// describeChanges returns the events of a new outage. A link that is down leaves the outage's list while the
// node at its end is in it, so the event log tells which links still need the end of their pair of events.
func (r recordOutage) describeChanges(in Input, outage *coverage.Outage) (events []api.Event) {
	graph, announced := in.State.Graph(), slices.Clone(in.State.Outage().IDs())
	for _, start := range alarm.ListOpenEvents(in.State) {
		if _, isLink := graph.FindLink(start.Subject); isLink && start.Kind == api.EventLinkDown && !slices.Contains(announced, start.Subject) {
			announced = append(announced, start.Subject)
		}
	}
	slices.Sort(announced[len(in.State.Outage().IDs()):])
	failedIDs := subtractIDs(outage.IDs(), announced)
	recoveredIDs := slices.DeleteFunc(subtractIDs(announced, outage.IDs()), func(id string) bool {
		link, isLink := graph.FindLink(id)
		return isLink && outage.BlocksArc(link.Arcs()[0])
	})
	detoured := indexDetouredStreams(in.State, slices.Concat(failedIDs, recoveredIDs)...)
	for _, id := range failedIDs {
		events = append(events, r.describeFailure(in, id, detoured[id])...)
	}
	for _, id := range recoveredIDs {
		events = append(events, r.describeRecovery(in, id, len(detoured[id]))...)
	}
	return events
}

// assignUncoveredArcs favours the streams with the highest priority, and then those that were admitted first.
func assignUncoveredArcs(current *state.State, outage *coverage.Outage, cache *coverage.ReservationCache) map[uint32][]topology.ArcIndex {
	streams := slices.SortedFunc(slices.Values(current.ListReservedStreams()), comparePrecedence)
	generations, previous := make([][]plan.Generation, len(streams)), make([][]topology.ArcIndex, len(streams))
	for offset, stream := range streams {
		generations[offset], previous[offset] = state.ListReservedPlans(stream.Generations), stream.UncoveredArcs
	}
	uncovered := map[uint32][]topology.ArcIndex{}
	for offset, arcs := range outage.AssignUncoveredArcs(current.Ledger(), generations, previous, cache) {
		if len(arcs) > 0 {
			uncovered[streams[offset].Number] = arcs
		}
	}
	return uncovered
}

func (r recordOutage) describeFailure(in Input, id string, detouredIDs []string) []api.Event {
	events := []api.Event{in.newEvent(api.EventNodeDown, id, "all live neighbours report their links to it down")}
	if link, isLink := r.health.graph.FindLink(id); isLink {
		_, reason := r.health.GetLinkHealth(link)
		events[0] = in.newEvent(api.EventLinkDown, id, "reason %.40q", reason)
	}
	if len(detouredIDs) > 0 {
		events = append(events, in.newEvent(api.EventFailover, id, "streams whose primary tree crosses it: %d (%s)", len(detouredIDs), formatIDs(detouredIDs)))
	}
	return events
}

func (r recordOutage) describeRecovery(in Input, id string, detouredCount int) []api.Event {
	events := []api.Event{in.newEvent(api.EventNodeUp, id, "a link to it is up again")}
	if _, isLink := in.State.Graph().FindLink(id); isLink {
		events[0] = in.newEvent(api.EventLinkUp, id, "up again")
		if r.health.isExplainedByStall(id, in.Now) {
			events[0].Message = stallRecoveryMessage
		}
	}
	if detouredCount > 0 {
		events = append(events, in.newEvent(api.EventReversion, id, "streams that return to their primary tree: %d", detouredCount))
	}
	return events
}

// indexDetouredStreams returns, for each of failureIDs, the ids of the streams whose primary tree crosses it. It reads each plan from memory once.
func indexDetouredStreams(current *state.State, failureIDs ...string) map[string][]string {
	if len(failureIDs) == 0 {
		return nil
	}
	failures := make([]topology.FailureIndex, len(failureIDs))
	for index, id := range failureIDs {
		failures[index] = topology.NoFailure
		if failure, found := current.Graph().FindFailure(id); found {
			failures[index] = failure
		}
	}
	streamIDs := map[string][]string{}
	for _, stream := range current.ListStreams() {
		for index, failure := range failures {
			if failure != topology.NoFailure && stream.Phase == state.PhaseStarted && isOnPrimaryTree(current.Graph(), stream, failure) {
				streamIDs[failureIDs[index]] = append(streamIDs[failureIDs[index]], stream.ID)
			}
		}
	}
	return streamIDs
}
