package gateway

import (
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/lease"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// The ranks of a gateway for a lease, which heartbeats carry. A drained gateway has the odd rank below its own.
const (
	// rankHeld means that the gateway's table may be out of date.
	rankHeld lease.Rank = 2 * iota
	// rankUnready means that its input has no signal, or that it lacks messages which the site's outputs still need.
	rankUnready
	// rankImpaired means that it cannot open one of the site's outputs, or that it lags.
	rankImpaired
	rankReady
	// rankPreferred means that an operator has selected its input, or that only it can merge both inputs.
	rankPreferred
)

// streamLease is the lease of one stream.
type streamLease struct {
	*lease.Lease
	gateway *Gateway
	entry   *nodeapi.Partner
}

// openLease returns a new lease. The heartbeats use it after the next collectPartners.
func (s *stream) openLease(now monotime.Time, entry *nodeapi.Partner, isFirst bool, term uint32) *streamLease {
	return &streamLease{Lease: s.gateway.partners.NewLease(now, s.info.Number, entry.ID, isFirst, term), gateway: s.gateway, entry: entry}
}

func (s *stream) findLease() *streamLease {
	switch {
	case s.selector != nil:
		return s.selector.lease
	case s.receiver != nil && s.receiver.site != nil:
		return s.receiver.site.lease
	}
	return nil
}

// collectPartners follows the configuration of the streams in update.
func (g *Gateway) collectPartners(now monotime.Time, update *nodeapi.Update) {
	if update.Snapshot {
		g.partners.SetBypasses(update.HeartbeatBypasses)
	}
	g.partners.SetLeases(now, func(yield func(*lease.Lease, *nodeapi.Partner) bool) {
		for _, s := range g.streams {
			if found := s.findLease(); found != nil && !yield(found.Lease, found.entry) {
				return
			}
		}
	})
}

// updatePartners precedes every use of a lease in a Step.
func (g *Gateway) updatePartners(now monotime.Time) { g.partners.Update(now, 0) }

// sendHeartbeats follows the outputs in a Step.
func (g *Gateway) sendHeartbeats(now monotime.Time) monotime.Time {
	return g.partners.SendHeartbeats(now)
}

// update is Lease.Update, with rank lowered for a gateway that lags, is held or is drained.
func (l *streamLease) update(now monotime.Time, rank lease.Rank) (isExclusive bool) {
	if l.IsLagging() && rank > rankUnready {
		rank = min(rank-1, rankImpaired)
	}
	switch g := l.gateway; {
	case g.isHeld && now.Sub(g.unheldAt) >= plan.DetectionTime: // a shorter hold costs less than a handover
		rank = rankHeld
	case g.isDrained:
		rank = min(rank, rankReady) - 1
	}
	return l.Update(now, rank)
}
