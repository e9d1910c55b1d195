package view

import (
	"maps"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/idlist"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// listStarvingParents returns one alarm for each node that its children report as silent. Such a node may not know of its fault.
func (v View) listStarvingParents() (alarms []api.Alarm) {
	graph := v.State.Graph()
	childIDs := map[topology.NodeIndex][]string{}
	for child := range topology.NodeIndex(graph.NodeCount()) {
		for _, key := range v.getReportUnlessDown(child).StarvingParents {
			if arc, isFound := graph.FindKeyArc(child, key); isFound {
				parent := graph.Arc(arc).To
				childIDs[parent] = append(childIDs[parent], graph.NodeID(child))
			}
		}
	}
	for _, parent := range slices.Sorted(maps.Keys(childIDs)) {
		alarms = append(alarms, api.Alarm{
			Kind: api.AlarmNodeNotForwarding, Target: graph.NodeID(parent),
			Message: "it forwards no packet of some streams to " + idlist.Format(slices.Compact(childIDs[parent])) + ", although those links are up",
		})
	}
	return alarms
}
