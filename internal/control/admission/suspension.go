package admission

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// updateSuspensions sets the suspended receivers and selectors of stream, which is previous with its new specification,
// and describes the changes. expanded is the result of expandPatch for requested.
func (in Input) updateSuspensions(previous, stream *state.Stream, requested, expanded api.StreamPatch) (changes []string) {
	graph := in.State.Graph()
	selectors := subtractIDs(previous.SuspendedSelectors, requested.ResumeReceivers)
	joined := state.SelectSites(graph, subtractIDs(stream.Spec.Receivers, previous.Spec.Receivers), selectors)
	suspended := slices.Concat(previous.SuspendedReceivers, joined, expanded.SuspendReceivers)
	stream.SuspendedReceivers = intersectIDs(subtractIDs(suspended, expanded.ResumeReceivers), stream.ListAllReceivers())
	resumed := intersectIDs(previous.SuspendedReceivers, expanded.ResumeReceivers)

	// A selector also ends when the last of its sites is resumed, by name or by another selector.
	selectors = slices.DeleteFunc(selectors, func(selector string) bool {
		hasMatch := func(ids []string) bool { return len(state.SelectSites(graph, ids, []string{selector})) > 0 }
		return hasMatch(resumed) && !hasMatch(stream.SuspendedReceivers)
	})
	if in.State.HasClusterVersion(nodeapi.ClusterVersion4) {
		selectors = append(selectors, listSelectors(requested.SuspendReceivers)...)
	}
	stream.SuspendedSelectors = subtractIDs(selectors, nil)

	added := slices.Concat(
		subtractIDs(stream.SuspendedSelectors, previous.SuspendedSelectors),
		subtractIDs(stream.SuspendedReceivers, previous.SuspendedReceivers))
	if len(added) > 0 {
		changes = append(changes, "suspended "+formatIDs(added))
	}
	if removed := slices.Concat(subtractIDs(previous.SuspendedSelectors, stream.SuspendedSelectors), resumed); len(removed) > 0 {
		changes = append(changes, "resumed "+formatIDs(removed))
	}
	return changes
}

func listSelectors(ids []string) []string {
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return !isSelector(id) })
}

// omitUnusedSelectors returns ids without those of the stream's suspended selectors that no site has any more, so that they can be resumed.
func omitUnusedSelectors(current *state.State, stream *state.Definition, ids []string) []string {
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
		if !slices.Contains(stream.SuspendedSelectors, id) {
			return false
		}
		_, err := expandSelectors(current, "resume_receivers", []string{id}, stream.Spec.Source)
		return err != nil
	})
}

// describeNewSuspensions returns an event for each stream of which the topology of next suspends a receiver.
func (in Input) describeNewSuspensions(next *state.State) (events []api.Event) {
	for _, stream := range in.State.ListStreams() {
		if len(stream.SuspendedSelectors) == 0 {
			continue
		}
		if added := subtractIDs(next.FindStream(stream.ID).SuspendedReceivers, stream.SuspendedReceivers); len(added) > 0 {
			events = append(events, in.newEvent(api.EventStreamUpdated, stream.ID, "suspended %s, because of a new label", formatIDs(added)))
		}
	}
	return events
}
