package gateway

import (
	"net/netip"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// handOverInput moves the state of an input, other than its socket, from one booking to another. It refuses
// any other two streams, because the waiting messages may have been meant for either.
func handOverInput(earlier, later *binding[Input, *source]) bool {
	previous, next := earlier.owner, later.owner
	if previous == next {
		return next.keepSocket(earlier, later)
	}
	from, to := previous.pipeline, next.pipeline
	isForward := from.isBookedBefore(&to.period)
	if earlier.isRemoved || (!isForward && !to.isBookedBefore(&from.period)) { // an extension takes it back
		return false
	}
	earlier.poller.pipeline = to
	next.health, previous.health, later.sampledDropCount = previous.health, next.health, earlier.sampledDropCount
	keepsSender := allowsSameSender(earlier, later)
	next.start.lacksAddress = next.start.lacksAddress && !keepsSender
	for record, message := range previous.held.All() {
		if keepsSender && (!isForward || record.arrival >= max(from.endedAt, to.startedAt)) {
			next.held.add(&to.info, record, message)
		}
	}
	previous.held.keepIf(func(record inputRecord) bool { return isForward && record.arrival < from.endedAt })
	if isForward && to.isOnAir() {
		// The two bookings share one reservation around this instant, so together they must behave like one sender.
		to.predecessor, from.successor = from, to
		if previous.drainTime > 0 { // The input passes messages on after their arrival, and the earlier booking no longer gets those.
			next.offered.lastMessageAt = max(next.offered.lastMessageAt, to.startedAt)
		}
		if latency := previous.start.latency; latency > 0 {
			next.start.inheritedUntil = from.endedAt
			if from.endAt.Equal(to.startAt) { // The two convert that instant to this gateway's clock separately.
				next.start.inheritedUntil = to.startedAt
			}
			next.policer.raiseLimitsUntil(from.endedAt.Add(latency), previous.policer.policerLimits)
		}
		next.policer.fullAt = min(previous.policer.fullAt, previous.now.Add(next.policer.burst))
		if fromMerge, toMerge := from.findMergePoint(), to.findMergePoint(); fromMerge != nil && toMerge != nil {
			toMerge.contribution.health, toMerge.selector.stoppedAt = fromMerge.contribution.health, fromMerge.selector.stoppedAt
		}
	}
	return true
}

// allowsSameSender reports whether the source filter of later would have passed the messages that the input of earlier has read.
func allowsSameSender(earlier, later *binding[Input, *source]) bool {
	previous, next := earlier.address.Sources, later.address.Sources
	if slices.Equal(previous.Allowed, next.Allowed) && slices.Equal(previous.Blocked, next.Blocked) {
		return true
	}
	var status api.InputStatus
	earlier.handle.FillStatus(&status)
	sender, err := netip.ParseAddrPort(status.Sender)
	return err == nil && next.Allows(sender.Addr())
}

// awaitsPredecessor reports whether the booking that has handed its input over still has messages
// ahead of the network. Once it has none, p continues its merge.
func (p *inputPipeline) awaitsPredecessor(now monotime.Time) bool {
	previous := p.predecessor
	if previous == nil {
		return false
	}
	for _, input := range previous.appendInputs(nil) {
		if input.held.Len() > 0 || previous.forwarder.GetShaperDelay(now) > 0 {
			return true
		}
	}
	if merge := previous.findMergePoint(); merge != nil && merge.contribution.received.Len() > 0 {
		return true
	}
	if p.predecessor = nil; p.findMergePoint() != nil && previous.findMergePoint() != nil {
		p.findMergePoint().takeWindow(previous.findMergePoint())
	}
	return false
}

// findMergePoint accepts a nil pipeline.
func (p *inputPipeline) findMergePoint() *mergePoint {
	if p == nil || p.selector == nil {
		return nil
	}
	return p.selector.merge
}

// isUsedByHolder reports whether the earlier booking that has the address of this queued input now publishes its messages.
func (s *source) isUsedByHolder() bool {
	holder := s.input.holder.owner
	return holder.pipeline.selector == nil || holder.pipeline.selector.isInUse(holder)
}
