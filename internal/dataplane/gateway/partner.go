package gateway

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/lease"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	// maxClaimCount claims leave room for the path in a datagram of the smallest MTU.
	maxClaimCount = 24
	// Heartbeats outlast the last lease by lingerTime, because the partner's table may change later.
	lingerTime = 5 * time.Second
)

// The ranks of a gateway for a lease. A drained gateway has the odd rank below its own.
const (
	// rankHeld means that the gateway's table may be out of date.
	rankHeld lease.Rank = 2 * iota
	// rankUnready means that its input has no signal, or that it lacks messages which the site's outputs still need.
	rankUnready
	// rankImpaired means that it cannot open one of the site's outputs.
	rankImpaired
	rankReady
	// rankPreferred means that an operator has selected its input, or that only it can merge both inputs.
	rankPreferred
)

// partner exchanges heartbeats with another gateway, for all the streams whose leases the two share.
type partner struct {
	gateway *Gateway
	id      string
	monitor *lease.Monitor
	paths   []partnerPath
	// leases is ordered by stream number.
	leases []*streamLease
	// usedAt is when the partner last had a lease.
	sendAt, usedAt monotime.Time
	// heartbeat and encoded are buffers.
	heartbeat lease.Heartbeat
	encoded   []byte
}

type partnerPath struct {
	firstHopID         string
	outgoing, incoming []byte
	delay              time.Duration
}

// streamLease is the lease of one stream.
type streamLease struct {
	lease.Lease
	partner *partner
	entry   *nodeapi.Partner
	// The lease's user sets the Progress and ClockOffset of claim. sent is the claim of sentAt.
	claim, sent lease.Claim
	sentAt      monotime.Time
}

// openLease returns a new lease. The heartbeats use it after the next collectPartners.
func (s *stream) openLease(now monotime.Time, entry *nodeapi.Partner, isFirst bool, term uint32) *streamLease {
	g := s.gateway
	index := slices.IndexFunc(g.partners, func(p *partner) bool { return p.id == entry.ID })
	if index < 0 {
		index, g.partners = len(g.partners), append(g.partners, &partner{gateway: g, id: entry.ID, monitor: lease.NewMonitor(g.engine.DrawRandom())})
	}
	p := g.partners[index]
	return &streamLease{Lease: lease.New(now, p.monitor, isFirst, term), partner: p, entry: entry, claim: lease.Claim{Stream: s.info.Number}}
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

// collectPartners derives the partners, with their leases and paths, from the streams.
func (g *Gateway) collectPartners() {
	for _, p := range g.partners {
		p.leases = p.leases[:0]
	}
	for _, s := range g.streams {
		if found := s.findLease(); found != nil {
			found.partner.leases = append(found.partner.leases, found)
		}
	}
	for _, p := range g.partners {
		if len(p.leases) > 0 {
			p.collectPaths()
		}
	}
}

func (p *partner) collectPaths() {
	var entries []nodeapi.PartnerPath
	for _, shared := range p.leases {
		for _, entry := range shared.entry.Paths {
			if !slices.ContainsFunc(entries, func(other nodeapi.PartnerPath) bool { return slices.Equal(other.Via, entry.Via) }) {
				entries = append(entries, entry)
			}
		}
	}
	slices.SortStableFunc(entries, func(a, b nodeapi.PartnerPath) int { return cmp.Compare(a.Delay, b.Delay) })
	p.paths = p.paths[:0]
	for _, entry := range entries {
		ids := slices.Concat([]string{p.gateway.engine.GetNodeID()}, entry.Via, []string{p.id})
		path := partnerPath{firstHopID: ids[1], outgoing: wire.FormatPath(ids), delay: entry.Delay}
		slices.Reverse(ids)
		path.incoming = wire.FormatPath(ids)
		p.paths = append(p.paths, path)
		p.monitor.SetPathDelays(p.paths[0].delay, path.delay)
	}
}

// receiveHeartbeat takes a heartbeat only from a path of the table, so no other site can forge one.
func (g *Gateway) receiveHeartbeat(now monotime.Time, incoming, body []byte) {
	for _, p := range g.partners {
		index := slices.IndexFunc(p.paths, func(path partnerPath) bool { return bytes.Equal(path.incoming, incoming) })
		if index < 0 || !p.heartbeat.Parse(body) || !p.monitor.Receive(now, p.heartbeat.Header, p.paths[index].firstHopID == p.id) {
			continue
		}
		for _, claim := range p.heartbeat.Claims {
			index, isFound := slices.BinarySearchFunc(p.leases, claim.Stream, func(l *streamLease, number uint32) int { return cmp.Compare(l.claim.Stream, number) })
			if isFound {
				p.leases[index].Receive(now, claim)
			}
		}
	}
}

// updatePartners precedes every use of a lease in a Step.
func (g *Gateway) updatePartners(now monotime.Time) {
	g.partners = slices.DeleteFunc(g.partners, func(p *partner) bool {
		if p.monitor.Update(now, g.engine.HasContact(now, p.id, lease.ContactTimeout)); len(p.leases) > 0 {
			p.usedAt = now
		}
		return now.Sub(p.usedAt) > lingerTime
	})
}

// sendHeartbeats follows the outputs in a Step, so that a claim never names a message that is yet to be sent.
func (g *Gateway) sendHeartbeats(now monotime.Time) monotime.Time {
	deadline := monotime.Never
	for _, p := range g.partners {
		if now >= p.sendAt {
			p.sendAt = now.Add(p.sendClaims(now, p.listDueClaims(now)))
		}
		deadline = min(deadline, p.sendAt, now.Add(lease.HeartbeatInterval))
	}
	return deadline
}

func (p *partner) listDueClaims(now monotime.Time) []lease.Claim {
	if p.monitor.IsPartnerDead() {
		return nil
	}
	p.heartbeat.Claims = p.heartbeat.Claims[:0]
	for _, l := range p.leases {
		l.claim.Term, l.claim.Rank = l.GetTerm(), l.GetRank()
		if l.claim != l.sent || !l.IsAcknowledged() || p.monitor.NeedsAllClaims() || now.Sub(l.sentAt) >= lease.RefreshInterval {
			p.heartbeat.Claims, l.sent, l.sentAt = append(p.heartbeat.Claims, l.claim), l.claim, now
		}
	}
	return p.heartbeat.Claims
}

// sendClaims sends at least one heartbeat, and returns the time until the next.
func (p *partner) sendClaims(now monotime.Time, claims []lease.Claim) (interval time.Duration) {
	for isFirst := true; isFirst || len(claims) > 0; isFirst = false {
		heartbeat := lease.Heartbeat{Header: p.monitor.BuildHeader(now), Claims: claims[:min(len(claims), maxClaimCount)]}
		p.encoded, claims = heartbeat.Append(p.encoded[:0]), claims[len(heartbeat.Claims):]
		var duration time.Duration
		for _, path := range p.paths {
			if path.firstHopID == p.id || p.monitor.NeedsRelays(now) {
				duration = max(duration, p.gateway.engine.SendRouted(now, path.firstHopID, path.outgoing, p.encoded))
			}
		}
		interval += duration
	}
	if p.monitor.IsPartnerDead() {
		return lease.MaxHeartbeatInterval
	}
	return min(max(interval, lease.HeartbeatInterval), lease.MaxHeartbeatInterval)
}

// update is Lease.Update, with rank lowered for a gateway that is held or drained.
func (l *streamLease) update(now monotime.Time, rank lease.Rank) (isExclusive bool) {
	switch g := l.partner.gateway; {
	case g.isHeld && now.Sub(g.unheldAt) >= plan.DetectionTime: // a shorter hold costs less than a handover
		rank = rankHeld
	case g.isDrained:
		rank = min(rank, rankReady) - 1
	}
	previousTerm := l.GetTerm()
	if isExclusive = l.Update(now, rank); l.GetTerm() != previousTerm {
		l.partner.sendAt = now
	}
	return isExclusive
}
