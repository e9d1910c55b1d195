package coalesce

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestThrottleDelaysOnlyTheRestOfABurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle, start := Throttle{Period: 100 * time.Millisecond, BurstCost: 4}, time.Now()
		for _, call := range []struct{ calledAtMs, expectedMs int64 }{
			{10, 10}, {20, 20}, {30, 100}, {100, 200}, {290, 300}, {410, 410}, {420, 420}, {430, 500},
		} {
			time.Sleep(time.Duration(call.calledAtMs)*time.Millisecond - time.Since(start))
			throttle.Wait(t.Context(), 2)
			if actualMs := time.Since(start).Milliseconds(); actualMs != call.expectedMs {
				t.Fatalf("the call at %d ms returned at %d ms, expected %d ms", call.calledAtMs, actualMs, call.expectedMs)
			}
		}
	})
}
