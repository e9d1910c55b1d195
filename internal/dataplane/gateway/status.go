package gateway

import (
	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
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
	// TransportStream is nil unless the end is an input that is MPEG-TS.
	TransportStream *api.TransportStream
	SRTConnections  []api.SRTConnection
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
func (g *Gateway) ListStreamTotals(now monotime.Time) (totals []StreamTotals) {
	for _, s := range g.streams {
		if s.HasEnded {
			continue
		}
		for _, source := range s.inputs.AppendInputs(nil) {
			totals = append(totals, StreamTotals{
				StreamID: s.Info.ID, Role: source.GetRole(), IsOnAir: source.Recorder.IsOnAir(), Totals: source.Recorder.GetTotals(),
				TransportStream: source.SampleTransportStream(now), SRTConnections: source.ListSRTConnections(),
			})
		}
		if r := s.receiver; r != nil {
			receiver := StreamTotals{StreamID: s.Info.ID, Role: "receiver", IsOnAir: r.Recorder.IsOnAir(), Totals: r.Recorder.GetTotals()}
			for _, output := range r.ListOutputs() {
				receiver.SRTConnections = append(receiver.SRTConnections, driver.ListSRTConnections(output.Handle)...)
			}
			totals = append(totals, receiver)
		}
	}
	return totals
}
