package srtio

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"
)

const (
	monitorInterval = 50 * time.Millisecond
	// packetMemoryOverhead is about what gosrt allocates for a buffered packet beyond its bytes.
	packetMemoryOverhead = 384
	// shutdownTopic is what gosrt logs, on the connection's own goroutine, before it acts on the peer's shutdown.
	shutdownTopic = "control:recv:shutdown:dump"
)

var errPeerClosed = errors.New("the peer closed the connection")

// shutdownHook is an srt.Logger that delays a peer's shutdown until its packets
// have been read. gosrt would discard those that still wait for their latency.
type shutdownHook struct {
	connections sync.Map // socket id to *connection
}

func (h *shutdownHook) Print(topic string, socketID uint32, _ int, _ func() string) {
	if topic != shutdownTopic {
		return
	}
	stored, _ := h.connections.Load(socketID)
	if tracked, isTracked := stored.(*connection); isTracked {
		tracked.drain()
	}
}

func (h *shutdownHook) HasTopic(topic string) bool { return topic == shutdownTopic }
func (h *shutdownHook) Listen() <-chan srt.Log     { return nil }
func (h *shutdownHook) Close()                     {}

func (h *shutdownHook) track(socket srt.Conn) *connection {
	tracked, socketID := &connection{socket: socket}, socket.SocketId()
	tracked.ctx, tracked.close = context.WithCancelCause(context.Background())
	h.connections.Store(socketID, tracked)
	context.AfterFunc(tracked.ctx, func() {
		h.connections.Delete(socketID)
		_ = socket.Close() // always nil
	})
	return tracked
}

// connection is an SRT connection with a bounded receive buffer and an orderly end.
type connection struct {
	socket srt.Conn
	// ctx ends, with a cause, when close is called.
	ctx   context.Context
	close context.CancelCauseFunc

	isDraining atomic.Bool
	readCount  atomic.Uint64
}

// drain waits until every received packet has been read and the connection is closed.
func (c *connection) drain() {
	c.isDraining.Store(true)
	<-c.ctx.Done()
}

// readPackets passes each packet to handle until the connection ends, and returns why it ended.
func (c *connection) readPackets(handle func(packet.Packet) error) error {
	for {
		received, err := c.socket.ReadPacket()
		if err == nil {
			err = handle(received)
			received.Decommission()
			c.readCount.Add(1)
		}
		if err != nil {
			c.close(err)
			return context.Cause(c.ctx)
		}
	}
}

// monitor closes the connection when ctx ends, when it has drained, or when gosrt's
// receive buffer, which has no bound, exceeds the limit for the negotiated latency.
func (c *connection) monitor(ctx context.Context, computeLimit func(latency time.Duration) int) {
	var statistics srt.Statistics
	for ticks := time.Tick(monitorInterval); ; {
		select {
		case <-c.ctx.Done():
			return
		case <-ctx.Done():
			c.close(context.Cause(ctx))
			return
		case <-ticks:
		}
		isDraining := c.isDraining.Load()
		c.socket.Stats(&statistics)
		current := &statistics.Instantaneous
		limit := computeLimit(time.Duration(current.MsRecvTsbPdDelay) * time.Millisecond)
		if size := current.ByteRecvBuf + current.PktRecvBuf*packetMemoryOverhead; size > uint64(limit) {
			c.close(fmt.Errorf("the peer filled the receive buffer to %d bytes, the limit is %d", size, limit))
		}
		if isDraining && c.readCount.Load() >= statistics.Accumulated.PktRecvUnique {
			c.close(errPeerClosed)
		}
	}
}
