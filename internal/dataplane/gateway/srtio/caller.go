package srtio

import (
	"net"
	"strconv"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/srtio/proxy"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/udpsocket"
)

const redialInterval = 250 * time.Millisecond

// runCaller keeps a connection to the service's address until the service stops.
func (s *service) runCaller() {
	peer := net.JoinHostPort(s.address.Host, strconv.Itoa(int(s.address.Port)))
	for s.ctx.Err() == nil {
		redial := time.After(redialInterval)
		// The dial precedes runPeer, so that an output queues nothing while it waits.
		socket, err := s.dialPeer(peer)
		if err != nil {
			s.reportProblem("cannot connect to %s: %v", peer, udpsocket.NameHostLimit(err))
		} else if s.runPeer(peer, func() (*proxy.Conn, error) { return socket, nil }) != nil {
			socket.Close()
		}
		select {
		case <-s.ctx.Done():
		case <-redial:
		}
	}
}

func (s *service) dialPeer(peer string) (*proxy.Conn, error) {
	public, err := udpsocket.Dial(s.ctx, peer, s.address)
	if err != nil {
		return nil, err
	}
	config := newConfig(s.address.SRT)
	config.StreamId, config.Passphrase = s.address.SRT.StreamID, s.address.SRT.Passphrase
	return proxy.Dial(s.ctx, public, config, uint32(s.address.SRT.MinVersion))
}
