package forwarding

import (
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/restoration"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// A starved node whose detour does not help asks its neighbours, who ask theirs, until a node that is ahead makes an
// offer. The offers return hop by hop over links with idle capacity. graft.go has what follows.

const (
	// maxSearchCount bounds the state that a neighbour can create by inventing stream numbers.
	maxSearchCount = 1 << 14
	expiryInterval = time.Second
)

type (
	search    = restoration.Search[*peer]
	need      = restoration.Need[*peer]
	candidate = restoration.Candidate[*peer]
)

func (e *Engine) getOrAddSearch(number uint32) *search {
	if e.searches[number] == nil {
		e.searches[number] = &search{}
	}
	return e.searches[number]
}

// expireSearches also removes the streams that the node has carried only for a graft.
func (e *Engine) expireSearches(now monotime.Time) {
	if len(e.searches) == 0 || now.Sub(e.searchesExpiredAt) < expiryInterval {
		return
	}
	e.searchesExpiredAt = now
	for _, number := range slices.Sorted(maps.Keys(e.searches)) {
		stream := e.streams[number]
		isGranted := stream != nil && stream.isGranted
		if !e.searches[number].IsExpired(now) || (isGranted && len(stream.branches) > 0) {
			continue
		}
		delete(e.searches, number)
		if isGranted {
			e.removeStream(now, number)
		}
	}
}

// startSearch sends the node's own query.
func (s *Stream) startSearch(now monotime.Time) {
	hopLimit := uint8(restoration.MaxHopLimit)
	if !s.starvation.hasSearched {
		hopLimit = restoration.FirstHopLimit
	}
	s.starvation.hasSearched = true
	s.engine.sendQuery(now, wire.Query{
		Position: s.getPosition(), Generation: s.selectGrant().Generation, HopLimit: hopLimit,
		MaxAge: s.starvation.monitor.GetQueryInterval(now) / 2, FollowsFailure: s.hasLostFeeds(now),
	})
}

// sendQuery asks every relay, and the planned parents. A gateway thus asks only those. The first asker
// is included, because the query also stands for later ones, whose only path with room may lead through it.
func (e *Engine) sendQuery(now monotime.Time, query wire.Query) {
	number := query.Position.Stream
	if !e.getOrAddSearch(number).ClaimQuery(now, query) {
		return
	}
	stream, frame := e.streams[number], query.Append(e.sendBuffer[:0])
	for _, first := range e.peers {
		if first.lane > 0 {
			continue
		}
		peer := first.lanes.selectLane(number)
		if peer.canCarryQuery(query) && (peer.entry.AllowsGrafts || stream.hasPlannedParent(peer)) {
			e.counters.QueryCount++
			peer.control.enqueue(now, frame)
		}
	}
}

// canCarryGraft reports whether the link delivers in time, and both its ends keep up at present (I14).
func (p *peer) canCarryGraft() bool {
	return p.health >= link.WaitingToRestore && !p.isLagging && p.load.MinPrecedence == 0
}

// canCarryQuery keeps a query that lateness may have caused away from a node that has recently lagged.
func (p *peer) canCarryQuery(query wire.Query) bool {
	return p.canCarryGraft() && (query.FollowsFailure || !p.isOverloaded)
}

// hasPlannedParent accepts a nil stream.
func (s *Stream) hasPlannedParent(peer *peer) bool {
	return s != nil && slices.ContainsFunc(s.routes, func(r *route) bool { return r.primary.isTo(peer) || r.backup.isTo(peer) })
}

// mayGetGraft reports whether the table lets the peer have a graft of stream, which may be nil.
func (p *peer) mayGetGraft(stream *Stream) bool {
	return p.entry.AllowsGrafts || (stream != nil && slices.ContainsFunc(stream.routes, func(r *route) bool {
		return r.findChild(p, wire.PrimaryTree) != nil || r.findChild(p, wire.BackupTree) != nil
	}))
}

func (e *Engine) receiveQuery(now monotime.Time, peer *peer, query wire.Query) {
	number := query.Position.Stream
	switch stream := e.streams[number]; {
	case query.HopLimit == 0 || !peer.canCarryQuery(query) || !peer.mayGetGraft(stream):
	case stream != nil && stream.isFed(now):
		terms := stream.getTerms()
		if query.Generation >= terms.MinGeneration && stream.isAhead(now, query.Position) && peer.hasRoom(number, terms) {
			peer.control.enqueue(now, wire.Offer{Next: stream.getPacketID(stream.log.Next()), Terms: terms}.Append(e.sendBuffer[:0]))
		}
	case len(e.searches) < maxSearchCount || e.searches[number] != nil:
		e.getOrAddSearch(number).AddAsker(now, peer, query)
		query.HopLimit = min(query.HopLimit, restoration.MaxHopLimit) - 1
		e.sendQuery(now, query)
		e.passOffers(now, number)
	}
}

func (e *Engine) receiveOffer(now monotime.Time, peer *peer, offer wire.Offer) {
	number := offer.Next.Stream
	stream, search := e.streams[number], e.searches[number]
	if search == nil || (!peer.entry.AllowsGrafts && !stream.hasPlannedParent(peer)) {
		return
	}
	search.AddOffer(now, peer, offer)
	e.passOffers(now, number)
	if stream != nil {
		stream.takeOffer(now)
	}
}

// suspectsItself reports whether a new feed has just delivered nothing, and neither has any other. The node may then
// be the one that loses packets, and must not attract the grafts of others.
func (e *Engine) suspectsItself(now monotime.Time) bool {
	hasPackets := func(s *Stream) bool { return s.getPacketTime() > e.failedFeedAt.Add(-restoration.AttemptTime) }
	return e.failedFeedAt != 0 && now.Sub(e.failedFeedAt) < restoration.AvoidanceTime && !slices.ContainsFunc(e.timers, hasPackets)
}

func (e *Engine) passOffers(now monotime.Time, number uint32) {
	if e.suspectsItself(now) {
		return
	}
	hasRoom := func(asker *peer, terms wire.Terms) bool { return asker.canCarryGraft() && asker.hasRoom(number, terms) }
	for _, answer := range e.searches[number].TakeAnswers(now, hasRoom) {
		answer.Neighbor.control.enqueue(now, answer.Offer.Append(e.sendBuffer[:0]))
	}
}

// takeOffer starts a graft if the node has searched for itself, and has none under way.
func (s *Stream) takeOffer(now monotime.Time) {
	if !s.awaitsAnswer() || !s.starvation.hasSearched || s.graft.isPending(now) {
		return
	}
	own := need{Position: s.getPosition(), Generation: s.selectGrant().Generation, DistanceLimit: restoration.MaxHopLimit}
	if parent, isFound := s.engine.getOrAddSearch(s.number).SelectParent(now, own); isFound {
		s.startGraft(now, parent)
	}
}
