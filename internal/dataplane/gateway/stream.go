package gateway

import (
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/input"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/output"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// stream joins the two pipelines of one stream. It has one or both inputs, a receiver, or neither.
type stream struct {
	pipeline.Stream
	inputs   input.Pipeline
	receiver *output.Receiver
}

func (s *stream) configure(now monotime.Time, entry *nodeapi.Stream, receivers *output.Set) {
	hadEnded := s.HasEnded
	s.UpdatePeriod(now, s.Env.Clock, entry)
	s.inputs.ReadBacklogs(now, hadEnded)
	s.Info = driver.StreamInfo{
		Number: entry.Number, ID: entry.ID, RateBps: entry.RateBps, Burst: entry.Burst,
		BacklogAge: entry.BacklogAge, HasPartner: entry.Partner != nil,
		PeakRateBps: max(s.Info.PeakRateBps, entry.RateBps), PeakBurst: max(s.Info.PeakBurst, entry.Burst),
	}
	if (entry.Input != nil) != s.inputs.HasSource() {
		s.remove(now)
	} else if entry.Output == nil && s.receiver != nil {
		s.receiver.Recorder.Stop(now)
		s.closeReceiver()
	}
	s.inputs.Configure(now, entry)
	if entry.Output == nil {
		return
	}
	if s.receiver == nil {
		var publishedCount uint64
		if s.inputs.HasSource() {
			publishedCount = s.inputs.PublishedCount
		}
		s.receiver = output.NewReceiver(now, &s.Stream, receivers, publishedCount)
		s.inputs.Loopback = s.receiver.ReceiveOwnPacket
	}
	s.receiver.Configure(now, entry)
}

// listLeases returns the lease of the stream first, if it has any.
func (s *stream) listLeases() []*pipeline.Lease {
	if found := s.inputs.FindLease(); found != nil {
		return []*pipeline.Lease{found}
	}
	if s.receiver == nil {
		return nil
	}
	return s.receiver.AppendLeases(nil)
}

// needsGateway reports whether the stream would lose messages without this gateway, although it has a partner.
func (s *stream) needsGateway(now monotime.Time) bool {
	if found := s.inputs.FindLease(); found != nil {
		return found.IsHolder() || !found.IsAcknowledged()
	}
	return s.receiver != nil && s.receiver.NeedsGateway(now)
}

func (s *stream) isDraining(now monotime.Time) bool {
	return (s.receiver != nil && s.receiver.IsDraining()) || s.inputs.IsAwaitingSkew(now)
}

// remove stops the stream at once. It has no status afterwards, so only the log can count what it discards.
func (s *stream) remove(now monotime.Time) {
	discardCount := s.inputs.DiscardBacklogs(now)
	if s.receiver != nil {
		discardCount = s.receiver.CountBuffered()
	}
	if discardCount > 0 {
		s.Logger.Info("stream was removed with undelivered messages", "discard_count", discardCount)
	}
	s.stopRecorders(now)
	s.close()
}

func (s *stream) stopRecorders(now monotime.Time) {
	for _, source := range s.inputs.AppendInputs(nil) {
		source.Recorder.Stop(now)
	}
	if s.receiver != nil {
		s.receiver.Recorder.Stop(now)
	}
}

func (s *stream) close() {
	s.inputs.Close()
	s.closeReceiver()
}

func (s *stream) closeReceiver() {
	if s.receiver != nil {
		s.receiver.Close()
	}
	s.receiver, s.inputs.Loopback = nil, nil
}
