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
		if s.inputs.source != nil {
			measurements.Inputs[s.info.Number] = s.inputs.source.measure(now)
		}
		if s.inputs.backup != nil {
			measurements.BackupInputs[s.info.Number] = s.inputs.backup.measure(now)
		}
		isLingering := g.isDrained && s.receiver != nil && s.receiver.site != nil && now < s.receiver.site.lingerEndAt
		if shared := s.findLease(); shared != nil && (shared.IsHolder() || !shared.IsAcknowledged() || isLingering) {
			measurements.LeasedStreams = append(measurements.LeasedStreams, s.info.Number)
		}
		if s.receiver != nil {
			measurements.Receivers[s.info.Number] = s.receiver.measure(now)
			if s.receiver.isBuffering() {
				measurements.BufferingStreams = append(measurements.BufferingStreams, s.info.Number)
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
	g.inputs.sample(now)
	g.receivers.sample(now)
}

// ListInputFaults returns nodeapi.Report.InputFaults.
func (g *Gateway) ListInputFaults(now monotime.Time) (faults []nodeapi.InputFault) {
	for _, input := range g.sources {
		faults = input.recorder.AppendFaults(faults, now, input.getRole())
	}
	return faults
}

// ListStreamTotals returns the counters of the streams that are not deleted, oldest stream first.
func (g *Gateway) ListStreamTotals() (totals []StreamTotals) {
	for _, s := range g.streams {
		if s.hasEnded {
			continue
		}
		for _, input := range s.inputs.appendInputs(nil) {
			totals = append(totals, StreamTotals{s.info.ID, input.getRole(), input.recorder.IsOnAir(), input.recorder.GetTotals()})
		}
		if r := s.receiver; r != nil {
			totals = append(totals, StreamTotals{s.info.ID, "receiver", r.recorder.IsOnAir(), r.recorder.GetTotals()})
		}
	}
	return totals
}
