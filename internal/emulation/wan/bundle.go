package wan

import (
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Unpacker returns the datagrams that a message carries, or nil for an ordinary message. The ArrivedAt of
// each is when it entered its link. Their data must be valid until the socket's next Read.
type Unpacker func(message *udpbatch.Message) []udpbatch.Message

// SetUnpacker lets datagrams also arrive in bundles at conn, a result of Network.Listen or a sibling of one.
// It must precede the first Read.
func SetUnpacker(conn udpbatch.Conn, unpack Unpacker) { conn.(*socket).unpack = unpack }

// acceptBundle reports whether message is a bundle, and passes its datagrams through their links.
func (s *socket) acceptBundle(now monotime.Time, message *udpbatch.Message) bool {
	if s.unpack == nil {
		return false
	}
	datagrams := s.unpack(message)
	firstDueIndex := len(s.due)
	for index := range datagrams {
		s.acceptMessage(now, &datagrams[index], -1)
	}
	// A node must not take the delay of a bundle for its own lag.
	for index := firstDueIndex; index < len(s.due); index++ {
		s.due[index].ArrivedAt = max(s.due[index].ArrivedAt, message.ArrivedAt)
	}
	return datagrams != nil
}
