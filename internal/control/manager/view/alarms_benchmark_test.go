package view

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/emulation/generate"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// BenchmarkAlarmReview measures what an idle leader does twice a second, with 300 relays, 1,000 sites and 4,000 streams. Run it with -cpu 1.
func BenchmarkAlarmReview(b *testing.B) {
	traffic := generate.Traffic{StreamCount: 4000, MinReceiverCount: 10, MaxReceiverCount: 20}
	network := must.Get(generate.BuildTopology(generate.TopologyOptions{
		Seed: 1, Shape: generate.ShapeMesh, RelayCount: 300, LinkCount: 900, SiteCount: 1000, HomeCounts: []int{2}, Traffic: traffic,
	}))
	driver := must.Get(admission.NewDriver(network, admission.Options{}))
	for _, event := range must.Get(generate.BuildWorkload(network, generate.WorkloadOptions{Seed: 1, Traffic: traffic, RequestRate: 500})) {
		if event.Op == workload.OpCreate {
			_ = driver.Create(event.ID, event.Spec) // The metric has the number of those that fit.
		}
	}
	current := driver.State()
	graph := current.Graph()
	now := time.Unix(1e9, 0)
	var monitor admission.Monitor
	for node := range topology.NodeIndex(graph.NodeCount()) {
		measurements := &nodeapi.Measurements{Inputs: map[uint32]api.InputStatus{}, Receivers: map[uint32]api.ReceiverStatus{}}
		report := nodeapi.Report{Measurements: measurements}
		for _, neighbor := range graph.Neighbors(node) {
			report.Links = append(report.Links, nodeapi.LinkState{Peer: graph.NodeID(neighbor.Node), Up: true})
		}
		for _, stream := range current.ListStreams() {
			if stream.Spec.Source == graph.NodeID(node) {
				measurements.Inputs[stream.Number] = api.InputStatus{State: api.EndpointOnAir}
			} else if slices.Contains(stream.Spec.Receivers, graph.NodeID(node)) {
				measurements.Receivers[stream.Number] = api.ReceiverStatus{State: api.EndpointOnAir, Outputs: []api.OutputStatus{{URL: "udp://decoder:5000"}}}
			}
		}
		monitor.RecordReport(now, graph.NodeID(node), report)
	}
	cache := new(Cache)
	reviewAlarms := func() {
		v := cache.NewView(now, current, &monitor)
		if events := v.DiffAlarmEvents(current, v.ListLoggedAlarms(Managers{})); len(events) > 0 {
			b.Fatalf("a healthy cluster has the event %+v", events[0])
		}
	}
	reviewAlarms()
	for b.Loop() {
		reviewAlarms()
	}
	b.ReportMetric(float64(len(current.ListStreams())), "streams")
}
