package health

import (
	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/mpegts"
)

// description formats a finding once, although each message may repeat it.
type description struct {
	finding mpegts.Finding
	text    string
}

func (d *description) setFinding(finding mpegts.Finding) {
	if finding != d.finding || finding.Indicator == 0 {
		*d = description{finding: finding}
	}
}

// getText takes a finding without an indicator for an error of RTP.
func (d *description) getText() string {
	switch {
	case d.text != "":
	case d.finding.Indicator == 0:
		d.text = "a missing or reordered RTP packet"
	default:
		d.text = d.finding.String()
	}
	return d.text
}

// DescribeError names the latest error.
func (m *Monitor) DescribeError() string { return m.latestError.getText() }

// HasDefect reports whether the transport stream had a defect at the latest message.
func (m *Monitor) HasDefect() bool { return m.inspector.GetCondition().HasDefect() }

// DescribeDefect returns the defect for which HasDefect holds, and its start.
func (m *Monitor) DescribeDefect() (detail string, since monotime.Time) {
	return m.defect.getText(), m.inspector.GetCondition().Since
}

// HasEncoderDefect is HasDefect, unless the input also has errors. Lost packets may then explain what is missing.
func (m *Monitor) HasEncoderDefect() bool {
	return m.HasDefect() && !isWithin(m.messageAt, m.erroredIntervals[0], degradeWindow)
}

// IsIntact reports whether the input has a programme, and no sign of a defect.
func (m *Monitor) IsIntact(now monotime.Time) bool {
	return m.GetScore(now, true) != ScoreFailed && !m.inspector.GetCondition().IsSuspect
}

// DescribePadding tells what an input sends whose messages have no programme.
func (m *Monitor) DescribePadding() string {
	const padding = "the encoder sends no programme, only padding, tables or damaged packets"
	switch {
	case m.lacksRTP:
		return "source_mode is merge, but the input is not RTP"
	case m.HasDefect():
		return padding + ": " + m.defect.getText()
	}
	return padding
}

// SampleTransportStream returns nil unless the input is sending MPEG-TS.
func (m *Monitor) SampleTransportStream(now monotime.Time) *api.TransportStream {
	if sampled := m.inspector.SampleStatus(now); isWithin(now, m.messageAt, LossTimeout) {
		return sampled
	}
	return nil
}
