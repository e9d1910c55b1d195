package forwarding

import (
	"iter"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// routedShare is the part of a link's control share that one gateway should use for Routed frames.
	routedShare = 0.5
	// maxRoutedQueueBytes bounds how far Routed frames can delay the subscriptions whose queue they share.
	maxRoutedQueueBytes = 32 << 10
)

// SetRoutedHandler makes a gateway take the Routed frames that end at it. The engine calls
// handle from Receive. Its arguments are valid only during the call, and it must not call the engine.
func (e *Engine) SetRoutedHandler(handle func(now monotime.Time, path, body []byte)) {
	e.handleRouted = handle
}

// SendRouted queues body for the gateway at the end of path, a result of wire.FormatPath that starts at
// this node. Delivery is not reliable. It returns the time that the frame takes at the first link's routedShare.
func (e *Engine) SendRouted(now monotime.Time, firstHopID string, path, body []byte) time.Duration {
	peer, frame := e.findBestLink(firstHopID), wire.Routed{Path: path, Body: body}
	if peer == nil {
		return 0
	}
	peer.enqueueRouted(now, frame)
	bitCount := 8 * (frame.GetSize() + wire.TransportOverhead)
	return time.Duration(float64(bitCount) / (routedShare * float64(peer.control.rateBps)) * float64(time.Second))
}

// IterateNeighbors yields each neighbour that SendRouted can reach, with the round-trip time of the link that it would use.
func (e *Engine) IterateNeighbors() iter.Seq2[string, time.Duration] {
	return func(yield func(string, time.Duration) bool) {
		for _, peer := range e.peers {
			if peer == e.findBestLink(peer.id) && !yield(peer.id, peer.session.RoundTrip()) {
				return
			}
		}
	}
}

// receiveRouted checks the previous hop, so only the nodes on a path can send a frame with that path.
func (e *Engine) receiveRouted(now monotime.Time, from *peer, frame wire.Routed) {
	switch previous, next := frame.FindNeighbors(); {
	case string(previous) != from.id:
		e.counters.MalformedCount++
	case len(next) > 0:
		if peer := e.findBestLink(string(next)); peer != nil {
			frame.HopIndex++
			peer.enqueueRouted(now, frame)
		}
	case e.handleRouted != nil:
		e.handleRouted(now, frame.Path, frame.Body)
	}
}

// findBestLink returns the healthiest of the links to a neighbour that are not down, or nil.
func (e *Engine) findBestLink(nodeID string) (best *peer) {
	for _, peer := range e.peers {
		if peer.health != link.Down && peer.id == nodeID && (best == nil || peer.health > best.health) {
			best = peer
		}
	}
	return best
}

func (p *peer) enqueueRouted(now monotime.Time, frame wire.Routed) {
	if frame.GetSize() > p.control.datagramSize || len(p.control.subscriptions) > maxRoutedQueueBytes {
		p.engine.counters.ControlDropCount++
		return
	}
	p.control.enqueue(now, frame.Append(p.engine.sendBuffer[:0]))
}
