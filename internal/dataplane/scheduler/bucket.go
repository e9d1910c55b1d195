package scheduler

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Bucket is a token bucket that may go into debt, so that a caller can learn a
// datagram's size after it has decided to send it.
type Bucket struct {
	// Rate is in tokens a second.
	Rate      float64
	Tokens    float64
	updatedAt monotime.Time
}

// Refill adds the tokens accrued since the last call, up to depth.
func (b *Bucket) Refill(now monotime.Time, depth float64) {
	b.Tokens += b.Rate * float64(now-b.updatedAt) * 1e-9
	if b.Tokens > depth {
		b.Tokens = depth
	}
	b.updatedAt = now
}

// GetReadyTime returns when the bucket is out of debt.
func (b *Bucket) GetReadyTime() monotime.Time {
	if b.Tokens > 0 {
		return b.updatedAt
	}
	return b.updatedAt.Add(time.Duration(-b.Tokens/b.Rate*1e9) + time.Microsecond)
}
