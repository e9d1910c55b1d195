package agent

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

const (
	// A rate that is within 1/rateToleranceDivisor of the one that the leader has is no change.
	rateToleranceDivisor = 100
	// faultAgeTolerance covers the time between a measurement and its report.
	faultAgeTolerance = 100 * time.Millisecond
	// The figures of SRT connections alone make a receiver's status a change at most once in connectionReportInterval.
	// A round trip that is within roundTripToleranceMs, or within a quarter, never does.
	connectionReportInterval = 5 * time.Second
	roundTripToleranceMs     = 5
)

// measurementEncoder leaves the receivers that have not changed out of the reports. It is not safe for concurrent use.
type measurementEncoder struct {
	// storedID is the id of the measurements that the leader has confirmed, or zero.
	storedID uint64
	// receivers holds what the leader has once it confirms the latest report.
	receivers map[uint32]*sentReceiver
}

type sentReceiver struct {
	status     api.ReceiverStatus
	measuredAt time.Time
}

// encodeMeasurements sets the measurements of report to measured, or to its changes since those that the leader has confirmed.
func (e *measurementEncoder) encodeMeasurements(now time.Time, measured *nodeapi.Measurements, report *nodeapi.Report) {
	baseID := e.storedID
	e.storedID = 0
	report.Measurements, report.MeasurementChanges = measured, nil
	if len(measured.Receivers) == 0 {
		return
	}
	report.MeasurementID = rand.Uint64() | 1
	if baseID == 0 {
		e.receivers = make(map[uint32]*sentReceiver, len(measured.Receivers))
	}
	changes := &nodeapi.MeasurementChanges{BaseID: baseID, Measurements: *measured}
	changes.Receivers = map[uint32]api.ReceiverStatus{}
	comparand := new(api.ReceiverStatus)
	for number, status := range measured.Receivers {
		if *comparand = status; !e.receivers[number].isEquivalent(now, comparand) {
			changes.Receivers[number] = status
			e.receivers[number] = &sentReceiver{status, now}
		}
	}
	for number := range e.receivers {
		if len(e.receivers) == len(measured.Receivers) {
			break
		}
		if _, isMeasured := measured.Receivers[number]; !isMeasured {
			changes.RemovedReceivers = append(changes.RemovedReceivers, number)
			delete(e.receivers, number)
		}
	}
	if baseID != 0 {
		report.Measurements, report.MeasurementChanges = nil, changes
	}
}

// confirmMeasurements takes the response to a report that encodeMeasurements has filled. It returns
// false if the leader has ignored the report's changes, as a new one and one of an earlier release do.
func (e *measurementEncoder) confirmMeasurements(report *nodeapi.Report, response nodeapi.ReportResponse) bool {
	if response.MeasurementID == report.MeasurementID {
		e.storedID = report.MeasurementID
		return true
	}
	return report.MeasurementChanges == nil
}

// isEquivalent reports whether the leader's copy still describes status, which it may modify. s may be nil.
func (s *sentReceiver) isEquivalent(now time.Time, status *api.ReceiverStatus) bool {
	if s == nil || (status.FaultMs == 0) != (s.status.FaultMs == 0) {
		return false
	}
	rateChangeBps := max(status.RateBps-s.status.RateBps, s.status.RateBps-status.RateBps)
	ageChange := time.Duration(status.FaultMs-nodeapi.AdvanceFaultMs(s.status.FaultMs, now.Sub(s.measuredAt))) * time.Millisecond
	if rateChangeBps > s.status.RateBps/rateToleranceDivisor || ageChange.Abs() > faultAgeTolerance {
		return false
	}
	status.RateBps, status.FaultMs = s.status.RateBps, s.status.FaultMs
	isRecent := now.Sub(s.measuredAt) < connectionReportInterval
	return nodeapi.AreReceiversEqual(status, &s.status, func(measured, sent api.SRTConnection) bool {
		if math.Abs(measured.RoundTripMs-sent.RoundTripMs) <= max(roundTripToleranceMs, sent.RoundTripMs/4) {
			measured.RoundTripMs = sent.RoundTripMs
		}
		return measured == sent || (isRecent && measured.Peer == sent.Peer)
	})
}
