package forwarding

import (
	"math"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/restoration"
	"github.com/palomar-broadcast/treecast/internal/dataplane/streamkey"
	"github.com/palomar-broadcast/treecast/internal/dataplane/streamlog"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	// epochTimeout is the silence that shows an epoch to have ended. It exceeds idleMarkerInterval.
	epochTimeout = 400 * time.Millisecond
	// maxSequence keeps sequence arithmetic clear of overflow. No source reaches it.
	maxSequence = math.MaxInt64
)

// upstream is a peer that is the stream's parent in some generation.
type upstream struct {
	peer         *peer
	isSubscribed bool
	// isReliedOn is isSubscribed for more than a standby feed. Only such an upstream is asked for repairs.
	isReliedOn bool
	// The stream needs an update at the peer's next packet if awaitsPacket is set, and also at a marker if awaitsDelivery is.
	awaitsPacket, awaitsDelivery bool
	// epoch, next and receivedAt describe what the peer has delivered.
	epoch      wire.Epoch
	next       uint64
	receivedAt monotime.Time
	// advancedAt is receivedAt without the markers.
	advancedAt monotime.Time
	// repairedAt is when the peer last filled a hole.
	repairedAt monotime.Time
	// start is where the latest replay from the peer began.
	start uint64
	// floor is the sequence below which the peer has reported the packets expired.
	floor uint64
	// isReliedOn was last set at reliedAt, and last cleared at releasedAt.
	reliedAt, releasedAt monotime.Time
	// notice is the latest one from the peer, which arrived at noticeAt.
	notice   restoration.Notice
	noticeAt monotime.Time
	synchronization
}

// getRelianceEnd returns until when the node has relied on the upstream.
func (u *upstream) getRelianceEnd() monotime.Time {
	if u.isReliedOn {
		return monotime.Never
	}
	return u.releasedAt
}

func (s *Stream) findUpstream(peer *peer) *upstream {
	if s.firstUpstream.peer == peer {
		return &s.firstUpstream
	}
	for _, upstream := range s.upstreams {
		if upstream.peer == peer {
			return upstream
		}
	}
	return nil
}

// getOrAddUpstream returns nil for the empty id of a node without that parent.
func (s *Stream) getOrAddUpstream(id string) *upstream {
	if id == "" {
		return nil
	}
	peer := s.findLane(id)
	if s.findUpstream(peer) == nil {
		added := &s.firstUpstream
		if added.peer != nil {
			added = &upstream{}
		}
		added.peer, s.upstreams = peer, append(s.upstreams, added)
	}
	return s.findUpstream(peer)
}

func (s *Stream) removeUnusedUpstreams() {
	s.upstreams = slices.DeleteFunc(s.upstreams, func(upstream *upstream) bool {
		return !s.hasPlannedParent(upstream.peer) && (s.graft == nil || s.graft.upstream != upstream)
	})
	if !slices.Contains(s.upstreams, &s.firstUpstream) {
		s.firstUpstream = upstream{}
	}
}

// followUpstream records that peer has passed every packet before id, and starts
// the repair of those that are missing. It returns nil if the frame must be ignored.
func (s *Stream) followUpstream(now monotime.Time, peer *peer, id wire.PacketID) *upstream {
	upstream := s.findUpstream(peer)
	if upstream == nil || id.Epoch == 0 || id.Sequence > maxSequence || s.source != nil {
		return nil
	}
	// Children may revert to a relay that has a feed again, so it may now need its own detour.
	if upstream.awaitsDelivery || now.Sub(s.positionedAt) > plan.MaxGap {
		s.scheduleUpdate(now)
	}
	if id.Epoch != s.epoch && !s.followEpoch(now, upstream, id) {
		return nil
	}
	upstream.epoch, upstream.next = id.Epoch, max(upstream.next, id.Sequence)
	s.skipStoppedFeed(now, id.Sequence)
	if id.Sequence > s.log.Next() {
		s.addSkippedPackets(now, peer, id.Sequence)
	}
	upstream.receivedAt, s.receivedAt, s.positionedAt = now, now, now
	return upstream
}

// addSkippedPackets extends the log with holes up to end, which peer has passed.
func (s *Stream) addSkippedPackets(now monotime.Time, peer *peer, end uint64) {
	next := s.log.Next()
	isAfterOutage := s.positionedAt == 0 || s.log.Base() == next || now.Sub(s.log.SeenAt(next-1)) >= plan.DetectionTime
	isAfterLongOutage := s.positionedAt == 0 || (end-next > smallHoleSize && now.Sub(s.positionedAt) > relayCacheTime)
	startsCatchUp := s.output != nil && (isAfterLongOutage || s.hasOnlyMarkers(now, end))
	s.log.ExtendTo(now, end)
	if s.output != nil && !isAfterLongOutage && s.prolongCatchUp() {
		return
	}
	if startsCatchUp {
		s.startCatchUp(now)
		return
	}
	needed := hole{dueAt: peer.computeFirstRequestTime(now)}
	// The receivers usually got what a relay missed in an outage by another
	// path. Fetching it unasked would make this path lag for seconds.
	// Neither does a relay repair a standby feed before a detour needs it.
	if s.output == nil && ((end-next > smallHoleSize && isAfterOutage) || s.hasOnlyStandbyFeeds()) {
		needed.dueAt = monotime.Never
	}
	// A parent that forwards nothing may still forward markers.
	followsHole := s.output == nil && s.log.Base() < next && s.log.Get(next-1) == nil
	if isAfterLongOutage || (followsHole && end-next > smallHoleSize && now.Sub(s.getPacketTime()) > relayCacheTime) {
		needed.purpose = wire.RepairSharedCatchUp
	}
	needed.bounds = streamlog.Range{From: min(max(next, s.findChildrenPosition()), end), To: end}
	s.addHole(hole{bounds: streamlog.Range{From: next, To: needed.bounds.From}, dueAt: monotime.Never, purpose: needed.purpose})
	s.addHole(needed)
}

func (s *Stream) hasOnlyStandbyFeeds() bool {
	return slices.ContainsFunc(s.upstreams, func(u *upstream) bool { return u.isSubscribed }) &&
		!slices.ContainsFunc(s.upstreams, func(u *upstream) bool { return u.isReliedOn })
}

// followEpoch changes to the epoch of id if that is the newer one, and reports whether it did. Where the
// terms do not tell, only the order of two epochs on one upstream, or the silence of the current one, shows that.
func (s *Stream) followEpoch(now monotime.Time, upstream *upstream, id wire.PacketID) bool {
	isNewTerm := id.Epoch.Supersedes(s.epoch)
	isObsolete := id.Epoch == s.previousEpoch || (s.epoch.Supersedes(id.Epoch) && slices.Contains(s.earlierEpochs[:], id.Epoch))
	isSuccessor := !isObsolete && (isNewTerm || upstream.epoch == s.epoch)
	if !upstream.isSubscribed || s.hasYielded || s.precedesYield(id) || s.awaitsOtherPaths(now, upstream, id) || (!isSuccessor && now.Sub(s.receivedAt) < epochTimeout) {
		return false
	}
	if isNewTerm && (s.output != nil || s.hasPosition(now)) {
		id.Sequence = 0 // the new term continues the old one, so the receivers need all of it
	}
	positionedAt := s.positionedAt
	s.startEpoch(now, s.findJoinPosition(now, id))
	if isNewTerm && s.output != nil {
		s.positionedAt = positionedAt // After an outage, addSkippedPackets requests the term's start as a catch-up.
	}
	return true
}

// awaitsOtherPaths reports whether a gateway that has just started must not join at packet id from sender. Its previous
// process may have delivered that packet from another path, which can be up to plan.MaxGap faster (I2).
func (s *Stream) awaitsOtherPaths(now monotime.Time, sender *upstream, id wire.PacketID) bool {
	if s.output == nil || s.isContribution() || s.epoch != 0 || id.Sequence == 0 || now.Sub(s.engine.node.startedAt) >= plan.MaxGap {
		return false
	}
	sender.next = id.Sequence
	mayBeAhead := func(u *upstream) bool { return u != nil && (u.next == 0 || u.next > id.Sequence) }
	return slices.ContainsFunc(s.routes, func(r *route) bool {
		return mayBeAhead(r.primary.upstream) || ((r.entry.Hitless || r.entry.StandbyRank > 0) && mayBeAhead(r.backup.upstream))
	})
}

// startEpoch restarts the log, the branches and the output at packet first.
func (s *Stream) startEpoch(now monotime.Time, first wire.PacketID) {
	previous := s.epoch
	if s.resetEpoch(now, first); s.output != nil {
		s.output.start(now, first.Sequence, previous)
		s.wakeReplacedStreams(now)
	}
}

func (s *Stream) resetEpoch(now monotime.Time, first wire.PacketID) {
	s.clearEpoch()
	s.epoch, s.positionedAt, s.epochStartedAt = first.Epoch, now, now
	s.log.Reset(first.Sequence)
	for _, branch := range s.branches {
		branch.cursor.MoveTo(first.Sequence)
		branch.sentKeys, branch.childNext = sentKeys{}, 0
	}
}

// clearEpoch drops the packets and everything that is known about their epoch.
func (s *Stream) clearEpoch() {
	if s.previousEpoch != 0 {
		copy(s.earlierEpochs[1:], s.earlierEpochs[:])
		s.earlierEpochs[0] = s.previousEpoch
	}
	s.previousEpoch, s.epoch, s.receivedAt = s.epoch, 0, 0
	s.log.Reset(0)
	s.keys = streamkey.Ring{}
	s.repair.holes, s.repair.floor, s.repair.catchUpEnd = nil, 0, 0
	for _, upstream := range s.upstreams {
		upstream.next, upstream.start, upstream.floor, upstream.synchronization = 0, 0, 0, synchronization{}
	}
	s.clearMarkers()
}
