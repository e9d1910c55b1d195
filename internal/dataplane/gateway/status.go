package gateway

import (
	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/recording"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Measure sets the gateway's part of measurements. Call it about once a
// second: rates are averages over the last few calls.
func (g *Gateway) Measure(now monotime.Time, measurements *nodeapi.Measurements) {
	measurements.Inputs = map[uint32]api.InputStatus{}
	measurements.BackupInputs, measurements.LeasedStreams = map[uint32]api.InputStatus{}, nil
	measurements.Receivers, measurements.BufferingStreams = map[uint32]api.ReceiverStatus{}, nil
	for _, s := range g.streams {
		s.inputs.Measure(now, measurements)
		if s.needsGateway(now) {
			measurements.LeasedStreams = append(measurements.LeasedStreams, s.Info.Number)
		}
		if s.receiver != nil {
			measurements.Receivers[s.Info.Number] = s.receiver.Measure(now)
			if s.receiver.IsBuffering() {
				measurements.BufferingStreams = append(measurements.BufferingStreams, s.Info.Number)
			}
		}
	}
}

// StreamTotals holds the counters of one end of a stream.
type StreamTotals struct {
	StreamID string
	// Role is "input", "backup-input" or "receiver".
	Role    string
	IsOnAir bool
	recording.Totals
}

// SampleStreams records the faults that no message reveals. Call it about ten times a second.
func (g *Gateway) SampleStreams(now monotime.Time) {
	g.inputs.Sample(now)
	g.receivers.Sample(now)
}

// ListInputFaults returns nodeapi.Report.InputFaults.
func (g *Gateway) ListInputFaults(now monotime.Time) (faults []nodeapi.InputFault) {
	for _, source := range g.sources {
		faults = source.Recorder.AppendFaults(faults, now, source.GetRole())
	}
	return faults
}

// ListStreamTotals returns the counters of the streams that are not deleted, oldest stream first.
func (g *Gateway) ListStreamTotals() (totals []StreamTotals) {
	for _, s := range g.streams {
		if s.HasEnded {
			continue
		}
		for _, source := range s.inputs.AppendInputs(nil) {
			totals = append(totals, StreamTotals{s.Info.ID, source.GetRole(), source.Recorder.IsOnAir(), source.Recorder.GetTotals()})
		}
		if r := s.receiver; r != nil {
			totals = append(totals, StreamTotals{s.Info.ID, "receiver", r.Recorder.IsOnAir(), r.Recorder.GetTotals()})
		}
	}
	return totals
}
