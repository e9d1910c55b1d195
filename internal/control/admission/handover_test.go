package admission_test

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
)

func newHandoverRequest(id string, startAt time.Time, latencyMs *float64, keys ...string) admission.CreateStream {
	spec := newSpec(1, "S", "P")
	spec.StartAt, spec.EndAt, spec.LatencyMs, spec.Outputs = startAt, startAt.Add(time.Hour), latencyMs, map[string]api.URLList{}
	for _, key := range keys {
		spec.Outputs[key] = api.URLList{decoderURL}
	}
	return admission.CreateStream{ID: id, Spec: spec}
}

func TestHandoverThatNoGatewayOrdersIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		firstKeys, secondKeys []string
		gap                   time.Duration
		secondLatencyMs       *float64
		isRefused             bool
	}{
		"to the partner":      {[]string{"A"}, []string{"B"}, 0, new(300.0), true},
		"to the site":         {[]string{"B"}, []string{"P"}, 0, new(300.0), true},
		"from the site":       {[]string{"P"}, []string{"B"}, 0, new(300.0), false},
		"one key":             {[]string{"A"}, []string{"A"}, 0, new(300.0), false},
		"both keys":           {[]string{"A", "B"}, []string{"A", "B"}, 0, new(300.0), false},
		"after a gap":         {[]string{"A"}, []string{"B"}, 2 * time.Second, new(300.0), false},
		"automatic latencies": {[]string{"A"}, []string{"B"}, 0, nil, false},
	} {
		for _, order := range [][2]int{{0, 1}, {1, 0}} {
			t.Run(name, func(t *testing.T) {
				c := newPairCluster(t)
				requests := []admission.CreateStream{
					newHandoverRequest("first", c.now.Add(time.Hour), nil, test.firstKeys...),
					newHandoverRequest("second", c.now.Add(2*time.Hour+test.gap), test.secondLatencyMs, test.secondKeys...),
				}
				if c.mustSubmit(requests[order[0]]); test.isRefused {
					c.expectProblemDetail(requests[order[1]], api.ProblemAddressInUse, "use the same key in outputs")
				} else {
					c.mustSubmit(requests[order[1]])
				}
			})
		}
	}
}

func TestUpdateCannotMakeAHandoverOverlap(t *testing.T) {
	c := newPairCluster(t)
	c.mustSubmit(newHandoverRequest("first", c.now.Add(time.Hour), nil, "A"))
	c.mustSubmit(newHandoverRequest("second", c.now.Add(2*time.Hour), nil, "B"))
	c.expectProblem(admission.UpdateStream{ID: "second", Patch: api.StreamPatch{LatencyMs: new(300.0)}}, api.ProblemAddressInUse)
	c.expectProblem(admission.UpdateStream{ID: "first", Patch: api.StreamPatch{BurstMs: new(2000.0)}}, api.ProblemAddressInUse)
	c.mustSubmit(admission.UpdateStream{ID: "second", Patch: api.StreamPatch{LatencyMs: new(2000.0)}})
}

func TestRefusedHandoverDisplacesNoStream(t *testing.T) {
	c, filler := newPairCluster(t), newSpec(60, "S", "P")
	filler.Preemptible = true
	c.mustSubmit(admission.CreateStream{ID: "filler", Spec: filler})
	c.mustSubmit(newHandoverRequest("second", c.now.Add(2*time.Hour), new(300.0), "B"))
	first := newHandoverRequest("first", c.now.Add(time.Hour), nil, "A")
	first.Preempt, first.Spec.Priority, first.Spec.RateMbps = true, 5, 60
	c.expectProblem(first, api.ProblemAddressInUse)
	expectIDs(t, "victims", c.listEventSubjects(api.EventStreamPreempted))
	first.Spec.Outputs = nil
	c.mustSubmit(first)
	expectIDs(t, "victims without the output", admission.ListVictimIDs(c.State, "first"), "filler")
}

func TestOneUpdateExtendsABookingAndLowersItsLatency(t *testing.T) {
	c := newPairCluster(t)
	first, second := newHandoverRequest("first", c.now.Add(time.Hour), nil, "A"), newHandoverRequest("second", c.now.Add(3*time.Hour), nil, "B")
	first.Spec.BurstMs, second.Spec.BurstMs = new(2000.0), new(500.0)
	c.mustSubmit(first)
	c.mustSubmit(second)
	c.expectProblem(admission.UpdateStream{ID: "first", Patch: api.StreamPatch{EndAt: second.Spec.StartAt, BurstMs: new(1000.0)}}, api.ProblemAddressInUse)
	c.mustSubmit(admission.UpdateStream{ID: "first", Patch: api.StreamPatch{EndAt: second.Spec.StartAt, BurstMs: new(200.0)}})
}
