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
}

// overlay is the node's socket and the mapping between addresses and the engine's peers.
type overlay struct {
	socket *udpbatch.Socket
	reader *udpbatch.Reader
	writer *udpbatch.Writer
	// addresses is indexed by forwarding.PeerIndex.
	addresses           []netip.AddrPort
	neighboursByAddress map[netip.AddrPort]*neighbour
	emulatedNeighbours  []*neighbour
}

func newOverlay(socket *udpbatch.Socket) overlay {
	return overlay{socket: socket, reader: udpbatch.NewReader(), writer: udpbatch.NewWriter()}
}

// Apply installs a snapshot or a delta of the node's table, which the caller must
// not modify afterwards. A link whose address is not a numeric ip:port stays down.
func (n *Node) Apply(ctx context.Context, update *nodeapi.Update) error {
	return n.Execute(ctx, func(now monotime.Time) {
		n.engine.Apply(now, update)
		if update.Snapshot || update.Links != nil {
			n.setNeighbours(update.Links)
		}
		if n.gateway != nil {
			n.gateway.Apply(now, update)
		}
		n.installed.Store(new(update.Position))
		n.signalChange()
	})
}

// GetInstalledPosition returns the position of the table in use, without waiting for the event loop.
func (n *Node) GetInstalledPosition() nodeapi.Position { return *n.installed.Load() }

func (n *Node) setNeighbours(links []nodeapi.Link) {
	overlay := &n.overlay
	overlay.neighboursByAddress, overlay.emulatedNeighbours = make(map[netip.AddrPort]*neighbour, len(links)), nil
	for _, entry := range links {
		index, _ := n.engine.FindPeer(entry.Peer)
		address, err := netip.ParseAddrPort(entry.Address)
		if err != nil {
			n.options.Logger.Warn("neighbour has no usable address", "peer", entry.Peer, "address", entry.Address)
		}
		for len(overlay.addresses) <= int(index) {
			overlay.addresses = append(overlay.addresses, netip.AddrPort{})
		}
		added := &neighbour{index: index}
		overlay.addresses[index], overlay.neighboursByAddress[udpbatch.Unmap(address)] = address, added
		if n.options.EmulateLink != nil {
			added.emulator = n.options.EmulateLink(entry)
			overlay.emulatedNeighbours = append(overlay.emulatedNeighbours, added)
		}
	}
}
