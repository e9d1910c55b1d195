package node

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Apply installs a snapshot or a delta of the node's table, which the caller must
// not modify afterwards. A link whose address is not a numeric ip:port stays down.
func (n *Node) Apply(ctx context.Context, update *nodeapi.Update) error {
	n.shards.applyMutex.Lock()
	defer n.shards.applyMutex.Unlock()
	if err := n.startShardsIfDue(ctx, update); err != nil {
		return err
	}
	group := n.shards.group
	if group == nil {
		return n.installTable(ctx, update, func() { n.installed.Store(new(update.Position)) })
	}
	if err := n.installTable(ctx, group.SelectStreams(update, 0), func() {}); err != nil {
		return err
	}
	var installations errgroup.Group
	for index, shard := range n.shards.listOthers() {
		installations.Go(func() error { return shard.Apply(context.WithoutCancel(ctx), group.SelectStreams(update, 1+index)) })
	}
	if err := installations.Wait(); err != nil {
		return err
	}
	n.installed.Store(new(update.Position))
	return nil
}

// installTable calls onInstalled in the same iteration of the event loop.
func (n *Node) installTable(ctx context.Context, update *nodeapi.Update, onInstalled func()) error {
	return n.Execute(ctx, func(now monotime.Time) {
		n.engine.Apply(now, update)
		n.growReceiveBuffer()
		if n.gateway != nil {
			n.gateway.Apply(now, update)
		}
		onInstalled()
	})
}

// growReceiveBuffer makes the socket hold the windows of the node's links. They shrink to what the kernel grants.
func (n *Node) growReceiveBuffer() {
	// The first shard also reads the links with one lane for all others.
	size := n.engine.ComputeReceiveBufferSize() * (1 + len(n.shards.listOthers()))
	if size <= n.requestedBufferSize {
		return
	}
	n.requestedBufferSize = size
	if err := n.socket.SetReceiveBufferSize(n.requestedBufferSize); err != nil {
		n.options.Logger.Warn("the overlay socket's buffer cannot grow", "requested_bytes", n.requestedBufferSize, "error", err)
	}
	n.engine.SetReceiveBufferSize(n.socket.ReceiveBufferSize())
}

// GetInstalledPosition returns the position of the table in use, without waiting for the event loop.
func (n *Node) GetInstalledPosition() nodeapi.Position { return *n.installed.Load() }

// SetLinkTests starts the tests that are new in requests, and cancels those that it lacks.
func (n *Node) SetLinkTests(ctx context.Context, requests []nodeapi.LinkTestRequest) error {
	return n.Execute(ctx, func(now monotime.Time) { n.engine.SetLinkTests(now, requests) })
}
