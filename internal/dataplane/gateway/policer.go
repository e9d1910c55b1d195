package gateway

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// policer is a token bucket on payload bytes, in its virtual-scheduling form. A
// message that is larger than the whole bucket passes when the bucket is full.
type policer struct {
	nanosecondsPerByte float64
	burst              time.Duration
	// fullAt is when the bucket is full again.
	fullAt monotime.Time
	// lastArrival is that of the latest call of admit.
	lastArrival monotime.Time
	// maxDepth is the most that admit has ever taken from the bucket.
	maxDepth time.Duration
}

func (p *policer) configure(rateBps int64, burst time.Duration) {
	p.fullAt = p.fullAt.Add(min(0, burst-p.burst)) // what the previous burst allowed is no debt under a lower one
	p.nanosecondsPerByte, p.burst = 8e9/float64(rateBps), burst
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
