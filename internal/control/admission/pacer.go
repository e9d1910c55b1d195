package admission

import "time"

const (
	// minPacedRate lets a cluster with few streams change them all at once. It is in streams a second.
	minPacedRate = 64
	// pacerBurstTime exceeds the time between two steps of the Reconciler.
	pacerBurstTime = 250 * time.Millisecond
)

// pacer is a token bucket that spreads changes to many streams over time, which
// bounds the CPU that they take from forwarding. The zero value is full.
type pacer struct {
	tokenCount float64
	refilledAt time.Time
}

// refillTokens adds tokens at the rate that changes streamCount streams in duration.
func (p *pacer) refillTokens(now time.Time, streamCount int, duration time.Duration) {
	rate := max(minPacedRate, float64(streamCount)/duration.Seconds())
	p.tokenCount = min(p.tokenCount+rate*now.Sub(p.refilledAt).Seconds(), rate*pacerBurstTime.Seconds())
	p.refilledAt = now
}

func (p *pacer) hasToken() bool { return p.tokenCount >= 1 }

func (p *pacer) takeToken() { p.tokenCount-- }
