package remoteplan

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

func TestFollowerReturnsThePlanOfItsState(t *testing.T) {
	driver := must.Get(admission.NewDriver(topologytest.BuildTopology(t, "S:a S:b a:R b:R"), admission.Options{}))
	in, spec := admission.Input{State: driver.State()}, api.StreamSpec{Source: "S", Receivers: []string{"R"}, RateMbps: 1}
	newClient := func(handler http.Handler) *Client {
		follower := httptest.NewTLSServer(handler)
		t.Cleanup(follower.Close)
		return NewClient(follower.Client(), func() []api.TopologyManager {
			return []api.TopologyManager{{Address: follower.Listener.Addr().String()}}
		})
	}
	current, expected := newClient(NewHandler(func(context.Context, nodeapi.Position) admission.Input { return in })), must.Get(admission.SuggestPlan(in, "news", spec))
	if actual, err := current.SuggestPlan(t.Context(), admission.SuggestionRequest{ID: "news", Spec: &spec}); err != nil || !actual.Plan.Equal(expected.Plan) || actual.TopologyVersion != 1 {
		t.Errorf("the suggestion is %+v with error %v, expected %+v", actual, err, expected)
	}
	if actual, err := current.SuggestPlan(t.Context(), admission.SuggestionRequest{ID: "news", Spec: &api.StreamSpec{Source: "unknown"}}); err == nil {
		t.Errorf("an invalid specification got %+v, expected an error", actual)
	}
	if actual, err := newClient(http.NotFoundHandler()).SuggestPlan(t.Context(), admission.SuggestionRequest{ID: "news", Spec: &spec}); err == nil {
		t.Errorf("a follower of an earlier release gave %+v, expected an error", actual)
	}
}

func newQueue(maxCallCount int, followers *[]api.TopologyManager) *callQueue {
	return &callQueue{listFollowers: func() []api.TopologyManager { return *followers }, maxCallCount: maxCallCount, callCounts: map[string]int{}}
}

func TestCallsAvoidAFollowerThatDoesNotAnswer(t *testing.T) {
	q := newQueue(8, &[]api.TopologyManager{{Address: "paused"}, {Address: "running"}})
	must.Get(q.beginCall(t.Context()))
	for range 3 {
		address := must.Get(q.beginCall(t.Context()))
		if address != "running" {
			t.Fatalf("the call goes to the follower %q, expected the running one", address)
		}
		q.endCall(address)
	}
}

func TestCallsWaitForABusyFollowerInOrderOfArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		followers := []api.TopologyManager{{Address: "only"}}
		q := newQueue(1, &followers)
		must.Get(q.beginCall(t.Context()))
		cancelled, cancel := context.WithCancel(t.Context())
		results := make(chan string, 3)
		for number, ctx := range []context.Context{cancelled, t.Context(), t.Context()} {
			go func() {
				address, err := q.beginCall(ctx)
				results <- fmt.Sprintf("%d %s %v", number, address, err)
			}()
			synctest.Wait()
		}
		for _, step := range []struct {
			change   func()
			expected string
		}{
			{cancel, "0  context canceled"},
			{func() { q.endCall("only") }, "1 only <nil>"},
			{func() { followers = nil; q.endCall("only") }, "2  no follower is up"},
		} {
			step.change()
			synctest.Wait()
			if actual := <-results; actual != step.expected || len(results) > 0 {
				t.Fatalf("the result is %q with %d more, expected only %q", actual, len(results), step.expected)
			}
		}
	})
}
