package history

import (
	"cmp"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// collectPathFaults returns, for each receiving gateway, the failures on its primary path at their time, sorted.
func (b *streamBuilder) collectPathFaults() map[string][]incident {
	faults := map[string][]incident{}
	for parent := range b.sites {
		for child, records := range b.nodes.getNode(parent).neighborFaults {
			if _, isInTree := b.sites[child]; !isInTree {
				continue
			}
			for _, stored := range records {
				if stored.StartAt >= b.versions[0].At && stored.StartAt < b.end {
					b.addPathFault(faults, stored)
				}
			}
		}
	}
	for _, list := range faults {
		sortIncidents(list)
	}
	return faults
}

// addPathFault adds the fault of a link to each receiver below it, if the link led from the reporting node's primary parent.
func (b *streamBuilder) addPathFault(faults map[string][]incident, stored *record) {
	parent, linkID := nodeapi.SplitLinkKey(stored.Link)
	hops, child := b.versions.findHop(stored.StartAt, parent, stored.Node, linkID)
	// A node that returns from a stall finds all its links down. Its children have already recorded that failure.
	if hops == nil || !b.nodes.getNode(stored.Node).running.contains(interval{stored.StartAt - int64(plan.MaxGap), stored.StartAt}) {
		return
	}
	period, _ := b.nodes.getPeriod(stored)
	fault := incident{interval: period, cause: api.CauseFailover, target: cmp.Or(linkID, b.formatLinkID(parent, stored.Node))}
	switch {
	case stored.Kind == nodeapi.RecordLinkDegraded && stored.Detail == "peer-late":
		fault.target, fault.detail = parent, "the node fell behind"
	case stored.Kind == nodeapi.RecordLinkDegraded:
		fault.detail = "the link was degraded: " + stored.Detail
	case !b.nodes.getNode(parent).wasRunningAt(stored.StartAt):
		fault.target, fault.detail = parent, "the node was down"
	default:
		fault.detail = "the link was down: " + stored.Detail
	}
	for index, receiver := range hops {
		if receiver.Site == "" {
			continue
		}
		for index != child && index != noParent {
			index = hops[index].Parent
		}
		if index == child {
			faults[receiver.Node] = append(faults[receiver.Node], fault)
		}
	}
}

// formatLinkID returns the default id of the link between two nodes, with its ends in the topology's order.
func (b *streamBuilder) formatLinkID(first, second string) string {
	id, graph := first+":"+second, b.state.Graph()
	if link, found := graph.FindLink(id); found {
		return graph.LinkID(link)
	}
	return id
}
