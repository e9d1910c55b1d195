package admission

import (
	"errors"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/planner"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// During a backlog, a follower leaves 1/headroomDivisor of each arc to the plans that its state lacks. They would otherwise
// all take the last capacity of the same arcs, and the leader would plan them again. See journal/creates-on-a-full-network.md.
const headroomDivisor = 64

// SuggestionRequest asks another replica for the plans of one stream. It has what only the leader knows.
type SuggestionRequest struct {
	ID string `json:"id"`
	// Spec is that of a new stream. Without it, the request is for a bypass of the existing one.
	Spec *api.StreamSpec `json:"spec,omitempty"`
	// Position is that of the leader's state. A refusal is valid only on a state that is at least as new.
	Position nodeapi.Position `json:"position,omitzero"`
	// HasReplanBacklog is that of the leader's Input, except that a second attempt at a bypass may use the headroom.
	HasReplanBacklog bool `json:"replan_backlog,omitempty"`
	// NeedsSearch is set if a partial repair of the base plan is not enough.
	NeedsSearch bool `json:"needs_search,omitempty"`
	// Down and AvoidedLinks are what a bypass must avoid, besides the drains.
	Down             []string `json:"down,omitempty"`
	AvoidedLinks     []string `json:"avoided_links,omitempty"`
	ChurningCircuits []string `json:"churning_circuits,omitempty"`
}

// BypassSuggestion is a bypass of the Plan of a PlanSuggestion. The leader checks it without the planner.
type BypassSuggestion struct {
	Plan      *plan.Plan `json:"plan"`
	IsPartial bool       `json:"partial,omitempty"`
	// UnavailableIDs is what it was planned around.
	UnavailableIDs []string `json:"unavailable"`
}

// NewSuggestionRequest returns the request for r.Suggestion.
func (r CreateStream) NewSuggestionRequest(in Input) SuggestionRequest {
	request := SuggestionRequest{ID: r.ID, Spec: &r.Spec, Position: in.State.Position(), ChurningCircuits: in.Health.ListChurningCircuits()}
	request.HasReplanBacklog = in.HasReplanBacklog
	if in.State.HasTopology() {
		request.Down = in.Health.dampOutage(in.State).Outage().IDs()
	}
	return request
}

// NewSuggestionRequest returns the request for r.Suggestion, or false if r is not about a bypass of failures.
func (r ReplanStream) NewSuggestionRequest(in Input) (_ SuggestionRequest, isUseful bool) {
	stream, conditions := in.State.FindStream(r.ID), in.Health.selectReplanConditions(in.State)
	if r.IsCutOff || stream == nil || stream.IsDormant() || conditions.Excluded().Intersects(stream.Base().Plan) {
		return SuggestionRequest{}, false
	}
	request := SuggestionRequest{ID: r.ID, NeedsSearch: r.isRetry, Down: conditions.Outage().IDs(), AvoidedLinks: conditions.ListAvoidedLinks()}
	request.HasReplanBacklog = in.HasReplanBacklog && !r.isRetry
	return request, needsCover(stream) || conditions.Unavailable().Intersects(stream.Base().Plan)
}

// Suggest answers r from in.State, which may be older than the leader's.
func (r SuggestionRequest) Suggest(in Input) (*PlanSuggestion, error) {
	if !in.State.HasTopology() {
		return nil, api.NewProblem(api.ProblemNoQuorum, "the cluster has no topology yet")
	}
	in.State = in.State.SelectOutage(r.Down).SelectAvoidedLinks(r.AvoidedLinks)
	in.ChurningCircuits = r.ChurningCircuits
	in.HasReplanBacklog = r.HasReplanBacklog
	if r.HasReplanBacklog && !in.State.Ledger().HasBookings() {
		in.State = in.State.SelectHeadroom(headroomDivisor)
	}
	if r.Spec != nil {
		suggestion, err := SuggestPlan(in, r.ID, *r.Spec)
		if err == nil && suggestion.IsRefused && in.State.Position().Compare(r.Position) < 0 {
			return nil, errors.New("the plan lacks capacity on a state that precedes the request")
		}
		return suggestion, err
	}
	stream, err := FindStream(in.State, r.ID)
	if err != nil {
		return nil, err
	}
	in = in.selectStream(stream)
	in.searchesForBypass = r.NeedsSearch
	bypass := in.suggestBypass(stream, stream.Base())
	if bypass == nil {
		return nil, errors.New("no bypass was found")
	}
	return &PlanSuggestion{TopologyVersion: in.State.TopologyVersion(), Plan: stream.Base().Plan, Bypass: bypass}, nil
}

// suggestBypass returns nil if there is none.
func (in Input) suggestBypass(stream *state.Stream, base state.Generation) *BypassSuggestion {
	bypass, err := in.planBypass(stream, base)
	if err != nil {
		return nil
	}
	return &BypassSuggestion{Plan: bypass.Plan, IsPartial: bypass.IsPartial, UnavailableIDs: in.State.Unavailable().IDs()}
}

// acceptSuggestedBypass returns the bypass of in.suggestion, if it was planned for base and the present conditions, and still fits.
func (in Input) acceptSuggestedBypass(stream *state.Stream, base state.Generation) (bypass state.Generation, isAccepted bool) {
	graph, unavailable := in.State.Graph(), in.State.Unavailable()
	if in.suggestion == nil || in.suggestion.Bypass == nil || in.suggestion.TopologyVersion != in.State.TopologyVersion() {
		return bypass, false
	}
	suggested := in.suggestion.Bypass
	if !base.Plan.Equal(in.suggestion.Plan) || !slices.Equal(suggested.UnavailableIDs, unavailable.IDs()) || in.State.Excluded().Intersects(base.Plan) {
		return bypass, false
	}
	if suggested.Plan == nil || suggested.Plan.Validate(graph) != nil || suggested.Plan.Source != base.Plan.Source || unavailable.Intersects(suggested.Plan) {
		return bypass, false
	}
	if len(stream.Generations) > 0 && omitsServedReceiver(in.State, stream.Newest(), suggested.Plan, base.Plan.ListReceivers(graph)) {
		return bypass, false
	}
	if !in.fitsAsBypass(stream, base, suggested.Plan) {
		return bypass, false
	}
	bypass = newBypassGeneration(base)
	bypass.Plan = suggested.Plan
	bypass.IsPartial = suggested.IsPartial
	return bypass, true
}

// fitsAsBypass reports whether p fits the ledger that the planner would get. It builds that ledger only for the arcs that are nearly full.
func (in Input) fitsAsBypass(stream *state.Stream, base state.Generation, p *plan.Plan) bool {
	graph, reserved := in.State.Graph(), in.State.Ledger()
	isTight := make([]bool, graph.ArcCount())
	for _, needed := range listPlanArcs(graph, p, stream) {
		isTight[needed.Arc] = reserved.LoadBps(needed.Arc)+in.State.Outage().SumDetourBps(reserved, needed.Arc)+needed.PrimaryBps > reserved.ReservableBps(needed.Arc)
	}
	// The load of a node depends on all its arcs, and a sending pair also reserves the reverse of a plan's arcs.
	needsAllArcs := graph.HasThroughputLimits() || graph.HasPartner(p.Source) || p.RemoteBackup != nil
	isRelevant := func(arc topology.ArcIndex) bool { return needsAllArcs || isTight[arc] }
	request := in.newBypassRequest(stream, base)
	request.Held = slices.DeleteFunc(request.Held, func(held plan.ArcReservation) bool { return !isRelevant(held.Arc) })
	reserved, request = in.buildBypassLedgerOn(isRelevant, replaceReservations(reserved, request.Held, nil), request, nil)
	return len(planner.ListShortfalls(releaseHeld(reserved, request), p, request)) == 0
}
