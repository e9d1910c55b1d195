package input

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// policer is a token bucket on payload bytes, in its virtual-scheduling form. A
// message that is larger than the whole bucket passes when the bucket is full.
type policer struct {
	policerLimits
	// target holds the configured limits. They apply in full to the arrivals from targetAt on.
	target   policerLimits
	targetAt monotime.Time
	// fullAt is when the bucket is full again.
	fullAt monotime.Time
	// lastArrival is that of the latest call of admit.
	lastArrival monotime.Time
	// maxDepth is the most that admit has ever taken from the bucket.
	maxDepth time.Duration
}

type policerLimits struct {
	nanosecondsPerByte float64
	burst              time.Duration
}

func newPolicerLimits(rateBps int64, burst time.Duration) policerLimits {
	return policerLimits{8e9 / float64(rateBps), burst}
}

func (p *policer) configure(rateBps int64, burst time.Duration) {
	p.target = newPolicerLimits(rateBps, burst)
	p.applyTarget()
}

// configureFrom is configure, except that a lower rate or burst applies only to the arrivals from startAt on.
func (p *policer) configureFrom(startAt monotime.Time, rateBps int64, burst time.Duration) {
	if target := newPolicerLimits(rateBps, burst); target != p.target {
		p.target = target
		p.raiseLimitsUntil(startAt, target)
	}
}

// raiseLimitsUntil admits at least limits for the arrivals before endAt.
func (p *policer) raiseLimitsUntil(endAt monotime.Time, limits policerLimits) {
	p.nanosecondsPerByte, p.burst, p.targetAt = min(p.nanosecondsPerByte, limits.nanosecondsPerByte), max(p.burst, limits.burst), endAt
}

func (p *policer) applyTarget() {
	p.fullAt = p.fullAt.Add(min(0, p.target.burst-p.burst)) // what the previous burst allowed is no debt under a lower one
	p.policerLimits, p.targetAt = p.target, monotime.Never
}

// computeCost rounds down, so that a sender at exactly its rate never runs out of tokens.
func (p *policer) computeCost(size int) time.Duration {
	return time.Duration(float64(size) * p.nanosecondsPerByte)
}

func (p *policer) computeAdmissionTime(size int) monotime.Time {
	return p.fullAt.Add(min(p.computeCost(size)-p.burst, 0))
}

// admit takes the tokens for size bytes, and reports whether the bucket had them.
func (p *policer) admit(arrival monotime.Time, size int) bool {
	if arrival >= p.targetAt {
		p.applyTarget()
	}
	if p.lastArrival = arrival; arrival < p.computeAdmissionTime(size) {
		return false
	}
	p.charge(arrival, size)
	p.maxDepth = max(p.maxDepth, p.fullAt.Sub(arrival))
	return true
}

// charge takes the tokens for size bytes, whether or not the bucket has them.
func (p *policer) charge(arrival monotime.Time, size int) {
	p.fullAt = max(p.fullAt, arrival).Add(p.computeCost(size))
}
