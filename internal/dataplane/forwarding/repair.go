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
	// requestedAt is the time of the latest request under the current subscriptions, or zero.
	requestedAt monotime.Time
	// purpose is that of the hole's requests. If dueAt is monotime.Never, it applies unless the child names one.
	purpose wire.RepairPurpose
	catchUpProgress
}

func (h *hole) isUnrequestedUpTo(sequence uint64) bool {
	return h.bounds.To == sequence && h.attemptCount == 0 && h.dueAt != monotime.Never && !h.isCatchUp()
}

// repairState is what a node still asks its upstreams for.
type repairState struct {
	holes []hole
	// hasUnreadable is set if a hole may stand for a payload that the node could not open.
	hasUnreadable bool
	// floor is the sequence below which every upstream has reported the packets expired.
	floor    uint64
	requests scheduler.Bucket
	// catchUpEnd is the sequence after the packets that a gateway has missed in its latest outage.
	catchUpEnd uint64
}

func (r *repairState) setRate(reservedBps int64) {
	r.requests.Rate = minRequestRate + float64(reservedBps)/bitsPerRequest
}

func (s *Stream) addHole(added hole) {
	if added.bounds.IsEmpty() {
		return
	}
	// Without its key, a node discards consecutive packets one by one.
	last := len(s.repair.holes) - 1
	if last >= 0 && added.dueAt != monotime.Never && !added.isCatchUp() && s.repair.holes[last].isUnrequestedUpTo(added.bounds.From) {
		s.repair.holes[last].bounds.To = added.bounds.To
		return
	}
	added.neededAt = added.dueAt
	added.advancedAt = added.dueAt
	s.repair.holes = append(s.repair.holes, added)
	s.scheduleUpdate(added.dueAt)
}

// computeFirstRequestTime returns when a hole that shows now is due. If the link has lost nothing, the peer
// lacks the packets too. An overloaded one reads its socket in long batches, so the requests for one batch share a datagram.
func (p *peer) computeFirstRequestTime(now monotime.Time) monotime.Time {
	dueAt := now.Add(p.session.ReorderWindow())
	if p.session.IsPeerOverloaded() && !p.session.HasLossSince(now.Add(-link.HelloInterval)) {
		return dueAt.Add(link.HelloInterval).Truncate(link.HelloInterval)
	}
	return dueAt
}

// retryHoles makes the next update ask every upstream for the open holes. It follows
// a new subscription, because the upstream that was asked first has probably failed.
func (s *Stream) retryHoles(now monotime.Time) {
	for index := range s.repair.holes {
		if open := &s.repair.holes[index]; open.dueAt != monotime.Never {
			open.dueAt, open.attemptCount, open.mayBeFilling = now, 1, false
			open.requestedAt = 0
			if s.isCatchingUpInPair() {
				open.requestedEnd = 0
			}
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
	if current.isCatchUp() {
		if firstMissing > current.bounds.From {
			current.bounds.From = firstMissing
			current.advancedAt, current.neededAt = now, now
		}
		s.requestCatchUp(now, current)
		return true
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
	if preferred == nil || isFilling || s.isRequestPending(now, current) {
		return true
	}
	for _, upstream := range s.upstreams {
		// The preferred upstream may itself be cut off, so a retry goes to all of them.
		if upstream == preferred || (current.attemptCount > 0 && upstream.isReliedOn) {
			s.sendRepairRequests(now, upstream, current.bounds, wire.RepairLoss)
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
	current.requestedAt = now
	current.dueAt = current.dueAt.Add(wait)
	return true
}

// isRequestPending reports whether a repetition would only add work to overloaded parents: their links have lost neither
// the hole's latest request nor a repair, so they lack the packets too, and send them on arrival.
func (s *Stream) isRequestPending(now monotime.Time, current *hole) bool {
	if current.requestedAt == 0 || now.Sub(current.requestedAt) >= relayCacheTime {
		return false
	}
	reliedOnCount := 0
	for _, upstream := range s.upstreams {
		if !upstream.isReliedOn {
			continue
		}
		if session := upstream.peer.session; !session.IsPeerOverloaded() || session.HasLossSince(current.requestedAt) {
			return false
		}
		reliedOnCount++
	}
	return reliedOnCount == 1 || current.attemptCount > 1 // The first request went to only one of them.
}

func (s *Stream) sendRepairRequests(now monotime.Time, upstream *upstream, bounds streamlog.Range, purpose wire.RepairPurpose) {
	bounds.To = min(bounds.To, max(upstream.next, upstream.start)) // The packets that it has not passed yet are on their way.
	for run := range s.log.Holes(s.limitRepair(now, bounds)) {
		s.repair.requests.Tokens--
		request := wire.RepairRequest{From: s.getPacketID(run.From), Count: uint32(run.To - run.From), WasUnreadable: s.repair.hasUnreadable, Purpose: purpose}
		upstream.peer.control.enqueue(now, request.Append(s.engine.sendBuffer[:0]))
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

// extendLog prepares the log to serve peer the packets from sequence on, and tells peer which are gone.
func (s *Stream) extendLog(now monotime.Time, peer *peer, sequence uint64) {
	if floor := max(s.log.Floor(), s.repair.floor); sequence < floor && s.log.Get(sequence) == nil {
		peer.control.enqueue(now, wire.Expired{Floor: s.getPacketID(floor)}.Append(s.engine.sendBuffer[:0]))
	}
	purpose := wire.RepairLoss
	if base := s.log.Base(); base < s.log.Next() && now.Sub(s.log.SeenAt(base)) > plan.MaxGap {
		purpose = wire.RepairSharedCatchUp // A failover needs nothing from before a full cache.
	}
	if older := s.log.ExtendFrom(now, sequence); !older.IsEmpty() {
		s.addHole(hole{bounds: older, dueAt: monotime.Never, purpose: purpose})
		for _, branch := range s.branches {
			branch.cursor.ExcludeBefore(older.To) // the log may have had and sent them before
		}
		s.cache.extend(now, relayCacheTime) // so that they can be repaired in turn
	}
}

// holeRequest is what a child needs of the node's holes.
type holeRequest struct {
	needed  streamlog.Range
	purpose wire.RepairPurpose
	// isPosition is set if the child has only stated its position, and so no purpose.
	isPosition bool
	// isExtension is the result of streamlog.Cursor.ExtendsCatchUp.
	isExtension bool
}

// requestDeferredHoles starts the repair of the needed packets that no child had asked for, or that would wait behind a long repair.
func (s *Stream) requestDeferredHoles(now monotime.Time, request holeRequest) {
	for index, deferred := range s.repair.holes {
		overlap := streamlog.Range{From: max(deferred.bounds.From, request.needed.From), To: min(deferred.bounds.To, request.needed.To)}
		if overlap.IsEmpty() {
			continue
		}
		started := hole{bounds: overlap, dueAt: now, purpose: request.purpose}
		if request.isPosition {
			started.purpose = deferred.purpose
		}
		if deferred.dueAt != monotime.Never && !started.needsOwnRequest(deferred, request) {
			s.repair.holes[index].neededAt = now
			if deferred.isCatchUp() || (started.isCatchUp() && s.isOutdated(now, overlap.From)) {
				s.repair.holes[index].purpose = started.purpose
			}
			continue
		}
		remainder := deferred
		remainder.bounds.From = overlap.To
		s.repair.holes[index].bounds.To = overlap.From
		if deferred.dueAt != monotime.Never && started.isCatchUp() {
			started.bounds.To = remainder.bounds.To
			started.window = deferred.window
			remainder.bounds.From = remainder.bounds.To
		}
		if deferred.dueAt != monotime.Never || !s.extendCatchUp(started) {
			s.addHole(started)
		}
		if !remainder.bounds.IsEmpty() {
			s.repair.holes = append(s.repair.holes, remainder)
		}
	}
}

// needsOwnRequest reports whether the hole, which is a part of one that is being repaired, must not wait for its turn in that.
func (h *hole) needsOwnRequest(whole hole, request holeRequest) bool {
	earlier := streamlog.Range{From: whole.bounds.From, To: h.bounds.From}
	if h.isCatchUp() {
		return whole.isCatchUp() && !earlier.IsEmpty() && !request.isExtension && !request.isPosition
	}
	return whole.isCatchUp() || h.bounds.CanOvertake(earlier)
}

func (s *Stream) receiveRepairRequest(now monotime.Time, peer *peer, request wire.RepairRequest) {
	branch, from := s.findBranch(peer), request.From.Sequence
	if branch == nil || request.From.Epoch != s.epoch || from > maxSequence || !peer.test.admitRepair(now, request) {
		return
	}
	needed := streamlog.Range{From: from, To: from + uint64(request.Count)}
	if request.WasUnreadable {
		branch.sentKeys = sentKeys{}
		s.replaceAlteredPackets(now, needed)
	}
	if request.Purpose == wire.RepairLoss {
		branch.childNext = min(branch.childNext, from) // Otherwise this node could tell its parents to skip those packets.
		s.extendLog(now, peer, from)
		s.requestDeferredHoles(now, holeRequest{needed: needed})
		branch.cursor.Repair(&s.log, needed, now.Add(-peer.session.RoundTrip()))
	} else {
		branch.receiveCatchUpRequest(now, needed, request.Purpose)
	}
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
