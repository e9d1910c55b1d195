package forwarding

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/plan"
)

// See journal/lag-and-deferral.md for the measurements behind these constants.
const (
	// integralTime is how long a constant excess takes to double the share that it makes yield.
	integralTime = 500 * time.Millisecond
	// burstAllowance is how long the lag may exceed its target before any traffic yields. The backlog of one stall drains by itself.
	burstAllowance = plan.DetectionTime
)

// lagController computes the share of some traffic that must yield to hold the node's lag at a
// target. It is the proportional-integral controller of PIE (RFC 8033).
type lagController struct {
	target time.Duration
	// gain is the share that yields at once if the lag is twice target.
	gain float64
	// restoreTime is how long all the traffic takes to return without any lag. It starts slowly and accelerates.
	restoreTime time.Duration

	share, integral float64
	// timeAbove and timeBelow tell for how long the lag has been on that side of target.
	timeAbove, timeBelow time.Duration
	// initialLag is the lag when timeAbove began.
	initialLag time.Duration
}

// update takes the lag, which has applied for elapsed.
func (c *lagController) update(lag, elapsed time.Duration) {
	if lag < c.target {
		// Near the target, time counts less, so that a lasting overload settles and does not oscillate.
		slack := 1 - float64(lag)/float64(c.target)
		elapsed = time.Duration(float64(elapsed) * slack * slack)
		c.timeAbove, c.timeBelow = 0, c.timeBelow+elapsed
		c.integral = max(0, c.integral-2*c.timeBelow.Seconds()*elapsed.Seconds()/(c.restoreTime.Seconds()*c.restoreTime.Seconds()))
		c.share = c.integral
		return
	}
	// A backlog that a stall has left, and that shrinks, drains by itself.
	if c.share == 0 && (c.timeAbove == 0 || elapsed >= burstAllowance || lag < c.initialLag-c.target) {
		c.timeAbove, c.initialLag = min(elapsed, controlInterval)-elapsed, lag
	}
	if c.timeAbove, c.timeBelow = c.timeAbove+elapsed, 0; c.share > 0 || c.timeAbove > burstAllowance {
		excess := c.gain * float64(lag-c.target) / float64(c.target)
		c.integral = min(1, c.integral+excess*elapsed.Seconds()/integralTime.Seconds())
		c.share = min(1, c.integral+excess)
	}
}
