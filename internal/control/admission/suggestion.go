package admission

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// A suggestion is outdated once other requests have taken more than 1/outdatedShareDivisor of
// what was free on one of its arcs. A burst would otherwise fill the arcs that were cheapest at its start.
const outdatedShareDivisor = 8

// PlanSuggestion is a base plan for a CreateStream that was made on another state, such as a follower's.
// The planner starts from it, so it saves the search, but is checked like any other plan.
type PlanSuggestion struct {
	TopologyVersion uint64     `json:"topology_version"`
	Plan            *plan.Plan `json:"plan"`
	// FreeBps is the result of listFreeBps on the ledger that Plan was made for.
	FreeBps []int64 `json:"free_bps"`
}

// SuggestPlan returns the base plan that a CreateStream would get, if it fits without a change of another stream.
func SuggestPlan(in Input, id string, requested api.StreamSpec) (*PlanSuggestion, error) {
	if !in.State.HasTopology() {
		return nil, api.NewProblem(api.ProblemNoQuorum, "the cluster has no topology yet")
	}
	spec, err := CompleteSpec(in.State, id, requested)
	if err != nil {
		return nil, err
	}
	if err := in.validateTimes(spec.StartAt, spec.EndAt); err != nil {
		return nil, err
	}
	stream := &state.Stream{ID: id, Definition: state.Definition{Spec: replaceRevokedSource(in.State, spec), MTU: computeStreamMTU(in.State.Graph())}}
	stream.Schedule = state.Schedule{Phase: in.computePhase(spec.StartAt, false), Period: computePeriod(stream)}
	in = in.selectStream(stream)
	base, refused := in.planBase(stream)
	if refused != nil {
		return nil, refused.err
	}
	return &PlanSuggestion{in.State.TopologyVersion(), base.Plan, listFreeBps(in.State.Ledger(), base.Plan)}, nil
}

// listFreeBps returns the free capacity of each arc of p.
func listFreeBps(reserved *ledger.Ledger, p *plan.Plan) (freeBps []int64) {
	for _, node := range p.ListAllNodes() {
		for _, arc := range [...]topology.ArcIndex{node.PrimaryArc, node.BackupArc} {
			if arc >= 0 && int(arc) < reserved.Graph().ArcCount() {
				freeBps = append(freeBps, reserved.ReservableBps(arc)-reserved.LoadBps(arc))
			}
		}
	}
	return freeBps
}

// getPlan returns nil unless s has a plan for the topology of selection that is not outdated. s may be nil.
func (s *PlanSuggestion) getPlan(selection *state.State) *plan.Plan {
	if s == nil || s.Plan == nil || s.TopologyVersion != selection.TopologyVersion() {
		return nil
	}
	isSimilar := func(earlierBps, freeBps int64) bool { return earlierBps-freeBps <= earlierBps/outdatedShareDivisor }
	if !slices.EqualFunc(s.FreeBps, listFreeBps(selection.Ledger(), s.Plan), isSimilar) {
		return nil
	}
	return s.Plan
}
