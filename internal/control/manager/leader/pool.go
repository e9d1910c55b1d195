package leader

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/palomar-broadcast/treecast/api"
)

const (
	// maxQueueLength bounds a pool's queue while its mean duration is still unknown.
	maxQueueLength = 4096
	// durationSmoothing is the number of recent calls that dominate the mean duration.
	durationSmoothing = 16
)

// plannerPool bounds how many decisions run at once. It serves callers in order
// of arrival, and refuses at once a caller that it expects to wait too long.
type plannerPool struct {
	workers       *semaphore.Weighted
	workerCount   int
	maxQueueDelay time.Duration
	// slowWorkers, unless nil, continue the tasks that have run for half of maxQueueDelay, so that those delay no other caller.
	slowWorkers *semaphore.Weighted

	mutex sync.Mutex
	// callerCount includes the callers that are running, except on slowWorkers.
	callerCount  int
	meanDuration time.Duration
}

func newPlannerPool(workerCount int, maxQueueDelay time.Duration) *plannerPool {
	return &plannerPool{workers: semaphore.NewWeighted(int64(workerCount)), workerCount: workerCount, maxQueueDelay: maxQueueDelay}
}

func (p *plannerPool) addSlowWorkers() *plannerPool {
	p.slowWorkers = semaphore.NewWeighted(int64(p.workerCount))
	return p
}

// yieldFunc blocks while its task has no worker. A task calls it between its steps, and ends after an error.
type yieldFunc func() error

// run calls task when a worker is free. A nil pool calls it at once. After an error, task has not run.
func (p *plannerPool) run(ctx context.Context, task func(yieldFunc)) error {
	if p == nil {
		task(func() error { return nil })
		return nil
	}
	queueLength, queueDelay := p.addCallers(1)
	removeCaller := sync.OnceFunc(func() { p.addCallers(-1) })
	defer removeCaller()
	if queueLength > maxQueueLength || queueDelay > p.maxQueueDelay {
		return api.NewProblem(api.ProblemOverloaded, "%d requests are waiting for the planner, which needs about %v for them; retry later",
			queueLength, queueDelay.Round(time.Millisecond))
	}
	if err := p.workers.Acquire(ctx, 1); err != nil {
		return api.NewProblem(api.ProblemOverloaded, "the request ended while it waited for the planner: %v", err)
	}
	startedAt := time.Now()
	releaseWorker := sync.OnceFunc(func() {
		p.recordDuration(startedAt)
		p.workers.Release(1)
		removeCaller()
	})
	defer releaseWorker()
	if p.slowWorkers != nil {
		defer time.AfterFunc(p.maxQueueDelay/2, releaseWorker).Stop()
	}
	releaseSlowWorker := func() {}
	defer func() { releaseSlowWorker() }()
	acquireSlowWorker := sync.OnceValue(func() error {
		ctx, cancel := context.WithTimeout(ctx, p.maxQueueDelay)
		defer cancel()
		if p.slowWorkers.Acquire(ctx, 1) != nil {
			return api.NewProblem(api.ProblemOverloaded, "the request and %d others need more than %v of planning; retry later", p.workerCount, p.maxQueueDelay/2)
		}
		releaseSlowWorker = func() { p.slowWorkers.Release(1) }
		return nil
	})
	task(func() error {
		if p.slowWorkers != nil && time.Since(startedAt) >= p.maxQueueDelay/2 {
			return acquireSlowWorker()
		}
		return nil
	})
	return nil
}

func (p *plannerPool) countCallers() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.callerCount
}

func (p *plannerPool) addCallers(count int) (queueLength int, queueDelay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.callerCount += count
	queueLength = max(0, p.callerCount-p.workerCount)
	return queueLength, p.meanDuration * time.Duration(queueLength) / time.Duration(p.workerCount)
}

func (p *plannerPool) recordDuration(start time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.meanDuration += (time.Since(start) - p.meanDuration) / durationSmoothing
}
