package srtio

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/packet"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/handoff"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// A sender may fill the receive buffer to minBufferLimit plus bufferLimitFactor
// times what the policer admits within the latency.
const (
	minBufferLimit    = 4 << 20
	bufferLimitFactor = 4
	maxLatency        = 10 * time.Second
)

// input implements gateway.Input.
type input struct {
	service service
	inbox   *handoff.Inbox
	stream  *gateway.StreamInfo
	// sharedStream is a copy of stream for other goroutines.
	sharedStream atomic.Pointer[gateway.StreamInfo]
	lostCount    atomic.Uint64
}

func (i *input) shareStreamInfo() {
	if shared := i.sharedStream.Load(); shared == nil || *shared != *i.stream {
		i.sharedStream.Store(new(*i.stream))
	}
}

func (i *input) computeBufferLimit(latency time.Duration) int {
	return minBufferLimit + bufferLimitFactor*i.sharedStream.Load().ComputeBufferSize(min(latency, maxLatency))
}

func (i *input) servePeer(ctx context.Context, peer string, connect func() (*connection, error)) error {
	sender, err := i.inbox.Claim(ctx, peer)
	if err != nil {
		return err
	}
	defer sender.Release()
	connected, err := connect()
	if err != nil {
		return err
	}
	go connected.monitor(sender.Context(), i.computeBufferLimit)
	var tracker packetTracker
	return connected.readPackets(func(received packet.Packet) error {
		arrival, lostCount := tracker.track(monotime.Now(), received.Header())
		i.lostCount.Add(uint64(lostCount))
		if received.Len() == 0 {
			return nil
		}
		return sender.Push(arrival, received.Data())
	})
}

func (i *input) Poll(now monotime.Time, ingress gateway.Ingress) monotime.Time {
	i.shareStreamInfo()
	return i.inbox.Poll(now, ingress)
}

func (i *input) FillStatus(status *api.InputStatus) {
	i.inbox.FillStatus(status)
	status.RejectedCount += i.service.rejectedCount.Load()
	status.SocketDropCount = i.lostCount.Load()
	if status.Sender == "" {
		status.Warning = i.service.getProblem()
	}
}

func (i *input) Close() {
	i.service.stop()
	i.inbox.Close()
}

// packetTracker recovers the sender's spacing, which gosrt rounds to its 10 ms
// tick, and counts the packets that SRT did not recover.
type packetTracker struct {
	// origin is the local time of zero on the connection's clock.
	origin       monotime.Time
	nextSequence circular.Number
	hasStarted   bool
}

func (t *packetTracker) track(now monotime.Time, header *packet.PacketHeader) (arrival monotime.Time, lostCount uint32) {
	dueAfter := time.Duration(header.PktTsbpdTime) * time.Microsecond
	if !t.hasStarted {
		t.hasStarted, t.origin, t.nextSequence = true, monotime.Never, header.PacketSequenceNumber
	}
	t.origin = min(t.origin, now.Add(-dueAfter))
	lostCount = header.PacketSequenceNumber.Distance(t.nextSequence)
	t.nextSequence = header.PacketSequenceNumber.Inc()
	return t.origin.Add(dueAfter), lostCount
}
