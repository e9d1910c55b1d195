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

// Lease is the lease of one stream, or of one of its outputs.
type Lease struct {
	*lease.Lease
	env   *Environment
	Entry *nodeapi.Partner
	// BacklogTime is how long a held holder keeps messages that its partner lacks, and that a handover would discard.
	BacklogTime time.Duration
}

// OpenLease takes zero as outputID for the lease of the stream. The heartbeats use the lease from the end of the current Apply.
func (s *Stream) OpenLease(now monotime.Time, entry *nodeapi.Partner, outputID uint32, isFirst bool, term uint32) *Lease {
	key := lease.Key{Stream: s.Info.Number, Output: outputID}
	return &Lease{Lease: s.Env.Partners.NewLease(now, key, entry.ID, isFirst, term), env: s.Env, Entry: entry}
}

// AdjustRank lowers rank for a gateway that lags, is held or is drained.
func (l *Lease) AdjustRank(now monotime.Time, rank lease.Rank) lease.Rank {
	if l.IsLagging() && rank > RankUnready {
		rank = min(rank-1, RankImpaired)
	}
	if l.env.IsDrained {
		rank = min(rank, RankReady) - 1
	}
	switch holdTime := now.Sub(l.env.UnheldAt); {
	case !l.env.IsHeld || holdTime < plan.DetectionTime: // a shorter hold costs less than a handover
	case l.IsHolder() && holdTime < l.BacklogTime:
		rank = min(rank, RankUnready)
	default:
		rank = rankHeld
	}
	return rank
}
