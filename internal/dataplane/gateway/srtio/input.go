package srtio

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/datarhei/gosrt/packet"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/handoff"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/srtio/proxy"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// A sender may fill the receive buffer to minBufferLimit plus bufferLimitFactor
// times what the policer admits within the latency. A peer cannot raise that latency above driver.MaxPeerLatency.
const (
	minBufferLimit    = 4 << 20
	bufferLimitFactor = 4
)

// input implements driver.AsyncInput, driver.BufferingInput and driver.SRTEndpoint.
type input struct {
	service service
	inbox   *handoff.Inbox
	stream  *driver.StreamInfo
	// sharedStream is a copy of stream for other goroutines.
	sharedStream atomic.Pointer[driver.StreamInfo]
	lostCount    atomic.Uint64
	// current is nil without a sender.
	current atomic.Pointer[connection]
	// latency is the time.Duration that current has negotiated.
	latency atomic.Int64
	// previous is the latest connection that has delivered a packet.
	previous atomic.Pointer[connection]
}

func (i *input) shareStreamInfo() {
	if shared := i.sharedStream.Load(); shared == nil || *shared != *i.stream {
		i.sharedStream.Store(new(*i.stream))
		i.inbox.SetWindow(minBufferLimit + i.stream.ComputeQueueLimit(driver.MaxInputStallTime))
	}
}

func (i *input) computeBufferLimit(latency time.Duration) int {
	latency = min(latency, max(driver.MaxPeerLatency, i.service.address.SRT.ReceiveLatency))
	return minBufferLimit + bufferLimitFactor*i.sharedStream.Load().ComputeQueueLimit(latency)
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
	connected.socket.EnlargeReadQueue()
	i.latency.Store(int64(getReceiveLatency(new(connected.socket.GetStatistics()))))
	i.current.Store(connected)
	defer i.current.CompareAndSwap(connected, nil)
	if ctx.Err() != nil { // StopReceiving may have missed this connection.
		connected.socket.Disconnect()
	}
	context.AfterFunc(sender.Context(), func() { connected.close(context.Cause(sender.Context())) })
	var dataPacketCount uint64
	var releasedBy monotime.Time
	go connected.monitor(func(statistics *proxy.Statistics) error {
		connected.setSummary(peer, statistics, statistics.Accumulated.PktRecvRetrans, statistics.Accumulated.PktRecvDrop)
		now, latency := monotime.Now(), getReceiveLatency(statistics)
		if statistics.DataPacketCount > dataPacketCount {
			dataPacketCount, releasedBy = statistics.DataPacketCount, now.Add(latency)
		}
		if now < releasedBy {
			sender.RecordActivity(now)
		}
		return checkReceiveBuffer(statistics, i.computeBufferLimit(latency))
	})
	return i.receiveMessages(connected, sender)
}

// receiveMessages passes the peer's messages to sender, and returns why the connection ended.
func (i *input) receiveMessages(connected *connection, sender *handoff.Sender) error {
	releaseClock := connected.socket.GetReleaseClock() // It precedes monotime.Now, so a stall between the two gives an upper bound.
	messages, clock := reassembler{nextSequence: connected.socket.InitialSequence}, arrivalClock{origin: monotime.Now().Add(-releaseClock)}
	cause := connected.readPackets(func(received packet.Packet) error {
		arrival := clock.computeArrival(monotime.Now(), received.Header())
		message, lostCount := messages.addPacket(received.Header(), received.Data())
		if previous := i.previous.Swap(connected); lostCount > 0 || (previous != nil && previous != connected && !previous.isComplete()) {
			i.lostCount.Add(lostCount)
			sender.ReportLoss()
		}
		if len(message) == 0 {
			return nil
		}
		return sender.Push(arrival, message)
	})
	i.lostCount.Add(messages.reset() + connected.countUnread(new(connected.socket.GetStatistics())))
	return cause
}

func (i *input) SetPoller(poller driver.Poller) error { return i.inbox.SetPoller(poller) }

func (i *input) Poll(now monotime.Time, ingress driver.Ingress) monotime.Time {
	i.shareStreamInfo()
	return i.inbox.Poll(now, ingress)
}

func (i *input) FillStatus(status *api.InputStatus) {
	i.inbox.FillStatus(status)
	status.RejectedCount, status.Error = i.service.rejectedCount.Load(), i.service.getListenerFailure()
	status.SocketDropCount = i.lostCount.Load()
	if status.Sender == "" {
		status.Warning = i.service.getProblem()
	}
}

func (i *input) ListConnections() []api.SRTConnection {
	if connected := i.current.Load(); connected != nil {
		return connected.appendSummary(nil)
	}
	return nil
}

func (i *input) CountBuffered() (messageCount uint64) {
	if connected := i.current.Load(); connected != nil {
		messageCount = connected.countUnread(new(connected.socket.GetStatistics()))
	}
	return messageCount + i.inbox.CountQueued()
}

func (i *input) GetLatency() time.Duration {
	if i.current.Load() != nil {
		return time.Duration(i.latency.Load())
	}
	return 0
}

func (i *input) StopReceiving() {
	i.service.stop()
	if connected := i.current.Load(); connected != nil {
		connected.socket.Disconnect()
	}
}

func (i *input) Close() {
	i.service.stop()
	i.inbox.Close()
}
