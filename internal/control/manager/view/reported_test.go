package view

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

func TestInputFaultEndsWhenItsGatewayIsDown(t *testing.T) {
	driver := must.Get(admission.NewDriver(topologytest.BuildTopology(t, "S:a S:b a:R b:R"), admission.Options{}))
	if err := driver.Submit(admission.CreateStream{ID: "news", Spec: api.StreamSpec{Source: "S", Receivers: []string{"R"}, RateMbps: 1}}); err != nil {
		t.Fatal(err)
	}
	var monitor admission.Monitor
	stream, now := driver.State().FindStream("news"), time.Unix(1e9, 0)
	monitor.RecordReport(now, "S", nodeapi.Report{InputFaults: []nodeapi.InputFault{{Stream: stream.Number, Cause: api.CauseInputErrors}}})
	for _, expectedCount := range []int{1, 0} {
		for _, relayID := range []string{"a", "b"} {
			monitor.RecordReport(now, relayID, nodeapi.Report{Links: []nodeapi.LinkState{{Peer: "S", DownReason: "timeout"}}})
		}
		if faults := New(now, driver.State(), &monitor).listInputFaults(stream); len(faults) != expectedCount {
			t.Errorf("the input faults are %+v, expected %d", faults, expectedCount)
		}
		now = now.Add(2 * admission.ReportTimeout)
	}
}
