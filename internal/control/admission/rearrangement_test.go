package admission_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/must"
)

// newLargeFullCluster has 157 relays, and streams from west to east that leave no room for the returned create.
func newLargeFullCluster(t *testing.T) (*cluster, admission.CreateStream) {
	network := newTransitTopology(25)
	for index := range 150 {
		id := fmt.Sprint("idle", index)
		network.Relays = append(network.Relays, api.TopologyNode{ID: id})
		network.Links = append(network.Links, api.TopologyLink{A: "t1", B: id, CapacityMbps: 100, DelayMs: 1})
	}
	c := newCluster(t, network)
	for index := 0; ; index++ {
		create := admission.CreateStream{ID: fmt.Sprint("s", index), Spec: newSpec(10, "west", "east")}
		if _, err := admission.DryRun(c.newInput(), create); err != nil {
			c.options.DefersRearrangement = true
			return c, create
		}
		c.createActiveStream(create.ID, create.Spec)
	}
}

func TestCreateWithoutCapacityDefersItsRearrangement(t *testing.T) {
	c, create := newLargeFullCluster(t)
	deferred := must.Get(admission.Decide(c.newInput(), create))
	quick := c.requireProblem(deferred.Refusal)
	if deferred.Command != nil || quick.Type != api.ProblemRefused || len(quick.Refusal.BlockingStreams) == 0 || !strings.Contains(quick.Detail, "too busy") {
		t.Errorf("the decision is %+v with %+v, expected no command and a refusal that names the holders", deferred, quick)
	}
	_, err := admission.Decide(c.newInput(), deferred.Retry)
	if full := c.requireProblem(err); full.Refusal.MaxRateMbps == 0 || strings.Contains(full.Detail, "too busy") {
		t.Errorf("the rearrangement returns %+v, expected a refusal with the highest rate", full)
	}
	create.Preempt = true
	c.expectProblem(create, api.ProblemRefused)
	if decision, _ := admission.Decide(c.newInput(), create); decision.Refusal != nil {
		t.Errorf("a create with Preempt has the deferred refusal %v", decision.Refusal)
	}
}

func TestRearrangementWaitsForADeletedStream(t *testing.T) {
	c, create := newLargeFullCluster(t)
	must.Get(admission.Execute(c.newInput(), admission.DeleteStream{ID: "s0"}))
	create.Suggestion = must.Get(create.NewSuggestionRequest(c.newInput()).Suggest(c.newInput()))
	if decision := must.Get(admission.Decide(c.newInput(), create)); decision.Refusal == nil || !create.Suggestion.IsRefused {
		t.Fatalf("the decision is %+v for the suggestion %+v, expected a deferred refusal", decision, create.Suggestion)
	}
	c.mustSubmit(create)
	c.getStream(create.ID)
}

func TestRefusalOfAFollowerNeedsAStateThatFollowsTheRequest(t *testing.T) {
	c, create := newLargeFullCluster(t)
	follower := admission.Input{State: c.Clone(), Now: c.now}
	earlier := must.Get(create.NewSuggestionRequest(c.newInput()).Suggest(follower))
	for _, stream := range follower.State.ListStreams() {
		c.mustSubmit(admission.DeleteStream{ID: stream.ID})
	}
	c.runFor(time.Second)
	if suggestion, err := create.NewSuggestionRequest(c.newInput()).Suggest(follower); err == nil {
		t.Errorf("a follower that lacks the deletions suggests %+v, expected an error", suggestion)
	}
	create.Suggestion = earlier
	if decision, err := admission.Decide(c.newInput(), create); err != nil || decision.Command == nil {
		t.Errorf("the decision is %+v, %v after a release of the closest plan's capacity, expected a command", decision, err)
	}
}

func TestFollowerLeavesHeadroomDuringABacklog(t *testing.T) {
	c := newCluster(t, newTransitTopology(100))
	create := admission.CreateStream{ID: "news", Spec: newSpec(200, "west", "east")}
	create.Spec.RateMbps = c.expectProblem(create, api.ProblemRefused).Refusal.MaxRateMbps
	in := c.newInput()
	if suggestion := must.Get(create.NewSuggestionRequest(in).Suggest(in)); suggestion.IsRefused {
		t.Fatal("the follower refuses the highest rate without a backlog")
	}
	in.HasReplanBacklog = true
	create.Suggestion = must.Get(create.NewSuggestionRequest(in).Suggest(in))
	if _, err := admission.Execute(in, create); err != nil || !create.Suggestion.IsRefused {
		t.Errorf("the error is %v and IsRefused %v, expected the leader to admit what lacks only headroom", err, create.Suggestion.IsRefused)
	}
}

func TestNewStreamGetsItsBypassAfterTheBacklog(t *testing.T) {
	c := newChurningCluster(t)
	c.failRelayOfStream("s0")
	in, create := c.newInput(), admission.CreateStream{ID: "new", Spec: c.newWideSpec(0)}
	if added := must.Get(admission.Decide(in, create)).Command.Streams[0].Add; len(added) != 2 {
		t.Fatalf("the stream has %d generations without a backlog, expected a base and a bypass", len(added))
	}
	in.HasReplanBacklog = true
	if added := must.Get(admission.Execute(in, create)).Command.Streams[0].Add; len(added) != 1 {
		t.Errorf("the stream has %d generations during a backlog, expected only its base", len(added))
	}
	c.defersPlanning = false
	c.runUntil(10*time.Second, "the new stream has a bypass", func() bool { return !c.usesTarget(c.FindStream("new").Newest(), c.down[0]) })
}
