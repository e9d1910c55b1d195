package forwarding

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/streamlog"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// A link authenticates a packet's header, and a receiver its payload. A relay checks
// a payload only when a child could not open it. If it was altered, the relay checks
// every payload from the stream's parents for verificationTime. The checks thus move
// up to the link that alters payloads, where they count as its loss.
const verificationTime = 30 * time.Second

// checkPayload returns what the node keeps of a new packet: the plaintext at a
// receiver, and the sealed payload at a relay. It reports false for a packet that must be repaired.
func (s *Stream) checkPayload(now monotime.Time, peer *peer, packet *receivedPacket) ([]byte, bool) {
	isKeyKnown := s.keys.FindKey(packet.sealed) != nil
	if !isKeyKnown && !packet.HasKey && now >= peer.verificationEnd {
		return nil, false // the datagram with the key was lost
	}
	if isKeyKnown && s.output == nil && now >= peer.verificationEnd {
		return packet.sealed, true
	}
	payload, isAuthentic := s.openPayload(packet.Sequence, packet.sealed)
	if !isAuthentic {
		peer.verificationEnd = now.Add(verificationTime)
		peer.session.RejectPayload(now, packet.datagram)
	}
	if s.output == nil {
		payload = packet.sealed
	}
	return payload, isAuthentic
}

// openPayload returns a plaintext that is valid until the next call.
func (s *Stream) openPayload(sequence uint64, sealed []byte) ([]byte, bool) {
	payload, isAuthentic := s.keys.Open(s.engine.payloadBuffer[:0], &s.engine.nonce, s.getPacketID(sequence), sealed)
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
	s.addHole(removed, now)
	for _, upstream := range s.upstreams {
		upstream.peer.verificationEnd = now.Add(verificationTime)
	}
}
