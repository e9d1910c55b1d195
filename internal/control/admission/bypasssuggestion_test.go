package admission_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// failRelayOfStream records the failure of a relay on the primary tree of a stream, and plans no bypass.
func (c *cluster) failRelayOfStream(id string) {
	c.defersPlanning = true
	c.down = []string{c.getStream(id).Plan.Primary[c.FindStream(id).Spec.Receivers[0]]}
	c.runFor(time.Second)
}

func (c *cluster) suggestBypass(follower admission.Input, id string) *admission.PlanSuggestion {
	request, isUseful := admission.ReplanStream{ID: id}.NewSuggestionRequest(c.newInput())
	if !isUseful {
		return nil
	}
	suggestion, _ := request.Suggest(follower) // A follower may find no plan.
	return suggestion
}

func TestSuggestedBypassIsKeptOnlyIfItIsValid(t *testing.T) {
	for name, editSuggestion := range map[string]func(*admission.PlanSuggestion){
		"valid":          func(*admission.PlanSuggestion) {},
		"other topology": func(s *admission.PlanSuggestion) { s.TopologyVersion++ },
		"other outage":   func(s *admission.PlanSuggestion) { s.Bypass.UnavailableIDs = nil },
		"other base":     func(s *admission.PlanSuggestion) { s.Plan = s.Bypass.Plan },
		"failed relay":   func(s *admission.PlanSuggestion) { s.Bypass.Plan = new(*s.Plan) },
		"malformed":      func(s *admission.PlanSuggestion) { s.Bypass.Plan = &plan.Plan{Nodes: []plan.Node{{Index: -5}}} },
	} {
		c := newChurningCluster(t)
		follower := admission.Input{State: c.Clone(), Now: c.now} // It has not applied the outage.
		c.failRelayOfStream("s0")
		replan := admission.ReplanStream{ID: "s0", Suggestion: c.suggestBypass(follower, "s0")}
		create := admission.CreateStream{ID: "new", Spec: c.newWideSpec(0)}
		create.Suggestion = must.Get(create.NewSuggestionRequest(c.newInput()).Suggest(follower))
		for request, suggestion := range map[admission.Request]*admission.PlanSuggestion{replan: replan.Suggestion, &create: create.Suggestion} {
			editSuggestion(suggestion)
			added := must.Get(admission.Decide(c.newInput(), request)).Command.Streams[0].Add
			newest := added[len(added)-1]
			if isKept := newest.Plan == suggestion.Bypass.Plan; isKept != (name == "valid") || c.usesTarget(newest, c.down[0]) {
				t.Errorf("%s suggestion for %T: kept %v, uses %s %v", name, request, isKept, c.down[0], c.usesTarget(newest, c.down[0]))
			}
		}
	}
}

func TestOutdatedBypassesOverbookNoArc(t *testing.T) {
	c, random := newSmallCluster(t), rand.New(rand.NewPCG(1, 1))
	sites := c.ExportTopology().Sites
	for index := range 150 {
		order := random.Perm(len(sites))
		spec := newSpec(2+10*random.Float64(), sites[order[0]].ID, sites[order[1]].ID, sites[order[2]].ID)
		_ = c.submitRequest(admission.CreateStream{ID: fmt.Sprint("s", index), Spec: spec}) // The network becomes full.
		c.runStep()
	}
	c.runFor(5 * time.Second)
	c.failRelayOfStream("s0")
	follower := admission.Input{State: c.Clone(), Now: c.now}
	keptCount, droppedCount := 0, 0
	for _, stream := range slices.Clone(c.ListStreams()) {
		suggestion := c.suggestBypass(follower, stream.ID)
		if suggestion == nil {
			continue
		}
		c.mustSubmit(admission.ReplanStream{ID: stream.ID, Suggestion: suggestion}) // An overbooking would be a conflict.
		if c.FindStream(stream.ID).Newest().Plan.Equal(suggestion.Bypass.Plan) {
			keptCount++
		} else {
			droppedCount++
		}
	}
	if shortfalls := c.Ledger().ListShortfalls(); len(shortfalls) > 0 || keptCount == 0 || droppedCount == 0 {
		t.Errorf("%d suggestions were kept and %d dropped with the shortfalls %v, expected some of each and none", keptCount, droppedCount, shortfalls)
	}
}

func TestSumOfDetoursFollowsEveryState(t *testing.T) {
	c, random := newChurningCluster(t), rand.New(rand.NewPCG(1, 1))
	states := []*state.State{c.Clone()}
	for index := range 30 {
		id := c.ListStreams()[random.IntN(len(c.ListStreams()))].ID
		if index%10 == 0 {
			c.down = []string{c.getStream(id).Plan.Primary[c.FindStream(id).Spec.Receivers[0]]}
		}
		c.mustSubmit(admission.DeleteStream{ID: id})
		c.mustSubmit(admission.CreateStream{ID: fmt.Sprint("t", random.Int()), Spec: c.newWideSpec(index % 5)})
		c.runFor(500 * time.Millisecond)
		states = append(states, c.Clone())
		for _, current := range []*state.State{c.State, states[random.IntN(len(states))]} {
			remaining := slices.Clone(current.SumStreamDetours())
			for _, stream := range current.ListReservedStreams() {
				for _, detour := range current.Outage().ListStreamDetours(state.ListReservedPlans(stream.Generations)) {
					remaining[detour.Arc].PrimaryBps -= detour.PrimaryBps
				}
			}
			if offset := slices.IndexFunc(remaining, func(r plan.ArcReservation) bool { return r.PrimaryBps != 0 }); offset >= 0 {
				t.Fatalf("step %d: the sum exceeds the streams' detours by %+v", index, remaining[offset])
			}
		}
	}
}
