package agent

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

func TestReportHasOnlyTheReceiversThatChanged(t *testing.T) {
	type receivers = map[uint32]api.ReceiverStatus
	onAir := func(rateBps int64) api.ReceiverStatus {
		return api.ReceiverStatus{State: api.EndpointOnAir, RateBps: rateBps, Outputs: []api.OutputStatus{{URL: "udp://decoder:5000"}}}
	}
	silent := func(faultMs int64) api.ReceiverStatus {
		return api.ReceiverStatus{State: api.EndpointLost, FaultMs: faultMs}
	}
	failing := onAir(1015)
	failing.Outputs[0].Error = "refused"
	var encoder measurementEncoder
	now := time.Unix(1e9, 0)
	for _, step := range []struct {
		name                     string
		measured                 receivers
		isWhole, isIgnored       bool
		expected, expectedAbsent []uint32
	}{
		{name: "first report", measured: receivers{1: onAir(1000), 2: silent(500)}, isWhole: true, expected: []uint32{1, 2}},
		{name: "steady rate and a fault that goes on", measured: receivers{1: onAir(1008), 2: silent(1500)}},
		{name: "rate that drifts", measured: receivers{1: onAir(1015), 2: silent(2500)}, expected: []uint32{1}},
		{name: "new fault", measured: receivers{1: onAir(1015), 2: silent(200)}, expected: []uint32{2}},
		{name: "failed output, and another stream", measured: receivers{1: failing, 3: onAir(0)}, expected: []uint32{1, 3}, expectedAbsent: []uint32{2}},
		{name: "new leader", measured: receivers{1: failing, 3: onAir(0)}, isIgnored: true},
		{name: "repetition", measured: receivers{1: failing, 3: onAir(0)}, isWhole: true, expected: []uint32{1, 3}},
	} {
		now = now.Add(time.Second)
		var report nodeapi.Report
		encoder.encodeMeasurements(now, &nodeapi.Measurements{Receivers: step.measured}, &report)
		if (report.Measurements != nil) != step.isWhole || (report.MeasurementChanges == nil) != step.isWhole {
			t.Fatalf("%s: the report is %+v, but isWhole is %v", step.name, report, step.isWhole)
		}
		sent := report.MeasurementChanges
		if step.isWhole {
			sent = &nodeapi.MeasurementChanges{Measurements: *report.Measurements}
		}
		if numbers := slices.Sorted(maps.Keys(sent.Receivers)); !slices.Equal(numbers, step.expected) || !slices.Equal(sent.RemovedReceivers, step.expectedAbsent) {
			t.Errorf("%s: it has %v and removes %v, expected %v and %v", step.name, numbers, sent.RemovedReceivers, step.expected, step.expectedAbsent)
		}
		response := nodeapi.ReportResponse{MeasurementID: report.MeasurementID}
		if step.isIgnored {
			response = nodeapi.ReportResponse{}
		}
		if encoder.confirmMeasurements(&report, response) == step.isIgnored {
			t.Errorf("%s: confirmMeasurements returned %v", step.name, step.isIgnored)
		}
	}
}

func TestFiguresOfAnSRTConnectionAreReportedOnlyWhenTheyMatter(t *testing.T) {
	start := time.Unix(1e9, 0)
	newStatus := func(connection api.SRTConnection) api.ReceiverStatus {
		return api.ReceiverStatus{Outputs: []api.OutputStatus{{SRTConnections: []api.SRTConnection{connection}}}}
	}
	sent := sentReceiver{status: newStatus(api.SRTConnection{Peer: "a", RoundTripMs: 40}), measuredAt: start}
	for name, test := range map[string]struct {
		connection api.SRTConnection
		age        time.Duration
		isReported bool
	}{
		"similar round trip":      {api.SRTConnection{Peer: "a", RoundTripMs: 44}, time.Hour, false},
		"longer round trip":       {api.SRTConnection{Peer: "a", RoundTripMs: 60}, connectionReportInterval, true},
		"retransmission, at once": {api.SRTConnection{Peer: "a", RoundTripMs: 40, RetransmissionCount: 1}, time.Second, false},
		"retransmission, later":   {api.SRTConnection{Peer: "a", RoundTripMs: 40, RetransmissionCount: 1}, connectionReportInterval, true},
		"another peer":            {api.SRTConnection{Peer: "b", RoundTripMs: 40}, time.Second, true},
	} {
		if sent.isEquivalent(start.Add(test.age), new(newStatus(test.connection))) == test.isReported {
			t.Errorf("%s: expected a report: %v", name, test.isReported)
		}
	}
}
