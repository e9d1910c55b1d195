package lease

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	// One stall counts as maxCountedStall at most, which is what a takeover would cost. So a single stall moves no lease.
	maxCountedStall = plan.MinLeaseTimeout
	// The standby has the lower limit, so two gateways that are equally slow do not exchange their leases.
	holderLagLimit  = 2 * maxCountedStall
	standbyLagLimit = maxCountedStall / 2
	maxLostTime     = 2 * holderLagLimit
	// lagDecayDivisor lets a gateway lose a fifth of its time, which the catch-up of an output makes up for.
	lagDecayDivisor = 4
)

// lagMonitor is a leaky bucket of the time in which a gateway did not keep up.
type lagMonitor struct {
	updatedAt monotime.Time
	lostTime  time.Duration
}

// update takes the age of the oldest work that the gateway has not done.
func (m *lagMonitor) update(now monotime.Time, lag time.Duration) {
	elapsed := now.Sub(m.updatedAt)
	switch {
	case m.updatedAt == 0:
	case elapsed > plan.MinEchoTimeout || lag > plan.MaxLateness:
		m.lostTime = min(m.lostTime+min(elapsed, maxCountedStall), maxLostTime)
	default:
		m.lostTime = max(m.lostTime-elapsed/lagDecayDivisor, 0)
	}
	m.updatedAt = now
}

func (m *lagMonitor) isLagging(isHolder bool) bool {
	return m.lostTime > holderLagLimit || (!isHolder && m.lostTime > standbyLagLimit)
}
