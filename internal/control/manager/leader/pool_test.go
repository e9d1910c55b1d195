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
		runTask := func() error { return pool.run(t.Context(), func() { time.Sleep(taskDuration) }) }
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
