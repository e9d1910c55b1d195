package srtio

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/datarhei/gosrt/packet"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/srtio/proxy"
)

const (
	monitorInterval = 50 * time.Millisecond
	// drainTimeout is how long, beyond the latency, a connection stays open for the packets of a peer that has left.
	drainTimeout = time.Second
	// packetMemoryOverhead is about what gosrt allocates for a buffered packet beyond its bytes.
	packetMemoryOverhead = 384
)

var errPeerClosed = errors.New("the peer closed the connection")

// connection is an SRT connection with a bounded receive buffer and an orderly end.
type connection struct {
	socket      *proxy.Conn
	idleTimeout time.Duration
	// ctx ends, with a cause, when close is called.
	ctx   context.Context
	close context.CancelCauseFunc

	readCount atomic.Uint64
	// summary is guarded by summaryMutex. The event loop reads it, and must not wait for gosrt's locks.
	summaryMutex sync.Mutex
	summary      api.SRTConnection
}

// setSummary takes the counts of the direction in which the connection carries the stream.
func (c *connection) setSummary(peer string, statistics *proxy.Statistics, retransmissionCount, dropCount uint64) {
	c.summaryMutex.Lock()
	defer c.summaryMutex.Unlock()
	c.summary = api.SRTConnection{
		Peer: peer, RoundTripMs: math.Round(10*statistics.Instantaneous.MsRTT) / 10, RetransmissionCount: retransmissionCount, DropCount: dropCount,
	}
}

// appendSummary appends nothing before the first setSummary.
func (c *connection) appendSummary(summaries []api.SRTConnection) []api.SRTConnection {
	c.summaryMutex.Lock()
	defer c.summaryMutex.Unlock()
	if c.summary.Peer == "" {
		return summaries
	}
	return append(summaries, c.summary)
}

func newConnection(socket *proxy.Conn, idleTimeout time.Duration) *connection {
	c := &connection{socket: socket, idleTimeout: idleTimeout}
	c.ctx, c.close = context.WithCancelCause(context.Background())
	context.AfterFunc(c.ctx, socket.Close)
	return c
}

// readPackets passes each packet to handle until the connection ends, and returns why it ended.
func (c *connection) readPackets(handle func(packet.Packet) error) error {
	for {
		received, err := c.socket.ReadPacket()
		if err == nil {
			err = handle(received)
			received.Decommission()
		}
		if err != nil {
			c.close(err)
			return context.Cause(c.ctx)
		}
		c.readCount.Add(1)
	}
}

// monitor closes the connection when check returns an error, or when the peer has left and its packets have been read.
// It counts time in ticks, so that a pause of the gateway is not taken for the peer's silence.
func (c *connection) monitor(check func(*proxy.Statistics) error) {
	var previousDatagramCount uint64
	var silence time.Duration
	for ticks := time.Tick(monitorInterval); ; {
		select {
		case <-c.ctx.Done():
			return
		case <-ticks:
		}
		hasPeerLeft := c.socket.HasPeerLeft()
		statistics := c.socket.GetStatistics()
		if silence += monitorInterval; statistics.DatagramCount != previousDatagramCount {
			silence, previousDatagramCount = 0, statistics.DatagramCount
		}
		switch err := check(&statistics); {
		case err != nil:
			c.close(err)
		case !c.isDrained(&statistics) && silence < getReceiveLatency(&statistics)+drainTimeout:
		case statistics.Instantaneous.PktRecvBuf > 0 && silence < getReceiveLatency(&statistics)+driver.MaxPeerLatency:
			// gosrt adds a delay of the first packet to the latency, unless the proxy could measure it.
		case c.socket.IsPeerKeyMissing():
			c.close(errors.New("the announcement of the peer's new key did not arrive: raise its kmpreannounce"))
		case hasPeerLeft:
			c.close(errPeerClosed)
		case silence >= c.idleTimeout:
			c.close(fmt.Errorf("the peer has been silent for %v", c.idleTimeout))
		}
	}
}

// isComplete reports whether the peer has ended the connection itself, and all of its packets have been read.
func (c *connection) isComplete() bool {
	return c.socket.HasPeerShutDown() && c.countUnread(new(c.socket.GetStatistics())) == 0
}

func (c *connection) isDrained(statistics *proxy.Statistics) bool {
	return statistics.Accumulated.PktRecv >= statistics.DataPacketCount && c.countUnread(statistics) == 0
}

// countUnread returns the number of packets that gosrt has received and readPackets has not handled.
func (c *connection) countUnread(statistics *proxy.Statistics) uint64 {
	receivedCount := statistics.Accumulated.PktRecvUnique
	return receivedCount - min(c.readCount.Load(), receivedCount)
}

func getReceiveLatency(statistics *proxy.Statistics) time.Duration {
	return time.Duration(statistics.Instantaneous.MsRecvTsbPdDelay) * time.Millisecond
}

// checkReceiveBuffer finds a peer whose timestamps have jumped ahead. Its packets would wait for that time, so it must connect again.
func checkReceiveBuffer(statistics *proxy.Statistics, limit int) error {
	if size := statistics.Instantaneous.ByteRecvBuf + statistics.Instantaneous.PktRecvBuf*packetMemoryOverhead; size > uint64(limit) {
		return fmt.Errorf("the peer filled the receive buffer to %d bytes, the limit is %d", size, limit)
	}
	return nil
}
