// Package srtio is the gateway's driver for SRT, as listener and as caller, on
// datarhei/gosrt. journal/gateway-srt.md lists the behaviour of that library
// that this package guards against.
package srtio

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"sync/atomic"

	srt "github.com/datarhei/gosrt"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/handoff"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/resolver"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Driver implements gateway.Driver.
type Driver struct {
	logger    *slog.Logger
	resolver  resolver.Resolver
	listeners map[netip.AddrPort]*listener
}

// NewDriver returns a Driver.
func NewDriver(logger *slog.Logger) *Driver {
	return &Driver{logger: logger, listeners: map[netip.AddrPort]*listener{}}
}

// OpenInput implements gateway.Driver.
func (d *Driver) OpenInput(_ monotime.Time, stream *gateway.StreamInfo, address endpoint.Endpoint) (gateway.Input, error) {
	opened := &input{inbox: handoff.NewInbox(handoff.DropExcess), stream: stream}
	opened.shareStreamInfo()
	if err := d.startService(&opened.service, stream, address, opened.servePeer); err != nil {
		return nil, err
	}
	return opened, nil
}

// OpenOutput implements gateway.Driver.
func (d *Driver) OpenOutput(_ monotime.Time, stream *gateway.StreamInfo, address endpoint.Endpoint) (gateway.Output, error) {
	opened := &output{Outbox: handoff.NewOutbox(stream)}
	if err := d.startService(&opened.service, stream, address, opened.servePeer); err != nil {
		return nil, err
	}
	return opened, nil
}

// peerHandler serves one peer and returns why it stopped. It calls connect only if it has room for the peer.
type peerHandler func(ctx context.Context, peer string, connect func() (*connection, error)) error

// service is what an input and an output have in common: it gets them their peers.
type service struct {
	address   endpoint.Endpoint
	logger    *slog.Logger
	servePeer peerHandler
	// ctx ends when stop is called. Only the event loop may call stop.
	ctx  context.Context
	stop func()

	callerCount   atomic.Int32
	rejectedCount atomic.Uint64
	// problem holds a string: why the latest handshake failed, until one succeeds.
	problem atomic.Value
}

func (d *Driver) startService(s *service, stream *gateway.StreamInfo, address endpoint.Endpoint, servePeer peerHandler) error {
	s.address, s.servePeer, s.logger = address, servePeer, d.logger.With("stream", stream.ID, "url", address.String())
	s.ctx, s.stop = context.WithCancel(context.Background())
	if !address.IsListener() {
		go s.runCaller()
		return nil
	}
	local, err := d.resolver.Resolve(address)
	if err != nil {
		return err
	}
	shared := d.listeners[local]
	if shared == nil {
		shared, err = startListener(local, s)
	} else {
		err = shared.addService(s)
	}
	if err != nil {
		return err
	}
	d.listeners[local] = shared
	cancel := s.stop
	s.stop = func() {
		cancel()
		if isUnused := shared.removeService(s); isUnused {
			shared.socket.Close()
			delete(d.listeners, local)
		}
	}
	return nil
}

func (s *service) newConfig(hook *shutdownHook) srt.Config {
	config := srt.DefaultConfig()
	config.ReceiverLatency, config.PeerLatency = s.address.SRT.ReceiveLatency, s.address.SRT.PeerLatency
	config.PBKeylen = s.address.SRT.KeyLength
	config.Logger = hook
	return config
}

// runPeer calls servePeer, and logs the start and the end of the connection. It
// returns an error only if there was none.
func (s *service) runPeer(peer string, connect func() (*connection, error)) error {
	isConnected := false
	cause := s.servePeer(s.ctx, peer, func() (*connection, error) {
		connected, err := connect()
		if isConnected = err == nil; isConnected {
			s.problem.Store("")
			s.logger.Info("SRT peer connected", "peer", peer)
		}
		return connected, err
	})
	if !isConnected {
		return cause
	}
	s.logger.Info("SRT peer disconnected", "peer", peer, "cause", cause)
	return nil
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
