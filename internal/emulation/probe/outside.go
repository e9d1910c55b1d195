package probe

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// minOutsideInterval is the least time between two wake-ups. It adds at most its length to a gap.
	minOutsideInterval = time.Millisecond
	// outsideReadInterval adds nothing to a gap or a latency, because arrival times come from the kernel.
	// A socket that gets less than outsideReceiveBufferSize is read more often, in proportion.
	outsideReadInterval      = 10 * time.Millisecond
	outsideReceiveBufferSize = 8 << 20
)

// OutsideClient sends and receives probe messages on loopback UDP sockets, as an
// encoder and a decoder do. It is safe for concurrent use.
type OutsideClient struct {
	// OnDatagram, if set before Run, gets each received datagram. AccessSet excludes its calls.
	OnDatagram func(subscription uint32, arrivedAt monotime.Time, size int)
	// MinBufferSize, if set before OpenReceiver, raises the socket buffer of a receiver.
	MinBufferSize int

	mutex   sync.Mutex
	set     *Set
	sockets []outsideSocket
	reader  *udpbatch.Reader
	writer  *udpbatch.Writer
	// changed wakes Run after a change of the sockets or the rates.
	changed             chan struct{}
	closedOverflowCount uint64
}

type outsideSocket struct {
	*udpbatch.Socket
	stream uint32
	poll   pollFunc
	pollAt monotime.Time
}

// pollFunc sends or receives what is due at now, and returns when to call it again.
type pollFunc func(now monotime.Time, socket *udpbatch.Socket) monotime.Time

// NewOutsideClient returns a client without sockets.
func NewOutsideClient(clock Clock) *OutsideClient {
	return &OutsideClient{set: NewSet(clock), reader: udpbatch.NewReader(), writer: udpbatch.NewWriter(), changed: make(chan struct{}, 1)}
}

// Run moves messages until ctx ends, and then closes every socket.
func (c *OutsideClient) Run(ctx context.Context) {
	defer c.closeSockets(func(outsideSocket) bool { return true })
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.changed:
		case <-timer.C:
		}
		now := monotime.Now()
		timer.Reset(max(c.pollSockets(now).Sub(now), minOutsideInterval))
	}
}

// pollSockets serves the sockets that are due, and returns when the next one is.
func (c *OutsideClient) pollSockets(now monotime.Time) monotime.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	deadline := monotime.Never
	for index := range c.sockets {
		socket := &c.sockets[index]
		if socket.pollAt <= now {
			socket.pollAt = socket.poll(now, socket.Socket)
		}
		deadline = min(deadline, socket.pollAt)
	}
	return deadline
}

// SetRates is Set.SetRates for the client's senders.
func (c *OutsideClient) SetRates(rates Rates) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.set.SetRates(rates)
	for index := range c.sockets {
		c.sockets[index].pollAt = 0
	}
	c.signalChange()
}

func (c *OutsideClient) signalChange() {
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

// OpenSender adds the sender of a stream whose gateway listens on destination.
func (c *OutsideClient) OpenSender(stream uint32, destination netip.AddrPort) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	opened := c.set.openSender(monotime.Now(), stream)
	_, err := c.openSocket(stream, udpbatch.Options{}, func(now monotime.Time, socket *udpbatch.Socket) monotime.Time {
		defer c.writer.Flush()
		return opened.emitMessages(now, func(_ monotime.Time, message []byte) bool {
			c.writer.Write(socket, destination, message)
			return true
		})
	})
	return err
}

// OpenReceiver adds a receiver and returns the address that its gateway must send to.
func (c *OutsideClient) OpenReceiver(stream, subscription uint32) (netip.AddrPort, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	opened := c.set.openReceiver(stream, subscription)
	opened.record.IsOutside = true
	options := udpbatch.Options{ReceiveBufferSize: max(outsideReceiveBufferSize, c.MinBufferSize), Timestamps: true}
	return c.openSocket(stream, options, func(now monotime.Time, socket *udpbatch.Socket) monotime.Time {
		c.drainSocket(socket, opened)
		bufferSize := min(socket.ReceiveBufferSize(), outsideReceiveBufferSize)
		interval := max(outsideReadInterval*time.Duration(bufferSize)/outsideReceiveBufferSize, minOutsideInterval)
		return now.Add(interval).Truncate(interval)
	})
}

// CloseStream closes the sockets of a stream. Its records remain.
func (c *OutsideClient) CloseStream(stream uint32) {
	c.closeSockets(func(socket outsideSocket) bool { return socket.stream == stream })
}

// AccessSet calls access with exclusive use of the client's senders and receivers.
func (c *OutsideClient) AccessSet(access func(*Set)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	access(c.set)
}

// CountOverflows returns the kernel's drops at all receivers so far.
func (c *OutsideClient) CountOverflows() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count := c.closedOverflowCount
	for _, socket := range c.sockets {
		count += socket.Counters().OverflowCount
	}
	return count
}

func (c *OutsideClient) openSocket(stream uint32, options udpbatch.Options, poll pollFunc) (netip.AddrPort, error) {
	socket, err := udpbatch.Listen("127.0.0.1:0", options)
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("open outside socket: %w", err)
	}
	c.sockets = append(c.sockets, outsideSocket{Socket: socket, stream: stream, poll: poll})
	c.signalChange()
	return socket.LocalAddress(), nil
}

func (c *OutsideClient) drainSocket(socket *udpbatch.Socket, destination *receiver) {
	for isDrained := false; !isDrained; {
		messages := c.reader.Read(socket)
		for index := range messages {
			for datagram := range messages[index].Datagrams() {
				destination.receiveMessage(messages[index].ArrivedAt, datagram)
				if c.OnDatagram != nil {
					c.OnDatagram(destination.record.Subscription, messages[index].ArrivedAt, len(datagram))
				}
			}
		}
		isDrained = len(messages) < udpbatch.ReadBatchSize
	}
}

func (c *OutsideClient) closeSockets(isSelected func(outsideSocket) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, socket := range c.sockets {
		if isSelected(socket) {
			c.closedOverflowCount += socket.Counters().OverflowCount
			_ = socket.Close()
		}
	}
	c.sockets = slices.DeleteFunc(c.sockets, isSelected)
}
