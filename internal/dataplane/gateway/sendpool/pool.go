// Package sendpool paces the messages of a gateway's outputs, and sends them beside the event loop.
//
// Each output has a Queue, which one goroutine serves at a time. The workers share one list of the queues
// that are due, so no output belongs to a worker, and none waits for a slow one while another worker is free.
// A worker runs only while a queue is due. A Pool without workers reads no clock, and sends in Dispatch.
package sendpool

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/runqueue"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	// The event loop itself sends a batch of up to maxInlineCount messages, which takes about as long as waking a worker.
	maxInlineCount = 32
	// A larger batch starts a worker for each messagesPerWorker.
	messagesPerWorker = 256
	// minWorkerLimit leaves a worker for the other queues while one waits for a core.
	minWorkerLimit = 2
	// The limit of workers rises by one for each messageRatePerWorker, which is about a third of what a core can send.
	messageRatePerWorker = 100_000
	rateInterval         = 500 * time.Millisecond
	// minServeInterval batches the sends of a paced queue.
	minServeInterval = 500 * time.Microsecond
)

// Options configures a Pool.
type Options struct {
	// MaxWorkerCount is zero if the event loop is to send everything.
	MaxWorkerCount int
	// ReserveProcessors, if set, gets each new limit of workers. The limit follows the highest load so far.
	ReserveProcessors func(workerCount int)
}

// Pool serves the Queues of one event loop. Only that may call its methods.
type Pool struct {
	options Options
	// now is the time of the latest Update. pushed holds the queues that Push has scheduled since the latest Dispatch.
	now         monotime.Time
	pushed      []*Queue
	pushedCount int
	// rateCount counts the messages since rateStartedAt.
	rateCount     int
	rateStartedAt monotime.Time

	// validUntil is the monotime.Time from which nothing is sent.
	validUntil atomic.Int64

	mutex sync.Mutex
	// due, from dueIndex on, holds the queues to serve next, and timers those that wait for their pacing.
	due                      []*Queue
	dueIndex                 int
	timers                   runqueue.Queue[*Queue]
	workerCount, workerLimit int
	// timer starts a worker at timerAt.
	timer   *time.Timer
	timerAt monotime.Time
}

// New returns a Pool without queues. It holds no goroutine while its queues are empty.
func New(options Options) *Pool {
	return &Pool{options: options, workerLimit: min(minWorkerLimit, options.MaxWorkerCount), timerAt: monotime.Never}
}

// NewQueue returns an empty queue for sink. Call Queue.Close before closing sink.
func (p *Pool) NewQueue(sink Sink) *Queue {
	created := &Queue{pool: p, sink: sink}
	created.task.Value = created
	created.expiresAt.Store(int64(monotime.Never))
	return created
}

// Update sets the time of the loop's following calls, and whether the outputs are known to be this gateway's. That
// knowledge lasts for plan.DetectionTime, so after a pause of the process no worker sends before the loop has run.
func (p *Pool) Update(now monotime.Time, maySend bool) {
	p.now = now
	validUntil := monotime.Time(0)
	if maySend {
		validUntil = now.Add(plan.DetectionTime)
	}
	p.validUntil.Store(int64(validUntil))
}

func (p *Pool) canSend(now monotime.Time) bool { return int64(now) < p.validUntil.Load() }

// Dispatch starts sending what has been pushed. It returns when the pool needs the next Update and Dispatch.
func (p *Pool) Dispatch() monotime.Time {
	if !p.canSend(p.now) {
		return monotime.Never
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.updateWorkerLimit()
	isInline := p.pushedCount <= maxInlineCount || p.workerLimit == 0
	for _, queue := range p.pushed {
		if isInline {
			p.schedule(p.now, queue, queue.serve(p.now))
		} else {
			p.due = append(p.due, queue)
		}
	}
	neededCount := 1 + p.pushedCount/messagesPerWorker
	clear(p.pushed)
	p.pushed = p.pushed[:0]
	p.pushedCount = 0

	p.collectExpired(p.now)
	if p.workerLimit == 0 {
		for queue := p.takeDue(); queue != nil; queue = p.takeDue() {
			p.schedule(p.now, queue, queue.serve(p.now))
		}
		return p.timers.GetDeadline()
	}
	p.startWorkers(neededCount)
	if p.workerCount == 0 && p.timers.GetDeadline() == monotime.Never {
		return monotime.Never
	}
	return p.now.Add(MaxPacingDelay) // to renew validUntil
}

// updateWorkerLimit needs p.mutex, like all methods below.
func (p *Pool) updateWorkerLimit() {
	p.rateCount += p.pushedCount
	elapsed := p.now.Sub(p.rateStartedAt)
	if elapsed < rateInterval {
		return
	}
	limit := min(1+int(float64(p.rateCount)/elapsed.Seconds()/messageRatePerWorker), p.options.MaxWorkerCount)
	p.rateCount = 0
	p.rateStartedAt = p.now
	if limit <= p.workerLimit {
		return
	}
	p.workerLimit = limit
	if p.options.ReserveProcessors != nil {
		p.options.ReserveProcessors(limit)
	}
}

// schedule takes the result of the queue's serve at servedAt.
func (p *Pool) schedule(servedAt monotime.Time, queue *Queue, nextAt monotime.Time) {
	switch {
	case nextAt == monotime.Never:
	case nextAt <= servedAt:
		p.due = append(p.due, queue)
	default:
		p.timers.SetDeadline(&queue.task, max(nextAt, servedAt.Add(minServeInterval)))
	}
}

func (p *Pool) collectExpired(now monotime.Time) {
	for _, task := range p.timers.TakeDue(now) {
		p.timers.Remove(task)
		p.due = append(p.due, task.Value)
	}
}

// takeDue returns nil if no queue is due.
func (p *Pool) takeDue() *Queue {
	if p.dueIndex == len(p.due) {
		return nil
	}
	queue := p.due[p.dueIndex]
	p.dueIndex++
	if 2*p.dueIndex >= len(p.due) {
		p.due = slices.Delete(p.due, 0, p.dueIndex)
		p.dueIndex = 0
	}
	return queue
}
