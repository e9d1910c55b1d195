package link

import (
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Handshake messages and full-size probes wait for the link's pacer, because a policer's bucket has room only for a hello beside a full burst.

// HasPacedDatagram reports whether SendPaced has work. It does not depend on Poll.
func (s *Session) HasPacedDatagram(now monotime.Time) bool {
	return s.proxy == nil && (len(s.responses) > 0 || s.isHandshakeDue(now) || s.isProbeDue(now) || s.isPaddingDue(now))
}

// SendPaced sends one handshake message or probe if one is due, and returns the bytes on the wire.
func (s *Session) SendPaced(now monotime.Time) (size int) {
	if !s.HasPacedDatagram(now) {
		return 0
	}
	s.emptyOutbox(0)
	unreportedBytes := s.outbox.unreportedBytes
	switch {
	case len(s.responses) > 0:
		s.sendUnsealed(s.responses[0].path, s.responses[0].datagram)
		s.responses = s.responses[1:]
	case s.isHandshakeDue(now):
		s.sendHandshake(now)
	case s.isProbeDue(now):
		s.sendProbe(now)
	default:
		s.padLink(now)
	}
	size = s.outbox.unreportedBytes - unreportedBytes
	s.outbox.unreportedBytes = unreportedBytes
	return size
}

func (s *Session) sendUnsealed(path Path, datagram []byte) {
	s.config.ChargeFraming()
	copy(s.allocate(path, len(datagram)), datagram)
}
