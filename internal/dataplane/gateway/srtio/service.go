package srtio

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/srtio/proxy"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

// Peers send a keepalive each second. A caller allows for one lost, and then dials again.
const (
	callerIdleTimeout   = 2500 * time.Millisecond
	listenerIdleTimeout = 5 * time.Second
)

// peerHandler serves one peer and returns why it stopped. It calls connect only if it has room for the peer.
type peerHandler func(ctx context.Context, peer string, connect func() (*connection, error)) error

// service is what an input and an output have in common: it gets them their peers.
type service struct {
	address   endpoint.Endpoint
	logger    *slog.Logger
	servePeer peerHandler
	// listener is nil for a caller.
	listener *listener
	// sockets is Driver.sockets.
	sockets *sync.Map
	// ctx ends when the service stops.
	ctx    context.Context
	cancel context.CancelFunc

	callerCount   atomic.Int32
	rejectedCount atomic.Uint64
	// problem holds a string: why the latest handshake failed, until one succeeds.
	problem atomic.Value
}

// stop makes the service take no further peer.
func (s *service) stop() {
	s.cancel()
	if s.listener != nil {
		s.listener.removeService(s)
	}
}

// runPeer calls servePeer, and logs the start and the end of the connection. It
// returns an error only if there was none.
func (s *service) runPeer(peer string, connect func() (*proxy.Conn, error)) error {
	var socket *proxy.Conn
	cause := s.servePeer(s.ctx, peer, func() (_ *connection, err error) {
		if socket, err = connect(); err != nil {
			return nil, err
		}
		s.sockets.Store(socket, nil)
		s.problem.Store("")
		s.logger.Info("SRT peer connected", "peer", peer)
		return newConnection(socket, s.getIdleTimeout()), nil
	})
	if socket == nil {
		return cause
	}
	socket.Close()
	s.sockets.Delete(socket)
	s.logger.Info("SRT peer disconnected", "peer", peer, "cause", cause)
	return nil
}

func (s *service) getIdleTimeout() time.Duration {
	switch {
	case s.address.SRT.PeerIdleTimeoutMs > 0:
		return time.Duration(s.address.SRT.PeerIdleTimeoutMs) * time.Millisecond
	case s.listener != nil:
		return listenerIdleTimeout
	default:
		return callerIdleTimeout
	}
}

// reportProblem logs only a change, so that a peer that retries cannot fill the log.
func (s *service) reportProblem(format string, arguments ...any) {
	if problem := fmt.Sprintf(format, arguments...); s.problem.Swap(problem) != problem && s.ctx.Err() == nil {
		s.logger.Info("SRT handshake failed", "cause", problem)
	}
}

func (s *service) getProblem() string {
	problem, _ := s.problem.Load().(string)
	return problem
}

// getListenerFailure returns why the service's listener has no socket, or "".
func (s *service) getListenerFailure() string {
	if s.listener == nil {
		return ""
	}
	failure, _ := s.listener.failure.Load().(string)
	return failure
}
