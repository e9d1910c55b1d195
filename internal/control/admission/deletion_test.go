package admission_test

import (
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

// deleteWithBacklog deletes a stream whose receiver east needs drainTime for its last message.
func (c *cluster) deleteWithBacklog(id string, drainTime time.Duration) {
	number, drainedAt := c.FindStream(id).Number, c.now.Add(drainTime)
	c.editReport = func(nodeID string, report *nodeapi.Report) bool {
		if nodeID == "east" && c.now.Before(drainedAt) {
			report.DrainingStreams = []uint32{number}
		}
		return true
	}
	c.mustSubmit(admission.DeleteStream{ID: id})
}

func TestDeletionFreesTheIDAndInputButKeepsTheReservation(t *testing.T) {
	c := newCluster(t, newTransitTopology(100))
	spec := newSpec(8, "west", "east")
	spec.Input = "udp://:5000"
	c.createActiveStream("s", spec)

	c.deleteWithBacklog("s", 2*time.Second)
	c.expectProblem(newRateUpdate(4), api.ProblemNotFound)
	c.createActiveStream("s", spec)

	c.checkSnapshotLedger()
	if entries := c.BuildTable("east").Streams; len(c.ListStreams()) != 1 || len(entries) != 2 || !entries[0].IsDeleted || entries[1].IsDeleted {
		t.Fatalf("the table of east is %+v, expected the deleted stream and its successor", entries)
	}
	c.mustSubmit(admission.DeleteStream{ID: "s"})
	c.replaceLeader()
	if c.runFor(time.Second); c.Ledger().IsEmpty() || len(c.BuildTable("e1").Streams) != 1 {
		t.Fatal("the stream that still drains has lost its reservation, or the idle one has kept its entry")
	}
	if c.runFor(time.Second); !c.Ledger().IsEmpty() || len(c.BuildTable("east").Streams) > 0 {
		t.Error("the drained stream is not released")
	}
}

func TestRequestWaitsOnlyForADeletedStreamThatIsInItsWay(t *testing.T) {
	const drainTime = 4 * time.Second
	newCreate := func(rateMbps float64, outputURLs ...string) admission.CreateStream {
		spec := newSpec(rateMbps, "west", "east")
		spec.Outputs = map[string]api.URLList{"east": outputURLs}
		return admission.CreateStream{ID: "new", Spec: spec}
	}
	reverse := newSpec(1, "east", "west")
	reverse.Input = "udp://:9000"
	smaller := newTransitTopology(5000)
	smaller.Links[0].CapacityMbps = 100
	for name, test := range map[string]struct {
		request       admission.Request
		expectedDelay time.Duration
	}{
		"free capacity and address":  {newCreate(1, "udp://192.0.2.1:6001"), 0},
		"its capacity":               {newCreate(700), drainTime},
		"its capacity, in an update": {newRateUpdate(700), drainTime},
		"its destination":            {newCreate(1, "rtp://192.0.2.1:6000"), drainTime},
		"its listener":               {newCreate(1, "srt://:9000"), drainTime},
		"its listener, as an input":  {admission.CreateStream{ID: "new", Spec: reverse}, drainTime},
		"its destination, in an update": {
			admission.UpdateStream{ID: "s", Patch: api.StreamPatch{Outputs: map[string]api.URLList{"east": {"udp://192.0.2.1:6000"}}}}, drainTime,
		},
		"a topology without its capacity": {admission.ApplyTopology{Topology: smaller}, drainTime},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, newTransitTopology(5000))
			c.createActiveStream("s", newSpec(1, "west", "east"))
			c.createActiveStream("old", newCreate(800, "udp://192.0.2.1:6000", "srt://:9000").Spec)
			c.deleteWithBacklog("old", drainTime)
			if _, err := admission.DryRun(c.newInput(), test.request); err != nil {
				t.Errorf("the dry run returned %v", err)
			}
			start := c.now
			if c.mustSubmit(test.request); c.now.Sub(start) != test.expectedDelay {
				t.Errorf("the request waited %v, expected %v", c.now.Sub(start), test.expectedDelay)
			}
		})
	}
}

func TestRequestIsNotRefusedForCapacityThatADeletedStreamHolds(t *testing.T) {
	c := newCluster(t, newTransitTopology(5000))
	c.createActiveStream("old", newSpec(800, "west", "east"))
	c.withholdChanges([]string{"west", "w1"}, nil)
	c.mustSubmit(admission.DeleteStream{ID: "old"})
	problem := c.expectProblem(admission.CreateStream{ID: "new", Spec: newSpec(800, "west", "east")}, api.ProblemOverloaded)
	if !strings.Contains(problem.Detail, "still draining (old)") {
		t.Errorf("detail is %q, expected it to name the deleted stream", problem.Detail)
	}
}

func TestDeletedStreamIsReleasedWithoutTheReportOfAFailedGateway(t *testing.T) {
	for name, test := range map[string]struct {
		obstruct func(*cluster)
		timeout  time.Duration
	}{
		"dead":              {func(c *cluster) { c.down = []string{"east"} }, stepInterval},
		"without a manager": {func(c *cluster) { c.dropReports("east") }, 7 * time.Second},
		"draining for ever": {func(*cluster) {}, 7 * time.Second},
	} {
		c := newTransitCluster(t)
		c.deleteWithBacklog("s", time.Hour)
		test.obstruct(c)
		c.runUntil(test.timeout, "the release with a receiver that is "+name, func() bool { return c.Ledger().IsEmpty() })
	}
}

func TestDrainWaitsForADeletedStream(t *testing.T) {
	c := newTransitCluster(t)
	target := c.getPrimaryTransit("s")
	c.deleteWithBacklog("s", time.Second)
	c.mustSubmit(admission.Drain{Target: target})
	expectIDs(t, "moving streams", c.getDrain(target).MovingStreams, "s")
	c.runUntil(time.Second, "the end of the drain", func() bool { return c.getDrain(target).SafeToPowerOff })
}

func TestMoveWaitsForAMarkerBehindALongBurst(t *testing.T) {
	c := newCluster(t, newTransitTopology(100))
	spec := newSpec(8, "west", "east")
	spec.BurstMs = new(10_000.0)
	c.createActiveStream("s", spec)
	c.editReport = reportSecondGenerationUnconfirmed
	c.mustSubmit(admission.Drain{Target: c.getPrimaryTransit("s")})
	c.runFor(10 * time.Second)
	c.expectGenerations("s", api.StreamInstalling, 1, 2)
}

func TestDrainIsNotBlockedByADeletedStream(t *testing.T) {
	c := newCluster(t, parseTopology(t, []byte(topologytest.NarrowYAML)))
	c.createActiveStream("wide", newSpec(9, "west", "east"))
	c.createActiveStream("s", newSpec(4, "west", "east"))

	c.deleteWithBacklog("wide", time.Second)
	c.mustSubmit(admission.Drain{Target: "t3"})
	c.runUntil(time.Minute, "no stream is moving", func() bool { return len(c.getDrain("t3").MovingStreams) == 0 })

	if drain := c.getDrain("t3"); !drain.SafeToPowerOff {
		t.Errorf("the drain ended as %+v, expected it to wait for the capacity of the deleted stream", drain)
	}
}
