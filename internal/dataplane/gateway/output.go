package gateway

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/playout"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/sendpool"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

// maxBacklogTime sizes an output's backlog. It exceeds the drain of a stream with the highest latency and burst.
const maxBacklogTime = 75 * time.Second

type outputBinding = binding[Output, *streamOutput]

// streamOutput is one stream's use of an output address.
type streamOutput struct {
	outputBinding
	receiver *receiver
	// start excludes the messages that were ingested earlier.
	start nodeapi.Mark
	// ignoredStart is the start that the table has given the URL at the reversal of a transfer, which this gateway has sent throughout.
	ignoredStart nodeapi.Mark
	// isAddedOnAir is set if the stream was already playing. An output that replaces another has no later start to show that.
	isAddedOnAir bool
	// sentThrough is how far the URL had got under its site's key.
	sentThrough streampos.Position
	outputBoundary
	takeTimer
	isSiteOutput bool
	// mayPartnerSend is set for an output of the whole site, unless this gateway is known to be its only sender.
	mayPartnerSend bool
	// backlog holds the messages that wait for an earlier interval, or until peerDeadline for the endpoint and its SRT peer.
	backlog      playout.Backlog
	peerDeadline monotime.Time
	// backlogTime sizes backlog. It is short for one that only a full queue has caused, because a lack of CPU time may last.
	backlogTime time.Duration
	// awaitedAt is when that wait began.
	awaitedAt monotime.Time
	overlap   overlapFilter
	// dropCount plus the handle's count, modulo 2^64, is the number of this stream's messages that the output has dropped.
	dropCount uint64
	// An output reports a send error only once, so unreportedError keeps that of the history's sample for the next measurement.
	unreportedError string
	// refusedAt is the latest refusal of a RefusableOutput that the history has.
	refusedAt monotime.Time
}

// newStreamOutput takes the empty URL for the native protocol.
func newStreamOutput(owner *receiver, url string) *streamOutput {
	created := &streamOutput{receiver: owner, backlogTime: maxBacklogTime, isAddedOnAir: owner.playout.HasReleased()}
	created.outputBinding = outputBinding{
		stream: owner.stream, owner: created, url: url, address: endpoint.NewNative(endpoint.Output), openWith: created.openOutput,
		beforeClose: created.prepareClose, activateOwner: owner.activate,
	}
	if url != "" {
		created.address, created.openErr = endpoint.ParseOutput(url)
	}
	return created
}

func (o *streamOutput) openOutput(driver Driver, now monotime.Time, info *StreamInfo, address endpoint.Endpoint) (Output, error) {
	handle, err := driver.OpenOutput(now, info, address)
	if _, isPooled := handle.(PooledOutput); isPooled && err == nil {
		o.queue = o.receiver.set.pool.NewQueue(handle)
	}
	return handle, err
}

// clearQueue sends what waits for its pacing at once. A gateway that may not send drops it.
func (o *streamOutput) clearQueue() {
	if o.queue != nil {
		o.dropCount += o.queue.Clear()
	}
}

// LingeringOutput is an Output that keeps its peers after Close, until they have played its last message.
type LingeringOutput interface {
	Output
	// GetLingerTime returns the highest latency that a connected peer has negotiated.
	GetLingerTime() time.Duration
}

// prepareClose keeps the drops of handle, and makes the output that follows it at its address wait for its peers.
func (o *streamOutput) prepareClose(handle Output) {
	if o.queue != nil {
		o.dropCount += o.queue.Clear()
		o.queue.Close()
	}
	o.dropCount += countDrops(handle)
	lingering, isLingering := handle.(LingeringOutput)
	for _, rival := range o.rivals {
		if next := rival.owner; isLingering && next.needsEndpoint() && next.peerDeadline != 0 {
			next.peerDeadline = max(next.peerDeadline, next.awaitedAt.Add(maxHoldTime+lingering.GetLingerTime()))
		}
	}
}

func countDrops(handle Output) uint64 {
	var status api.OutputStatus
	handle.FillStatus(&status)
	return status.DropCount
}

// handOverOutput leaves the drops of an endpoint with the stream that had them.
func handOverOutput(earlier, later *outputBinding) bool {
	from, to := earlier.owner, later.owner
	if from.stream != to.stream {
		from.clearQueue()
	}
	count := countDrops(from.handle)
	from.dropCount, to.dropCount = from.dropCount+count, to.dropCount-count
	to.overlap = newOverlapFilter(from.receiver, to.receiver)
	return true
}

// bindOutputs returns a binding for each of urls. It reuses those of previous, and removes the others.
func (r *receiver) bindOutputs(now monotime.Time, previous []*streamOutput, urls []string) (outputs []*streamOutput) {
	var replaced *streamOutput
	for _, output := range previous {
		if slices.Contains(urls, output.url) {
			outputs = append(outputs, output)
			continue
		}
		if output.remove(); replaced == nil || output.backlog.Len() < replaced.backlog.Len() {
			replaced = output
		}
	}
	for _, url := range urls {
		if !slices.ContainsFunc(outputs, func(output *streamOutput) bool { return output.url == url }) {
			added := newStreamOutput(r, url)
			if r.set.schedules.add(&added.outputBinding); replaced != nil {
				added.awaitPeer(now)
				added.backlog = replaced.backlog.Clone()
			}
			added.isOver = r.stream.hasEnded && slices.ContainsFunc(added.rivals, added.isOvertakenBy)
			outputs = append(outputs, added)
		}
	}
	return outputs
}

// isOvertakenBy reports whether rival is already playing at the address, although the messages of o would have to precede its own.
func (o *streamOutput) isOvertakenBy(rival *outputBinding) bool {
	return o.precedes(rival) && rival.access == accessGranted && rival.owner.receiver.playout.HasReleased()
}

// awaitPeer makes an output that continues the work of another gateway, process, stream or URL keep its messages until it can send them.
// An SRT peer stays with its previous connection for the latency.
func (o *streamOutput) awaitPeer(now monotime.Time) {
	o.awaitedAt, o.peerDeadline = now, now.Add(maxHoldTime+o.address.SRT.PeerLatency)
}

func isAwaitingPeer(now monotime.Time, output *streamOutput) bool {
	if now < output.peerDeadline && output.isOpen {
		var status api.OutputStatus
		if output.address.Scheme != endpoint.SchemeSRT {
			output.peerDeadline = 0
		} else if output.handle.FillStatus(&status); status.ConnectionCount > 0 {
			output.peerDeadline = 0
		}
	}
	return now < output.peerDeadline
}

func (r *receiver) computeBacklogLimit() int {
	return minHoldSize + r.stream.info.ComputeQueueLimit(maxBacklogTime)
}

// writeBatch does with messages what the schedule of output says. It returns when the output needs the next call.
func (r *receiver) writeBatch(now monotime.Time, output *streamOutput, messages []playout.Message) monotime.Time {
	if output.access != accessGranted {
		if output.awaitPeer(now); output.access != accessQueued && !output.isAwaitingReturn(now) {
			output.backlog.Clear()
			return monotime.Never
		}
	}
	for len(messages) > 0 && messages[0].Mark < output.start {
		messages = messages[1:]
	}
	messages = output.limitMessages(messages)
	deadline := output.ensureOpen(now)
	if isOpening := deadline != monotime.Never && output.openErr == nil; isOpening && output.peerDeadline == 0 {
		output.awaitPeer(now)
	}
	awaitsPeer := isAwaitingPeer(now, output)
	if awaitsPeer {
		output.backlogTime = maxBacklogTime
	} else if output.backlog.Len() == 0 {
		output.backlogTime = maxHoldTime
	}
	mustWait := awaitsPeer || (len(messages)+output.backlog.Len() > 0 && output.queue != nil && output.queue.IsFull())
	if mustWait || output.backlog.Len() > 0 {
		output.dropCount += output.backlog.Push(now, messages, minHoldSize+r.info.ComputeQueueLimit(output.backlogTime))
		releaseAt := now.Add(pendingRetryInterval)
		if messages = nil; !mustWait && r.env.canPlay(now) {
			messages, releaseAt = output.backlog.Release(now)
		}
		if output.backlog.Len() > 0 {
			deadline = min(deadline, releaseAt)
		}
	}
	output.sendMessages(now, output.overlap.filterMessages(now, r, messages))
	return deadline
}

// isExcluded reports whether message precedes the output's start, or has been sent under the URL's previous key.
func (o *streamOutput) isExcluded(message playout.Message) bool {
	position := message.Position
	return message.Mark < o.start || (position.Epoch == o.sentThrough.Epoch && position.Offset <= o.sentThrough.Offset)
}

func (o *streamOutput) sendMessages(now monotime.Time, messages []playout.Message) {
	if slices.ContainsFunc(messages, o.isExcluded) {
		messages = slices.DeleteFunc(slices.Clone(messages), o.isExcluded)
	}
	switch set := o.receiver.set; {
	case !o.isOpen:
		o.dropCount += uint64(len(messages))
	case o.queue == nil:
		for index := range messages {
			o.handle.Write(now, messages[index].Data)
		}
		o.handle.Flush(now)
	case o.isSiteOutput:
		o.queue.Push(messages, sendpool.Unpaced)
		set.claimedQueues = append(set.claimedQueues, o.queue)
	default:
		o.queue.Push(messages, o.receiver.info.RateBps)
	}
}
