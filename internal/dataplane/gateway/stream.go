package gateway

import (
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

// stream joins the two pipelines of one stream. It has one or both inputs, a receiver, or neither.
type stream struct {
	streamState
	inputs   inputPipeline
	receiver *receiver
}

func (s *stream) configure(now monotime.Time, entry *nodeapi.Stream, receivers *receiverSet) {
	hadEnded := s.hasEnded
	s.updatePeriod(now, s.env.clock, entry)
	s.inputs.readBacklogs(now, hadEnded)
	s.info = StreamInfo{
		Number: entry.Number, ID: entry.ID, RateBps: entry.RateBps, Burst: entry.Burst,
		peakRateBps: max(s.info.peakRateBps, entry.RateBps), peakBurst: max(s.info.peakBurst, entry.Burst),
	}
	s.inputs.marks.configure(now, s.env.clock, entry.LatestStart, s.inputs.getMaxInputLatency())
	if (entry.Input == nil) != (s.inputs.source == nil) {
		s.remove(now)
	} else if entry.Output == nil && s.receiver != nil {
		s.receiver.recorder.Stop(now)
		s.closeReceiver()
	}
	if s.inputs.configure(now, entry); entry.Output == nil {
		return
	}
	if s.receiver == nil {
		s.receiver = newReceiver(&s.streamState, receivers)
		s.receiver.recorder.createdAt = now
		s.inputs.loopback = s.receiver.receiveOwnPacket
		if s.inputs.source != nil && s.inputs.publishedCount > 0 { // the engine reports a join only to the other sites
			s.receiver.position = streampos.New(uint32(s.forwarder.GetEpoch()), s.inputs.publishedCount)
		}
	}
	s.info.Mode, s.info.Position = entry.Output.Mode, &s.receiver.position
	s.receiver.configure(now, entry.Output, entry.Partner)
	s.receiver.recorder.Configure(now, s.env.options.History, entry, s.receiver.playout.Len() > 0)
	if entry.Input != nil && s.isOnAir() && s.env.isInFirstTable(entry) { // the engine reports a restart only to the other sites
		s.receiver.notifyOutputs(now, EventSourceRestart)
	}
}

func (s *stream) findLease() *streamLease {
	switch {
	case s.inputs.selector != nil:
		return s.inputs.selector.lease
	case s.receiver != nil && s.receiver.site != nil:
		return s.receiver.site.lease
	}
	return nil
}

func (s *stream) isDraining(now monotime.Time) bool {
	return (s.receiver != nil && s.receiver.isDraining()) || s.inputs.isAwaitingSkew(now)
}

// remove stops the stream at once. It has no status afterwards, so only the log can count what it discards.
func (s *stream) remove(now monotime.Time) {
	var discardCount int
	for _, input := range s.inputs.appendInputs(nil) {
		input.readBacklog(now)
		discardCount += input.held.discard(0)
	}
	if s.receiver != nil {
		discardCount = s.receiver.playout.Len()
	}
	if discardCount > 0 {
		s.logger.Info("stream was removed with undelivered messages", "discard_count", discardCount)
	}
	s.stopRecorders(now)
	s.close()
}

func (s *stream) stopRecorders(now monotime.Time) {
	for _, input := range s.inputs.appendInputs(nil) {
		input.recorder.Stop(now)
	}
	if s.receiver != nil {
		s.receiver.recorder.Stop(now)
	}
}

func (s *stream) close() {
	s.inputs.close()
	s.closeReceiver()
}

func (s *stream) closeReceiver() {
	if s.receiver != nil {
		s.receiver.close()
	}
	s.receiver, s.inputs.loopback = nil, nil
}
