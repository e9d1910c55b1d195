// Package health scores an input by its programme, its errors and its pauses. Selection, status
// and history all read that one score. It does no I/O and reads no clock.
package health

import (
	"cmp"
	"fmt"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/inspection"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// LossTimeout is the time without a programme after which any input is lost.
	LossTimeout = time.Second
	// qualificationTime is how long an input needs a signal before a stream changes to it, so an intermittent one never wins.
	qualificationTime = time.Second
	// An input is degraded by one abnormal pause, or by degradedSecondCount errored seconds, within degradeWindow.
	degradeWindow       = 5 * time.Second
	degradedSecondCount = 3
)

// Score orders the inputs of a stream, like signal fail and signal degrade in protection switching.
type Score uint8

// Scores.
const (
	ScoreFailed Score = iota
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
	// erroredSeconds holds the last error of each of the latest errored seconds, newest first.
	erroredSeconds [degradedSecondCount]monotime.Time
}

// Record inspects the input's next message. Arrivals must not decrease.
func (m *Monitor) Record(arrival monotime.Time, message []byte) inspection.Result {
	if !isWithin(arrival, m.messageAt, LossTimeout) {
		m.inspector.AllowFormatChange()
	}
	m.messageAt = arrival
	result := m.inspector.Inspect(message)
	if result.Errors != (api.InputErrorCounts{}) {
		m.recordError()
	}
	if result.HasProgramme {
		m.recordProgramme(arrival)
	}
	return result
}

// AllowFormatChange declares that the next message may be from an encoder with another format.
func (m *Monitor) AllowFormatChange() { m.inspector.AllowFormatChange() }

// RecordLoss notes that the input has lost messages since the latest Record.
func (m *Monitor) RecordLoss() {
	m.inspector.Restart()
	m.recordError()
}

func (m *Monitor) recordError() {
	const second = monotime.Time(time.Second)
	if m.messageAt/second != m.erroredSeconds[0]/second {
		copy(m.erroredSeconds[1:], m.erroredSeconds[:])
	}
	m.erroredSeconds[0] = m.messageAt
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
	timeout, maxFaultAge, erroredSecondCount := m.pauses.getSignalTimeout(), time.Second, degradedSecondCount
	if !isInUse {
		timeout, maxFaultAge, erroredSecondCount = timeout/2, degradeWindow, erroredSecondCount-1
	}
	switch {
	case !isWithin(now, m.programmeAt, timeout), !isInUse && now.Sub(m.signalStartedAt) < qualificationTime:
		return ScoreFailed
	case isWithin(now, m.erroredSeconds[0], maxFaultAge) && isWithin(now, m.erroredSeconds[erroredSecondCount-1], degradeWindow):
		return ScoreDegraded
	case isWithin(now, m.abnormalPauseAt, maxFaultAge), !isInUse && !isWithin(now, m.programmeAt, m.GetPauseLimit()/2):
		return ScoreDegraded
	}
	return ScoreGood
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
			status.HealthDetail = "the encoder sends no programme, only padding, tables or damaged packets"
		}
	case isWithin(now, m.abnormalPauseAt, degradeWindow):
		status.Health, status.HealthCause = api.InputHealthDegraded, api.CauseInputLost
		status.HealthDetail = fmt.Sprintf("the programme paused for %d ms", m.abnormalPause.Milliseconds())
	case isWithin(now, m.erroredSeconds[degradedSecondCount-1], degradeWindow):
		status.Health, status.HealthCause = api.InputHealthDegraded, api.CauseInputErrors
		status.HealthDetail = fmt.Sprintf("errors or lost messages in at least %d of the last %.0f seconds", degradedSecondCount, degradeWindow.Seconds())
	default:
		status.Health = api.InputHealthGood
	}
}

// isWithin reports whether eventAt is not zero, and at most maxAge before now.
func isWithin(now, eventAt monotime.Time, maxAge time.Duration) bool {
	return eventAt != 0 && now.Sub(eventAt) <= maxAge
}
