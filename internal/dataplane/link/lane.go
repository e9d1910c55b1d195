package link

import (
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// laneOffers holds what the two ends of a link's first lane have offered in their handshakes.
type laneOffers struct{ own, peer wire.LaneOffer }

// OfferLanes sets the local end's input to CountLanes, and starts a handshake if the peer needs to know.
func (s *Session) OfferLanes(shardCount, maxLaneCount int) {
	own := &s.offers.own
	if int(own.ShardCount) == shardCount && int(own.MaxLaneCount) == maxLaneCount {
		return
	}
	*own = wire.LaneOffer{Serial: own.Serial + 1, ShardCount: uint8(shardCount), MaxLaneCount: uint8(maxLaneCount)}
	s.repeatStaleOffer()
}

// CountLanes returns the link's number of lanes. It changes only in OfferLanes, and before a call of Config.OnNewKey.
func (s *Session) CountLanes() int { return s.offers.own.CountLanes(s.offers.peer) }

// adoptLaneOffer follows the installation of the current key.
func (s *Session) adoptLaneOffer(now monotime.Time, isNewIncarnation bool) {
	if offer := s.keys.current.peerOffer; isNewIncarnation || int8(offer.Serial-s.offers.peer.Serial) > 0 {
		s.offers.peer = offer
	}
	s.repeatStaleOffer()
	if s.config.OnNewKey != nil {
		s.config.OnNewKey(now)
	}
}

// repeatStaleOffer spares the handshake while neither end has shards.
func (s *Session) repeatStaleOffer() {
	hasShards := max(s.offers.own.ShardCount, s.offers.peer.ShardCount) > 1
	if key := s.keys.current; key != nil && key.ownOfferSerial != s.offers.own.Serial && hasShards {
		s.rekeyAt = 0
	}
}
