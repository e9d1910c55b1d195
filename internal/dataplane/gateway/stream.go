package gateway

import (
	"log/slog"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// stream is the gateway's state for one stream. It has one or both inputs, a receiver, or neither.
type stream struct {
	info           StreamInfo
	gateway        *Gateway
	logger         *slog.Logger
	forwarder      *forwarding.Stream
	source, backup *source
	selector       *selector
	receiver       *receiver
	period
	marks markWriter
	// predecessor is the booking that has handed its input to this one, while awaitsPredecessor holds. successor is the reverse.
	predecessor, successor *stream
}

func (s *stream) appendInputs(inputs []*source) []*source {
	for _, input := range [...]*source{s.source, s.backup} {
		if input != nil {
			inputs = append(inputs, input)
		}
	}
	return inputs
}

func (s *stream) configure(now monotime.Time, entry *nodeapi.Stream) {
	for _, input := range s.appendInputs(nil) {
		input.readBacklog(now) // what has already arrived is policed under the old settings
	}
	s.info = StreamInfo{
		Number: entry.Number, ID: entry.ID, RateBps: entry.RateBps, Burst: entry.Burst,
		peakRateBps: max(s.info.peakRateBps, entry.RateBps), peakBurst: max(s.info.peakBurst, entry.Burst),
	}
	if s.updatePeriod(now, s.gateway.clock, entry); !s.hasEnded {
		s.successor = nil
	}
	s.marks.configure(now, s.gateway.clock, entry.LatestStart)
	if (entry.Input == nil) != (s.source == nil) {
		s.remove(now)
	} else if entry.Output == nil && s.receiver != nil {
		s.receiver.recorder.Stop(now)
		s.receiver.close()
		s.receiver = nil
	}
	if entry.Input != nil {
		if s.source == nil {
			s.source = newSource(s, entry.MTU)
		}
		s.source.configure(now, entry.Input)
	}
	s.configureBackup(now, entry)
	s.configureSelector(now, entry)
	if entry.Output != nil {
		if s.receiver == nil {
			s.receiver = newReceiver(s)
		}
		s.info.Mode, s.info.Position = entry.Output.Mode, &s.receiver.position
		s.receiver.configure(now, entry.Output, entry.Partner)
	}
	s.configureRecorders(now, entry)
}

func (s *stream) configureBackup(now monotime.Time, entry *nodeapi.Stream) {
	if entry.BackupInput != nil {
		if s.backup == nil {
			s.backup = newSource(s, entry.MTU)
		}
		s.backup.configure(now, entry.BackupInput)
	} else if s.backup != nil {
		s.backup.recorder.Stop(now)
		s.backup.input.remove()
		s.backup = nil
	}
}

// remove stops the stream at once. It has no status afterwards, so only the log can count what it discards.
func (s *stream) remove(now monotime.Time) {
	var discardCount int
	for _, input := range s.appendInputs(nil) {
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

func (s *stream) close() {
	for _, source := range s.appendInputs(nil) {
		source.input.remove()
	}
	if s.receiver != nil {
		s.receiver.close()
	}
	s.source, s.backup, s.selector, s.receiver = nil, nil, nil, nil
}
