package gateway

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/playout"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// maxBacklogTime sizes an output's backlog. It exceeds the drain of a stream with the highest latency and burst.
const maxBacklogTime = 75 * time.Second

// outputState is the part of a binding that only an output has.
type outputState struct {
	// start excludes the messages that were ingested earlier.
	start nodeapi.Mark
	take  take
	// backlog holds the messages that wait for an earlier interval, or until peerDeadline for the endpoint and its SRT peer.
	backlog      playout.Backlog
	peerDeadline monotime.Time
	// dropCount plus the handle's count, modulo 2^64, is the number of this stream's messages that the output has dropped.
	dropCount uint64
}

// countDrops returns zero unless handle is an Output.
func countDrops(handle any) uint64 {
	var status api.OutputStatus
	if output, isOutput := handle.(Output); isOutput {
		output.FillStatus(&status)
	}
	return status.DropCount
}

// handOverOutput leaves the drops of an endpoint with the stream that had them.
func handOverOutput(from, to *binding[Output]) bool {
	count := countDrops(from.handle)
	from.dropCount, to.dropCount = from.dropCount+count, to.dropCount-count
	return true
}

// bindOutputs returns a binding for each of urls. It reuses those of previous, and removes the others.
func (r *receiver) bindOutputs(previous []*binding[Output], urls []string) (outputs []*binding[Output]) {
	for _, output := range previous {
		if slices.Contains(urls, output.url) {
			outputs = append(outputs, output)
		} else {
			output.remove()
		}
	}
	for _, url := range urls {
		if !slices.ContainsFunc(outputs, func(output *binding[Output]) bool { return output.url == url }) {
			outputs = append(outputs, r.gateway.outputs.add(newOutputBinding(r.stream, url)))
		}
	}
	return outputs
}

// awaitPeer makes an output that continues the work of another gateway, process or stream keep its messages until it can send them.
func (o *outputState) awaitPeer(now monotime.Time) { o.peerDeadline = now.Add(maxHoldTime) }

func isAwaitingPeer(now monotime.Time, output *binding[Output]) bool {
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
func (r *receiver) writeBatch(now monotime.Time, output *binding[Output], messages []playout.Message) monotime.Time {
	if output.access != accessGranted {
		if output.awaitPeer(now); output.access != accessQueued {
			output.backlog.Clear()
			return monotime.Never
		}
	}
	deadline := output.ensureOpen(now)
	if mustWait := isAwaitingPeer(now, output); mustWait || output.backlog.Len() > 0 {
		output.dropCount += output.backlog.Push(now, messages, r.computeBacklogLimit())
		releaseAt := now.Add(pendingRetryInterval)
		if messages = nil; !mustWait && r.gateway.canPlay(now) {
			messages, releaseAt = output.backlog.Release(now)
		}
		if output.backlog.Len() > 0 {
			deadline = min(deadline, releaseAt)
		}
	}
	for _, message := range messages {
		switch {
		case message.Mark < output.start:
		case output.isOpen:
			output.handle.Write(now, message.Data)
		default:
			output.dropCount++
		}
	}
	if output.isOpen {
		output.handle.Flush(now)
	}
	return deadline
}
