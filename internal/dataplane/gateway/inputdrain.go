package gateway

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// A BufferingInput passes each message on a fixed latency after it has received it. At the end of its
// stream it therefore stays open for that latency, unless another stream needs the address.

// findBufferingInput returns nil unless the source's input is a BufferingInput whose messages the stream uses.
func (s *source) findBufferingInput() BufferingInput {
	if selector := s.pipeline.selector; selector != nil && !selector.isInUse(s) && selector.merge == nil {
		return nil
	}
	input, _ := s.input.handle.(BufferingInput)
	return input
}

// getInputLatency returns zero unless the source has an open BufferingInput with a sender.
func (s *source) getInputLatency() time.Duration {
	if s.input != nil {
		if input, isBuffering := s.input.handle.(BufferingInput); isBuffering {
			return input.GetLatency()
		}
	}
	return 0
}

// computeDrainTime returns zero for an input that can close at once.
func (s *source) computeDrainTime() time.Duration {
	input := s.findBufferingInput()
	// A held gateway does not know when a deletion took effect.
	if input == nil || !s.pipeline.hasEnded || (s.env.isHeld && !s.pipeline.isBookedEnd) {
		return 0
	}
	return input.GetLatency()
}

// followsEnd reports whether the input received the message of arrival after the stream's end.
func (s *source) followsEnd(arrival monotime.Time) bool {
	return (s.pipeline.isBookedEnd || s.drainTime > 0) && arrival >= s.pipeline.endedAt.Add(s.drainTime)
}

// completeInputDrain ends the input's interval after drainTime. It returns when to check again.
func (s *source) completeInputDrain(now monotime.Time) monotime.Time {
	if !s.pipeline.hasEnded || s.input.isOver {
		return monotime.Never
	}
	isNeeded := slices.ContainsFunc(s.input.rivals, func(rival *binding[Input, *source]) bool { return rival.stream.isOnAir() && !rival.isOpen })
	if closeAt := s.pipeline.endedAt.Add(s.drainTime + plan.MaxLateness); now < closeAt && !isNeeded {
		return closeAt
	}
	s.input.isOver = true
	s.pipeline.set.schedules.reconcile()
	return now // the next interval may belong to a source that has had its step
}

// discardBuffered counts what a closing input still holds, unless that follows the end of the stream.
func (s *source) discardBuffered(input Input) {
	if buffering, isBuffering := input.(BufferingInput); isBuffering && !s.followsEnd(s.offered.lastMessageAt) {
		s.countDiscards(buffering.CountBuffered())
	}
}

func (s *source) countDiscards(discardCount uint64) {
	if discardCount > 0 {
		s.pipeline.logger.Info("input closed with buffered messages", "discard_count", discardCount)
		s.discardCount += discardCount
		s.signalLoss()
	}
}

// HasBacklog implements Ingress. The shaper runs ahead of a full link, which the policer's lower rate allows for.
func (s *source) HasBacklog() bool {
	later := s.now.Add(1) // A packet of this step has not waited yet.
	return !s.pipeline.hasEnded && (s.held.Len() > 0 || s.packer.GetHoldTime(later) > 0 || s.forwarder.GetShaperDelay(later) > 0 || s.policer.fullAt > s.now || s.isFinishPending())
}

// endSignalInterval repeats SignalStreamEnded for a receiver that skipped it or joined after it.
const endSignalInterval = 250 * time.Millisecond

// hasUnpublishedMessages reports whether an input or the merge of an ended stream still has messages for it.
func (p *inputPipeline) hasUnpublishedMessages() bool {
	for _, input := range [...]*source{p.source, p.backup} {
		if input != nil && (input.held.Len() > 0 || !input.input.isOver) {
			return true
		}
	}
	merge := p.findMergePoint()
	return merge != nil && (merge.contribution.received.Len() > 0 || (merge.merger != nil && merge.merger.HasWaitingPackets()))
}

// signalStreamEnd returns when it has work again.
func (s *source) signalStreamEnd(now monotime.Time) monotime.Time {
	if !s.pipeline.hasEnded || s.pipeline.hasUnpublishedMessages() {
		return monotime.Never
	}
	if now >= s.endSignalAt {
		s.endSender()
		s.packRecord(inputRecord{arrival: now, signal: framing.SignalStreamEnded}, nil)
		s.endSignalAt = now.Add(endSignalInterval)
	}
	return s.endSignalAt
}

// isAwaitingSkew reports whether a deleted stream's lagging input may still repeat what the merge has
// published. The managers wait for that, so that the next stream at its outputs does not send it again.
func (p *inputPipeline) isAwaitingSkew(now monotime.Time) bool {
	merge := p.findMergePoint()
	return p.hasEnded && !p.isBookedEnd && merge != nil && now.Sub(p.endedAt) < merge.getMaxSkew()
}
