package remoteplan

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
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
	current, expected := newClient(NewHandler(func() admission.Input { return in })), must.Get(admission.SuggestPlan(in, "news", spec))
	if actual, err := current.SuggestPlan(t.Context(), "news", spec); err != nil || !actual.Plan.Equal(expected.Plan) || actual.TopologyVersion != 1 {
		t.Errorf("the suggestion is %+v with error %v, expected %+v", actual, err, expected)
	}
	if actual, err := current.SuggestPlan(t.Context(), "news", api.StreamSpec{Source: "unknown"}); err == nil {
		t.Errorf("an invalid specification got %+v, expected an error", actual)
	}
	if actual, err := newClient(http.NotFoundHandler()).SuggestPlan(t.Context(), "news", spec); err == nil {
		t.Errorf("a follower of an earlier release gave %+v, expected an error", actual)
	}
}

func TestCallsAvoidAFollowerThatDoesNotAnswer(t *testing.T) {
	c := NewClient(nil, func() []api.TopologyManager { return []api.TopologyManager{{Address: "paused"}, {Address: "running"}} })
	must.Get(c.beginCall())
	for range 3 {
		address := must.Get(c.beginCall())
		if address != "running" {
			t.Fatalf("the call goes to the follower %q, expected the running one", address)
		}
		c.endCall(address)
	}
}
