// Package udpio is the gateway's driver for unicast and multicast UDP. One
// datagram is one message, so MPEG-TS, RTP and any other payload pass unchanged.
package udpio

import (
	"net/netip"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/resolver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/udpsocket"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// A socket buffer takes memory only while datagrams wait in it.
	minBufferSize = 2 << 20
	maxBufferSize = 256 << 20
	// reopenInterval is the time between two attempts to replace a socket whose interface may have gone.
	reopenInterval = 500 * time.Millisecond
)

// Driver implements driver.Driver. All its inputs share one read buffer.
type Driver struct {
	reader   *udpbatch.Reader
	resolver resolver.Resolver
	watcher  interfaceWatcher
}

// NewDriver returns a Driver.
func NewDriver() *Driver {
	return &Driver{reader: udpbatch.NewReader()}
}

// OpenInput implements driver.Driver.
func (d *Driver) OpenInput(_ monotime.Time, stream *driver.StreamInfo, address endpoint.Endpoint) (driver.Input, error) {
	local, err := d.resolver.Resolve(address)
	if err != nil {
		return nil, err
	}
	opened := &input{reader: d.reader, stream: stream, address: address, local: local, watcher: &d.watcher}
	if err := opened.openSocket(); err != nil {
		opened.Close()
		return nil, udpsocket.NameHostLimit(err)
	}
	return opened, nil
}

// OpenOutput implements driver.Driver.
func (d *Driver) OpenOutput(_ monotime.Time, _ *driver.StreamInfo, address endpoint.Endpoint) (driver.Output, error) {
	destination, err := d.resolver.Resolve(address)
	if err != nil {
		return nil, err
	}
	opened := &output{address: address, remote: destination}
	if err := opened.openSocket(); err != nil {
		return nil, err
	}
	return opened, nil
}

// dependsOnInterface reports whether a socket for address refers to an interface by
// its index, which changes when the interface is deleted and created again.
func dependsOnInterface(address netip.Addr) bool {
	return address.IsMulticast() || address.Zone() != ""
}
