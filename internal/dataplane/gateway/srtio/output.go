package srtio

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/handoff"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/srtio/proxy"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// splitPayloadSize is seven MPEG-TS packets, which every SRT receiver accepts.
	splitPayloadSize = 7 * 188
	// sendInterval is the least time between two batches for one peer. SRT acknowledges at the same interval.
	sendInterval = 10 * time.Millisecond
	// lingerMargin is how long, beyond the latency, a peer has for reading the last message of a closed output.
	lingerMargin = 250 * time.Millisecond
	// failureHoldTime is how long the cause of a connected peer's loss stays in the status.
	failureHoldTime = 4 * time.Second
)

type peerFailure struct {
	cause error
	at    monotime.Time
}

// output implements driver.QueueingOutput, driver.LingeringOutput and driver.SRTEndpoint.
type output struct {
	handoff.Outbox
	service   service
	isCaller  bool
	peerCount atomic.Int32
	// dropCount counts what the Outbox does not: the packets that a peer did not
	// acknowledge, and the messages of a caller that has no connection.
	dropCount atomic.Uint64
	failure   atomic.Pointer[peerFailure]
	// trackers maps a *sendTracker to the *connection of each connected peer.
	trackers sync.Map
}

func (o *output) Write(now monotime.Time, message []byte) {
	if o.isCaller && o.peerCount.Load() == 0 {
		o.dropCount.Add(1)
	}
	o.Outbox.Write(now, message)
}

func (o *output) servePeer(_ context.Context, peer string, connect func() (*connection, error)) error {
	o.peerCount.Add(1)
	defer o.peerCount.Add(-1)
	subscriber, err := o.Subscribe()
	if err != nil {
		return err
	}
	defer subscriber.Release()
	connected, err := connect()
	if err != nil {
		return err
	}
	var countedDrops uint64
	var stall stallDetector
	var group sync.WaitGroup
	group.Go(func() { _ = connected.readPackets(func(packet.Packet) error { return nil }) })
	group.Go(func() {
		connected.monitor(func(statistics *proxy.Statistics) error {
			connected.setSummary(peer, statistics, statistics.Accumulated.PktRetrans, statistics.Accumulated.PktSendDrop)
			o.dropCount.Add(statistics.Accumulated.PktSendDrop - countedDrops)
			countedDrops = statistics.Accumulated.PktSendDrop
			lostCount, err := stall.checkProgress(statistics)
			if err == nil || !connected.socket.CanStall() {
				lostCount, err = 0, stall.checkKey(connected.socket.RepeatKeyRequest())
			}
			if err != nil {
				o.dropCount.Add(lostCount)
				o.failure.Store(&peerFailure{err, monotime.Now()})
				return err
			}
			return checkReceiveBuffer(statistics, minBufferLimit)
		})
	})
	connected.close(o.sendMessages(connected, subscriber))
	group.Wait()
	final := connected.socket.GetStatistics()
	o.dropCount.Add(final.Accumulated.PktSendDrop - countedDrops + final.Instantaneous.PktSendBuf)
	return context.Cause(connected.ctx)
}

// sendMessages returns when the connection has ended, or when the output is closed and the peer has had
// the time to deliver the last message. A peer discards what still waits for its latency at a shutdown.
func (o *output) sendMessages(connected *connection, subscriber *handoff.Subscriber) error {
	var lastSendTime time.Time
	tracker := &sendTracker{socket: connected.socket, subscriber: subscriber}
	o.trackers.Store(tracker, connected)
	defer o.trackers.Delete(tracker)
	writer := connected.socket.NewWriter()
	for {
		batch, err := subscriber.TakeBatch(connected.ctx)
		if err != nil {
			latency := getSendLatency(new(connected.socket.GetStatistics()))
			_ = ctxtime.Sleep(connected.ctx, time.Until(lastSendTime.Add(latency+lingerMargin))) // The connection's end also ends the wait.
			return err
		}
		o.sendBatch(writer, tracker, batch)
		lastSendTime = time.Now()
		time.Sleep(sendInterval)
	}
}

// sendBatch gives each message the time of its Write, so that the peer restores their spacing.
func (o *output) sendBatch(writer *proxy.Writer, tracker *sendTracker, batch *handoff.Batch) {
	for batch.Len() > 0 {
		record, message := batch.Pop()
		if len(message) == 0 {
			continue
		}
		// After a stall, a message still gets most of the latency for its repair.
		age := min(max(monotime.Now().Sub(record.WrittenAt), 0), 2*sendInterval)
		if err := sendMessage(writer, time.Now().Add(-age), message); err != nil {
			o.dropCount.Add(1)
			if errors.Is(err, proxy.ErrMessageTooLarge) {
				o.failure.Store(&peerFailure{err, monotime.Now()})
			}
		}
		tracker.recordWrite(writer.GetWriteEnd())
	}
	writer.Flush()
}

// sendMessage splits a message above the limit of live SRT, because receivers read no larger one.
func sendMessage(writer *proxy.Writer, sourceTime time.Time, message []byte) error {
	if len(message) <= srt.MAX_PAYLOAD_SIZE {
		return writer.WriteMessage(sourceTime, message)
	}
	for part := range slices.Chunk(message, splitPayloadSize) {
		if err := writer.WriteMessage(sourceTime, part); err != nil {
			return err
		}
	}
	return nil
}

func (o *output) CountUnsent() (messageCount int) {
	for key := range o.trackers.Range {
		if tracker, isTracker := key.(*sendTracker); isTracker {
			messageCount = max(messageCount, tracker.countUnsent())
		}
	}
	return messageCount
}

func (o *output) GetLingerTime() (latency time.Duration) {
	for key := range o.trackers.Range {
		if tracker, isTracker := key.(*sendTracker); isTracker {
			latency = max(latency, getSendLatency(new(tracker.socket.GetStatistics())))
		}
	}
	return latency
}

func (o *output) ListConnections() (summaries []api.SRTConnection) {
	for _, value := range o.trackers.Range {
		if connected, isConnection := value.(*connection); isConnection {
			summaries = connected.appendSummary(summaries)
		}
	}
	slices.SortFunc(summaries, func(a, b api.SRTConnection) int { return cmp.Compare(a.Peer, b.Peer) })
	return summaries
}

func (o *output) FillStatus(status *api.OutputStatus) {
	o.Outbox.FillStatus(status)
	status.DropCount += o.dropCount.Load()
	if status.ConnectionCount == 0 {
		status.Error = cmp.Or(o.service.getListenerFailure(), o.service.getProblem())
	}
	if failure := o.failure.Load(); failure != nil && monotime.Now().Sub(failure.at) < failureHoldTime {
		status.Error = failure.cause.Error()
	}
}

func (o *output) Close() {
	o.service.stop()
	o.Outbox.Close()
}
