package restoration

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// FirstHopLimit counts the links that the first search of a silence crosses.
	FirstHopLimit = 3
	// MaxHopLimit counts those of each later one.
	MaxHopLimit = 8
	// searchLifetime is how long a query waits for an offer, and an offer for a graft.
	searchLifetime = AttemptTime
	// AvoidanceTime is how long a node ignores the offers of a neighbour whose graft has delivered nothing.
	AvoidanceTime = 2 * time.Second
)

// Need selects the offers that a node can use.
type Need[Neighbor comparable] struct {
	// Position and Generation are those of wire.Query.
	Position   wire.PacketID
	Generation uint32
	// Child is the neighbour that needs the stream, or the zero value for the node itself.
	Child Neighbor
	// DistanceLimit is the first wire.Offer.Distance that is too long. Each graft lowers it, so a chain of them cannot form a loop.
	DistanceLimit uint8
}

// Candidate is an offer from a neighbour, or for one.
type Candidate[Neighbor comparable] struct {
	Neighbor   Neighbor
	Offer      wire.Offer
	receivedAt monotime.Time
}

// asker is a neighbour's query. It takes the offers that have arrived since minOfferTime.
type asker[Neighbor comparable] struct {
	Need[Neighbor]
	askedAt, minOfferTime monotime.Time
}

// Search is the state for one stream at a node that looks for it, for itself or for others. It is a distance-vector
// protocol on demand. The node passes on one query for all its askers, and to each the shortest offer.
type Search[Neighbor comparable] struct {
	askers []asker[Neighbor]
	offers []Candidate[Neighbor]
	// failures holds the neighbours to avoid, each with the time of its failure.
	failures []Candidate[Neighbor]
	// sentAfterFailure is the latest query with wire.Query.FollowsFailure, and sent the latest without.
	sent, sentAfterFailure sentQuery
	usedAt                 monotime.Time
}

type sentQuery struct {
	sentAt   monotime.Time
	hopLimit uint8
}

func (q sentQuery) replaces(now monotime.Time, query wire.Query) bool {
	return now.Sub(q.sentAt) < max(query.MaxAge, minQueryInterval/2) && q.hopLimit >= query.HopLimit
}

// IsExpired reports whether the search holds nothing that still counts.
func (s *Search[Neighbor]) IsExpired(now monotime.Time) bool {
	return now.Sub(s.usedAt) > AvoidanceTime
}

// ClaimQuery reports whether the node must send query, or whether a recent one replaces it.
func (s *Search[Neighbor]) ClaimQuery(now monotime.Time, query wire.Query) bool {
	s.usedAt = now
	if query.HopLimit == 0 || s.sentAfterFailure.replaces(now, query) || (!query.FollowsFailure && s.sent.replaces(now, query)) {
		return false
	}
	if query.FollowsFailure {
		s.sentAfterFailure = sentQuery{now, query.HopLimit}
	} else {
		s.sent = sentQuery{now, query.HopLimit}
	}
	return true
}

// AddAsker replaces the neighbour's earlier query.
func (s *Search[Neighbor]) AddAsker(now monotime.Time, neighbor Neighbor, query wire.Query) {
	s.askers = slices.DeleteFunc(s.askers, func(a asker[Neighbor]) bool { return a.Child == neighbor })
	need := Need[Neighbor]{Position: query.Position, Generation: query.Generation, Child: neighbor, DistanceLimit: MaxHopLimit}
	s.askers = append(s.askers, asker[Neighbor]{need, now, now.Add(-min(query.MaxAge, searchLifetime))})
}

// AddOffer replaces the neighbour's earlier offer.
func (s *Search[Neighbor]) AddOffer(now monotime.Time, neighbor Neighbor, offer wire.Offer) {
	s.RemoveOffer(neighbor)
	s.failures = slices.DeleteFunc(s.failures, func(c Candidate[Neighbor]) bool { return now.Sub(c.receivedAt) > AvoidanceTime })
	if !slices.ContainsFunc(s.failures, func(c Candidate[Neighbor]) bool { return c.Neighbor == neighbor }) {
		s.offers = append(s.offers, Candidate[Neighbor]{neighbor, offer, now})
	}
}

// RemoveOffer follows the refusal of a graft.
func (s *Search[Neighbor]) RemoveOffer(neighbor Neighbor) {
	s.offers = slices.DeleteFunc(s.offers, func(c Candidate[Neighbor]) bool { return c.Neighbor == neighbor })
}

// RecordFailure follows a graft over which neither a packet nor an explanation has arrived.
func (s *Search[Neighbor]) RecordFailure(now monotime.Time, neighbor Neighbor) {
	s.usedAt = now
	s.RemoveOffer(neighbor)
	s.failures = append(s.failures, Candidate[Neighbor]{Neighbor: neighbor, receivedAt: now})
}

// TakeAnswers returns an offer for each asker that has had none as short, and for which hasRoom holds.
func (s *Search[Neighbor]) TakeAnswers(now monotime.Time, hasRoom func(Neighbor, wire.Terms) bool) (answers []Candidate[Neighbor]) {
	for index := range s.askers {
		waiting := &s.askers[index]
		best, isFound := s.findShortest(waiting.minOfferTime, waiting.Need)
		if isFound && now.Sub(waiting.askedAt) <= searchLifetime && hasRoom(waiting.Child, best.Offer.Terms) {
			waiting.DistanceLimit = best.Offer.Distance
			best.Neighbor = waiting.Child
			best.Offer.Distance++
			answers = append(answers, best)
		}
	}
	return answers
}

// SelectParent returns the shortest recent offer that meets need.
func (s *Search[Neighbor]) SelectParent(now monotime.Time, need Need[Neighbor]) (_ Candidate[Neighbor], isFound bool) {
	return s.findShortest(now.Add(-searchLifetime), need)
}

func (s *Search[Neighbor]) findShortest(minTime monotime.Time, need Need[Neighbor]) (best Candidate[Neighbor], isFound bool) {
	for _, candidate := range s.offers {
		offer := &candidate.Offer
		isUseful := IsAhead(offer.Next, need.Position) && need.Generation >= offer.Terms.MinGeneration
		if isUseful && candidate.receivedAt >= minTime && candidate.Neighbor != need.Child && offer.Distance < need.DistanceLimit {
			best, isFound = candidate, true
			need.DistanceLimit = offer.Distance
		}
	}
	return best, isFound
}
