package admission_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

var (
	churnRequestCount = flag.Int("churn-requests", 2000, "random requests in the churn test; 20,000 are a day at Palomar")
	churnWorkload     = flag.String("churn-workload", "", "a workload for Palomar's topology, for TestWorkloadLeavesNothingBehind")
)

// drawRequest returns a random create, update or delete of one of 60 stream ids.
func drawRequest(random *rand.Rand, current *state.State) admission.Request {
	var sites []string
	for _, offset := range random.Perm(current.Graph().NodeCount() - current.Graph().RelayCount()) {
		sites = append(sites, current.Graph().NodeID(topology.NodeIndex(current.Graph().RelayCount()+offset)))
	}
	id, rateMbps := fmt.Sprint("s", random.IntN(60)), float64(2+random.IntN(20))
	stream := current.FindStream(id)
	if stream == nil {
		spec := newSpec(rateMbps, sites[0], sites[1:2+random.IntN(4)]...)
		if random.IntN(8) == 0 {
			spec.Protection = api.ProtectionHitless
		}
		return admission.CreateStream{ID: id, Spec: spec}
	}
	sites = slices.DeleteFunc(sites, func(site string) bool { return site == stream.Spec.Source })
	return []admission.Request{
		admission.UpdateStream{ID: id, Patch: api.StreamPatch{RateMbps: &rateMbps}},
		admission.UpdateStream{ID: id, Patch: api.StreamPatch{AddReceivers: sites[:1], RemoveReceivers: sites[1:4]}},
		admission.DeleteStream{ID: id},
	}[random.IntN(3)]
}

func (c *cluster) submitAllowingRefusal(request admission.Request) {
	c.t.Helper()
	if err := c.submitRequest(request); err != nil && !api.IsProblem(err, api.ProblemRefused) && !api.IsProblem(err, api.ProblemNotFound) {
		c.t.Fatalf("%+v: %v", request, err)
	}
}

// disturbNetwork starts or ends a failure or a drain, renumbers the topology, or replaces the leader.
func (c *cluster) disturbNetwork(random *rand.Rand) {
	target := c.Graph().FailureID(topology.FailureIndex(random.IntN(c.Graph().TransitFailureCount())))
	switch action := random.IntN(4); {
	case action == 0 && len(c.down) < 2:
		c.down = append(c.down, target)
	case action == 0:
		c.down = nil
	case action == 1 && len(c.ListDrains()) == 0:
		c.mustSubmit(admission.Drain{Target: target, AllowExposed: random.IntN(2) == 0})
	case action == 1:
		c.mustSubmit(admission.Undrain{Target: c.ListDrains()[0].Target})
	case action == 2:
		network := c.ExportTopology()
		slices.Reverse(network.Relays)
		slices.Reverse(network.Links)
		network.Links[0].CapacityMbps++
		c.mustSubmit(admission.ApplyTopology{Topology: network})
	default:
		c.checkSnapshotLedger()
		c.replaceLeader()
	}
}

// checkSnapshotLedger compares the running ledger with one that a restore sums from the plans and checks for I3.
func (c *cluster) checkSnapshotLedger() {
	c.t.Helper()
	if err := c.compareSnapshotLedger(); err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) compareSnapshotLedger() error {
	c.t.Helper()
	var snapshot bytes.Buffer
	if err := c.WriteSnapshot(&snapshot); err != nil {
		c.t.Fatal(err)
	}
	restored, err := state.ReadSnapshot(&snapshot)
	if err != nil {
		c.t.Fatal(err)
	}
	actual, expected := c.Ledger().ComputePeak(ledger.Period{}), restored.Ledger().ComputePeak(ledger.Period{})
	for arc := range topology.ArcIndex(c.Graph().ArcCount()) {
		if actual.PrimaryBps(arc) != expected.PrimaryBps(arc) || !slices.Equal(actual.ListSpare(arc), expected.ListSpare(arc)) {
			return fmt.Errorf("the ledger of link %s is not the sum of the plans", c.Graph().LinkID(arc.Link()))
		}
	}
	return nil
}

func (c *cluster) deleteAllAndExpectNothingLeft() {
	c.t.Helper()
	if len(c.ListStreams()) == 0 {
		c.t.Fatal("there is no stream to delete")
	}
	for _, stream := range c.ListStreams() {
		c.mustSubmit(admission.DeleteStream{ID: stream.ID})
	}
	if c.runStep(); !c.Ledger().IsEmpty() {
		c.t.Error("reservations remain")
	}
	for node := range topology.NodeIndex(c.Graph().NodeCount()) {
		if streams := c.BuildTable(c.Graph().NodeID(node)).Streams; len(streams) > 0 {
			c.t.Errorf("the table of %s holds %d streams", c.Graph().NodeID(node), len(streams))
		}
	}
}

func TestChurnWithFailuresAndDrainsLeavesNothingBehind(t *testing.T) {
	c, random := newSmallCluster(t), rand.New(rand.NewPCG(1, 2))
	for range *churnRequestCount {
		c.submitAllowingRefusal(drawRequest(random, c.State))
		if random.IntN(40) == 0 {
			c.disturbNetwork(random)
		}
		c.runFor(time.Duration(random.IntN(3)) * stepInterval)
	}

	c.down = nil
	for _, drain := range c.ListDrains() {
		c.mustSubmit(admission.Undrain{Target: drain.Target})
	}
	c.runFor(10 * time.Second)
	for _, stream := range c.ListStreams() {
		c.expectGenerations(stream.ID, api.StreamActive, stream.Base().Number)
	}
	c.deleteAllAndExpectNothingLeft()
}

func TestWorkloadLeavesNothingBehind(t *testing.T) {
	if *churnWorkload == "" {
		t.Skip("set -churn-workload")
	}
	events, err := workload.Load(*churnWorkload)
	if err != nil {
		t.Fatal(err)
	}
	c := newCluster(t, parseTopology(t, workload.PalomarTopology))
	c.replayRequests(events)
	c.deleteAllAndExpectNothingLeft()
}

func (c *cluster) replayRequests(events []workload.Event) {
	for _, event := range events {
		request := map[workload.Op]admission.Request{
			workload.OpCreate: admission.CreateStream{ID: event.ID, Spec: event.Spec},
			workload.OpUpdate: admission.UpdateStream{ID: event.ID, Patch: event.Patch},
			workload.OpDelete: admission.DeleteStream{ID: event.ID},
		}[event.Op]
		if request != nil {
			c.submitAllowingRefusal(request)
			c.runStep()
		}
	}
}

func TestDefragmentationAdmitsWhatWouldBeRefused(t *testing.T) {
	c, random := newSmallCluster(t), rand.New(rand.NewPCG(3, 4))
	c.options.DisableRateSearch = true
	defragmentedCount := 0
	for range 600 {
		request, input := drawRequest(random, c.State), c.newInput()
		input.Options.DisableDefragmentation = true
		_, refusal := admission.Decide(input, request)
		before := c.Clone()
		switch err := c.submitRequest(request); {
		case err == nil && refusal != nil:
			defragmentedCount++
		case err != nil && !slices.Equal(before.ListStreams(), c.ListStreams()):
			t.Fatalf("streams were moved for a request that was then refused: %v", err)
		}
		c.runFor(2 * stepInterval)
	}
	if t.Logf("defragmentation admitted %d requests", defragmentedCount); defragmentedCount == 0 {
		t.Error("defragmentation admitted no request")
	}
}
