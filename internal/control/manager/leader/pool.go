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

	mutex sync.Mutex
	// callerCount includes the callers that are running.
	callerCount  int
	meanDuration time.Duration
}

func newPlannerPool(workerCount int, maxQueueDelay time.Duration) *plannerPool {
	return &plannerPool{workers: semaphore.NewWeighted(int64(workerCount)), workerCount: workerCount, maxQueueDelay: maxQueueDelay}
}

// run calls task when a worker is free. A nil pool calls it at once. After an error, task has not run.
func (p *plannerPool) run(ctx context.Context, task func()) error {
	if p == nil {
		task()
		return nil
	}
	queueLength, queueDelay := p.addCallers(1)
	defer p.addCallers(-1)
	if queueLength > maxQueueLength || queueDelay > p.maxQueueDelay {
		return api.NewProblem(api.ProblemOverloaded, "%d requests are waiting for the planner, which needs about %v for them; retry later",
			queueLength, queueDelay.Round(time.Millisecond))
	}
	if err := p.workers.Acquire(ctx, 1); err != nil {
		return api.NewProblem(api.ProblemOverloaded, "the request ended while it waited for the planner: %v", err)
	}
	defer p.workers.Release(1)
	defer p.recordDuration(time.Now())
	task()
	return nil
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
