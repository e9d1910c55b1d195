package forwarding

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/streamlog"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	// A hole of at most smallHoleSize packets whose first repair was lost is
	// requested fastRetryCount times without waiting a round trip for each.
	smallHoleSize  = 4
	fastRetryCount = 8
	// slowRetryMargin spaces the requests for a hole that no upstream answers.
	slowRetryMargin = 40 * time.Millisecond

	// A stream may send one repair request for each bitsPerRequest of its reserved
	// rate, plus minRequestRate a second, so it cannot fill a link's control share (I8).
	bitsPerRequest = 24_000
	minRequestRate = 100
	requestBurst   = 128
)

// hole is a range of the log that had packets missing when it was last checked.
type hole struct {
	// bounds starts at the first packet that was missing at that check.
	bounds       streamlog.Range
	attemptCount int
	// mayBeFilling is set if a repair was under way at that check.
	mayBeFilling bool
	// dueAt is monotime.Never for a hole that is repaired only if a child asks.
	dueAt monotime.Time
	// neededAt is when the hole first became due, last got a repair, or was last requested by a child.
	neededAt monotime.Time
}

func (h *hole) isUnrequestedUpTo(sequence uint64) bool {
	return h.bounds.To == sequence && h.attemptCount == 0 && h.dueAt != monotime.Never
}

// repairState is what a node still asks its upstreams for.
type repairState struct {
	holes []hole
	// hasUnreadable is set if a hole may stand for a payload that the node could not open.
	hasUnreadable bool
	// floor is the sequence below which every upstream has reported the packets expired.
	floor    uint64
	requests scheduler.Bucket
	catchUp  catchUp
}

func (r *repairState) setRate(reservedBps int64) {
	r.requests.Rate = minRequestRate + float64(reservedBps)/bitsPerRequest
}

func (s *Stream) addHole(bounds streamlog.Range, dueAt monotime.Time) {
	if bounds.IsEmpty() {
		return
	}
	// Without its key, a node discards consecutive packets one by one.
	if last := len(s.repair.holes) - 1; last >= 0 && dueAt != monotime.Never && s.repair.holes[last].isUnrequestedUpTo(bounds.From) {
		s.repair.holes[last].bounds.To = bounds.To
		return
	}
	s.repair.holes = append(s.repair.holes, hole{bounds: bounds, dueAt: dueAt, neededAt: dueAt})
	s.scheduleUpdate(dueAt)
}

// retryHoles makes the next update ask every upstream for the open holes. It follows
// a new subscription, because the upstream that was asked first has probably failed.
func (s *Stream) retryHoles(now monotime.Time) {
	for index := range s.repair.holes {
		if open := &s.repair.holes[index]; open.dueAt != monotime.Never {
			open.dueAt, open.attemptCount, open.mayBeFilling = now, 1, false
		}
	}
}

// requestRepairs asks for the holes that are due, and returns when the next one is.
func (s *Stream) requestRepairs(now monotime.Time) monotime.Time {
	deadline := monotime.Never
	s.repair.requests.Refill(now, requestBurst)
	open := s.repair.holes[:0]
	for _, current := range s.repair.holes {
		if current.bounds.To > max(current.bounds.From, s.log.Base()) && (now < current.dueAt || s.requestHole(now, &current)) {
			open = append(open, current)
			deadline = min(deadline, current.dueAt)
		}
	}
	s.repair.holes, s.repair.hasUnreadable = open, s.repair.hasUnreadable && len(open) > 0
	return deadline
}

// requestHole asks for the packets that a hole still lacks, and reports whether there may be any.
func (s *Stream) requestHole(now monotime.Time, current *hole) bool {
	current.bounds.From = max(current.bounds.From, s.repair.floor)
	if s.repair.requests.Tokens <= 0 {
		current.dueAt = now.Add(plan.RetryMargin)
		return true
	}
	firstMissing, missingCount := current.bounds.To, uint64(0)
	for run := range s.log.Holes(current.bounds) {
		firstMissing, missingCount = min(firstMissing, run.From), missingCount+run.To-run.From
	}
	if missingCount == 0 {
		return false
	}
	// Asking again while the first repairs arrive would duplicate those in flight. A parent that returns
	// ahead of the detour leaves a long hole, and would lag if it had to fill that itself.
	isFilling := (current.mayBeFilling && firstMissing > current.bounds.From) || (missingCount > smallHoleSize && s.isDetourFilling(now, current.bounds))
	current.bounds.From, current.mayBeFilling, current.dueAt = firstMissing, true, now.Add(plan.RetryMargin)
	if isFilling {
		current.neededAt = now // A child does not ask again while it gets repairs.
	}
	preferred := s.findRepairUpstream(current.bounds.From)
	// A relay leaves a hole to its children if they are absent or past it, if the detour that needed it has ended, or if no upstream fills it. They
	// usually have the packets from another path, and a late repair would delay the live stream on every link that it crosses.
	isStale := current.attemptCount > fastRetryCount && now.Sub(current.neededAt) > relayCacheTime
	if s.output == nil && (isStale || len(s.branches) == 0 || s.findChildrenPosition() >= current.bounds.To || (preferred == nil && s.hasOnlyStandbyFeeds())) {
		current.dueAt = monotime.Never
		return true
	}
	if preferred == nil || isFilling {
		return true
	}
	for _, upstream := range s.upstreams {
		// The preferred upstream may itself be cut off, so a retry goes to all of them.
		if upstream == preferred || (current.attemptCount > 0 && upstream.isReliedOn) {
			// The packets that it has not passed yet are on their way.
			s.sendRepairRequests(now, upstream.peer, streamlog.Range{From: current.bounds.From, To: min(current.bounds.To, max(upstream.next, upstream.start))})
		}
	}
	wait := preferred.peer.session.RoundTrip()
	switch {
	case current.attemptCount > fastRetryCount:
		wait += slowRetryMargin
	case current.attemptCount > 0 && missingCount <= smallHoleSize:
		wait /= fastRetryCount
	case missingCount <= smallHoleSize && preferred.peer.health != link.Degraded:
		// On a long link, few attempts would fit the repair time. The duplicates cost little, because more loss degrades it.
		wait = min(wait, plan.RepairTime/fastRetryCount)
	}
	current.attemptCount++
	current.dueAt = current.dueAt.Add(wait)
	return true
}

func (s *Stream) sendRepairRequests(now monotime.Time, peer *peer, bounds streamlog.Range) {
	for run := range s.log.Holes(bounds) {
		s.repair.requests.Tokens--
		request := wire.RepairRequest{From: s.getPacketID(run.From), Count: uint32(run.To - run.From), WasUnreadable: s.repair.hasUnreadable, Purpose: s.getRepairPurpose(now, run)}
		peer.control.enqueue(now, request.Append(s.engine.sendBuffer[:0]))
	}
}

// findRepairUpstream prefers an upstream that has passed sequence, then one with
// a healthy link, then the one that delivered last.
func (s *Stream) findRepairUpstream(sequence uint64) *upstream {
	var best *upstream
	bestScore := -1
	for _, upstream := range s.upstreams {
		if !upstream.isReliedOn {
			continue
		}
		score := 0
		if upstream.next > sequence {
			score += 2
		}
		if upstream.peer.health >= link.WaitingToRestore {
			score++
		}
		if score > bestScore || (score == bestScore && upstream.receivedAt > best.receivedAt) {
			best, bestScore = upstream, score
		}
	}
	return best
}

// fetchRange prepares the log to serve peer the needed packets. It asks further up
// for those that are not yet requested, and tells peer which are gone.
func (s *Stream) fetchRange(now monotime.Time, peer *peer, needed streamlog.Range) {
	if floor := max(s.log.Floor(), s.repair.floor); needed.From < floor && s.log.Get(needed.From) == nil {
		peer.control.enqueue(now, wire.Expired{Floor: s.getPacketID(floor)}.Append(s.engine.sendBuffer[:0]))
	}
	if older := s.log.ExtendFrom(now, needed.From); !older.IsEmpty() {
		s.addHole(older, monotime.Never)
		for _, branch := range s.branches {
			branch.cursor.ExcludeBefore(older.To) // the log may have had and sent them before
		}
		s.cache.extend(now, relayCacheTime) // so that they can be repaired in turn
	}
	s.requestDeferredHoles(now, needed)
}

// requestDeferredHoles starts the repair of the needed packets that no child had asked for, or that would wait behind a long repair.
func (s *Stream) requestDeferredHoles(now monotime.Time, needed streamlog.Range) {
	for index, deferred := range s.repair.holes {
		overlap := streamlog.Range{From: max(deferred.bounds.From, needed.From), To: min(deferred.bounds.To, needed.To)}
		switch {
		case overlap.IsEmpty():
		case deferred.dueAt != monotime.Never && !overlap.CanOvertake(streamlog.Range{From: deferred.bounds.From, To: overlap.From}):
			s.repair.holes[index].neededAt = now
		default:
			s.repair.holes[index].bounds.To = overlap.From
			s.addHole(overlap, now)
			s.addHole(streamlog.Range{From: overlap.To, To: deferred.bounds.To}, deferred.dueAt)
		}
	}
}

func (s *Stream) receiveRepairRequest(now monotime.Time, peer *peer, request wire.RepairRequest) {
	branch, from := s.findBranch(peer), request.From.Sequence
	if branch == nil || request.From.Epoch != s.epoch || from > maxSequence || !peer.test.admitRepair(now, request) {
		return
	}
	needed := streamlog.Range{From: from, To: from + uint64(request.Count)}
	branch.childNext = min(branch.childNext, from) // Otherwise this node could tell its parents to skip those packets.
	s.trackCatchUp(branch, request)
	s.fetchRange(now, peer, needed)
	if request.WasUnreadable {
		branch.sentKeys = sentKeys{}
		s.replaceAlteredPackets(now, needed)
	}
	branch.cursor.Repair(&s.log, needed, now.Add(-peer.session.RoundTrip()))
	branch.activate(now)
}

// receiveExpired gives up the packets that none of the subscribed parents has any more.
func (s *Stream) receiveExpired(now monotime.Time, peer *peer, expired wire.Expired) {
	sender, floor := s.findUpstream(peer), expired.Floor.Sequence
	if sender == nil || expired.Floor.Epoch != s.epoch {
		return
	}
	sender.floor = max(sender.floor, floor)
	for _, upstream := range s.upstreams {
		if upstream.isReliedOn {
			floor = min(floor, upstream.floor)
		}
	}
	if floor > s.repair.floor {
		s.repair.floor = floor
		s.scheduleUpdate(now)
	}
}
