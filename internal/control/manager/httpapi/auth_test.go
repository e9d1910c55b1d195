package httpapi

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestRateLimitAppliesToEachToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limits rateLimits
		countAllowed := func(tokenName string) (count int) {
			for limits.allowRequest(tokenName) {
				count++
			}
			return count
		}
		if first, second := countAllowed("first"), countAllowed("second"); first != maxRequestBurst || second != maxRequestBurst {
			t.Errorf("bursts are %d and %d, expected %d each", first, second, maxRequestBurst)
		}
		time.Sleep(time.Second)
		if count := countAllowed("first"); count != maxRequestRate {
			t.Errorf("%d requests are allowed after one second, expected %d", count, maxRequestRate)
		}
	})
}
