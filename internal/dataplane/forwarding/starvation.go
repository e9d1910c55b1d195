package forwarding

import (
	"cmp"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/restoration"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/streamlog"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/grant"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// A stream is starved while its parents deliver nothing, although the source has announced no pause. Neither a packet
// nor a stream's timer finds that: one check covers all streams, in a Step that runs anyway. See docs/internals/restoration.md.

// restorationState is the part of a Stream that restoration uses.
type restorationState struct {
	starvation starvation
	pause      pauseState
	// graft is nil unless the node has a parent outside the plan.
	graft *graft
	// parentTerms came with the latest graft. The node's table may be older.
	parentTerms wire.Terms
	// grant is from the table, or from a child if isGranted is set, because the table lacks the stream.
	grant     grant.Grant
	isGranted bool
	// graftMarkerSerial is the newest marker that the node has passed to its grafts, and crossedMarkerSerial the newest from one.
	graftMarkerSerial, crossedMarkerSerial uint64
}

// starvation is what a node knows of a stream's silence.
type starvation struct {
	// isWatched is set while an output or a child relies on the node.
	isWatched bool
	// expectedAt is when isWatched last changed.
	expectedAt monotime.Time
	// monitor is nil unless the stream is starved, and since is then the result of getSilenceStart.
	monitor *restoration.Monitor
	since   monotime.Time
	// hasSearched is set once the node has asked its neighbours in this starvation.
	hasSearched bool
	// probe is the packet that limitRepair last allowed in this starvation, at probedAt.
	probe    streamlog.Range
	probedAt monotime.Time
}

func (e *Engine) scheduleSilenceCheck(at monotime.Time) { e.silenceCheckAt = min(e.silenceCheckAt, at) }

// checkSilences schedules the update of each stream that has become starved. A node that was late blames no parent (I14).
func (e *Engine) checkSilences(now monotime.Time, pause time.Duration) {
	isOverloaded := e.load.isOverloaded()
	if pause >= plan.MaxLateness || (isOverloaded && !slices.ContainsFunc(e.peers, (*peer).isDown)) {
		e.silenceCheckAt = now.Add(restoration.NoticeTime)
	}
	if now < e.silenceCheckAt {
		return
	}
	e.silenceCheckAt = monotime.Never
	var starved []*Stream
	for _, stream := range e.timers {
		if !stream.starvation.isWatched || stream.starvation.monitor != nil {
			continue
		}
		if isOverloaded && !stream.hasLostFeeds(now) {
			e.scheduleSilenceCheck(now.Add(restoration.NoticeTime))
			continue
		}
		since := stream.getSilenceStart()
		timeoutAt := since.Add(stream.getSilenceTimeout())
		if now < timeoutAt {
			e.scheduleSilenceCheck(max(timeoutAt, now.Add(link.HelloInterval)))
			continue
		}
		stream.starvation.since = since
		stream.starvation.monitor = &restoration.Monitor{Since: timeoutAt.Add(-restoration.NoticeTime)}
		starved = append(starved, stream)
	}
	for _, stream := range starved {
		stream.scheduleUpdate(now)
	}
}

func (p *peer) isDown() bool { return p.session != nil && p.health == link.Down }

// hasLostFeeds reports whether the link to a parent is down, and each other parent that the node relies on has given up. That is
// no effect of an overload, and the stream's return only restores the load that the node had, as a detour does.
func (s *Stream) hasLostFeeds(now monotime.Time) bool {
	mayDeliver := func(u *upstream) bool {
		hasGivenUp := u.noticeAt > u.advancedAt && !u.notice.IsLate && now >= u.notice.HoldEnd
		return u.isReliedOn && !u.peer.isDown() && !hasGivenUp
	}
	return slices.ContainsFunc(s.upstreams, func(u *upstream) bool { return u.peer.isDown() }) && !slices.ContainsFunc(s.upstreams, mayDeliver)
}

// getSilenceStart ignores a standby feed, which may yield at any time and is not repaired.
func (s *Stream) getSilenceStart() monotime.Time {
	since := max(s.pause.confirmedAt, s.starvation.expectedAt, s.getPauseEnd())
	for _, upstream := range s.upstreams {
		since = max(since, min(upstream.advancedAt, upstream.getRelianceEnd()))
	}
	return since
}

// getPosition returns the first packet that the node lacks, or that only a standby feed has brought.
func (s *Stream) getPosition() wire.PacketID {
	var reliedNext uint64
	for _, upstream := range s.upstreams {
		if upstream.isReliedOn {
			reliedNext = max(reliedNext, upstream.next)
		}
	}
	first := s.findFirstNeeded()
	return s.getPacketID(min(first, cmp.Or(reliedNext, first)))
}

func (s *Stream) endStarvation(now monotime.Time) {
	s.starvation.monitor = nil
	s.starvation.hasSearched = false
	if s.starvation.probedAt != 0 {
		s.starvation.probedAt = 0
		s.retryHoles(now)
	}
	for _, branch := range s.branches {
		branch.sentNotice = restoration.Notice{}
	}
	s.engine.scheduleSilenceCheck(now.Add(restoration.NoticeTime))
}

// updateStarvation follows the update of the routes, and returns when to run again.
func (s *Stream) updateStarvation(now monotime.Time) monotime.Time {
	state := &s.starvation
	isReliedOn := s.output != nil || s.entry.Selection != nil || slices.ContainsFunc(s.branches, (*branch).isReliedOn)
	if isWatched := isReliedOn && s.source == nil && !s.hasYielded && s.supportsRestoration(); isWatched != state.isWatched {
		state.isWatched = isWatched
		state.expectedAt = now
		s.endStarvation(now)
	}
	if state.monitor != nil && s.getSilenceStart() > state.since {
		s.endStarvation(now)
	}
	if state.monitor == nil {
		return monotime.Never
	}
	for _, upstream := range s.upstreams {
		upstream.awaitsPacket = true
	}
	actions := state.monitor.Step(now, s.describeSituation(now))
	s.sendNotices(now, actions.Notice)
	if actions.QueryNumber > 0 {
		s.ask(now, actions.QueryNumber)
	}
	return actions.Deadline
}

// ask leaves the first query to the detour, which has reserved capacity.
func (s *Stream) ask(now monotime.Time, queryNumber int) {
	if slices.ContainsFunc(s.routes, func(r *route) bool { return r.hasDetourFailed(now) }) {
		s.engine.failedFeedAt = now
	}
	hasProbed := s.probeDetours(now)
	if (queryNumber > 1 || !hasProbed) && s.needsOwnFeed() && !s.graft.isPending(now) {
		s.startSearch(now)
	}
}

// limitRepair returns the part of missing to request. A node that has long had no packet asks for one at the pace of its queries. If it
// is the one that loses them, or is behind that one, its whole backlog would cross shared links again and again, and delay other receivers.
func (s *Stream) limitRepair(now monotime.Time, missing streamlog.Range) streamlog.Range {
	state := &s.starvation
	if state.monitor == nil || now.Sub(state.monitor.Since) < plan.MaxGap || missing.IsEmpty() {
		return missing
	}
	if now.Sub(state.probedAt) >= state.monitor.GetQueryInterval(now) {
		state.probe = streamlog.Range{From: missing.From, To: missing.From + 1}
		state.probedAt = now
	}
	if now != state.probedAt || missing.From != state.probe.From {
		return streamlog.Range{}
	}
	return state.probe
}

func (b *branch) isReliedOn() bool { return b.flow.Class() != scheduler.Standby }

func (s *Stream) describeSituation(now monotime.Time) restoration.Situation {
	mayBeLate := !s.hasLostFeeds(now)
	situation := restoration.Situation{
		IsLate:    mayBeLate && s.engine.load.isOverloaded(),
		IsPassive: !slices.ContainsFunc(s.routes, (*route).hasDependents),
	}
	for _, upstream := range s.upstreams {
		peer := upstream.peer
		if !upstream.isReliedOn || peer.health == link.Down {
			continue
		}
		feed := restoration.Feed{
			IsPrimary:   slices.ContainsFunc(s.routes, func(r *route) bool { return r.primary.upstream == upstream }),
			IsSuspected: peer.health == link.Suspected,
		}
		if upstream.advancedAt < upstream.reliedAt {
			feed.StartedAt = upstream.reliedAt
		}
		if upstream.noticeAt > max(upstream.advancedAt, upstream.reliedAt, s.starvation.since) {
			feed.Notice = upstream.notice
		}
		situation.Feeds = append(situation.Feeds, feed)
		situation.IsLate = situation.IsLate || (mayBeLate && !feed.IsSuspected && peer.isOverloaded)
	}
	return situation
}

func (s *Stream) sendNotices(now monotime.Time, notice restoration.Notice) {
	starved := wire.Starved{Stream: s.number, HoldOff: max(notice.HoldEnd, now).Sub(now), IsLate: notice.IsLate}
	for _, branch := range s.branches {
		if branch.isReliedOn() && notice.Replaces(now, branch.sentNotice) {
			branch.sentNotice = notice
			branch.peer.control.enqueue(now, starved.Append(s.engine.sendBuffer[:0]))
		}
	}
}

func (s *Stream) receiveStarved(now monotime.Time, peer *peer, starved wire.Starved) {
	upstream := s.findUpstream(peer)
	if upstream == nil {
		return
	}
	upstream.notice = restoration.Notice{IsSet: true, HoldEnd: now.Add(starved.HoldOff), IsLate: starved.IsLate}
	upstream.noticeAt = now
	if s.starvation.monitor != nil {
		s.scheduleUpdate(now)
	}
}
