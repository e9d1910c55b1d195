package simulation

import (
	"flag"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/emulation/arcload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

var linkStateInterval = flag.Duration("link-state", 0, "replace the search by a view of all links and their loads, which is flooded at this interval")

// linkStateView is an ideal one: flooding takes no time and loses nothing, and every relay knows every stream's source and grant.
type linkStateView struct {
	network *Network
	sample  *pathSample
}

func installLinkStateView(network *Network) {
	if *linkStateInterval == 0 {
		return
	}
	view := &linkStateView{network: network}
	network.OnPeriod = func() {
		if view.sample == nil || network.Elapsed()%*linkStateInterval == 0 {
			view.sample = takePathSample(network, func(topology.ArcIndex) bool { return false })
		}
	}
	network.OnPeriod()
	for _, node := range network.nodes {
		node.engine.SetLinkStateView(view)
	}
}

func (v *linkStateView) FindNextHop(nodeID string, number uint32) (linkKey string, distance uint8, grant wire.Grant, isFound bool) {
	graph, s, target := v.network.graph, v.network.streams[number], v.network.getNode(nodeID).index
	grant = wire.Grant{
		RateBps: s.committed.Newest().RateBps, ReservedBps: s.committed.Newest().ReservedBps(), Priority: int32(s.spec.Priority),
		Burst: s.getBurst(), BacklogAge: 10 * time.Second, MTU: uint16(s.committed.MTU),
	}
	claim := arcload.Claim{Stream: number, Priority: s.spec.Priority, RateBps: grant.ReservedBps}
	hopCounts := slices.Repeat([]int{-1}, graph.NodeCount())
	hopCounts[s.source.index] = 0
	for queue := []topology.NodeIndex{s.source.index}; len(queue) > 0; queue = queue[1:] {
		for _, neighbor := range graph.Neighbors(queue[0]) {
			_, isPlanned := findTrees(graph, s.committed.Generations, neighbor.Arc)
			isAllowed := isPlanned || (graph.IsRelay(queue[0]) && graph.IsRelay(neighbor.Node))
			_, hasBranch := v.sample.branches[streamArc{number, neighbor.Arc}]
			hasRoom := (isPlanned && hasBranch) || v.sample.loads[neighbor.Arc].HasRoom(claim, v.network.getReservableBps(neighbor.Arc))
			if hopCounts[neighbor.Node] >= 0 || !isAllowed || !v.sample.isUsable[neighbor.Arc] || !hasRoom {
				continue
			}
			if neighbor.Node == target {
				return graph.LinkKey(neighbor.Arc.Reverse()), uint8(hopCounts[queue[0]]), grant, true
			}
			hopCounts[neighbor.Node] = hopCounts[queue[0]] + 1
			queue = append(queue, neighbor.Node)
		}
	}
	return "", 0, grant, false
}
