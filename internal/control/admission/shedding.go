package admission

import (
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// maxNamedShedStreams bounds the length of an event's message.
const maxNamedShedStreams = 20

// listSheddingIDs returns the nodes that are not down and whose latest reports list shed streams.
func (h *Health) listSheddingIDs() (ids []string) {
	for node, record := range h.records {
		if record != nil && len(record.report.ShedStreams) > 0 && h.nodes[node] != api.HealthDown {
			ids = append(ids, h.graph.NodeID(topology.NodeIndex(node)))
		}
	}
	return ids
}

// ListShedStreams returns the ids of the streams that a node has shed for lack of CPU time.
func (h *Health) ListShedStreams(current *state.State, node topology.NodeIndex) (ids []string) {
	if report, _ := h.GetReport(node); len(report.ShedStreams) > 0 {
		for _, stream := range current.ListStreams() {
			if slices.Contains(report.ShedStreams, stream.Number) {
				ids = append(ids, stream.ID)
			}
		}
	}
	return ids
}

// describeShedding returns an event for each node that has started or stopped shedding.
func (h *Health) describeShedding(in Input, shedding []string) (events []api.Event) {
	for _, id := range subtractIDs(shedding, in.State.ListSheddingNodes()) {
		node, _ := h.graph.FindNode(id)
		streamIDs := h.ListShedStreams(in.State, node)
		events = append(events, in.newEvent(api.EventSheddingStarted, id, "it lacks CPU time, and has stopped carrying %d streams: %s",
			len(streamIDs), strings.Join(streamIDs[:min(len(streamIDs), maxNamedShedStreams)], ", ")))
	}
	for _, id := range subtractIDs(in.State.ListSheddingNodes(), shedding) {
		events = append(events, in.newEvent(api.EventSheddingEnded, id, "it no longer reports a shed stream"))
	}
	return events
}
