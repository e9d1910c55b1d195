package forwarding

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// The streams of a take share one reservation on a site's links, so its gateways receive only one of them. The stream that
// gets the outputs decides the cut: when its source has announced the start of the take, and then at its next access point
// if it has any. A stream with nodeapi.Stream.YieldsTo unsubscribes when that one has cut and has a position.
// Without an access point the two overlap by one round trip.

// maxReplacedSilence is the silence of the stream that has the outputs after which its successor stops waiting for an access point.
const maxReplacedSilence = plan.MaxGap / 2

// Cut is the start of a stream at the outputs that a take gives it or returns to it.
type Cut struct {
	DecidedAt monotime.Time
	// AccessPoint has a zero epoch for a cut at the newest packet. It would have arrived at AnnouncedAt with an earlier subscription.
	AccessPoint wire.PacketID
	AnnouncedAt monotime.Time
	// WasReceived is set if the node already received the stream, for other outputs.
	WasReceived bool
	requestedAt monotime.Time
}

// yieldState is the part of a receiving Stream that a take uses.
type yieldState struct {
	// isWanted is set from the first update at which the node needs the stream's packets, until it yields.
	isWanted, hasYielded bool
	// yieldedAt is the next packet of the output when the stream last unsubscribed.
	yieldedAt wire.PacketID
	// cutRequestedAt is zero unless a cut is pending.
	cutRequestedAt monotime.Time
	cut            Cut
	// childCutAt is when a child of a replaced stream last reported its own cut to this one.
	childCutAt monotime.Time
	// hasEndedAtSource is the latest value of SetEndedAtSource.
	hasEndedAtSource bool
}

// SetEndedAtSource tells whether the stream's latest record is its end. The streams that it replaces then return, also if the table lacks that end.
func (s *Stream) SetEndedAtSource(now monotime.Time, hasEnded bool) {
	if hasEnded != s.hasEndedAtSource {
		s.hasEndedAtSource = hasEnded
		s.wakeReplacedStreams(now)
	}
}

// YieldAtOnce makes a stream with nodeapi.Stream.YieldsTo unsubscribe without waiting for the other one's cut.
func (s *Stream) YieldAtOnce(now monotime.Time) {
	s.isWanted = false
	s.scheduleUpdate(now)
}

// HasYielded reports whether the node wants no packets of the stream.
func (s *Stream) HasYielded() bool { return s.hasYielded }

// IsCutPending reports whether the stream must replace another, and has yet to decide where.
func (s *Stream) IsCutPending() bool { return s.cutRequestedAt != 0 }

// AwaitsPicture reports whether the stream's pending cut may be at a random-access point.
func (s *Stream) AwaitsPicture() bool {
	return s.IsCutPending() && (s.access.latest.IsPicture || s.access.latest.From.Epoch == 0)
}

// GetCut returns the latest cut, which is zero before the first.
func (s *Stream) GetCut() Cut { return s.cut }

// configureYield precedes the replacement of s.entry by entry.
func (s *Stream) configureYield(now monotime.Time, entry *nodeapi.Stream) {
	isAdded := func(number uint32) bool { return !slices.Contains(s.entry.ReplacedStreams, number) }
	switch {
	case len(entry.ReplacedStreams) == 0:
		s.cutRequestedAt = 0
	case !s.IsCutPending() && slices.ContainsFunc(entry.ReplacedStreams, isAdded):
		s.cutRequestedAt = now
	}
}

// updateYield precedes the update of the routes, which cancel their subscriptions while hasYielded is set. It returns when it must run again.
func (s *Stream) updateYield(now monotime.Time) monotime.Time {
	if !s.hasYielded && !s.entry.IsIdle && s.entry.YieldsTo == 0 && !s.IsCutPending() {
		s.isWanted = true
		return monotime.Never
	}
	if s.IsCutPending() {
		s.awaitStart(now, int64(s.entry.CutStart))
	}
	if !s.knowsAccessPoint(now) { // A booked take then loses no time to the query.
		s.queryAccessPoint(now)
	}
	next := s.engine.streams[s.entry.YieldsTo]
	deadline := min(s.decideCut(now), s.reportCut(now, next))
	isReplaced := s.output != nil && next != nil && !next.hasEndedAtSource && (!s.isWanted || (next.epoch != 0 && !next.IsCutPending()))
	if isReplaced && !s.hasYielded && s.epoch != 0 {
		s.yieldedAt = s.GetOutputID()
	}
	hadYielded := s.hasYielded
	s.hasYielded = isReplaced || s.entry.IsIdle || (s.IsCutPending() && !s.isWanted && s.source == nil)
	s.isWanted = !s.hasYielded
	if (hadYielded || s.hasYielded) && s.epoch != 0 {
		s.clearEpoch()
	}
	if s.cut.DecidedAt == now && !s.cut.WasReceived && s.cut.AccessPoint.Epoch != 0 && s.isWanted && s.epoch == 0 {
		s.startEpoch(now, s.cut.AccessPoint)
	}
	return deadline
}

// decideCut returns when it must run again.
func (s *Stream) decideCut(now monotime.Time) monotime.Time {
	if !s.IsCutPending() {
		return monotime.Never
	}
	point, knownAt := s.access.latest, s.access.knownAt
	hasStarted := point.Start >= int64(s.entry.CutStart)
	var waitEnd monotime.Time
	switch {
	case !hasStarted:
		waitEnd = s.cutRequestedAt.Add(nodeapi.MaxCutDelay)
	case point.From.Epoch == 0:
		waitEnd = s.cutRequestedAt.Add(plan.MaxGap)
	case point.IsPicture:
		waitEnd = knownAt.Add(nodeapi.MaxCutDelay)
	}
	waitEnd = min(waitEnd, s.findReplacedArrival().Add(maxReplacedSilence))
	isRecent := hasStarted && point.IsPicture && now.Sub(knownAt) <= plan.MaxGap && !s.precedesYield(point.From)
	isDue := (isRecent && knownAt >= s.cutRequestedAt) || now >= waitEnd
	// A gateway that feeds its partner cuts when that does, because the partner's table may be late.
	switch {
	case s.output != nil && s.childCutAt > max(s.cut.DecidedAt, s.cutRequestedAt.Add(-plan.MaxGap)), !s.isWanted && s.hasPrimaryChild():
		isDue = true
	case s.feedsReplacedStream(now):
		waitEnd = s.cutRequestedAt.Add(nodeapi.MaxCutDelay)
		isDue = now >= waitEnd
	}
	if !isDue {
		return min(waitEnd, now.Add(accessQueryInterval))
	}
	s.cut = Cut{DecidedAt: now, WasReceived: s.isWanted || s.source != nil, requestedAt: s.cutRequestedAt}
	s.cutRequestedAt = 0
	if isRecent {
		s.cut.AccessPoint = point.From
		s.cut.AnnouncedAt = knownAt
	}
	s.wakeReplacedStreams(now)
	return monotime.Never
}

// findJoinPosition takes the first packet of an epoch that arrives. A failover may have delayed the subscription of a taker, which
// then starts at the packet that has followed the start of its take. A gateway that has learned of the take too late joins at id.
func (s *Stream) findJoinPosition(now monotime.Time, id wire.PacketID) wire.PacketID {
	first, firstAt := s.access.first, s.access.firstAt
	isStart := s.entry.CutStart != 0 && s.access.latest.Start >= int64(s.entry.CutStart) && !s.access.latest.IsPicture
	isTimely := firstAt >= s.cut.requestedAt.Add(-plan.MaxLateness) && now.Sub(firstAt) <= plan.MaxGap
	// The relays of a new route have just joined too. A repair from further up would pause the outputs.
	hadRoute := slices.ContainsFunc(s.routes, func(r *route) bool { return firstAt.Sub(r.installedAt) > plan.MaxGap })
	if s.epoch == 0 && isStart && isTimely && hadRoute && first.Epoch == id.Epoch && !s.precedesYield(first) {
		id.Sequence = min(id.Sequence, first.Sequence)
	}
	return id
}

// reportCut tells the parents, of which only a gateway acts on it, that next has replaced s here. It returns when to repeat that.
func (s *Stream) reportCut(now monotime.Time, next *Stream) monotime.Time {
	if next == nil || next.IsCutPending() || !s.isWanted || now.Sub(next.cut.DecidedAt) > nodeapi.MaxCutDelay {
		return monotime.Never
	}
	for _, upstream := range s.upstreams {
		upstream.peer.control.enqueue(now, wire.AccessQuery{Stream: next.number, HasCut: true}.Append(s.engine.sendBuffer[:0]))
	}
	return now.Add(accessQueryInterval)
}

// hasPrimaryChild reports whether a child that is not also a primary parent relies on this node's feed without a failure.
func (s *Stream) hasPrimaryChild() bool {
	isDependent := func(arc child) bool {
		isParent := slices.ContainsFunc(s.routes, func(r *route) bool { return r.primary.isTo(arc.peer) })
		return arc.demand.Active && arc.tree == wire.PrimaryTree && !isParent
	}
	return slices.ContainsFunc(s.routes, func(r *route) bool { return slices.ContainsFunc(r.children, isDependent) })
}

// feedsReplacedStream reports whether a child gets a stream from this node that must yield to s.
func (s *Stream) feedsReplacedStream(now monotime.Time) bool {
	return slices.ContainsFunc(s.entry.ReplacedStreams, func(number uint32) bool {
		replaced := s.engine.streams[number]
		isFlowing := replaced != nil && now.Sub(replaced.receivedAt) < maxReplacedSilence
		return isFlowing && replaced.entry.YieldsTo != 0 && !replaced.entry.IsDeleted && replaced.hasPrimaryChild()
	})
}

// findReplacedArrival returns the latest arrival of a stream that this one replaces, other than one that has ended.
func (s *Stream) findReplacedArrival() (arrivedAt monotime.Time) {
	for _, number := range s.entry.ReplacedStreams {
		switch replaced := s.engine.streams[number]; {
		case replaced == nil || replaced.entry.IsDeleted:
		case replaced.source != nil:
			arrivedAt = max(arrivedAt, replaced.source.publishedAt)
		default:
			arrivedAt = max(arrivedAt, replaced.receivedAt)
		}
	}
	return arrivedAt
}

// wakeReplacedStreams follows a cut, and the start of an epoch at a receiving gateway.
func (s *Stream) wakeReplacedStreams(now monotime.Time) {
	for _, number := range s.entry.ReplacedStreams {
		if replaced := s.engine.streams[number]; replaced != nil {
			replaced.scheduleUpdate(now)
		}
	}
}

// precedesYield reports whether the output has had packet id before the stream yielded. A parent that lags can offer it again.
func (s *Stream) precedesYield(id wire.PacketID) bool {
	return id.Epoch == s.yieldedAt.Epoch && id.Sequence < s.yieldedAt.Sequence
}
