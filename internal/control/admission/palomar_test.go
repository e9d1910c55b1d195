package admission_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

var palomarCapacityScale = flag.Float64("palomar-capacity-scale", 0, "run TestPalomarReprotectionAndDrain with all capacities multiplied by this")

// startPeak admits a peak workload, and returns the relay with the most streams.
func startPeak(t *testing.T, topologyFile, workloadFile []byte, capacityScale float64) (*cluster, string) {
	events, err := workload.Parse("workload", workloadFile)
	if err != nil {
		t.Fatal(err)
	}
	c := newCluster(t, topology.ScaleCapacities(parseTopology(t, topologyFile), capacityScale))
	c.replayRequests(events)
	return c, c.findBusiestRelay()
}

func (c *cluster) findBusiestRelay() string {
	counts := c.CountTableStreams()[:c.Graph().RelayCount()]
	return c.Graph().NodeID(topology.NodeIndex(slices.Index(counts, slices.Max(counts))))
}

// countExposures counts the pairs of a stream and an exposed failure, and those for which the topology has another path.
func (c *cluster) countExposures() (totalCount, avoidableCount int) {
	for _, stream := range c.ListStreams() {
		base := stream.Base().Plan
		for _, id := range c.SummarizeStream(stream).ExposedFailures {
			isReachable := c.Outage().Union(coverage.NewOutage(c.Graph(), id)).MarkReachable(base.Source)
			totalCount++
			if !slices.ContainsFunc(base.ListReceivers(c.Graph()), func(receiver topology.NodeIndex) bool { return !isReachable[receiver] }) {
				avoidableCount++
			}
		}
	}
	return totalCount, avoidableCount
}

// countReceiverExposures counts the pairs of a subscription and a further failure that would cut it off.
func (c *cluster) countReceiverExposures() (count int) {
	for _, stream := range c.ListStreams() {
		for receiver := range slices.Chunk(stream.Base().Plan.ListReceivers(c.Graph()), 1) {
			count += len(c.Outage().ListExposedFailures(state.ListPlans(stream.Generations), receiver, stream.UncoveredArcs))
		}
	}
	return count
}

// sumActiveGbps returns the reserved rate of everything that is sent during the outage, over all arcs.
func (c *cluster) sumActiveGbps() (gbps float64) {
	degraded := c.Outage().DegradeLedger(c.Ledger())
	for arc := range topology.ArcIndex(c.Graph().ArcCount()) {
		if !c.Outage().BlocksArc(arc) {
			gbps += float64(degraded.PrimaryBps(arc)) / 1e9
		}
	}
	return gbps
}

func TestAmpleCapacityLeavesOnlyUnavoidableExposure(t *testing.T) {
	c, _ := startPeak(t, workload.SmallTopology, workload.SmallPeak, 5)
	avoidableCountOnDetours := 0
	for failure := range topology.FailureIndex(c.Graph().TransitFailureCount()) {
		c.down = []string{c.Graph().FailureID(failure)}
		c.runFor(time.Second)
		_, avoidableCount := c.countExposures()
		avoidableCountOnDetours += avoidableCount
		c.runFor(9 * time.Second)
		if _, avoidableCount := c.countExposures(); avoidableCount > 0 {
			t.Errorf("10 s after the failure of %v, %d exposed failures are avoidable", c.down, avoidableCount)
		}
	}
	if avoidableCountOnDetours == 0 {
		t.Error("no exposure was avoidable before re-protection, so the test checks nothing")
	}
}

func TestPalomarReprotectionAndDrain(t *testing.T) {
	if *palomarCapacityScale == 0 {
		t.Skip("takes a minute; set -palomar-capacity-scale")
	}
	c, busiest := startPeak(t, workload.PalomarTopology, workload.PalomarPeak, *palomarCapacityScale)
	countBypasses := func() int {
		return len(slices.DeleteFunc(slices.Clone(c.ListStreams()), func(stream *state.Stream) bool { return stream.Newest().Kind != state.Bypass }))
	}
	c.down = []string{busiest}
	for _, duration := range []time.Duration{time.Second, 9 * time.Second} {
		c.runFor(duration)
		totalCount, avoidableCount := c.countExposures()
		t.Logf("%s is down for %v more: %d bypasses, %d exposed failures, %d of them avoidable", busiest, duration, countBypasses(), totalCount, avoidableCount)
		t.Logf("%d exposed failures summed over receivers, %.0f Gbit/s on active arcs", c.countReceiverExposures(), c.sumActiveGbps())
	}
	c.down = nil
	c.runUntil(5*time.Second, "the return to the base plans", func() bool { return countBypasses() == 0 })

	c.mustSubmit(admission.Drain{Target: busiest, AllowExposed: true})
	c.runUntil(time.Minute, "the end of the drain", func() bool { return len(c.getDrain(busiest).MovingStreams) == 0 })
	drain := c.getDrain(busiest)
	t.Logf("drain of %s: %d exposed and %d blocked streams", busiest, len(drain.ExposedStreams), len(drain.BlockedStreams))
}
