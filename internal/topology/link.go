package topology

import (
	"cmp"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// FormatLinkID returns the id of link: its own, or "a:b".
func FormatLinkID(link api.TopologyLink) string { return cmp.Or(link.ID, link.A+":"+link.B) }

// GetExplicitID returns "" for a link with the default id, also if the file spells that out.
func GetExplicitID(link api.TopologyLink) string {
	if link.ID == link.A+":"+link.B || link.ID == link.B+":"+link.A {
		return ""
	}
	return link.ID
}

// LinkKey returns the key by which the node at the tail of arc names the link. See nodeapi.FormatLinkKey.
func (g *Graph) LinkKey(arc ArcIndex) string { return g.linkKeys[arc] }

// FindKeyArc returns the arc from node whose LinkKey is key.
func (g *Graph) FindKeyArc(node NodeIndex, key string) (ArcIndex, bool) {
	for _, neighbor := range g.neighbors[node] {
		if g.linkKeys[neighbor.Arc] == key {
			return neighbor.Arc, true
		}
	}
	return NoArc, false
}

// BuildTableLink returns the link of arc as the table of the node at its tail has it.
func (g *Graph) BuildTableLink(index ArcIndex) nodeapi.Link {
	arc, link := g.arcs[index], g.Link(index.Link())
	peer, localAddress, peerAddress := g.nodes[arc.To], link.AAddress, link.BAddress
	if peer.ID == link.A {
		localAddress, peerAddress = peerAddress, localAddress
	}
	return nodeapi.Link{
		ID: GetExplicitID(link), Peer: peer.ID, Address: cmp.Or(peerAddress, peer.Address), LocalAddress: localAddress,
		CapacityBps: arc.CapacityBps, Delay: arc.Delay, MTU: arc.MTU,
		BurstBytes: link.BurstBytes, OverheadBytes: link.OverheadBytes, DSCP: link.DSCP,
	}
}

// TranslateArc returns the arc of g that has the link id and the ends of an arc of other.
func (g *Graph) TranslateArc(other *Graph, arc ArcIndex) (ArcIndex, bool) {
	from, _ := g.FindNode(other.NodeID(other.arcs[arc].From))
	to, _ := g.FindNode(other.NodeID(other.arcs[arc].To))
	return g.FindLinkArc(other.LinkID(arc.Link()), from, to)
}
