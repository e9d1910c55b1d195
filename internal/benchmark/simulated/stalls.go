package simulated

import (
	"context"
	"time"

	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

// StallNode pauses the running node id for duration, or until ctx ends. It neither installs tables nor reports
// meanwhile, and its neighbours report their links to it down.
func (n *Network) StallNode(ctx context.Context, id string, duration time.Duration) {
	stalled := n.findNode(id)
	if stalled == nil || !stalled.isStalled.CompareAndSwap(false, true) {
		return
	}
	stalled.stallMutex.Lock()
	stalled.signalNeighbors()
	_ = ctxtime.Sleep(ctx, duration) // The stall ends in either case.
	stalled.stallMutex.Unlock()
	stalled.isStalled.Store(false)
	stalled.signalNeighbors()
}

// SetLinkDegrade makes the node id report that its peer sends late, or ends that.
func (n *Network) SetLinkDegrade(id, peerID string, isDegraded bool) {
	if isDegraded {
		n.degradedLinks.Store([2]string{id, peerID}, true)
	} else {
		n.degradedLinks.Delete([2]string{id, peerID})
	}
	n.signalChange(id)
}

func (n *Network) getDegradeReason(id, peerID string) string {
	if _, isDegraded := n.degradedLinks.Load([2]string{id, peerID}); isDegraded {
		return "peer-late"
	}
	return ""
}
