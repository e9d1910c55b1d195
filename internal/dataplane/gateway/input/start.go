package input

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/schedule"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// The arrival of a BufferingInput's message is when the input passes it on. Whether the message
// follows a start (I15) depends on when the gateway received it, which is the input's latency earlier.

// bufferingSignalInterval lets a receiver miss one framing.SignalInputBuffering before a take times out.
const bufferingSignalInterval = plan.MaxGap / 3

// inputStart is the part of a source that relates a BufferingInput's messages to a start.
type inputStart struct {
	// latency is that of the input at its latest Poll.
	latency time.Duration
	// inheritedUntil is the end of a booking that has handed the input over before its drain was complete.
	inheritedUntil monotime.Time
	signalAt       monotime.Time
	// lacksAddress is set while an earlier stream has the address, and no socket keeps this stream's datagrams.
	lacksAddress bool
}

// reportLateAddress signals the loss of the datagrams from a booking's start until it got its address, as after a pause of the gateway.
func (s *Source) reportLateAddress(now monotime.Time) {
	switch startedAt := s.pipeline.StartedAt; {
	case s.Input.Access == schedule.AccessQueued:
		s.start.lacksAddress = s.Input.Address.Scheme == endpoint.SchemeUDP
	case s.start.lacksAddress && s.Input.IsOpen:
		s.start.lacksAddress = false
		s.held.HasGap = s.held.HasGap || (s.pipeline.IsOnAir() && startedAt != 0 && now.Sub(startedAt) > plan.MaxLateness)
	}
}

// precedesStart reports whether the gateway received the message of arrival before the stream's start, and for no earlier booking.
func (s *Source) precedesStart(arrival monotime.Time) bool {
	receivedAt := arrival.Add(-s.start.latency)
	return s.pipeline.PrecedesStart(arrival) || (receivedAt >= s.start.inheritedUntil && receivedAt < s.pipeline.StartedAt)
}

// signalBuffering replaces a message that the input passes on after the start, and had received before it.
func (s *Source) signalBuffering(arrival monotime.Time) {
	if arrival >= s.start.signalAt {
		s.start.signalAt = arrival.Add(bufferingSignalInterval)
		s.acceptRecord(inputRecord{arrival: arrival, signal: framing.SignalInputBuffering}, nil)
	}
}

// computeReceiveTime takes the arrival of a record that s publishes, which may be from the stream's other input.
func (s *Source) computeReceiveTime(arrival monotime.Time) monotime.Time {
	if selector := s.pipeline.selector; selector != nil {
		return arrival.Add(-selector.selected.start.latency)
	}
	return arrival.Add(-s.start.latency)
}

func (p *Pipeline) getMaxInputLatency() (latency time.Duration) {
	for _, input := range p.AppendInputs(nil) {
		latency = max(latency, input.start.latency)
	}
	return latency
}
