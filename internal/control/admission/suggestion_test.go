package admission_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestSuggestedPlanIsKeptWhileItFits(t *testing.T) {
	c := newSmallCluster(t)
	sites := c.ExportTopology().Sites
	spec := newSpec(1, sites[0].ID, sites[1].ID, sites[2].ID, sites[len(sites)-1].ID)
	own := must.Get(admission.SuggestPlan(c.newInput(), "news", spec))
	// The state of a follower that has a drain which has since ended yields a plan that the leader would not choose.
	for _, relay := range c.ExportTopology().Relays {
		follower := c.newInput()
		follower.State, _ = admission.DryRun(follower, admission.Drain{Target: relay.ID})
		if suggestion, err := admission.SuggestPlan(follower, "news", spec); err == nil && !suggestion.Plan.Equal(own.Plan) {
			c.mustSubmit(admission.CreateStream{ID: "news", Spec: spec, Suggestion: suggestion})
			if actual := c.FindStream("news").Base().Plan; !actual.Equal(suggestion.Plan) {
				t.Errorf("the plan is %+v, expected the suggestion %+v", actual, suggestion.Plan)
			}
			return
		}
	}
	t.Error("no drain changes the plan, so the test checks nothing")
}

func TestOutdatedSuggestionsAdmitExactlyWhatFits(t *testing.T) {
	admitAll := func(isSuggested bool) (admittedCount int) {
		c := newCluster(t, newTransitTopology(100))
		sites, empty := c.ExportTopology().Sites, c.newInput()
		empty.State = empty.State.Clone()
		for index := range 40 {
			create := admission.CreateStream{ID: fmt.Sprint("s", index), Spec: newSpec(10, sites[0].ID, sites[1].ID)}
			if isSuggested {
				create.Suggestion = must.Get(admission.SuggestPlan(empty, create.ID, create.Spec))
			}
			in := c.newInput()
			in.Options.DisableDefragmentation = true
			if _, err := admission.Execute(in, create); err == nil {
				admittedCount++
			} else if !api.IsProblem(err, api.ProblemRefused) {
				t.Fatalf("stream %d: %v, expected a success or a refusal", index, err)
			}
		}
		if shortfalls := c.Ledger().ListShortfalls(); len(shortfalls) > 0 {
			t.Errorf("the ledger has the shortfalls %+v", shortfalls)
		}
		return admittedCount
	}
	if actual, expected := admitAll(true), admitAll(false); actual != expected || expected == 40 {
		t.Errorf("%d of 40 streams fit with plans for an empty network, and %d without", actual, expected)
	}
}

func TestOutdatedSuggestionGetsTheAnswerOfAFreshPlan(t *testing.T) {
	c, admittedCount := newCluster(t, newTransitTopology(100)), 0
	sites, empty := c.ExportTopology().Sites, c.newInput()
	empty.State = empty.State.Clone()
	for index := range 40 {
		create := admission.CreateStream{ID: fmt.Sprint("s", index), Spec: newSpec(10, sites[0].ID, sites[1].ID)}
		in := c.newInput()
		in.Options.DisableDefragmentation = true
		_, expectedErr := admission.Decide(in, create)
		create.Suggestion = must.Get(admission.SuggestPlan(empty, create.ID, create.Spec))
		_, err := admission.Execute(in, create)
		if (err == nil) != (expectedErr == nil) || (err != nil && !api.IsProblem(err, api.ProblemRefused)) {
			t.Fatalf("stream %d has the error %v with a plan for an empty network, and %v without", index, err, expectedErr)
		}
		if err == nil {
			admittedCount++
		}
	}
	if shortfalls := c.Ledger().ListShortfalls(); len(shortfalls) > 0 {
		t.Errorf("the ledger has the shortfalls %+v", shortfalls)
	}
	// The three links that remain after the loss of a home carry 24 streams.
	if admittedCount != 24 {
		t.Errorf("%d of 40 streams fit, expected 24", admittedCount)
	}
}

func TestOutdatedSuggestionsForBookingsAdmitExactlyWhatFits(t *testing.T) {
	admitAll := func(isSuggested bool) (admittedIDs []string) {
		c, random := newFullCluster(t), rand.New(rand.NewPCG(1, 0))
		older := c.newInput()
		for index := range 80 {
			start := time.Duration(1+random.IntN(20)) * time.Hour
			create := c.newBooking(fmt.Sprint("s", index), 1, start, start+time.Duration(1+random.IntN(6))*time.Hour)
			if index%8 == 1 {
				older.State = c.Clone()
			}
			if isSuggested {
				create.Suggestion, _ = admission.SuggestPlan(older, create.ID, create.Spec) // A follower may find no plan.
			}
			if err := c.submitRequest(create); err == nil {
				admittedIDs = append(admittedIDs, create.ID)
			} else if !api.IsProblem(err, api.ProblemRefused) {
				t.Fatalf("booking %d: %v, expected a success or a refusal", index, err)
			}
		}
		if shortfalls := c.Ledger().ComputePeak(ledger.Period{}).ListShortfalls(); len(shortfalls) > 0 {
			t.Errorf("the ledger has the shortfalls %+v", shortfalls)
		}
		return admittedIDs
	}
	if actual, expected := admitAll(true), admitAll(false); !slices.Equal(actual, expected) || len(expected) == 80 {
		t.Errorf("with a follower's plans, the bookings %v of 80 fit, and %v without", actual, expected)
	}
}
