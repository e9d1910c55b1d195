package pipeline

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
	// RankUnready means that its input has no signal, or that it lacks or is late with messages which the site's outputs still need.
	RankUnready
	// RankImpaired means that it cannot open one of the site's outputs, or that it lags.
	RankImpaired
	RankReady
	// RankPreferred means that an operator has selected its input, that only it can merge both inputs, or that only it can send the site's outputs.
	RankPreferred
)

// Lease is the lease of one stream.
type Lease struct {
	*lease.Lease
	env   *Environment
	Entry *nodeapi.Partner
	// BacklogTime is how long a held holder keeps messages that its partner lacks, and that a handover would discard.
	BacklogTime time.Duration
	// Until DrainDeferredUntil, a drain does not lower the rank of the holder.
	DrainDeferredUntil monotime.Time
}

// OpenLease returns a new lease. The heartbeats use it after the next collectPartners.
func (s *Stream) OpenLease(now monotime.Time, entry *nodeapi.Partner, isFirst bool, term uint32) *Lease {
	return &Lease{Lease: s.Env.Partners.NewLease(now, s.Info.Number, entry.ID, isFirst, term), env: s.Env, Entry: entry}
}

// UpdateAdjusted is Update, with rank lowered for a gateway that lags, is held or is drained.
func (l *Lease) UpdateAdjusted(now monotime.Time, rank lease.Rank) (isExclusive bool) {
	if l.IsLagging() && rank > RankUnready {
		rank = min(rank-1, RankImpaired)
	}
	if l.env.IsDrained && (!l.IsHolder() || now >= l.DrainDeferredUntil) {
		rank = min(rank, RankReady) - 1
	}
	switch holdTime := now.Sub(l.env.UnheldAt); {
	case !l.env.IsHeld || holdTime < plan.DetectionTime: // a shorter hold costs less than a handover
	case l.IsHolder() && holdTime < l.BacklogTime:
		rank = min(rank, RankUnready)
	default:
		rank = rankHeld
	}
	return l.Update(now, rank)
}
