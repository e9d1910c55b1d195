// Package health scores an input by its programme, its defects, its errors and its pauses. Selection, status
// and history all read that one score. It does no I/O and reads no clock.
package health

import (
	"cmp"
	"fmt"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/inspection"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/rtp"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/mpegts"
)

const (
	// LossTimeout is the time without a programme after which any input is lost.
	LossTimeout = time.Second
	// qualificationTime is how long an input needs a signal before a stream changes to it, so an intermittent one never wins.
	qualificationTime = time.Second
	// An input is degraded by a defect, an abnormal pause or degradedIntervalCount errored intervals within degradeWindow.
	degradeWindow         = 5 * time.Second
	degradedIntervalCount = 3
	// errorInterval lets errors that persist cause a switch within 1 s, and a single burst of them none.
	errorInterval = 400 * time.Millisecond
)

// Score orders the inputs of a stream, like signal fail and signal degrade in protection switching.
type Score uint8

// Scores.
const (
	ScoreFailed Score = iota
	// ScoreDoublyDegraded has a defect, and also errors or pauses. Those still decide between two inputs with the same defect.
	ScoreDoublyDegraded
	ScoreDegraded
	ScoreGood
)

// Monitor follows the messages of one input. The zero value has had none.
type Monitor struct {
	// messageAt is the latest arrival, and programmeAt the latest one with a programme.
	messageAt, programmeAt monotime.Time
	// signalStartedAt is the first arrival after the latest signal timeout.
	signalStartedAt monotime.Time
	pauses          pauseTracker
	inspector       inspection.Inspector

	// abnormalPause is the latest pause above the limit. It ended at abnormalPauseAt.
	abnormalPause   time.Duration
	abnormalPauseAt monotime.Time
	// erroredIntervals holds the last error of each of the latest errored intervals, newest first.
	erroredIntervals [degradedIntervalCount]monotime.Time
	// latestError and defect describe the latest of each. defectAt is the latest arrival during a defect.
	latestError, defect description
	defectAt            monotime.Time
	// RequiresRTP is set while the stream can use only RTP packets. Any other message is then no programme.
	RequiresRTP bool
	// lacksRTP tells that the latest message was no programme for that reason.
	lacksRTP bool
}

// Record inspects the input's next message. Arrivals must not decrease.
func (m *Monitor) Record(arrival monotime.Time, message []byte) mpegts.Result {
	if !isWithin(arrival, m.messageAt, LossTimeout) {
		m.AllowFormatChange()
	}
	m.messageAt = arrival
	result := m.inspector.Inspect(arrival, message)
	if result.Errors != (api.InputErrorCounts{}) {
		m.latestError.setFinding(result.Error)
		m.recordError()
	}
	if condition := m.inspector.GetCondition(); condition.HasDefect() {
		m.defect.setFinding(condition.Defect)
		m.defectAt = arrival
	}
	m.lacksRTP = m.RequiresRTP && result.HasProgramme && !rtp.ParseID(message).IsValid
	result.HasProgramme = result.HasProgramme && !m.lacksRTP
	if result.HasProgramme {
		m.recordProgramme(arrival)
	}
	return result
}

// AllowFormatChange declares that the next message may be from an encoder with another format.
// The latest defect still counts, because the checks need that long to find it again.
func (m *Monitor) AllowFormatChange() { m.inspector.AllowFormatChange() }

// RecordLoss notes that the input has lost messages since the latest Record.
func (m *Monitor) RecordLoss() {
	m.inspector.Restart()
	m.latestError = description{text: "lost messages"}
	m.recordError()
}

func (m *Monitor) recordError() {
	if m.messageAt.Truncate(errorInterval) != m.erroredIntervals[0].Truncate(errorInterval) {
		copy(m.erroredIntervals[1:], m.erroredIntervals[:])
	}
	m.erroredIntervals[0] = m.messageAt
}

func (m *Monitor) recordProgramme(arrival monotime.Time) {
	pause := arrival.Sub(m.programmeAt)
	if m.programmeAt == 0 {
		pause = LossTimeout + 1
	}
	if pause > minSignalTimeout && pause > m.pauses.getSignalTimeout() {
		m.signalStartedAt = arrival
	}
	if pause > m.GetPauseLimit() && pause <= LossTimeout {
		m.abnormalPause, m.abnormalPauseAt = pause, arrival
	}
	m.pauses.recordPause(arrival, pause)
	m.programmeAt = arrival
}

// GetPauseLimit returns the longest pause of the programme that is not a fault.
func (m *Monitor) GetPauseLimit() time.Duration { return cmp.Or(m.pauses.pauseLimit, LossTimeout) }

// GetScore returns the score for a selection, which fails an input as soon as its silence is unusual. An input
// that is not in use needs a margin on each limit, so a fault that both inputs share causes no switch.
func (m *Monitor) GetScore(now monotime.Time, isInUse bool) Score {
	// A switch away from a fault that has ended would only add a discontinuity.
	timeout, maxFaultAge, erroredCount := m.pauses.getSignalTimeout(), time.Second, degradedIntervalCount
	if !isInUse {
		timeout, maxFaultAge, erroredCount = timeout/2, degradeWindow, erroredCount-1
	}
	if !isWithin(now, m.programmeAt, timeout) || (!isInUse && now.Sub(m.signalStartedAt) < qualificationTime) {
		return ScoreFailed
	}
	hasErrors := isWithin(now, m.erroredIntervals[0], maxFaultAge) && isWithin(now, m.erroredIntervals[erroredCount-1], degradeWindow)
	hasPauses := isWithin(now, m.abnormalPauseAt, maxFaultAge) || (!isInUse && !isWithin(now, m.programmeAt, m.GetPauseLimit()/2))
	score := ScoreGood
	if hasErrors || hasPauses {
		score--
	}
	if isWithin(now, m.defectAt, maxFaultAge) || (!isInUse && m.inspector.GetCondition().IsSuspect) {
		score--
	}
	return score
}

// HasOnlyPadding reports whether the input's messages have lacked a programme for an unusual time.
func (m *Monitor) HasOnlyPadding() bool {
	return m.messageAt != m.programmeAt && !isWithin(m.messageAt, m.programmeAt, m.pauses.getSignalTimeout())
}

// FillStatus sets the health of an input whose State is on air or lost. One without a programme becomes lost.
func (m *Monitor) FillStatus(now monotime.Time, status *api.InputStatus) {
	switch {
	case status.State != api.EndpointOnAir && status.State != api.EndpointLost:
	case !isWithin(now, m.programmeAt, LossTimeout):
		status.State, status.Health, status.HealthCause = api.EndpointLost, api.InputHealthLost, api.CauseInputLost
		if status.HealthDetail = "the encoder sends nothing"; isWithin(now, m.messageAt, LossTimeout) {
			status.HealthDetail = m.DescribePadding()
		}
	case isWithin(now, m.defectAt, degradeWindow):
		status.Health = api.InputHealthDegraded
		status.HealthCause = api.CauseInputDefect
		status.HealthDetail = m.defect.getText()
	case isWithin(now, m.abnormalPauseAt, degradeWindow):
		status.Health, status.HealthCause = api.InputHealthDegraded, api.CauseInputLost
		status.HealthDetail = fmt.Sprintf("the programme paused for %d ms", m.abnormalPause.Milliseconds())
	case isWithin(now, m.erroredIntervals[degradedIntervalCount-1], degradeWindow):
		status.Health, status.HealthCause = api.InputHealthDegraded, api.CauseInputErrors
		status.HealthDetail = "repeated errors, most recently " + m.DescribeError()
	default:
		status.Health = api.InputHealthGood
	}
}

// isWithin reports whether eventAt is not zero, and at most maxAge before now.
func isWithin(now, eventAt monotime.Time, maxAge time.Duration) bool {
	return eventAt != 0 && now.Sub(eventAt) <= maxAge
}
