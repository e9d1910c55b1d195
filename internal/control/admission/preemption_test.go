package admission_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func (c *cluster) createPreemptible(id string, rateMbps float64, priority int) {
	spec := newSpec(rateMbps, "S", "R")
	spec.Preemptible, spec.Priority = true, priority
	c.createActiveStream(id, spec)
}

func (c *cluster) newUrgentRequest(rateMbps float64, start, end time.Duration) admission.CreateStream {
	request := c.newBooking("news", rateMbps, start, end)
	request.Preempt, request.Spec.Priority = true, 5
	return request
}

func TestPreemptionDisplacesTheLeastThatSuffices(t *testing.T) {
	for _, test := range []struct {
		name       string
		ratesMbps  []float64
		priorities []int
		neededMbps float64
		expected   []string
	}{
		{"nothing while capacity is free", []float64{3, 3}, []int{0, 0}, 4, nil},
		{"the slowest that is enough", []float64{6, 3, 1}, []int{0, 0, 0}, 2, []string{"s1"}},
		{"one exact fit and not two slower streams", []float64{4, 2.5, 1.75, 1.75}, []int{0, 0, 0, 0}, 2.5, []string{"s1"}},
		{"two slow streams and not a fast one", []float64{8, 1, 1}, []int{0, 0, 0}, 2, []string{"s1", "s2"}},
		{"the lowest priority first", []float64{8, 2}, []int{-1, 0}, 2, []string{"s0"}},
		{"no lower priority than needed", []float64{9, 1}, []int{1, 0}, 5, []string{"s0"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newFullCluster(t)
			for index, rateMbps := range test.ratesMbps {
				c.createPreemptible(fmt.Sprint("s", index), rateMbps, test.priorities[index])
			}
			request := c.newUrgentRequest(test.neededMbps, 0, 0)
			expectIDs(t, "victims of the dry run", admission.ListVictimIDs(must.Get(admission.DryRun(c.newInput(), request)), "news"), test.expected...)
			c.mustSubmit(request)
			c.runFor(10 * time.Second)
			expectIDs(t, "victims", admission.ListVictimIDs(c.State, "news"), test.expected...)
			if actual, expected := len(c.BuildTable("S").Streams), 1+len(test.ratesMbps)-len(test.expected); actual != expected {
				t.Errorf("the source has %d streams, expected %d", actual, expected)
			}

			c.mustSubmit(admission.DeleteStream{ID: "news"})
			c.runFor(time.Second)
			for _, id := range test.expected {
				c.expectState(id, api.StreamActive)
			}
		})
	}
}

func TestPreemptionNeedsTheConsentOfBothStreams(t *testing.T) {
	c := newFullCluster(t)
	c.createActiveStream("fixed", newSpec(4, "S", "R"))
	c.createPreemptible("equal", 3, 5)
	c.createPreemptible("lower", 3, 0)
	c.expectProblem(c.newUrgentRequest(4, 0, 0), api.ProblemRefused)
	request := c.newUrgentRequest(3, 0, 0)
	request.Preempt = false
	c.expectProblem(request, api.ProblemRefused)
	expectIDs(t, "victims", c.listEventSubjects(api.EventStreamPreempted))
}

func TestNewcomerIsNotAdmittedUntilItsVictimsHaveStopped(t *testing.T) {
	c := newFullCluster(t)
	c.createPreemptible("filler", 10, 0)
	c.freezeTables("S", "a")
	c.expectProblem(c.newUrgentRequest(10, 0, 0), api.ProblemOverloaded)
	c.expectProblem(c.newBooking("bystander", 1, 0, 0), api.ProblemRefused)

	c.freezeTables()
	c.replaceLeader()
	c.runFor(7 * time.Second)
	c.expectState("filler", api.StreamActive)
}

func TestNewcomerWaitsForAVictimsReceiverThatHasLostTheManagers(t *testing.T) {
	c := newFullCluster(t)
	c.createPreemptible("filler", 10, 0)
	c.withholdChanges([]string{"R"}, nil)
	sentAt := c.now
	if c.mustSubmit(c.newUrgentRequest(10, 0, 0)); c.now.Sub(sentAt) < admission.InstallationTimeout {
		t.Errorf("the newcomer was admitted after %v, expected it to wait %v for R", c.now.Sub(sentAt), admission.InstallationTimeout)
	}
}

func TestPreemptedStreamShowsItsUpdatedProtection(t *testing.T) {
	c := newFullCluster(t)
	spec := newSpec(10, "S", "R")
	spec.Preemptible, spec.Protection = true, api.ProtectionHitless
	c.createActiveStream("filler", spec)
	c.mustSubmit(c.newUrgentRequest(10, 0, 0))
	c.expectState("filler", api.StreamPreempted)
	c.mustSubmit(admission.UpdateStream{ID: "filler", Patch: api.StreamPatch{Protection: new(api.ProtectionShared)}})
	if actual := c.getStream("filler").Protection; actual != api.ProtectionShared {
		t.Errorf("protection is %s, expected %s", actual, api.ProtectionShared)
	}
}

func TestRestorationStartsANewInterval(t *testing.T) {
	c := newFullCluster(t)
	c.createPreemptible("filler", 10, 0)
	c.mustSubmit(c.newUrgentRequest(10, 0, 0))
	c.mustSubmit(admission.DeleteStream{ID: "news"})
	deletedAt := c.now
	c.runFor(5 * time.Second)
	c.expectState("filler", api.StreamActive)
	if start := c.FindStream("filler").ReceiverStarts["R"]; int64(start) < deletedAt.UnixNano() {
		t.Errorf("the start of R is %d, expected at least %d", start, deletedAt.UnixNano())
	}
}

func TestVictimOfABookingStaysOnAirUntilThatStarts(t *testing.T) {
	c := newFullCluster(t)
	c.createPreemptible("filler", 10, 0)
	request := c.newUrgentRequest(10, 5*time.Hour, 6*time.Hour)
	c.mustSubmit(request)
	c.runFor(10 * time.Second)
	if c.expectState("filler", api.StreamActive); request.Spec.StartAt.Sub(c.BuildTable("S").Streams[0].EndAt) != 7*time.Second {
		t.Errorf("the source ends the victim at %v", c.BuildTable("S").Streams[0].EndAt)
	}
	c.jumpTo(request.Spec.StartAt)
	c.expectState("filler", api.StreamPreempted)
	c.jumpTo(request.Spec.EndAt.Add(2 * time.Second))
	c.runFor(time.Second)
	c.expectState("filler", api.StreamActive)
}

func TestHundredsOfVictimsReturnWithin5Seconds(t *testing.T) {
	c, spec := newTwoPathCluster(t), newSpec(0.15, "S", "R")
	spec.Preemptible = true
	for index := range 400 {
		c.mustSubmit(admission.CreateStream{ID: fmt.Sprint("victim-", index), Spec: spec})
	}
	spec.RateMbps, spec.Priority = 79, 1
	c.mustSubmit(admission.CreateStream{ID: "news", Spec: spec, Preempt: true})
	if c.runFor(2 * time.Second); len(admission.ListVictimIDs(c.State, "news")) < 300 {
		t.Fatal("fewer than 300 streams are pre-empted")
	}
	c.mustSubmit(admission.DeleteStream{ID: "news"})
	c.runUntil(5*time.Second, "the restoration", func() bool {
		return admission.ListVictimIDs(c.State, "news") == nil && c.IsSettled(listStreamIDs(c.State))
	})
}

func TestVictimLeavesTheCapacityOfADeletionToAHigherPriority(t *testing.T) {
	c := newFullCluster(t)
	c.createPreemptible("promo", 4, 1)
	for index, id := range []string{"match", "short", "long"} {
		request := c.newUrgentRequest([]float64{8, 4.5, 4.5}[index], 0, 0)
		request.ID, request.Spec.Preemptible, request.Spec.Priority = id, id == "match", 2+index
		c.mustSubmit(request)
		c.runFor(3 * time.Second)
	}
	c.mustSubmit(admission.DeleteStream{ID: "short"})
	c.freezeTables("R")
	c.mustSubmit(admission.DeleteStream{ID: "long"})
	c.runFor(1500 * time.Millisecond)
	if len(c.ListDeletedStreams()) != 1 {
		t.Fatalf("%d streams are draining, expected 1", len(c.ListDeletedStreams()))
	}
	c.expectState("promo", api.StreamPreempted)
	c.freezeTables()
	c.runFor(5 * time.Second)
	c.expectState("match", api.StreamActive)
}
