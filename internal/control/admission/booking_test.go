package admission_test

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

// newFullCluster returns a cluster whose links each hold 10 Mbit/s of streams from site S to site R.
func newFullCluster(t *testing.T) *cluster {
	return newCluster(t, topologytest.BuildTopology(t, "S:a,12 S:b,12 a:R,12 b:R,12 a:b,12"))
}

// newBooking returns a request for a stream from S to R. Its times are relative to c.now, and zero omits one.
func (c *cluster) newBooking(id string, rateMbps float64, start, end time.Duration) admission.CreateStream {
	request := admission.CreateStream{ID: id, Spec: newSpec(rateMbps, "S", "R")}
	if start != 0 {
		request.Spec.StartAt = c.now.Add(start)
	}
	if end != 0 {
		request.Spec.EndAt = c.now.Add(end)
	}
	return request
}

// jumpTo sets the time, and lets the leader catch up.
func (c *cluster) jumpTo(now time.Time) {
	c.now = now
	c.runFor(5 * stepInterval)
}

// freezeTables makes exactly the given nodes install no further change.
func (c *cluster) freezeTables(nodeIDs ...string) {
	position := c.Position()
	c.editReport = func(nodeID string, report *nodeapi.Report) bool {
		if slices.Contains(nodeIDs, nodeID) {
			report.Installed, report.NeighborCopies = position, position
		}
		return true
	}
}

func (c *cluster) expectState(id string, expected api.StreamState) {
	c.t.Helper()
	if actual := c.getStream(id).State; actual != expected {
		c.t.Fatalf("stream %s is %s, expected %s", id, actual, expected)
	}
}

func TestBookingsShareCapacityAndAddressesUnlessTheyOverlap(t *testing.T) {
	const input, otherInput = "udp://127.0.0.1:5000", "udp://127.0.0.1:5002"
	for _, test := range []struct {
		name, input string
		start, end  time.Duration
		expected    api.ProblemType
		// The remaining fields describe a refusal.
		conflict, nearestStart time.Duration
		isMarginOnly           bool
	}{
		{name: "later", input: input, start: 20 * time.Hour, end: 22 * time.Hour},
		{name: "from now until before", input: input, end: time.Hour},
		{name: "abutting after", input: input, start: 17 * time.Hour, end: 18 * time.Hour},
		{name: "abutting before", input: input, start: 14 * time.Hour, end: 15 * time.Hour},
		{name: "overlapping on one input", input: input, start: 16 * time.Hour, end: 18 * time.Hour, expected: api.ProblemAddressInUse},
		{"abutting on another input", otherInput, 17 * time.Hour, 18 * time.Hour, api.ProblemRefused, 17 * time.Hour, 17*time.Hour + 7*time.Second, true},
		{"overlapping the start", otherInput, 14 * time.Hour, 16 * time.Hour, api.ProblemRefused, 15 * time.Hour, 13*time.Hour - 7*time.Second, false},
		{"without times", otherInput, 0, 0, api.ProblemRefused, 15 * time.Hour, 17*time.Hour + 7*time.Second, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newFullCluster(t)
			match, request := c.newBooking("match", 10, 15*time.Hour, 17*time.Hour), c.newBooking("other", 10, test.start, test.end)
			match.Spec.Input, request.Spec.Input = input, test.input
			c.mustSubmit(match)
			c.mustSubmit(match)
			if c.expectState("match", api.StreamScheduled); test.expected == "" {
				c.mustSubmit(request)
				c.requireNoOverbooking()
				return
			}
			refusal := c.expectProblem(request, test.expected).Refusal
			if test.expected != api.ProblemRefused {
				return
			}
			expectIDs(t, "blocking streams", refusal.BlockingStreams, "match")
			if refusal.ConflictAt.Sub(c.now) != test.conflict || refusal.NearestStartAt.Sub(c.now) != test.nearestStart || refusal.MarginOnly != test.isMarginOnly {
				t.Fatalf("at %v the refusal is %+v", c.now, refusal)
			}
			if request.Spec.StartAt = refusal.NearestStartAt; test.end != 0 {
				request.Spec.EndAt = refusal.NearestStartAt.Add(test.end - test.start)
			}
			c.mustSubmit(request)
		})
	}
}

func TestBookingPassesThroughItsPhases(t *testing.T) {
	c := newFullCluster(t)
	match := c.newBooking("match", 10, 15*time.Hour, 17*time.Hour)
	c.mustSubmit(match)
	if c.jumpTo(match.Spec.StartAt.Add(-2 * time.Hour)); len(c.BuildTable("S").Streams) > 0 {
		t.Error("the source has the booking two hours ahead")
	}
	c.jumpTo(match.Spec.StartAt.Add(-time.Hour))
	if entries := c.BuildTable("a").Streams; len(entries) != 1 || !entries[0].StartAt.Equal(match.Spec.StartAt) || !entries[0].EndAt.Equal(match.Spec.EndAt) {
		t.Errorf("an hour ahead, a relay has the entries %+v", entries)
	}
	c.expectState("match", api.StreamScheduled)
	c.jumpTo(match.Spec.StartAt)
	c.expectState("match", api.StreamActive)
	c.expectProblem(admission.UpdateStream{ID: "match", Patch: api.StreamPatch{StartAt: c.now.Add(time.Minute)}}, api.ProblemInvalid)
	expectIDs(t, "early warnings", c.listEventSubjects(api.EventStreamEnding))
	c.jumpTo(match.Spec.EndAt.Add(-time.Minute))
	c.replaceLeader()
	if c.jumpTo(match.Spec.EndAt.Add(2 * time.Second)); !c.Ledger().IsEmpty() {
		t.Error("the booking holds capacity after its end")
	}
	for _, kind := range []api.EventKind{api.EventStreamStarted, api.EventStreamEnding, api.EventStreamEnded} {
		expectIDs(t, string(kind), c.listEventSubjects(kind), "match")
	}
	c.expectProblem(match, api.ProblemInvalid)
}

func TestOverrunExtendsOrNamesItsConflicts(t *testing.T) {
	c := newFullCluster(t)
	c.createActiveStream("match", c.newBooking("match", 10, 0, time.Hour).Spec)
	c.mustSubmit(c.newBooking("news", 10, 2*time.Hour, 3*time.Hour))
	moveEnd := func(end time.Duration) admission.UpdateStream {
		return admission.UpdateStream{ID: "match", Patch: api.StreamPatch{EndAt: c.now.Add(end)}}
	}
	c.mustSubmit(moveEnd(90 * time.Minute))
	expectIDs(t, "blocking streams", c.expectProblem(moveEnd(150*time.Minute), api.ProblemRefused).Refusal.BlockingStreams, "news")

	// The time that an earlier end frees is available only once the nodes have that end.
	c.freezeTables("S", "a")
	c.mustSubmit(moveEnd(10 * time.Minute))
	c.expectProblem(c.newBooking("interview", 10, 20*time.Minute, time.Hour), api.ProblemRefused)
	c.freezeTables()
	c.mustSubmit(c.newBooking("interview", 10, 20*time.Minute, time.Hour))
}

func TestExtensionFirstMovesOffAMaintenanceWindow(t *testing.T) {
	c := newCluster(t, newTransitTopology(100))
	spec := newSpec(8, "west", "east")
	spec.EndAt = c.now.Add(time.Hour)
	c.createActiveStream("s", spec)
	relay := c.getPrimaryTransit("s")
	c.mustSubmit(admission.Drain{Target: relay, StartAt: c.now.Add(2 * time.Hour), EndAt: c.now.Add(4 * time.Hour)})
	c.runFor(3 * time.Second)
	c.expectGenerations("s", api.StreamActive, 1)

	c.mustSubmit(admission.UpdateStream{ID: "s", Patch: api.StreamPatch{EndAt: c.now.Add(3 * time.Hour)}})
	if generations := c.FindStream("s").Generations; len(generations) != 1 || c.usesTarget(generations[0], relay) {
		t.Errorf("the extended stream has %d generations, expected one that avoids %s", len(generations), relay)
	}
}

func TestBookedDrainConcernsOnlyItsWindow(t *testing.T) {
	c := newCluster(t, newTransitTopology(100))
	relay, origin := "t1", c.now
	c.mustSubmit(admission.Drain{Target: "t3"})
	c.createActiveStream("s", newSpec(8, "west", "east"))
	for id, start := range map[string]time.Duration{"inside": 24 * time.Hour, "outside": 48 * time.Hour} {
		spec := newSpec(8, "west", "east")
		spec.StartAt, spec.EndAt = origin.Add(start), origin.Add(start+time.Hour)
		c.mustSubmit(admission.CreateStream{ID: id, Spec: spec})
	}
	expectUsers := func(expected ...string) {
		t.Helper()
		c.runFor(4 * time.Second)
		var ids []string
		for _, stream := range c.ListStreams() {
			if c.usesTarget(stream.Base(), relay) {
				ids = append(ids, stream.ID)
			}
		}
		expectIDs(t, "streams on the relay", ids, expected...)
	}
	c.mustSubmit(admission.Undrain{Target: "t3"})
	expectUsers("s", "inside", "outside")
	c.mustSubmit(admission.Drain{Target: relay, StartAt: origin.Add(23 * time.Hour), EndAt: origin.Add(26 * time.Hour)})
	expectUsers("s", "outside")
	c.jumpTo(origin.Add(23*time.Hour - 5*time.Minute))
	if expectUsers("outside"); !c.getDrain(relay).SafeToPowerOff {
		t.Errorf("the drain is %+v before its window", c.getDrain(relay))
	}
	if c.jumpTo(origin.Add(26 * time.Hour)); c.IsDrained(relay) {
		t.Error("the relay is drained after its window")
	}
}

func TestTopologyChangesAndDeratingsRespectBookings(t *testing.T) {
	c := newCluster(t, newTransitTopology(100))
	spec := newSpec(8, "west", "east")
	spec.StartAt, spec.EndAt = c.now.Add(24*time.Hour), c.now.Add(25*time.Hour)
	c.mustSubmit(admission.CreateStream{ID: "s", Spec: spec})
	c.expectProblem(admission.ApplyTopology{Topology: newTransitTopology(5)}, api.ProblemRefused)
	c.mustSubmit(admission.ApplyTopology{Topology: newTransitTopology(50)})

	trees := c.getStream("s").Plan
	link := trees.PrimaryLinks[trees.Primary["east"]]
	c.mustSubmit(admission.DerateLink{Link: link, Spec: &api.DeratingSpec{CapacityMbps: 2}})
	expectIDs(t, "moving streams", must.Get(admission.DescribeDerating(c.State, link)).MovingStreams, "s")
	c.runUntil(5*time.Second, "a derating that fits", func() bool { return must.Get(admission.DescribeDerating(c.State, link)).Fits })
}

func TestDefragmentationMovesABooking(t *testing.T) {
	c := newCluster(t, topologytest.BuildTopology(t, "S:wide S:shared,12 S:narrow,6 wide:R shared:R,12 narrow:R,6 wide:shared wide:narrow"))
	c.mustSubmit(admission.Drain{Target: "narrow"})
	c.mustSubmit(c.newBooking("slow", 4, 10*time.Hour, 12*time.Hour))
	c.mustSubmit(admission.Undrain{Target: "narrow"})
	c.mustSubmit(c.newBooking("fast", 9, 11*time.Hour, 13*time.Hour))
	expectIDs(t, "moved streams", c.listEventSubjects(api.EventStreamReplanned), "slow")
	c.requireNoOverbooking()
}
