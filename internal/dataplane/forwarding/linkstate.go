package forwarding

import (
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// LinkStateView replaces the search by a flooded view of the links, for a comparison in the simulation. See journal/restoration.md.
type LinkStateView interface {
	// FindNextHop returns the link key of the first hop on the shortest path with room from a node to the stream's
	// source, the number of links beyond that hop, and the stream's grant.
	FindNextHop(nodeID string, stream uint32) (linkKey string, distance uint8, grant wire.Grant, isFound bool)
}

// SetLinkStateView makes the engine send no queries.
func (e *Engine) SetLinkStateView(view LinkStateView) { e.linkStateView = view }

// offerNextHop makes the view's next hop look like a neighbour's offer.
func (e *Engine) offerNextHop(now monotime.Time, number uint32) {
	linkKey, distance, grant, isFound := e.linkStateView.FindNextHop(e.config.NodeID, number)
	if !isFound {
		return
	}
	search := e.getOrAddSearch(number)
	search.ClaimQuery(now, wire.Query{})
	next := wire.PacketID{Stream: number, Epoch: 1}
	search.AddOffer(now, e.getOrAddPeer(linkKey).lanes.selectLane(number), wire.Offer{Next: next, Distance: distance, Grant: grant})
}
