package admission_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/scope"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func (c *cluster) newScopedInput(limits api.TokenScope) admission.Input {
	in := c.newInput()
	in.Scope = scope.New(api.Token{TokenSpec: api.TokenSpec{Name: "partner", Scope: &limits}}, c.Graph())
	return in
}

// expectScopedResult submits request with limits. The detail of its problem must contain fragment, or without one it must succeed.
func (c *cluster) expectScopedResult(limits api.TokenScope, request admission.Request, fragment string) {
	c.t.Helper()
	in := c.newScopedInput(limits)
	after, err := admission.DryRun(in, request)
	detail := in.Scope.RedactProblem(c.State, new(c.requireProblem(err))).Detail
	if (err == nil) != (fragment == "") || !strings.Contains(detail, fragment) {
		c.t.Fatalf("%s with the scope %s returned %v, expected %q", formatJSON(request), &limits, err, fragment)
	}
	if err == nil {
		c.State = after
		c.runFor(time.Second)
	}
}

func newRegionCluster(t *testing.T) *cluster {
	network := newRandomTestTopology(t)
	for index := range network.Sites {
		network.Sites[index].Labels = map[string]string{"region": "all"}
	}
	return newCluster(t, network)
}

func TestAffiliateEditsOnlyItsOwnSites(t *testing.T) {
	c, feed := newRegionCluster(t), newSpec(1, "A", "B")
	feed.Labels, feed.Priority, feed.OutputTemplate = map[string]string{"tier": "national"}, 50, "udp://192.0.2.1:5000"
	c.mustSubmit(admission.CreateStream{ID: "feed", Spec: feed})
	limits := api.TokenScope{Sites: []string{"C"}, Streams: []string{"tier=national"}, MaxPriority: new(0)}
	for _, test := range []struct {
		patch    api.StreamPatch
		fragment string
	}{
		{api.StreamPatch{AddReceivers: []string{"D"}}, `"D", which is not one of the token's sites`},
		{api.StreamPatch{AddReceivers: []string{"region=none"}}, "none of the token's sites"},
		{api.StreamPatch{Outputs: map[string]api.URLList{"B": {}}}, "outputs names"},
		{api.StreamPatch{Labels: map[string]*string{"tier": new("local")}}, "cannot change more"},
		{api.StreamPatch{Input: new("udp://192.0.2.1:7000")}, "cannot change more"},
		{api.StreamPatch{AddReceivers: []string{"region=all"}}, ""},
		{api.StreamPatch{RemoveReceivers: []string{"region=all"}}, ""},
		{api.StreamPatch{AddReceivers: []string{"C"}}, ""},
		{api.StreamPatch{OutputTemplate: "udp://192.0.2.3:5000"}, ""},
	} {
		c.expectScopedResult(limits, admission.UpdateStream{ID: "feed", Patch: test.patch}, test.fragment)
	}
	stream := c.FindStream("feed")
	if outputs := string(formatJSON(stream.Spec.Outputs)); outputs != `{"B":"udp://192.0.2.1:5000","C":"udp://192.0.2.3:5000"}` ||
		!slices.Equal(stream.Spec.Receivers, []string{"B", "C"}) || stream.OutputTemplate != feed.OutputTemplate {
		t.Errorf("the stream has the receivers %v, the outputs %s and the template %s", stream.Spec.Receivers, outputs, stream.OutputTemplate)
	}
	c.expectScopedResult(limits, admission.UpdateStream{ID: "feed", Preempt: true}, "cannot pre-empt")

	c.mustSubmit(admission.UpdateStream{ID: "feed", Patch: api.StreamPatch{SuspendReceivers: []string{"C"}}})
	c.expectScopedResult(limits, admission.UpdateStream{ID: "feed", Patch: api.StreamPatch{ResumeReceivers: []string{"C"}}}, "cannot change more")
	c.expectScopedResult(limits, admission.UpdateStream{ID: "feed", Patch: api.StreamPatch{RemoveReceivers: []string{"C"}}}, "suspended receiver C")
}

func TestLabelsAndPriorityStayWithinTheScope(t *testing.T) {
	c, spec := newRegionCluster(t), newSpec(1, "A", "B")
	limits := api.TokenScope{Streams: []string{"owner=partner"}, MaxPriority: new(5)}
	c.mustSubmit(admission.CreateStream{ID: "other", Spec: spec})
	c.expectScopedResult(limits, admission.UpdateStream{ID: "other", Patch: api.StreamPatch{Labels: map[string]*string{"owner": new("partner")}}}, "does not exist")
	c.expectScopedResult(limits, admission.CreateStream{ID: "own", Spec: spec}, "would match none")
	spec.Labels = map[string]string{"owner": "partner"}
	c.expectScopedResult(limits, admission.CreateStream{ID: "own", Spec: spec}, "")
	c.expectScopedResult(limits, admission.UpdateStream{ID: "own", Patch: api.StreamPatch{Labels: map[string]*string{"owner": nil}}}, "would match none")
	c.expectScopedResult(limits, admission.UpdateStream{ID: "own", Patch: api.StreamPatch{Priority: new(6)}}, "must be at most 5")
	c.mustSubmit(admission.UpdateStream{ID: "own", Patch: api.StreamPatch{Priority: new(6)}})
	c.expectScopedResult(limits, admission.UpdateStream{ID: "own", Patch: api.StreamPatch{Priority: new(5)}}, "whose priority is 6")
	c.expectScopedResult(limits, admission.DeleteStream{ID: "own"}, "whose priority is 6")
}

func TestScopedTokenDisplacesOnlyItsOwnStreams(t *testing.T) {
	c, victim, urgent := newRegionCluster(t), newSpec(14, "A", "B"), newSpec(14, "A", "B")
	victim.Preemptible, victim.Outputs = true, map[string]api.URLList{"B": {"udp://192.0.2.1:5000"}}
	urgent.Priority = 1
	c.mustSubmit(admission.CreateStream{ID: "victim", Spec: victim})
	taker := admission.CreateStream{ID: "taker", Spec: newSpec(1, "A", "B"), TakeOutputs: true}
	taker.Spec.Outputs = victim.Outputs
	narrow, wide := api.TokenScope{Streams: []string{"urgent", "taker"}}, api.TokenScope{Sites: []string{"A", "B"}}
	c.expectScopedResult(narrow, taker, "outside the token's scope")
	c.expectScopedResult(wide, taker, "")
	c.expectScopedResult(narrow, admission.CreateStream{ID: "urgent", Spec: urgent, Preempt: true}, "the network lacks the capacity")
	c.expectScopedResult(wide, admission.CreateStream{ID: "urgent", Spec: urgent, Preempt: true}, "")
}

func TestMaxMbpsLimitsTheTotalAtEachTime(t *testing.T) {
	for _, limits := range []api.TokenScope{{MaxMbps: new(5.0)}, {Sites: []string{"A", "B"}, MaxMbps: new(5.0)}} {
		c := newRegionCluster(t)
		newBooking := func(id string, rateMbps float64, startHour, endHour int64) admission.Request {
			spec := newSpec(rateMbps, "A", "B")
			spec.StartAt, spec.EndAt = time.Unix(1e9+3600*startHour, 0), time.Unix(1e9+3600*endHour, 0)
			return admission.CreateStream{ID: id, Spec: spec}
		}
		c.mustSubmit(admission.CreateStream{ID: "other", Spec: newSpec(5, "C", "D")})
		c.expectScopedResult(limits, newBooking("first", 3, 1, 2), "")
		c.expectScopedResult(limits, newBooking("second", 3, 2, 3), "")
		c.expectScopedResult(limits, newBooking("both", 2.5, 1, 3), "would total 5.5 Mbit/s")
		c.expectScopedResult(limits, admission.UpdateStream{ID: "first", Patch: api.StreamPatch{OpenEnded: true}}, "would total 6 Mbit/s")
		c.mustSubmit(admission.UpdateStream{ID: "first", Patch: api.StreamPatch{RateMbps: new(7.0)}})
		c.expectScopedResult(limits, admission.UpdateStream{ID: "first", Patch: api.StreamPatch{RateMbps: new(6.0)}}, "")
		c.expectScopedResult(limits, admission.UpdateStream{ID: "second", Patch: api.StreamPatch{RateMbps: new(4.0)}}, "")

		first := must.Get(admission.Decide(c.newScopedInput(limits), newBooking("third", 3, 5, 6))).Command
		second := must.Get(admission.Decide(c.newScopedInput(limits), newBooking("fourth", 3, 5, 6))).Command
		if err := c.Clone().Stage(first, second); !errors.Is(err, state.ErrConflict) || c.Clone().Stage(second) != nil {
			t.Errorf("two concurrent commands that each fit returned %v, expected a conflict", err)
		}
	}
}

func TestInvalidScopeIsRefused(t *testing.T) {
	c := newRegionCluster(t)
	newRequest := func(role api.Role, limits api.TokenScope) admission.Request {
		return admission.CreateToken{Spec: api.TokenSpec{Name: "partner", Role: role, Scope: &limits}, Secret: "secret"}
	}
	for fragment, request := range map[string]admission.Request{
		"scope is empty":           newRequest(api.RoleOperator, api.TokenScope{}),
		"for a token with a scope": newRequest(api.RoleAdmin, api.TokenScope{Sites: []string{"A"}}),
		"with only max_mbps":       newRequest(api.RoleViewer, api.TokenScope{MaxMbps: new(1.0)}),
		"has 0 selectors":          newRequest(api.RoleOperator, api.TokenScope{Sites: []string{}, MaxPriority: new(1)}),
		"is not in the topology":   newRequest(api.RoleOperator, api.TokenScope{Sites: []string{"X"}}),
		"is a gateway":             newRequest(api.RoleOperator, api.TokenScope{Sites: []string{"Q"}}),
		"no site has the label":    newRequest(api.RoleOperator, api.TokenScope{Sites: []string{"region=none"}}),
		"PREFIX*":                  newRequest(api.RoleOperator, api.TokenScope{Streams: []string{"a*b"}}),
		`"tier!=national" must be`: newRequest(api.RoleOperator, api.TokenScope{Streams: []string{"tier!=national"}}),
		"scope.max_mbps is 0":      newRequest(api.RoleOperator, api.TokenScope{MaxMbps: new(0.0)}),
		"scope.max_priority is":    newRequest(api.RoleOperator, api.TokenScope{MaxPriority: new(admission.MaxPriority + 1)}),
	} {
		if detail := c.expectProblem(request, api.ProblemInvalid).Detail; !strings.Contains(detail, fragment) {
			t.Errorf("the detail is %q, expected %q", detail, fragment)
		}
	}
	c = newVersion2Cluster(t, newRandomTestTopology(t))
	must.Get(admission.Execute(c.newInput(), admission.CommandFunc(func(admission.Input) *state.Command {
		return &state.Command{ClusterVersion: nodeapi.ClusterVersion3}
	})))
	if detail := c.expectProblem(newRequest(api.RoleOperator, api.TokenScope{Sites: []string{"A"}}), api.ProblemRefused).Detail; !strings.Contains(detail, "cluster version 4") {
		t.Errorf("the detail is %q, expected the cluster version", detail)
	}
}
