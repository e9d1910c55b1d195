package admission

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// recordOutage commits what is down, together with the detours that this leaves without capacity.
type recordOutage struct {
	health *Health
	down   []string
}

func (r recordOutage) decide(in Input) (Decision, error) {
	outage := coverage.NewOutage(in.State.Graph(), r.down...)
	change := &state.OutageChange{Down: outage.IDs(), UncoveredArcs: assignUncoveredArcs(in.State.SelectInstant(in.Now), outage)}
	committed := in.State.Outage().IDs()
	if slices.Equal(change.Down, committed) && !slices.ContainsFunc(in.State.ListReservedStreams(), func(stream *state.Stream) bool {
		return !slices.Equal(stream.UncoveredArcs, change.UncoveredArcs[stream.Number])
	}) {
		return Decision{}, nil
	}
	command := &state.Command{Outage: change}
	for _, id := range subtractIDs(change.Down, committed) {
		command.Events = append(command.Events, r.describeFailure(in, id)...)
	}
	for _, id := range subtractIDs(committed, change.Down) {
		// A link also leaves the list when the node at its end joins it.
		if link, isLink := in.State.Graph().FindLink(id); !isLink || !outage.BlocksArc(link.Arcs()[0]) {
			command.Events = append(command.Events, describeRecovery(in, id)...)
		}
	}
	return Decision{Command: command}, nil
}

// assignUncoveredArcs favours the streams with the highest priority, and then those that were admitted first.
func assignUncoveredArcs(current *state.State, outage *coverage.Outage) map[uint32][]topology.ArcIndex {
	streams := slices.SortedFunc(slices.Values(current.ListReservedStreams()), comparePrecedence)
	generations, previous := make([][]plan.Generation, len(streams)), make([][]topology.ArcIndex, len(streams))
	for offset, stream := range streams {
		generations[offset], previous[offset] = state.ListReservedPlans(stream.Generations), stream.UncoveredArcs
	}
	uncovered := map[uint32][]topology.ArcIndex{}
	for offset, arcs := range outage.AssignUncoveredArcs(current.Ledger(), generations, previous) {
		if len(arcs) > 0 {
			uncovered[streams[offset].Number] = arcs
		}
	}
	return uncovered
}

func (r recordOutage) describeFailure(in Input, id string) []api.Event {
	events := []api.Event{in.newEvent(api.EventNodeDown, id, "all live neighbours report their links to it down")}
	if link, isLink := r.health.graph.FindLink(id); isLink {
		_, reason := r.health.GetLinkHealth(link)
		events[0] = in.newEvent(api.EventLinkDown, id, "reason %.40q", reason)
	}
	if count := countDetouredStreams(in.State, id); count > 0 {
		events = append(events, in.newEvent(api.EventFailover, id, "streams whose primary tree crosses it: %d", count))
	}
	return events
}

func describeRecovery(in Input, id string) []api.Event {
	events := []api.Event{in.newEvent(api.EventNodeUp, id, "a link to it is up again")}
	if _, isLink := in.State.Graph().FindLink(id); isLink {
		events[0] = in.newEvent(api.EventLinkUp, id, "up again")
	}
	if count := countDetouredStreams(in.State, id); count > 0 {
		events = append(events, in.newEvent(api.EventReversion, id, "streams that return to their primary tree: %d", count))
	}
	return events
}

func countDetouredStreams(current *state.State, id string) int {
	failure, found := current.Graph().FindFailure(id)
	count := 0
	for _, stream := range current.ListStreams() {
		if found && stream.Phase == state.PhaseStarted && isOnPrimaryTree(current.Graph(), stream, failure) {
			count++
		}
	}
	return count
}
