package view

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

// randomNetwork reports random changes of two streams. changes gets only those, and whole gets every status.
type randomNetwork struct {
	random         *rand.Rand
	graph          *topology.Graph
	changes, whole admission.Monitor
	inputs         map[uint32]api.InputStatus
	receivers      map[string]map[uint32]api.ReceiverStatus
	measurementIDs map[string]uint64
	downID         string
}

func (n *randomNetwork) reportNodes(now time.Time, elapsed time.Duration) {
	if n.random.IntN(20) == 0 {
		n.downID = []string{"", "", "a", "R", "S"}[n.random.IntN(5)]
	}
	if n.random.IntN(8) == 0 {
		states := []api.EndpointState{api.EndpointOnAir, api.EndpointOnAir, api.EndpointLost, api.EndpointWaiting}
		n.inputs[1+n.random.Uint32N(2)] = api.InputStatus{State: states[n.random.IntN(4)], ExcessBps: n.random.Int64N(2), OnAirMs: 60_000*n.random.Int64N(2) + 1}
	}
	for node := range topology.NodeIndex(n.graph.NodeCount()) {
		id, report := n.graph.NodeID(node), nodeapi.Report{MeasurementID: n.random.Uint64() | 1}
		if id == n.downID {
			delete(n.measurementIDs, id)
			continue
		}
		for _, neighbor := range n.graph.Neighbors(node) {
			report.Links = append(report.Links, nodeapi.LinkState{Peer: n.graph.NodeID(neighbor.Node), Up: n.graph.NodeID(neighbor.Node) != n.downID})
		}
		delta := n.drawChanges(id, elapsed)
		report.Measurements = &nodeapi.Measurements{Inputs: delta.Inputs, Receivers: maps.Clone(n.receivers[id])}
		n.whole.RecordReport(now, id, report)
		if delta.BaseID != 0 {
			report.Measurements, report.MeasurementChanges = nil, delta
		}
		n.measurementIDs[id] = n.changes.RecordReport(now, id, report)
	}
}

func (n *randomNetwork) drawChanges(id string, elapsed time.Duration) *nodeapi.MeasurementChanges {
	delta := &nodeapi.MeasurementChanges{BaseID: n.measurementIDs[id]}
	delta.Inputs, delta.Receivers = maps.Clone(n.inputs), map[uint32]api.ReceiverStatus{}
	for number, status := range n.receivers[id] {
		status.FaultMs = nodeapi.AdvanceFaultMs(status.FaultMs, elapsed)
		n.receivers[id][number] = status
	}
	number, sending := 1+n.random.Uint32N(2), []api.OutputStatus{{URL: "udp://decoder:5000"}}
	statuses := []api.ReceiverStatus{
		{State: api.EndpointOnAir, Outputs: sending, RateBps: n.random.Int64()},
		{State: api.EndpointOnAir, Outputs: sending, Cause: api.CauseNetworkLoss, FaultMs: 100},
		{State: api.EndpointOnAir, Outputs: []api.OutputStatus{{URL: "udp://decoder:5000", Error: "refused"}}},
		{State: api.EndpointLost, Outputs: sending, FaultMs: 100},
	}
	switch choice := n.random.IntN(30); {
	case n.receivers[id] == nil:
	case choice < len(statuses):
		n.receivers[id][number], delta.Receivers[number] = statuses[choice], statuses[choice]
	case choice == len(statuses):
		delete(n.receivers[id], number)
		delta.RemovedReceivers = []uint32{number}
	}
	return delta
}

func TestCachedVerdictsOnChangesEqualFreshOnesOnWholeReports(t *testing.T) {
	driver := must.Get(admission.NewDriver(topologytest.BuildTopology(t, "S:a S:b a:R b:R a:T b:T"), admission.Options{}))
	for _, id := range []string{"news", "sport"} {
		if err := driver.Create(id, api.StreamSpec{Source: "S", Receivers: []string{"R", "T"}, RateMbps: 1}); err != nil {
			t.Fatal(err)
		}
	}
	network := &randomNetwork{
		random: rand.New(rand.NewPCG(1, 0)), graph: driver.State().Graph(), inputs: map[uint32]api.InputStatus{},
		receivers: map[string]map[uint32]api.ReceiverStatus{"R": {}, "T": {}}, measurementIDs: map[string]uint64{},
	}
	const stepCount, interval = 3000, 500 * time.Millisecond
	cache, now, reusedCount := new(Cache), time.Unix(1e9, 0), 0
	for step := range stepCount {
		now = now.Add(interval)
		network.reportNodes(now, interval)
		before := cache.deliveries[1].Load()
		readAll := func(v View) []any { return []any{v.AssessStreams(), v.ListAlarms(Managers{}), v.SummarizeStreams()} }
		actual, expected := readAll(cache.NewView(now, driver.State(), &network.changes)), readAll(New(now, driver.State(), &network.whole))
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("step %d: the documents are\n%+v, expected\n%+v", step, actual, expected)
		}
		if cache.deliveries[1].Load() == before {
			reusedCount++
		}
	}
	if reusedCount < stepCount/2 {
		t.Errorf("the verdicts were reused in %d of %d steps, expected at least half", reusedCount, stepCount)
	}
}
