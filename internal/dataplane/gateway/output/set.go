package output

import (
	"slices"
	"unsafe"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/runqueue"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/schedule"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/sendpool"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/prefetch"
)

// Set is what the receivers of a gateway share.
type Set struct {
	schedules schedule.Set[driver.Output, *sendpool.Queue, *Interval]
	Pool      *sendpool.Pool
	// claimingSites holds the sites that the current step has visited.
	claimingSites []*siteOutputs
	// steps and samples hold the receivers that the next step and the next sample must visit.
	steps, samples runqueue.Queue[*Receiver]
	sampledAt      monotime.Time
	VisitCount     uint64
	// sampledOutputStatus is the buffer of receiver.sample, in which a local variable would be allocated for each output.
	sampledOutputStatus api.OutputStatus
}

// NewSet takes Options.Workers.
func NewSet(workers sendpool.Options) *Set {
	set := &Set{Pool: sendpool.New(workers)}
	set.schedules.HandOver = handOverOutput
	return set
}

// Reconcile opens no output, and closes or hands over those that the schedules no longer grant.
func (s *Set) Reconcile() { s.schedules.Reconcile() }

// Step writes the outputs that are due, and returns the next deadline.
func (s *Set) Step(now monotime.Time) monotime.Time {
	due := s.steps.TakeDue(now)
	for index, task := range due {
		prefetchReceivers(due[index+1:])
		r := task.Value
		s.VisitCount++
		s.steps.SetDeadline(task, r.step(now))
		s.samples.Wake(&r.sampleTask)
		if !r.onlyFlushes && r.needsPolling() {
			r.activate()
		}
	}
	deadline := min(pipeline.ComputeDeadline(now, &s.steps), s.Pool.Dispatch())
	for _, site := range slices.Backward(s.claimingSites) { // The workers start at the other end.
		site.claimProgress(now)
	}
	clear(s.claimingSites)
	s.claimingSites = s.claimingSites[:0]
	return deadline
}

// prefetchReceivers loads what the receivers that step next need for their playout, one level of pointers in each call.
func prefetchReceivers(next []*runqueue.Task[*Receiver]) {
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
			prefetch.Value(output.Adapter)
		}
	}
}

// Sample records the faults that no message reveals.
func (s *Set) Sample(now monotime.Time) {
	for _, task := range s.samples.TakeDue(now) {
		s.VisitCount++
		task.Value.sample(now)
		if task.Value.needsSampling() {
			s.samples.Wake(task)
		}
	}
	s.sampledAt = now
}

// needsPolling reports whether the receiver depends on another stream or gateway, whose changes are not events of its own.
func (r *Receiver) needsPolling() bool {
	if len(r.sites) > 0 || r.IsDraining() || r.hasEndedAtSourceOnly() {
		return true
	}
	for _, output := range r.timedOutputs {
		if output.IsWaiting() || output.isTakePending() || output.phase == nodeapi.LoanReturning {
			return true
		}
	}
	return false
}

// needsSampling reports whether a later sample can record anything without a further step.
func (r *Receiver) needsSampling() bool {
	if r.Recorder.IsOnAir() || r.hasMessages() {
		return true
	}
	for _, output := range r.timedOutputs {
		if _, isQueueing := output.Handle.(driver.QueueingOutput); isQueueing { // it can drop a message long after the Write
			return true
		}
	}
	return false
}
