package input

import (
	"net/netip"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// handOverInput moves the state of an input, other than its socket, from one booking to another. It refuses
// any other two streams, because the waiting messages may have been meant for either.
func handOverInput(earlier, later *inputBinding) bool {
	previous, next := earlier.Owner, later.Owner
	if previous == next {
		return next.keepSocket(earlier, later)
	}
	from, to := previous.pipeline, next.pipeline
	isForward := from.IsBookedBefore(&to.Period)
	if earlier.IsRemoved || (!isForward && !to.IsBookedBefore(&from.Period)) { // an extension takes it back
		return false
	}
	earlier.Adapter.pipeline = to
	next.health, previous.health, later.SampledDropCount = previous.health, next.health, earlier.SampledDropCount
	keepsSender := previous.filteredFor == later || allowsSameSender(earlier, later)
	previous.filteredFor = nil
	next.start.lacksAddress = next.start.lacksAddress && !keepsSender
	for record, message := range previous.held.All() {
		if keepsSender && (!isForward || record.arrival >= max(from.EndedAt, to.StartedAt)) {
			next.held.Add(&to.Info, record, message)
		}
	}
	previous.held.KeepIf(func(record inputRecord) bool { return isForward && record.arrival < from.EndedAt })
	if isForward && to.IsOnAir() {
		// The two bookings share one reservation around this instant, so together they must behave like one sender.
		to.predecessor, from.successor = from, to
		if previous.drainTime > 0 { // The input passes messages on after their arrival, and the earlier booking no longer gets those.
			next.offered.LastMessageAt = max(next.offered.LastMessageAt, to.StartedAt)
		}
		if latency := previous.start.latency; latency > 0 {
			next.start.inheritedUntil = from.EndedAt
			if from.EndAt.Equal(to.StartAt) { // The two convert that instant to this gateway's clock separately.
				next.start.inheritedUntil = to.StartedAt
			}
			next.policer.raiseLimitsUntil(from.EndedAt.Add(latency), previous.policer.policerLimits)
		}
		next.policer.fullAt = min(previous.policer.fullAt, previous.now.Add(next.policer.burst))
		if fromMerge, toMerge := from.findMergePoint(), to.findMergePoint(); fromMerge != nil && toMerge != nil {
			toMerge.contribution.health, toMerge.selector.stoppedAt = fromMerge.contribution.health, fromMerge.selector.stoppedAt
		}
	}
	return true
}

// filterForSuccessor precedes the last read of a booking's input. After a pause, that includes messages for the next booking.
func (s *Source) filterForSuccessor() {
	s.filteredFor = nil
	input, isAdopting := s.Input.Handle.(driver.AdoptingInput)
	if !isAdopting || !s.pipeline.IsBookedEnd {
		return
	}
	for _, rival := range s.Input.Rivals {
		isNext := s.filteredFor == nil || rival.Precedes(s.filteredFor)
		if isNext && !rival.IsOver && s.pipeline.IsBookedBefore(&rival.Stream.Period) && rival.Address.Covers(s.Input.Address) {
			s.filteredFor = rival
		}
	}
	if s.filteredFor != nil {
		input.SwitchSources(s.filteredFor.Address.Sources, s.pipeline.EndedAt)
	}
}

// passBacklogOn gives a successor that needs another socket the messages which the closing input has read for it.
func (s *Source) passBacklogOn() {
	if next := s.filteredFor; next != nil && next.NeedsEndpoint() {
		for record := range s.held.All() {
			if record.arrival >= s.pipeline.EndedAt {
				handOverInput(s.Input, next)
				return
			}
		}
	}
}

// allowsSameSender reports whether the source filter of later would have passed the messages that the input of earlier has read.
func allowsSameSender(earlier, later *inputBinding) bool {
	previous, next := earlier.Address.Sources, later.Address.Sources
	if slices.Equal(previous.Allowed, next.Allowed) && slices.Equal(previous.Blocked, next.Blocked) {
		return true
	}
	var status api.InputStatus
	earlier.Handle.FillStatus(&status)
	sender, err := netip.ParseAddrPort(status.Sender)
	return err == nil && next.Allows(sender.Addr())
}

// awaitsPredecessor reports whether the booking that has handed its input over still has messages
// ahead of the network. Once it has none, p continues its merge.
func (p *Pipeline) awaitsPredecessor(now monotime.Time) bool {
	previous := p.predecessor
	if previous == nil {
		return false
	}
	for _, input := range previous.AppendInputs(nil) {
		if input.held.Len() > 0 || previous.Forwarder.GetShaperDelay(now) > 0 {
			return true
		}
	}
	if merge := previous.findMergePoint(); merge != nil && merge.contribution.hasMessages() {
		return true
	}
	if p.predecessor = nil; p.findMergePoint() != nil && previous.findMergePoint() != nil {
		p.findMergePoint().takeWindow(previous.findMergePoint())
	}
	return false
}

// findMergePoint accepts a nil pipeline.
func (p *Pipeline) findMergePoint() *mergePoint {
	if p == nil || p.selector == nil {
		return nil
	}
	return p.selector.merge
}

// isUsedByHolder reports whether the earlier booking that has the address of this queued input now publishes its messages.
func (s *Source) isUsedByHolder() bool {
	holder := s.Input.Holder.Owner
	return holder.pipeline.selector == nil || holder.pipeline.selector.isInUse(holder)
}
