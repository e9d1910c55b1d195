package forwarding

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/streamlog"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// A link authenticates a packet's header, and a receiver its payload. A relay checks
// a payload only when a child could not open it. If it was altered, the relay checks
// every payload from the stream's parents for verificationTime. The checks thus move
// up to the link that alters payloads, where they count as its loss.
const verificationTime = 30 * time.Second

// needsVerification reports whether a node must authenticate a payload before it keeps it.
func (s *Stream) needsVerification(now monotime.Time, from *upstream) bool {
	if s.output != nil || now < from.peer.verificationEnd {
		return true
	}
	// A standby copy that arrives first displaces the primary's, so it must be intact.
	return !from.isReliedOn && !s.hasOnlyStandbyFeeds()
}

// checkPayload returns the plaintext of a new packet if it had to authenticate it, as a
// receiver always has. It reports false for a packet that must be repaired.
func (s *Stream) checkPayload(now monotime.Time, from *upstream, packet *receivedPacket) ([]byte, bool) {
	peer := from.peer
	isKeyKnown := s.keys.FindKey(packet.sealed) != nil
	if !isKeyKnown && !packet.HasKey && now >= peer.verificationEnd {
		s.reportUnreadable(now, from, packet) // the datagram with the key was lost
		return nil, false
	}
	if isKeyKnown && !s.needsVerification(now, from) {
		return nil, true
	}
	payload, isAuthentic := s.openPayload(packet.Sequence, packet.sealed)
	if !isAuthentic {
		peer.verificationEnd = now.Add(verificationTime)
		peer.session.RejectPayload(now, packet.datagram)
		s.reportUnreadable(now, from, packet)
	}
	return payload, isAuthentic
}

// checkDuplicate authenticates a duplicate from a peer that has recently passed an altered payload.
// Otherwise a standby feed that arrives first would hide that the primary link can repair nothing.
func (s *Stream) checkDuplicate(now monotime.Time, from *peer, packet *receivedPacket) {
	if now >= from.verificationEnd || s.keys.FindKey(packet.sealed) == nil {
		return
	}
	if _, isAuthentic := s.openPayload(packet.Sequence, packet.sealed); !isAuthentic {
		from.session.RejectPayload(now, packet.datagram)
		s.requestVerification(now, from, packet)
	}
}

// reportUnreadable makes the parent of a standby feed verify its copies and send its key
// again. Any other parent learns of the packet when the node asks it for the hole.
func (s *Stream) reportUnreadable(now monotime.Time, from *upstream, packet *receivedPacket) {
	if !from.isReliedOn {
		s.requestVerification(now, from.peer, packet)
	}
}

func (s *Stream) requestVerification(now monotime.Time, parent *peer, packet *receivedPacket) {
	if s.repair.requests.Refill(now, requestBurst); s.repair.requests.Tokens > 0 {
		s.repair.requests.Tokens--
		request := wire.RepairRequest{From: packet.PacketID, Count: 1, WasUnreadable: true}
		parent.control.enqueue(now, request.Append(s.engine.sendBuffer[:0]))
	}
}

// openPayload returns a plaintext that is valid until the next call.
func (s *Stream) openPayload(sequence uint64, sealed []byte) ([]byte, bool) {
	payload, isAuthentic := s.keys.Open(s.engine.payloadBuffer[:0], &s.engine.keyWorkspace, s.getPacketID(sequence), sealed)
	if !isAuthentic {
		s.engine.counters.UnauthenticatedCount++
	}
	return payload, isAuthentic
}

// replaceAlteredPackets makes a relay ask further up for the packets within bounds that are not authentic.
func (s *Stream) replaceAlteredPackets(now monotime.Time, bounds streamlog.Range) {
	if s.source != nil {
		return
	}
	removed := s.log.RemoveInvalid(bounds, func(sequence uint64, sealed []byte) bool {
		_, isAuthentic := s.openPayload(sequence, sealed)
		return isAuthentic
	})
	if removed.IsEmpty() {
		return
	}
	s.repair.hasUnreadable = true
	s.addHole(hole{bounds: removed, dueAt: now})
	for _, upstream := range s.upstreams {
		upstream.peer.verificationEnd = now.Add(verificationTime)
	}
}
