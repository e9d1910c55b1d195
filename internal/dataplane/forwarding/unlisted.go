package forwarding

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// A node with an old or empty table must reach neighbours that it does not know yet (I11). It
// therefore accepts an unlisted session, for a link that its table lacks, from any certified node
// that is not revoked. Such a session carries only Table frames, and no report or event shows it.

const (
	// unlistedTimeout is the silence after which an unlisted session is closed.
	unlistedTimeout = 2 * time.Second
	// maxUnlistedLinkCount bounds the state that one certified node can create by inventing link ids.
	maxUnlistedLinkCount = 16
	// minUnlistedCapacityBps replaces a lower capacity in the peer's request.
	minUnlistedCapacityBps = 1_000_000
)

func (e *Engine) allowsUnlisted(name link.Name) bool {
	linkIDs := e.sessions.unlistedLinkIDs[name.PeerID]
	return e.tableHandler != nil && !e.tableHandler.IsRevoked(name.PeerID) &&
		(len(linkIDs) < maxUnlistedLinkCount || slices.Contains(linkIDs, name.LinkID))
}

func (e *Engine) openUnlisted(name link.Name, mtu int, capacityBps int64) {
	opened := &peer{engine: e, index: NoPeer, id: name.PeerID}
	opened.session = e.sessions.endpoint.OpenSession(name, link.Config{
		Allocate:       opened.allocate,
		ChargeFraming:  opened.chargeFraming,
		OnHealthChange: func(now monotime.Time, _ link.Health) { opened.tables.handleHealthChange(now, opened.session.Health()) },
	})
	opened.configure(nodeapi.Link{MTU: mtu, CapacityBps: max(capacityBps, minUnlistedCapacityBps)})
	e.sessions.unlisted = append(e.sessions.unlisted, opened)
	if linkIDs := e.sessions.unlistedLinkIDs[name.PeerID]; !slices.Contains(linkIDs, name.LinkID) {
		e.sessions.unlistedLinkIDs[name.PeerID] = append(linkIDs, name.LinkID)
	}
}

// adoptUnlisted completes the move of a session to its listed peer, without an interruption of the link or the table channel.
func (e *Engine) adoptUnlisted(now monotime.Time, listed *peer) {
	unlisted := findPeerByLink(e.sessions.unlisted, listed.session.Name())
	if unlisted == nil {
		return
	}
	if listed.session.Health() != link.Down {
		listed.handleHealthChange(now, link.Down)
		listed.tables.frames = unlisted.tables.frames
	}
	e.removeUnlisted(now, unlisted)
}

func (e *Engine) removeUnlisted(now monotime.Time, removed *peer) {
	e.sessions.unlisted = slices.DeleteFunc(e.sessions.unlisted, func(other *peer) bool { return other == removed })
	removed.tables.handleHealthChange(now, link.Down)
}

func (e *Engine) stepUnlisted(now monotime.Time) {
	for _, peer := range slices.Backward(e.sessions.unlisted) {
		if peer.session.GetSilence(now) > unlistedTimeout || e.tableHandler.IsRevoked(peer.id) {
			peer.session.Close()
			e.removeUnlisted(now, peer)
			continue
		}
		peer.session.UpdateHealth(now)
		peer.schedule(now)
		peer.transmit(now)
	}
}

// receiveUnlisted processes a datagram that names no session of the table's links, such as a handshake message.
func (e *Engine) receiveUnlisted(now monotime.Time, from link.Path, datagram []byte) error {
	if e.shard.group != nil && e.handOverDatagram(from, datagram) {
		return nil
	}
	index, isSealed := wire.ParseSessionIndex(datagram)
	for _, peer := range e.sessions.unlisted {
		if isSealed && peer.session.Index() == index {
			return e.receiveTableFrames(now, peer, datagram)
		}
	}
	return e.sessions.endpoint.Receive(now, from, datagram)
}

// receiveTableFrames discards packets and all other frames.
func (e *Engine) receiveTableFrames(now monotime.Time, peer *peer, datagram []byte) error {
	frames, payload, err := peer.session.Receive(now, datagram, e.receiveBuffer[:])
	for err == nil && payload == nil && len(frames) > 0 {
		var frameType wire.FrameType
		var frame []byte
		if frameType, frame, frames, err = wire.SplitFrame(frames); frameType == wire.FrameTable {
			peer.tables.receive(now, wire.ParseTable(frame))
		}
	}
	return err
}
