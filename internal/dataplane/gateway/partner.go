package gateway

import (
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/lease"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// The ranks of a gateway for a lease, which heartbeats carry. A drained gateway has the odd rank below its own.
const (
	// rankHeld means that the gateway's table may be out of date.
	rankHeld lease.Rank = 2 * iota
	// rankUnready means that its input has no signal, or that it lacks or is late with messages which the site's outputs still need.
	rankUnready
	// rankImpaired means that it cannot open one of the site's outputs, or that it lags.
	rankImpaired
	rankReady
	// rankPreferred means that an operator has selected its input, that only it can merge both inputs, or that only it can send the site's outputs.
	rankPreferred
)

// streamLease is the lease of one stream.
type streamLease struct {
	*lease.Lease
	env   *environment
	entry *nodeapi.Partner
	// backlogTime is how long a held holder keeps messages that its partner lacks, and that a handover would discard.
	backlogTime time.Duration
	// Until drainDeferredUntil, a drain does not lower the rank of the holder.
	drainDeferredUntil monotime.Time
}

// openLease returns a new lease. The heartbeats use it after the next collectPartners.
func (s *streamState) openLease(now monotime.Time, entry *nodeapi.Partner, isFirst bool, term uint32) *streamLease {
	return &streamLease{Lease: s.env.partners.NewLease(now, s.info.Number, entry.ID, isFirst, term), env: s.env, entry: entry}
}

// update is Lease.Update, with rank lowered for a gateway that lags, is held or is drained.
func (l *streamLease) update(now monotime.Time, rank lease.Rank) (isExclusive bool) {
	if l.IsLagging() && rank > rankUnready {
		rank = min(rank-1, rankImpaired)
	}
	if l.env.isDrained && (!l.IsHolder() || now >= l.drainDeferredUntil) {
		rank = min(rank, rankReady) - 1
	}
	switch holdTime := now.Sub(l.env.unheldAt); {
	case !l.env.isHeld || holdTime < plan.DetectionTime: // a shorter hold costs less than a handover
	case l.IsHolder() && holdTime < l.backlogTime:
		rank = min(rank, rankUnready)
	default:
		rank = rankHeld
	}
	return l.Update(now, rank)
}
