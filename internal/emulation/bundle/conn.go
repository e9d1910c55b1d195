package bundle

import (
	"net/netip"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// maxBundleSize keeps the loss of one bundle small on a network with a very large MTU.
const maxBundleSize = 24 << 10

// TransitFunc gets the time that a bundle from host took beyond the fastest recent one.
type TransitFunc func(host netip.Addr, sentAt, arrivedAt monotime.Time)

// Options describes the sockets of one node.
type Options struct {
	// Network holds the emulated links that lead to the node.
	Network *wan.Network
	// MTU is that of the network between the hosts.
	MTU int
	// OnTransit is called in Read for each bundle. Siblings call it concurrently.
	OnTransit TransitFunc
}

// Listen is the udpbatch.ListenFunc of a socket behind emulated links, which bundles what it sends to any other IP address.
func (o Options) Listen(address string, options udpbatch.Options) (udpbatch.Conn, error) {
	inner, err := o.Network.Listen(address, options)
	if err != nil {
		return nil, err
	}
	return o.wrapConn(inner), nil
}

func (o Options) wrapConn(inner udpbatch.Conn) *conn {
	c := &conn{Conn: inner, options: o, localIP: inner.LocalAddress().Addr()}
	c.unpacker = unpacker{dictionary: getDictionary(), onTransit: o.OnTransit, clocks: map[netip.Addr]*remoteClock{}}
	c.packer.sender = inner.NewSender()
	c.packer.maxBundleSize = min(maxBundleSize, o.MTU-wire.GetUDPOverhead(c.localIP))
	wan.SetUnpacker(inner, c.unpackMessage)
	return c
}

type conn struct {
	udpbatch.Conn
	options  Options
	localIP  netip.Addr
	packer   packer
	unpacker unpacker
}

func (c *conn) unpackMessage(message *udpbatch.Message) []udpbatch.Message {
	if message.Source.Addr() == c.localIP {
		return nil
	}
	return c.unpacker.unpackMessage(message)
}

// OpenSibling implements udpbatch.Conn.
func (c *conn) OpenSibling(reader *udpbatch.Reader, options udpbatch.Options, steering []unix.SockFilter) (udpbatch.Conn, error) {
	inner, err := c.Conn.OpenSibling(reader, options, steering)
	if err != nil {
		return nil, err
	}
	return c.options.wrapConn(inner), nil
}

// Read implements udpbatch.Conn.
func (c *conn) Read(now monotime.Time) ([]udpbatch.Message, bool) {
	c.packer.sendDueBundles()
	c.unpacker.reset()
	return c.Conn.Read(now)
}

// GetDeadline implements udpbatch.Conn.
func (c *conn) GetDeadline() monotime.Time { return min(c.Conn.GetDeadline(), c.packer.getDeadline()) }

// NewSender implements udpbatch.Conn.
func (c *conn) NewSender() udpbatch.Sender {
	return &sender{conn: c, local: c.Conn.NewSender(), record: recordBuilder{dictionary: getDictionary()}}
}
