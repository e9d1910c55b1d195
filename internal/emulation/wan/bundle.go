package wan

import (
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Unpacker returns the datagrams that a message carries, or nil for an ordinary message. The ArrivedAt of
// each is when it entered its link. Their data must be valid until the socket's next Read.
type Unpacker func(message *udpbatch.Message) []udpbatch.Message

// ListenWithUnpacker is Listen for a socket at which datagrams also arrive in bundles.
func (n *Network) ListenWithUnpacker(address string, options udpbatch.Options, unpack Unpacker) (udpbatch.Conn, error) {
	conn, err := n.Listen(address, options)
	if err == nil {
		conn.(*socket).unpack = unpack
	}
	return conn, err
}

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
