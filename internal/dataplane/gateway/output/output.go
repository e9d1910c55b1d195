package output

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/playout"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/schedule"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/sendpool"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// maxBacklogTime sizes an output's backlog. It exceeds the drain of a stream with the highest latency and burst.
const maxBacklogTime = 75 * time.Second

type outputBinding = schedule.Binding[driver.Output, *sendpool.Queue, *Interval]

// Interval is one stream's use of an output address.
type Interval struct {
	outputBinding
	receiver *Receiver
	// start excludes the messages that were ingested earlier.
	start nodeapi.Mark
	// isAddedOnAir is set if the stream was already playing. An output that replaces another has no later start to show that.
	isAddedOnAir bool
	takeTimer
	loanState
	// site is set for an output under a lease.
	site *siteOutputs
	// mayPartnerSend is set for an output of the whole site, unless this gateway is known to be its only sender.
	mayPartnerSend bool
	// Backlog holds the messages that wait for an earlier interval, or until peerDeadline for the endpoint and its SRT peer.
	Backlog      playout.Backlog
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

// newInterval takes the empty URL for the native protocol.
func newInterval(owner *Receiver, url string) *Interval {
	created := &Interval{receiver: owner, backlogTime: maxBacklogTime, isAddedOnAir: owner.playout.HasReleased()}
	created.outputBinding = outputBinding{
		Stream: owner.stream, Owner: created, URL: url, Address: endpoint.NewNative(endpoint.Output), OpenWith: created.openOutput,
		BeforeClose: created.prepareClose, ActivateOwner: owner.activate,
	}
	if url != "" {
		created.Address, created.OpenErr = endpoint.ParseOutput(url)
	}
	return created
}

func (o *Interval) openOutput(opener driver.Driver, now monotime.Time, info *driver.StreamInfo, address endpoint.Endpoint) (driver.Output, error) {
	handle, err := opener.OpenOutput(now, info, address)
	if _, isPooled := handle.(driver.PooledOutput); isPooled && err == nil {
		o.Adapter = o.receiver.set.Pool.NewQueue(handle)
	}
	return handle, err
}

// clearQueue sends what waits for its pacing at once. A gateway that may not send drops it.
func (o *Interval) clearQueue() {
	if o.Adapter != nil {
		o.dropCount += o.Adapter.Clear()
	}
}

// prepareClose keeps the drops of handle, and makes the output that follows it at its address wait for its peers.
func (o *Interval) prepareClose(handle driver.Output) {
	if o.Adapter != nil {
		o.dropCount += o.Adapter.Clear()
		o.Adapter.Close()
	}
	o.dropCount += countDrops(handle)
	lingering, isLingering := handle.(driver.LingeringOutput)
	for _, rival := range o.Rivals {
		if next := rival.Owner; isLingering && next.NeedsEndpoint() && next.peerDeadline != 0 {
			next.peerDeadline = max(next.peerDeadline, next.awaitedAt.Add(pipeline.MaxHoldTime+lingering.GetLingerTime()))
		}
	}
}

func countDrops(handle driver.Output) uint64 {
	var status api.OutputStatus
	handle.FillStatus(&status)
	return status.DropCount
}

// handOverOutput leaves the drops of an endpoint with the stream that had them.
func handOverOutput(earlier, later *outputBinding) bool {
	from, to := earlier.Owner, later.Owner
	if from.Stream != to.Stream {
		from.clearQueue()
	}
	count := countDrops(from.Handle)
	from.dropCount, to.dropCount = from.dropCount+count, to.dropCount-count
	to.overlap = newOverlapFilter(from.receiver, to.receiver)
	return true
}

// bindOutputs returns an interval for each of urls, under its lease in sitesByURL. It reuses those of previous, and removes the others.
func (r *Receiver) bindOutputs(now monotime.Time, previous []*Interval, urls []string, sitesByURL map[string]*siteOutputs) (outputs []*Interval) {
	replaced := map[*siteOutputs]*Interval{}
	for _, output := range previous {
		if slices.Contains(urls, output.URL) {
			outputs = append(outputs, output)
			continue
		}
		output.Remove()
		if other := replaced[output.site]; other == nil || output.Backlog.Len() < other.Backlog.Len() {
			replaced[output.site] = output
		}
	}
	for _, url := range urls {
		if findOutput(outputs, url) != nil {
			continue
		}
		added := newInterval(r, url)
		r.set.schedules.Add(&added.outputBinding)
		if predecessor := replaced[sitesByURL[url]]; predecessor != nil {
			added.awaitPeer(now)
			added.Backlog = predecessor.Backlog.Clone()
		}
		added.IsOver = r.stream.HasEnded && slices.ContainsFunc(added.Rivals, added.isOvertakenBy)
		outputs = append(outputs, added)
	}
	for _, output := range outputs {
		output.site = sitesByURL[output.URL]
	}
	return outputs
}

// isOvertakenBy reports whether rival is already playing at the address, although the messages of o would have to precede its own.
func (o *Interval) isOvertakenBy(rival *outputBinding) bool {
	return o.Precedes(rival) && rival.Access == schedule.AccessGranted && rival.Owner.receiver.playout.HasReleased()
}

// awaitPeer makes an output that continues the work of another gateway, process, stream or URL keep its messages until it can send them.
// An SRT peer stays with its previous connection for the latency.
func (o *Interval) awaitPeer(now monotime.Time) {
	o.awaitedAt, o.peerDeadline = now, now.Add(pipeline.MaxHoldTime+o.Address.SRT.PeerLatency)
}

func isAwaitingPeer(now monotime.Time, output *Interval) bool {
	if now < output.peerDeadline && output.IsOpen {
		var status api.OutputStatus
		if output.Address.Scheme != endpoint.SchemeSRT {
			output.peerDeadline = 0
		} else if output.Handle.FillStatus(&status); status.ConnectionCount > 0 {
			output.peerDeadline = 0
		}
	}
	return now < output.peerDeadline
}

func (r *Receiver) computeBacklogLimit() int {
	return pipeline.MinHoldSize + r.stream.Info.ComputeQueueLimit(maxBacklogTime)
}

// writeBatch does with messages what the schedule of output says. It returns when the output needs the next call.
func (r *Receiver) writeBatch(now monotime.Time, output *Interval, messages []playout.Message) monotime.Time {
	if output.Access != schedule.AccessGranted {
		if output.awaitPeer(now); output.Access != schedule.AccessQueued && !output.isAwaitingReturn(now) && !output.isAwaitingCut(now) {
			output.Backlog.Clear()
			return monotime.Never
		}
	}
	for len(messages) > 0 && messages[0].Mark < output.start {
		messages = messages[1:]
	}
	deadline := output.EnsureOpen(now)
	if isOpening := deadline != monotime.Never && output.OpenErr == nil; isOpening && output.peerDeadline == 0 {
		output.awaitPeer(now)
	}
	awaitsPeer := isAwaitingPeer(now, output)
	if awaitsPeer {
		output.backlogTime = maxBacklogTime
	} else if output.Backlog.Len() == 0 {
		output.backlogTime = pipeline.MaxHoldTime
	}
	mustWait := awaitsPeer || (len(messages)+output.Backlog.Len() > 0 && output.Adapter != nil && output.Adapter.IsFull())
	if mustWait || output.Backlog.Len() > 0 {
		output.dropCount += output.Backlog.Push(now, messages, pipeline.MinHoldSize+r.info.ComputeQueueLimit(output.backlogTime))
		releaseAt := now.Add(schedule.PendingRetryInterval)
		if messages = nil; !mustWait && r.env.CanPlay(now) {
			messages, releaseAt = output.Backlog.Release(now)
		}
		if output.Backlog.Len() > 0 {
			deadline = min(deadline, releaseAt)
		}
	}
	output.sendMessages(now, output.overlap.filterMessages(now, r, messages))
	return deadline
}

func (o *Interval) precedesStart(message playout.Message) bool { return message.Mark < o.start }

func (o *Interval) sendMessages(now monotime.Time, messages []playout.Message) {
	if slices.ContainsFunc(messages, o.precedesStart) {
		messages = slices.DeleteFunc(slices.Clone(messages), o.precedesStart)
	}
	if o.inPoint != nil || o.outPoint != nil {
		messages = o.spliceMessages(now, messages)
	}
	switch {
	case !o.IsOpen:
		o.dropCount += uint64(len(messages))
	case o.Adapter == nil:
		for index := range messages {
			o.Handle.Write(now, messages[index].Data)
		}
		o.Handle.Flush(now)
	case o.site != nil:
		o.site.pushMessages(o.Adapter, messages)
	default:
		o.Adapter.SetExpiry(monotime.Never)
		o.Adapter.Push(messages, o.receiver.info.RateBps)
	}
}

func (o *Interval) hasRoute() bool {
	routed, isRouted := o.Handle.(driver.RoutedOutput)
	return !isRouted || routed.HasRoute()
}
