package leader

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-broadcast/treecast/api"
)

func TestOverloadedPoolRefusesAtOnceAndBoundsDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskDuration, maxQueueDelay = 100 * time.Millisecond, time.Second
		pool := newPlannerPool(2, maxQueueDelay)
		runTask := func() error { return pool.run(t.Context(), func(yieldFunc) { time.Sleep(taskDuration) }) }
		for range 10 * durationSmoothing {
			if err := runTask(); err != nil {
				t.Fatal(err)
			}
		}

		var callers sync.WaitGroup
		var servedCount atomic.Int32
		start := time.Now()
		for range 100 {
			callers.Go(func() {
				err := runTask()
				if delay := time.Since(start); err == nil && delay <= maxQueueDelay+taskDuration {
					servedCount.Add(1)
				} else if !api.IsProblem(err, api.ProblemOverloaded) || delay > 0 {
					t.Errorf("result is %v after %v", err, delay)
				}
			})
		}
		callers.Wait()
		if servedCount.Load() != 22 {
			t.Errorf("%d callers were served, expected 2 running and 20 queued", servedCount.Load())
		}
	})
}

func TestSlowTasksAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workerCount, stepCount = 2, 100
		pool := newPlannerPool(workerCount, maxRequestQueueDelay).addSlowWorkers()
		var completedCount atomic.Int32
		runSteps := func(yield yieldFunc) {
			for range stepCount {
				if time.Sleep(100 * time.Millisecond); api.IsProblem(yield(), api.ProblemOverloaded) {
					return
				}
			}
			completedCount.Add(1)
		}
		for round := range 2 {
			var callers sync.WaitGroup
			for range 3 * workerCount {
				callers.Go(func() { _ = pool.run(t.Context(), runSteps) })
			}
			if callers.Wait(); completedCount.Load() != workerCount {
				t.Errorf("%d tasks of round %d were completed, expected %d", completedCount.Load(), round, workerCount)
			}
			completedCount.Store(0)
		}
	})
}
