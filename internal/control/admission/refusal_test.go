package admission_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

func newTwoPathCluster(t *testing.T) *cluster {
	return newCluster(t, topologytest.BuildTopology(t, "S:a,100 S:b,100 a:R,100 b:R,100"))
}

func TestRemediesOfARefusedExtensionFit(t *testing.T) {
	c := newTwoPathCluster(t)
	next := c.newBooking("next", 60, 2*time.Hour, 4*time.Hour)
	next.Spec.Preemptible, next.Spec.Priority = true, 3
	c.mustSubmit(next)
	c.mustSubmit(c.newBooking("match", 60, 0, time.Hour))
	c.runFor(time.Second)
	newExtension := func(endAt time.Time) admission.UpdateStream {
		return admission.UpdateStream{ID: "match", Patch: api.StreamPatch{EndAt: endAt}}
	}
	request := newExtension(next.Spec.EndAt)
	refusal := c.expectProblem(request, api.ProblemRefused).Refusal
	if refusal.Message == "" || strings.Contains(refusal.Message, "fit") || refusal.PreemptPriority != 4 {
		t.Errorf("the refusal is %+v, expected a message without remedies and preempt_priority 4", refusal)
	}
	c.expectProblem(newExtension(refusal.LatestEndAt.Add(time.Second)), api.ProblemRefused)
	c.mustSubmit(newExtension(refusal.LatestEndAt))
	request.Preempt, request.Patch.Priority = true, &refusal.PreemptPriority
	c.mustSubmit(request)
	expectIDs(t, "victims", admission.ListVictimIDs(c.State, "match"), refusal.PreemptibleStreams...)
}

func TestAddressConflictHasATime(t *testing.T) {
	c := newTwoPathCluster(t)
	first, second := c.newBooking("first", 1, 2*time.Hour, 4*time.Hour), c.newBooking("second", 1, time.Hour, 3*time.Hour)
	first.Spec.Input, second.Spec.Input = "udp://127.0.0.1:5000", "udp://127.0.0.1:5000"
	c.mustSubmit(first)
	if refusal := c.expectProblem(second, api.ProblemAddressInUse).Refusal; refusal == nil || !refusal.ConflictAt.Equal(first.Spec.StartAt) {
		t.Errorf("the refusal is %+v, expected conflict_at %v", refusal, first.Spec.StartAt)
	}
}

func TestTooManySelectorsAreRefused(t *testing.T) {
	network := newTransitTopology(100)
	network.Sites[1].Labels = map[string]string{"tier": "all"}
	c, selectors := newCluster(t, network), slices.Repeat([]string{"tier=all"}, admission.MaxReceiverCount+1)
	c.createActiveStream("s", newSpec(1, "west", "east"))
	for _, patch := range []api.StreamPatch{{SuspendReceivers: selectors}, {ResumeReceivers: selectors}, {AddReceivers: selectors}, {RemoveReceivers: selectors}} {
		c.expectProblem(admission.UpdateStream{ID: "s", Patch: patch}, api.ProblemInvalid)
	}
}

func TestRefusalOmitsTheSuggestionsThatAreOverdue(t *testing.T) {
	c := newFullCluster(t)
	match := c.newBooking("match", 10, 2*time.Hour, 3*time.Hour)
	match.Spec.Preemptible = true
	c.mustSubmit(match)
	input := c.newInput()
	input.IsSuggestionOverdue = func() bool { return true }
	_, err := admission.Decide(input, c.newBooking("news", 10, 0, 0))
	if refusal := c.requireProblem(err).Refusal; !refusal.LatestEndAt.IsZero() || !refusal.NearestStartAt.IsZero() || refusal.PreemptibleStreams != nil || refusal.Link == "" {
		t.Errorf("the refusal is %+v, expected its cause without suggestions", refusal)
	}
}

func TestManyBookingsBoundTheMovesForARequest(t *testing.T) {
	c := newCluster(t, topologytest.BuildTopology(t, "S:wide S:shared,12 S:narrow,6 wide:R shared:R,12 narrow:R,6 wide:shared wide:narrow"))
	maxRateMbps := c.expectProblem(c.newBooking("fast", 20, 0, 0), api.ProblemRefused).Refusal.MaxRateMbps
	c.mustSubmit(admission.Drain{Target: "narrow"})
	for index := range 10 {
		booking := c.newBooking(fmt.Sprint("slow", index), 0.4, 10*time.Hour, 12*time.Hour)
		booking.Spec.Preemptible = true
		c.mustSubmit(booking)
	}
	c.mustSubmit(admission.Undrain{Target: "narrow"})
	for index := range 2500 {
		start := 24*time.Hour + time.Duration(index)*time.Hour
		booking := c.newBooking(fmt.Sprint("reverse", index), 1, start, start+time.Minute)
		booking.Spec.Source, booking.Spec.Receivers = "R", []string{"S"}
		c.mustSubmit(booking)
	}
	c.expectProblem(c.newBooking("fast", maxRateMbps, 11*time.Hour, 0), api.ProblemRefused)
	urgent := c.newBooking("fast", maxRateMbps, 11*time.Hour, 0)
	urgent.Preempt, urgent.Spec.Priority = true, 5
	if decision, err := admission.Decide(c.newInput(), urgent); err != nil ||
		slices.ContainsFunc(decision.Command.Events, func(event api.Event) bool { return event.Kind == api.EventStreamPreempted }) {
		t.Errorf("with preempt, the error is %v or the decision has victims, expected only moves", err)
	}
	c.mustSubmit(c.newBooking("fast", maxRateMbps, 11*time.Hour, 13*time.Hour))
}
