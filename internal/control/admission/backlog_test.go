package admission_test

import (
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestDeletionWaitsForTheBacklogOfAnEarlierBurstOrLatency(t *testing.T) {
	for _, patch := range []api.StreamPatch{{BurstMs: new(10_000.0)}, {LatencyMs: new(10_000.0)}} {
		c := newCluster(t, newTransitTopology(100))
		c.createActiveStream("s", newSpec(8, "west", "east"))
		c.mustSubmit(admission.UpdateStream{ID: "s", Patch: patch})
		c.mustSubmit(admission.UpdateStream{ID: "s", Patch: api.StreamPatch{BurstMs: new(100.0), LatencyMs: new(0.0)}})
		c.deleteWithBacklog("s", 10*time.Second)
		c.restartFromSnapshot()
		if c.runFor(9 * time.Second); c.Ledger().IsEmpty() {
			t.Error("the stream was released while its receiver was playing it out")
		}
		c.runUntil(2*time.Second, "the release", func() bool { return c.Ledger().IsEmpty() })
	}
}

func TestLowerBurstJustBeforeTheEndKeepsTheMargin(t *testing.T) {
	c := newFullCluster(t)
	match := c.newBooking("match", 10, 0, 2*time.Second)
	match.Spec.BurstMs = new(10_000.0)
	c.mustSubmit(match)
	c.mustSubmit(admission.UpdateStream{ID: "match", Patch: api.StreamPatch{BurstMs: new(100.0)}})
	c.expectProblem(c.newBooking("next", 10, 9*time.Second, time.Hour), api.ProblemRefused)
}

func TestEndMarginCoversTheLatencyOfAnSRTInput(t *testing.T) {
	c := newFullCluster(t)
	match := c.newBooking("match", 10, 0, 2*time.Second)
	match.Spec.Input = "srt://:9000?latency=10000"
	c.mustSubmit(match)
	c.expectProblem(c.newBooking("next", 10, 11*time.Second, time.Hour), api.ProblemRefused)
	c.mustSubmit(admission.UpdateStream{ID: "match", Patch: api.StreamPatch{Input: new("srt://:9001")}})
	c.expectProblem(c.newBooking("next", 10, 11*time.Second, time.Hour), api.ProblemRefused)
	c.mustSubmit(c.newBooking("next", 10, 17*time.Second, time.Hour))
}

func TestBookingWithTheMarginOfAnEarlierReleaseCanBeChanged(t *testing.T) {
	c := newFullCluster(t)
	const input = "srt://:9000?latency=3000"
	// An earlier release gave this input the margin of one with a short latency.
	createAsEarlierRelease := func(id string, start time.Duration) {
		booking := c.newBooking(id, 10, start, start+time.Hour)
		booking.Spec.Input = "srt://:9000"
		command := must.Get(admission.Decide(c.newInput(), booking)).Command
		change := command.Streams[0]
		change.Schedule.Period.HandoverKey = strings.Replace(change.Schedule.Period.HandoverKey, booking.Spec.Input, input, 1)
		change.Definition.Spec.Input = input
		if err := c.Apply(c.Position(), command); err != nil {
			t.Fatal(err)
		}
	}
	createAsEarlierRelease("first", time.Hour)
	createAsEarlierRelease("third", 3*time.Hour)
	between := c.newBooking("second", 10, 2*time.Hour, 3*time.Hour)
	between.Spec.Input = input
	c.mustSubmit(between)
	c.mustSubmit(c.newBooking("unrelated", 10, 4*time.Hour+7*time.Second, 5*time.Hour))
	for _, id := range []string{"first", "third"} {
		c.mustSubmit(admission.UpdateStream{ID: id, Patch: api.StreamPatch{Labels: map[string]*string{"desk": new("news")}}})
	}
}
