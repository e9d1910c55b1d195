package gateway

import "github.com/palomar-broadcast/treecast/internal/monotime"

// handOverInput moves the state of an input, other than its socket, from one booking to another. It refuses
// any other two streams, because the waiting messages may have been meant for either.
func handOverInput(from, to *binding[Input]) bool {
	isForward := from.stream.isBookedBefore(&to.stream.period)
	if from.isRemoved || (!isForward && !to.stream.isBookedBefore(&from.stream.period)) { // an extension takes it back
		return false
	}
	previous, next := from.stream.findSource(from), to.stream.findSource(to)
	next.health, previous.health, to.sampledDropCount = previous.health, next.health, from.sampledDropCount
	for record, message := range previous.held.All() {
		if !isForward || record.arrival >= max(from.stream.endedAt, to.stream.startedAt) {
			next.held.add(&to.stream.info, record, message)
		}
	}
	previous.held.keepIf(func(record inputRecord) bool { return isForward && record.arrival < from.stream.endedAt })
	if isForward && to.stream.isOnAir() {
		// The two bookings share one reservation around this instant, so together they must behave like one sender.
		to.stream.predecessor, from.stream.successor = from.stream, to.stream
		next.policer.fullAt = min(previous.policer.fullAt, previous.now.Add(next.policer.burst))
		if earlier, later := from.stream.findMergePoint(), to.stream.findMergePoint(); earlier != nil && later != nil {
			later.contribution.health, later.selector.stoppedAt = earlier.contribution.health, earlier.selector.stoppedAt
		}
	}
	return true
}

func (s *stream) findSource(input *binding[Input]) *source {
	if s.source != nil && s.source.input == input {
		return s.source
	}
	return s.backup
}

// awaitsPredecessor reports whether the booking that has handed its input over still has messages
// ahead of the network. Once it has none, s continues its merge.
func (s *stream) awaitsPredecessor(now monotime.Time) bool {
	previous := s.predecessor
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
	if s.predecessor = nil; s.findMergePoint() != nil && previous.findMergePoint() != nil {
		s.findMergePoint().takeWindow(previous.findMergePoint())
	}
	return false
}

// findMergePoint accepts a nil stream.
func (s *stream) findMergePoint() *mergePoint {
	if s == nil || s.selector == nil {
		return nil
	}
	return s.selector.merge
}

// isUsedByHolder reports whether the earlier booking that has the address of this queued input now publishes its messages.
func (s *source) isUsedByHolder() bool {
	holder := s.input.holder
	return holder.stream.selector == nil || holder.stream.selector.isInUse(holder.stream.findSource(holder))
}
