package topology

// FailureIndex identifies a single failure: each relay, then each link.
type FailureIndex int32

// NoFailure stands for the state in which every relay and link is up.
const NoFailure FailureIndex = -1

// FailureCount returns the number of relays and links.
func (g *Graph) FailureCount() int { return g.RelayCount() + g.LinkCount() }

// RelayFailure returns the failure of relay.
func (g *Graph) RelayFailure(relay NodeIndex) FailureIndex { return FailureIndex(relay) }

// LinkFailure returns the failure of link.
func (g *Graph) LinkFailure(link LinkIndex) FailureIndex {
	return FailureIndex(g.RelayCount()) + FailureIndex(link)
}

// FailedRelay returns the relay that failure refers to, if it is a relay failure.
func (g *Graph) FailedRelay(failure FailureIndex) (NodeIndex, bool) {
	return NodeIndex(failure), failure >= 0 && int(failure) < g.RelayCount()
}

// FailedLink returns the link that failure refers to, if it is a link failure.
func (g *Graph) FailedLink(failure FailureIndex) (LinkIndex, bool) {
	return LinkIndex(int(failure) - g.RelayCount()), int(failure) >= g.RelayCount()
}

// FailureID returns a relay id or a link's "a:b". It returns "" for NoFailure.
func (g *Graph) FailureID(failure FailureIndex) string {
	if link, isLink := g.FailedLink(failure); isLink {
		return g.LinkID(link)
	}
	if relay, isRelay := g.FailedRelay(failure); isRelay {
		return g.NodeID(relay)
	}
	return ""
}

// FindFailure returns the failure of the relay or "a:b" link with the given id.
func (g *Graph) FindFailure(id string) (FailureIndex, bool) {
	if node, found := g.FindNode(id); found && g.IsRelay(node) {
		return g.RelayFailure(node), true
	}
	if link, found := g.FindLink(id); found {
		return g.LinkFailure(link), true
	}
	return NoFailure, false
}

// DisablesArc reports whether failure is the link of arc or one of its ends.
func (g *Graph) DisablesArc(failure FailureIndex, arc ArcIndex) bool {
	if relay, isRelay := g.FailedRelay(failure); isRelay {
		return g.arcs[arc].From == relay || g.arcs[arc].To == relay
	}
	return failure == g.LinkFailure(arc.Link())
}

// MarkReachable returns, by node index, whether a path of usable arcs leads from
// source to the node. Sites other than source are never transit.
func (g *Graph) MarkReachable(source NodeIndex, isUsable func(ArcIndex) bool) []bool {
	isReachable := make([]bool, g.NodeCount())
	isReachable[source] = true
	for queue := append(make([]NodeIndex, 0, g.RelayCount()+1), source); len(queue) > 0; queue = queue[1:] {
		for _, neighbor := range g.neighbors[queue[0]] {
			if isReachable[neighbor.Node] || !isUsable(neighbor.Arc) {
				continue
			}
			isReachable[neighbor.Node] = true
			if g.IsRelay(neighbor.Node) {
				queue = append(queue, neighbor.Node)
			}
		}
	}
	return isReachable
}
