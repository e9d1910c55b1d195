package gateway

import (
	"slices"
	"unsafe"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/runqueue"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/sendpool"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/prefetch"
)

// receiverSet is what the receivers of a gateway share.
type receiverSet struct {
	schedules bindingSet[Output, *streamOutput]
	pool      *sendpool.Pool
	// claimedQueues holds the queues of the site outputs that the current step has visited.
	claimedQueues []*sendpool.Queue
	// steps and samples hold the receivers that the next step and the next sample must visit.
	steps, samples runqueue.Queue[*receiver]
	sampledAt      monotime.Time
	visitCount     uint64
	// sampledOutputStatus is the buffer of receiver.sample, in which a local variable would be allocated for each output.
	sampledOutputStatus api.OutputStatus
}

func (s *receiverSet) step(now monotime.Time) monotime.Time {
	due := s.steps.TakeDue(now)
	for index, task := range due {
		prefetchReceivers(due[index+1:])
		r := task.Value
		s.visitCount++
		s.steps.SetDeadline(task, r.step(now))
		s.samples.Wake(&r.sampleTask)
		if !r.onlyFlushes && r.needsPolling() {
			r.activate()
		}
	}
	deadline := min(computeDeadline(now, &s.steps), s.pool.Dispatch())
	// A claim must name no message that has yet to leave. The workers start at the other end.
	for _, queue := range slices.Backward(s.claimedQueues) {
		queue.Drain()
	}
	clear(s.claimedQueues)
	s.claimedQueues = s.claimedQueues[:0]
	return deadline
}

// prefetchReceivers loads what the receivers that step next need for their playout, one level of pointers in each call.
func prefetchReceivers(next []*runqueue.Task[*receiver]) {
	const levelCount = 3
	if len(next) < levelCount {
		return
	}
	if r := next[2].Value; !r.onlyFlushes {
		prefetch.Value(r)
		prefetch.Value(unsafe.SliceData(r.timedOutputs))
	}
	if r := next[1].Value; !r.onlyFlushes {
		r.playout.PrefetchRelease(0)
		prefetch.Value(unsafe.SliceData(r.batch))
		for _, output := range r.timedOutputs {
			prefetch.Value(output)
		}
		for _, output := range r.directOutputs {
			prefetch.Value(output)
		}
	}
	if r := next[0].Value; !r.onlyFlushes {
		r.playout.PrefetchRelease(1)
		for _, output := range r.timedOutputs {
			prefetch.Value(output.queue)
		}
	}
}

func (s *receiverSet) sample(now monotime.Time) {
	for _, task := range s.samples.TakeDue(now) {
		s.visitCount++
		task.Value.sample(now)
		if task.Value.needsSampling() {
			s.samples.Wake(task)
		}
	}
	s.sampledAt = now
}

// needsPolling reports whether the receiver depends on another stream or gateway, whose changes are not events of its own.
func (r *receiver) needsPolling() bool {
	if r.site != nil || r.hasTransfers || r.isDraining() || r.hasEndedAtSourceOnly() {
		return true
	}
	for _, output := range r.timedOutputs {
		if output.isWaiting() || output.isTakePending() {
			return true
		}
	}
	return false
}

// needsSampling reports whether a later sample can record anything without a further step.
func (r *receiver) needsSampling() bool {
	if r.recorder.IsOnAir() || r.hasMessages() {
		return true
	}
	for _, output := range r.timedOutputs {
		if _, isQueueing := output.handle.(QueueingOutput); isQueueing { // it can drop a message long after the Write
			return true
		}
	}
	return false
}
