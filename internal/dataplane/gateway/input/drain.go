package input

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// A BufferingInput passes each message on a fixed latency after it has received it. At the end of its
// stream it therefore stays open for that latency, unless another stream needs the address.

// findBufferingInput returns nil unless the source's input is a BufferingInput whose messages the stream uses.
func (s *Source) findBufferingInput() driver.BufferingInput {
	if selector := s.pipeline.selector; selector != nil && !selector.isInUse(s) && selector.merge == nil {
		return nil
	}
	input, _ := s.Input.Handle.(driver.BufferingInput)
	return input
}

// getInputLatency returns zero unless the source has an open BufferingInput with a sender.
func (s *Source) getInputLatency() time.Duration {
	if s.Input != nil {
		if input, isBuffering := s.Input.Handle.(driver.BufferingInput); isBuffering {
			return input.GetLatency()
		}
	}
	return 0
}

// computeDrainTime returns zero for an input that can close at once.
func (s *Source) computeDrainTime() time.Duration {
	input := s.findBufferingInput()
	// A held gateway does not know when a deletion took effect.
	if input == nil || !s.pipeline.HasEnded || (s.env.IsHeld && !s.pipeline.IsBookedEnd) {
		return 0
	}
	return input.GetLatency()
}

// followsEnd reports whether the input received the message of arrival after the stream's end.
func (s *Source) followsEnd(arrival monotime.Time) bool {
	return (s.pipeline.IsBookedEnd || s.drainTime > 0) && arrival >= s.pipeline.EndedAt.Add(s.drainTime)
}

// completeInputDrain ends the input's interval after drainTime. It returns when to check again.
func (s *Source) completeInputDrain(now monotime.Time) monotime.Time {
	if !s.pipeline.HasEnded || s.Input.IsOver {
		return monotime.Never
	}
	isNeeded := slices.ContainsFunc(s.Input.Rivals, func(rival *inputBinding) bool { return rival.Stream.IsOnAir() && !rival.IsOpen })
	if closeAt := s.pipeline.EndedAt.Add(s.drainTime + plan.MaxLateness); now < closeAt && !isNeeded {
		return closeAt
	}
	s.Input.IsOver = true
	s.pipeline.set.schedules.Reconcile()
	return now // the next interval may belong to a source that has had its step
}

// discardBuffered counts what a closing input still holds, unless that follows the end of the stream.
func (s *Source) discardBuffered(input driver.Input) {
	if buffering, isBuffering := input.(driver.BufferingInput); isBuffering && !s.followsEnd(s.offered.LastMessageAt) {
		s.countDiscards(buffering.CountBuffered())
	}
}

func (s *Source) countDiscards(discardCount uint64) {
	if discardCount > 0 {
		s.pipeline.Logger.Info("input closed with buffered messages", "discard_count", discardCount)
		s.discardCount += discardCount
		s.signalLoss()
	}
}

// HasBacklog implements Ingress. The shaper runs ahead of a full link, which the policer's lower rate allows for.
func (s *Source) HasBacklog() bool {
	later := s.now.Add(1) // A packet of this step has not waited yet.
	return !s.pipeline.HasEnded && (s.held.Len() > 0 || s.packer.GetHoldTime(later) > 0 || s.forwarder.GetShaperDelay(later) > 0 || s.policer.fullAt > s.now || s.isFinishPending())
}

// endSignalInterval repeats SignalStreamEnded for a receiver that skipped it or joined after it.
const endSignalInterval = 250 * time.Millisecond

// hasUnpublishedMessages reports whether an input or the merge of an ended stream still has messages for it.
func (p *Pipeline) hasUnpublishedMessages() bool {
	for _, input := range [...]*Source{p.source, p.backup} {
		if input != nil && (input.held.Len() > 0 || !input.Input.IsOver) {
			return true
		}
	}
	merge := p.findMergePoint()
	return merge != nil && (merge.contribution.hasMessages() || (merge.merger != nil && merge.merger.HasWaitingPackets()))
}

// signalStreamEnd returns when it has work again.
func (s *Source) signalStreamEnd(now monotime.Time) monotime.Time {
	if !s.pipeline.HasEnded || s.pipeline.hasUnpublishedMessages() {
		return monotime.Never
	}
	if now >= s.endSignalAt {
		s.endSender()
		s.packRecord(inputRecord{arrival: now, signal: framing.SignalStreamEnded}, nil)
		if merge := s.pipeline.findMergePoint(); merge != nil {
			merge.contribution.sendEnd(now)
		}
		s.endSignalAt = now.Add(endSignalInterval)
	}
	return s.endSignalAt
}

func (s *Source) hasSignaledDeletion() bool {
	return s.pipeline.HasEnded && !s.pipeline.IsBookedEnd && s.endSignalAt != 0
}

// IsAwaitingSkew reports whether a deleted stream's lagging input may still repeat what the merge has
// published. The managers wait for that, so that the next stream at its outputs does not send it again.
func (p *Pipeline) IsAwaitingSkew(now monotime.Time) bool {
	merge := p.findMergePoint()
	return p.HasEnded && !p.IsBookedEnd && merge != nil && now.Sub(p.EndedAt) < merge.getMaxSkew()
}
