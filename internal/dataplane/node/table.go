package node

import (
	"context"
	"net/netip"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// neighbour is the receiving side of a link.
type neighbour struct {
	index    forwarding.PeerIndex
	emulator EmulatedLink
	retained []retainedMessage
}

// Apply installs a snapshot or a delta of the node's table, which the caller must
// not modify afterwards. A link whose address is not a numeric ip:port stays down.
func (n *Node) Apply(ctx context.Context, update *nodeapi.Update) error {
	return n.Execute(ctx, func(now monotime.Time) {
		n.engine.Apply(now, update)
		if n.gateway != nil {
			n.gateway.Apply(now, update)
		}
		if update.Snapshot || update.Links != nil {
			n.setNeighbours(now, update.Links)
		}
		n.installed.Store(new(update.Position))
		n.signalChange()
	})
}

// GetInstalledPosition returns the position of the table in use, without waiting for the event loop.
func (n *Node) GetInstalledPosition() nodeapi.Position { return *n.installed.Load() }

func (n *Node) setNeighbours(now monotime.Time, links []nodeapi.Link) {
	for _, replaced := range n.emulatedNeighbours {
		n.offerRetainedMessages(now, replaced, monotime.Never)
	}
	n.neighboursByAddress, n.emulatedNeighbours = make(map[netip.AddrPort]*neighbour, len(links)), nil
	for _, entry := range links {
		index, _ := n.engine.FindPeer(entry.Peer)
		address, err := netip.ParseAddrPort(entry.Address)
		if err != nil {
			n.options.Logger.Warn("neighbour has no usable address", "peer", entry.Peer, "address", entry.Address)
		}
		n.transmitter.setAddress(index, address)
		added := &neighbour{index: index}
		n.neighboursByAddress[udpbatch.Unmap(address)] = added
		if n.options.EmulateLink != nil {
			added.emulator = n.options.EmulateLink(entry)
			n.emulatedNeighbours = append(n.emulatedNeighbours, added)
		}
	}
}
