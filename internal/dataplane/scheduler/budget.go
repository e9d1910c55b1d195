package scheduler

import (
	"math"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Budget is the pacer of a link that several Schedulers share, each of which claims bytes before it sends them.
// It is safe for concurrent use, and its mutex is held only for arithmetic. See journal/shards.md.
//
// Guarantees drive idlePacer into debt, so no Scheduler lends what another one's flows are entitled to. While the
// link is full, the Schedulers that wait are served by class, and within a class in equal shares.
type Budget struct {
	mutex                   sync.Mutex
	pacer, idlePacer, burst Bucket
	// depth is the highest of the members' depths, less slackBytes.
	depth, slackBytes float64
	// unsentBytes is claimed and has not left the host. It counts against depth, because it may leave together with later claims.
	unsentBytes float64
	// chargedBytes is the sum of Scheduler.chargedBytes, as of each member's latest claim.
	chargedBytes uint64
	members      []*member
}

// member is a Scheduler's state in a Budget, whose mutex guards it.
type member struct {
	// Until waitEnd, the Scheduler has flows of waitingClass that the budget has refused. A stalled one thus soon stops counting.
	waitingClass Class
	waitEnd      monotime.Time
	// depth is what the Scheduler would allow by itself in its latest Run.
	depth float64
	// servedBytes orders the members that wait in one class.
	servedBytes [Standby + 1]float64
}

// Claim is bytes that a Scheduler has sent, and that have not left the host. The zero value is empty.
type Claim struct {
	budget    *Budget
	byteCount float64
}

// Release tells the budget that the bytes had left at sentAt, or with zero that they were dropped. It empties the claim.
func (c *Claim) Release(sentAt monotime.Time) {
	if c.byteCount == 0 {
		return
	}
	b := c.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pacer.Refill(max(sentAt, b.pacer.updatedAt), b.depth-b.unsentBytes)
	b.unsentBytes -= c.byteCount
	c.byteCount = 0
}

// SetCapacity sets the link's wire rate, and the part of the members' depth that is for datagrams outside any flow.
// A new budget starts empty, because the link may be in use.
func (b *Budget) SetCapacity(now monotime.Time, capacityBps int64, slackBytes int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.refill(now, 0)
	b.pacer.Rate = float64(capacityBps) / 8
	b.idlePacer.Rate = b.pacer.Rate * idleShareLimit
	b.burst.Rate = b.pacer.Rate
	b.slackBytes = float64(slackBytes)
}

// refill lends idleDepth at once, or more to the members that wait for idle capacity.
func (b *Budget) refill(now monotime.Time, idleDepth float64) {
	b.depth = 0
	for _, m := range b.members {
		b.depth = max(b.depth, m.depth-b.slackBytes)
		if m.waitingClass >= Opportunistic && now < m.waitEnd {
			idleDepth = math.Inf(1)
		}
	}
	b.burst.Refill(max(now, b.burst.updatedAt), 0)
	b.pacer.Refill(max(now, b.pacer.updatedAt), b.depth-b.unsentBytes)
	b.idlePacer.Refill(b.pacer.updatedAt, idleDepth)
	b.idlePacer.Tokens = min(max(b.idlePacer.Tokens, b.pacer.Tokens-2*b.depth), b.pacer.Tokens)
}

func (b *Budget) selectPacer(class Class) *Bucket {
	if class >= Opportunistic {
		return &b.idlePacer
	}
	return &b.pacer
}

// computeAllowance returns how many bytes a member may claim for class. isFirstClaim is set for the first of that class in a Run.
func (b *Budget) computeAllowance(now monotime.Time, own *member, class Class, isFirstClaim bool) float64 {
	minServedBytes, rivalCount := math.Inf(1), 0.0
	for _, m := range b.members {
		switch {
		case m == own || now >= m.waitEnd || m.waitingClass > class:
		case m.waitingClass < class:
			return 0
		default:
			minServedBytes = min(minServedBytes, m.servedBytes[class])
			rivalCount++
		}
	}
	if rivalCount > 0 && isFirstClaim && (own.waitingClass != class || now >= own.waitEnd) {
		own.servedBytes[class] = minServedBytes
	}
	// Each member may be ahead of the last one by its share of a full pacer.
	return min(b.selectPacer(class).Tokens, minServedBytes+b.depth/(rivalCount+1)-own.servedBytes[class])
}

// take moves bytes from the budget to a member, or back if they are negative. idleBytes is the same with the assumed framing.
func (b *Budget) take(own *member, class Class, bytes, idleBytes float64) {
	b.pacer.Tokens -= bytes
	b.idlePacer.Tokens -= idleBytes
	b.unsentBytes += bytes
	own.servedBytes[class] += bytes
}

// getFillTime returns how long the pacer takes to gain a share of its depth.
func (b *Budget) getFillTime(share float64) time.Duration {
	return time.Duration(share * b.depth / b.pacer.Rate * float64(time.Second))
}
