package srtio

import (
	"context"
	"net"
	"strconv"
	"time"

	srt "github.com/datarhei/gosrt"

	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

const (
	redialInterval = 250 * time.Millisecond
	// gosrt does not repeat a handshake, so a short timeout is what finds a listener
	// soon after it starts. A usable latency exceeds the path's round-trip time.
	minDialTimeout    = 750 * time.Millisecond
	dialLatencyFactor = 4
	// callerIdleTimeout allows one lost keepalive. Peers send one each second.
	callerIdleTimeout = 2500 * time.Millisecond
)

// runCaller keeps a connection to the service's address until the service stops.
func (s *service) runCaller() {
	peer := net.JoinHostPort(s.address.Host, strconv.Itoa(int(s.address.Port)))
	dial := s.dialDirectly
	if s.address.Direction == endpoint.Input {
		dial = s.dialThroughProxy
	}
	for s.ctx.Err() == nil {
		redial := time.After(redialInterval)
		// The dial precedes runPeer, so that an output queues nothing while it waits.
		connected, err := dial(s.ctx, peer)
		if err != nil {
			s.reportProblem("cannot connect to %s: %v", peer, err)
		} else if s.runPeer(peer, func() (*connection, error) { return connected, nil }) != nil {
			connected.close(context.Canceled)
		}
		select {
		case <-s.ctx.Done():
		case <-redial:
		}
	}
}

func (s *service) dialDirectly(ctx context.Context, address string) (*connection, error) {
	hook := &shutdownHook{}
	config := s.newConfig(hook)
	config.StreamId, config.Passphrase = s.address.SRT.StreamID, s.address.SRT.Passphrase
	config.ConnectionTimeout = max(minDialTimeout, dialLatencyFactor*max(config.ReceiverLatency, config.PeerLatency))
	config.PeerIdleTimeout = callerIdleTimeout
	return hook.track(srt.DialWithContext(ctx, "srt", address, config))
}

func (s *service) dialThroughProxy(ctx context.Context, address string) (*connection, error) {
	proxyCtx, stopProxy := context.WithCancel(context.WithoutCancel(ctx))
	reachable, markUnreachable := context.WithCancelCause(ctx)
	var connected *connection
	proxyAddress, err := startProxy(proxyCtx, address, markUnreachable)
	if err == nil {
		connected, err = s.dialDirectly(reachable, proxyAddress)
	}
	if err != nil {
		markUnreachable(err)
		stopProxy()
		return nil, context.Cause(reachable)
	}
	context.AfterFunc(reachable, connected.drain)
	// The proxy outlives the connection, to pass on its shutdown packet.
	context.AfterFunc(connected.ctx, func() { time.AfterFunc(monitorInterval, stopProxy) })
	return connected, nil
}
