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
	cache  *coverage.ReservationCache
}

func (r recordOutage) decide(in Input) (Decision, error) {
	outage := coverage.NewOutage(in.State.Graph(), r.down...)
	change := &state.OutageChange{Down: outage.IDs(), UncoveredArcs: assignUncoveredArcs(in.State.SelectInstant(in.Now), outage, r.cache)}
	committed := in.State.Outage().IDs()
	if slices.Equal(change.Down, committed) && !slices.ContainsFunc(in.State.ListReservedStreams(), func(stream *state.Stream) bool {
		return !slices.Equal(stream.UncoveredArcs, change.UncoveredArcs[stream.Number])
	}) {
		return Decision{}, nil
	}
	return Decision{Command: &state.Command{Outage: change, Events: r.describeChanges(in, outage)}}, nil
}

// describeChanges returns the events of a new outage. A link that is down leaves the outage's list while the
// node at its end is in it, so the event log tells which links still need the end of their pair of events.
func (r recordOutage) describeChanges(in Input, outage *coverage.Outage) (events []api.Event) {
	graph, announced := in.State.Graph(), slices.Clone(in.State.Outage().IDs())
	for key := range alarm.ListOpenEvents(in.State) {
		if _, isLink := graph.FindLink(key.Subject); isLink && key.Kind == api.AlarmLinkDown && !slices.Contains(announced, key.Subject) {
			announced = append(announced, key.Subject)
		}
	}
	slices.Sort(announced[len(in.State.Outage().IDs()):])
	for _, id := range subtractIDs(outage.IDs(), announced) {
		events = append(events, r.describeFailure(in, id)...)
	}
	for _, id := range subtractIDs(announced, outage.IDs()) {
		if link, isLink := graph.FindLink(id); !isLink || !outage.BlocksArc(link.Arcs()[0]) {
			events = append(events, describeRecovery(in, id)...)
		}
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

func (r recordOutage) describeFailure(in Input, id string) []api.Event {
	events := []api.Event{in.newEvent(api.EventNodeDown, id, "all live neighbours report their links to it down")}
	if link, isLink := r.health.graph.FindLink(id); isLink {
		_, reason := r.health.GetLinkHealth(link)
		events[0] = in.newEvent(api.EventLinkDown, id, "reason %.40q", reason)
	}
	if ids := listDetouredStreams(in.State, id); len(ids) > 0 {
		events = append(events, in.newEvent(api.EventFailover, id, "streams whose primary tree crosses it: %d (%s)", len(ids), formatIDs(ids)))
	}
	return events
}

func describeRecovery(in Input, id string) []api.Event {
	events := []api.Event{in.newEvent(api.EventNodeUp, id, "a link to it is up again")}
	if _, isLink := in.State.Graph().FindLink(id); isLink {
		events[0] = in.newEvent(api.EventLinkUp, id, "up again")
	}
	if count := len(listDetouredStreams(in.State, id)); count > 0 {
		events = append(events, in.newEvent(api.EventReversion, id, "streams that return to their primary tree: %d", count))
	}
	return events
}

func listDetouredStreams(current *state.State, id string) (streamIDs []string) {
	failure, found := current.Graph().FindFailure(id)
	for _, stream := range current.ListStreams() {
		if found && stream.Phase == state.PhaseStarted && isOnPrimaryTree(current.Graph(), stream, failure) {
			streamIDs = append(streamIDs, stream.ID)
		}
	}
	return streamIDs
}
