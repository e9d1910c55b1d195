// Package coalesce delays the iterations of a loop during a burst, so that each handles more work.
package coalesce

import (
	"context"
	"time"

	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

// Throttle passes the start of a burst at once, and then one call in each Period.
// A burst ends after one Period without a call. It is not safe for concurrent use.
type Throttle struct {
	Period time.Duration
	// BurstCost is the total cost that passes without delay.
	BurstCost int

	accumulatedCost int
	passedAt        time.Time
}

// Wait returns when work of the given cost may run, or when ctx ends. A delay ends at
// a multiple of Period on the wall clock, so replicas with synchronized clocks act together.
func (t *Throttle) Wait(ctx context.Context, cost int) {
	now := time.Now()
	if now.Sub(t.passedAt) > t.Period {
		t.accumulatedCost = 0
	}
	if t.accumulatedCost >= t.BurstCost {
		_ = ctxtime.Sleep(ctx, now.Truncate(t.Period).Add(t.Period).Sub(now)) // The caller checks ctx.
	}
	t.accumulatedCost, t.passedAt = t.accumulatedCost+cost, time.Now()
}
