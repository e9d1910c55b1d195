// Package udpio is the gateway's driver for unicast and multicast UDP. One
// datagram is one message, so MPEG-TS, RTP and any other payload pass unchanged.
package udpio

import (
	"cmp"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/resolver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// stallTime is how long the event loop may stall, on top of a full burst, before an input loses datagrams.
	stallTime = 250 * time.Millisecond
	// A socket buffer takes memory only while datagrams wait in it.
	minBufferSize = 2 << 20
	maxBufferSize = 256 << 20
)

// Driver implements gateway.Driver. All its sockets share one read and one write buffer.
type Driver struct {
	reader   *udpbatch.Reader
	writer   *udpbatch.Writer
	resolver resolver.Resolver
}

// NewDriver returns a Driver.
func NewDriver() *Driver {
	return &Driver{reader: udpbatch.NewReader(), writer: udpbatch.NewWriter()}
}

// OpenInput implements gateway.Driver.
func (d *Driver) OpenInput(_ monotime.Time, stream *gateway.StreamInfo, address endpoint.Endpoint) (gateway.Input, error) {
	local, err := d.resolver.Resolve(address)
	if err != nil {
		return nil, err
	}
	connection, err := openReceivingSocket(local, address)
	if err != nil {
		return nil, err
	}
	opened := &input{reader: d.reader, stream: stream, address: address}
	opened.requestedBufferSize = opened.computeBufferSize()
	opened.socket, err = udpbatch.NewSocket(connection, udpbatch.Options{ReceiveBufferSize: opened.requestedBufferSize, Timestamps: true})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// OpenOutput implements gateway.Driver.
func (d *Driver) OpenOutput(_ monotime.Time, _ *gateway.StreamInfo, address endpoint.Endpoint) (gateway.Output, error) {
	destination, err := d.resolver.Resolve(address)
	if err != nil {
		return nil, err
	}
	if destination, err = convertZoneToIndex(destination); err != nil {
		return nil, err
	}
	connection, err := openSendingSocket(destination.Addr(), address.UDP)
	if err != nil {
		return nil, err
	}
	socket, err := udpbatch.NewSocket(connection, udpbatch.Options{SendBufferSize: cmp.Or(address.UDP.BufferSize, minBufferSize)})
	if err != nil {
		return nil, err
	}
	return &output{writer: d.writer, socket: socket, destination: destination}, nil
}
