// Package srtio is the gateway's driver for SRT, as listener and as caller. The
// protocol is that of datarhei/gosrt, with the corrections of package proxy.
package srtio

import (
	"context"
	"log/slog"
	"maps"
	"net/netip"
	"sync"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/handoff"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/resolver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/srtio/proxy"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/udpsocket"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Driver implements driver.Driver.
type Driver struct {
	logger    *slog.Logger
	resolver  resolver.Resolver
	listeners map[netip.AddrPort]*listener
	// sockets has a *proxy.Conn as the key for each open connection.
	sockets sync.Map
}

// NewDriver returns a Driver.
func NewDriver(logger *slog.Logger) *Driver {
	return &Driver{logger: logger, listeners: map[netip.AddrPort]*listener{}}
}

// OpenInput implements driver.Driver.
func (d *Driver) OpenInput(_ monotime.Time, stream *driver.StreamInfo, address endpoint.Endpoint) (driver.Input, error) {
	opened := &input{inbox: handoff.NewInbox(handoff.DropExcess), stream: stream}
	opened.shareStreamInfo()
	if err := d.startService(&opened.service, stream, address, opened.servePeer); err != nil {
		return nil, err
	}
	return opened, nil
}

// OpenOutput implements driver.Driver.
func (d *Driver) OpenOutput(_ monotime.Time, stream *driver.StreamInfo, address endpoint.Endpoint) (driver.Output, error) {
	opened := &output{Outbox: handoff.NewOutbox(stream), isCaller: !address.IsListener()}
	if err := d.startService(&opened.service, stream, address, opened.servePeer); err != nil {
		return nil, err
	}
	return opened, nil
}

// Close ends the connections that still deliver the last messages of closed outputs,
// so that their peers do not wait for a timeout after the process has exited.
func (d *Driver) Close() {
	for key := range d.sockets.Range {
		if socket, isSocket := key.(*proxy.Conn); isSocket {
			socket.Close()
		}
	}
}

func (d *Driver) startService(s *service, stream *driver.StreamInfo, address endpoint.Endpoint, servePeer peerHandler) (err error) {
	s.address, s.servePeer, s.sockets = address, servePeer, &d.sockets
	s.logger = d.logger.With("stream", stream.ID, "url", address.String())
	s.ctx, s.cancel = context.WithCancel(context.Background())
	if !address.IsListener() {
		go s.runCaller()
		return nil
	}
	local, err := d.resolver.Resolve(address)
	if err != nil {
		return err
	}
	maps.DeleteFunc(d.listeners, func(_ netip.AddrPort, candidate *listener) bool { return candidate.ctx.Err() != nil })
	if s.listener = d.listeners[local]; s.listener != nil {
		return s.listener.addService(s)
	}
	s.listener = newListener(local, s)
	if err := s.listener.start(); err != nil {
		return udpsocket.NameHostLimit(err)
	}
	d.listeners[local] = s.listener
	return nil
}
