package admission

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// A suggestion is outdated once other requests have loaded one of its arcs, and together with it would take more than
// 1/outdatedShareDivisor of what was free there. A burst would otherwise fill the arcs that were cheapest at its start.
// Less than 1/priceStepDivisor of an arc's capacity changes its price too little for that, however full it is.
const outdatedShareDivisor, priceStepDivisor = 8, 32

// PlanSuggestion is a base plan for a CreateStream that was made on another state, such as a follower's.
// The planner starts from it, so it saves the search, but is checked like any other plan.
type PlanSuggestion struct {
	TopologyVersion uint64     `json:"topology_version"`
	Plan            *plan.Plan `json:"plan"`
	// IsRefused is set, in place of the fields below, if Plan is only the closest of the plans that lacked capacity.
	IsRefused bool `json:"refused,omitempty"`
	// FreeBps is the result of listFreeBps on the ledger.Ledger.ComputeBound of the state that Plan was made for.
	FreeBps []int64 `json:"free_bps"`
	// Bypass is set if Plan uses something that is down. For a ReplanStream, Plan is the stream's base and FreeBps is empty.
	Bypass *BypassSuggestion `json:"bypass,omitempty"`
}

// SuggestPlan returns the plans for a CreateStream, without a change of another stream. in.State must have a topology.
func SuggestPlan(in Input, id string, requested api.StreamSpec) (*PlanSuggestion, error) {
	spec, err := CompleteSpec(in.State, id, requested)
	if err != nil {
		return nil, err
	}
	if err := in.validateTimes(spec.StartAt, spec.EndAt); err != nil {
		return nil, err
	}
	stream := &state.Stream{ID: id, Definition: state.Definition{Spec: replaceRevokedSource(in.State, spec), MTU: computeStreamMTU(in.State.Graph())}}
	stream.Schedule = state.Schedule{Phase: in.computePhase(spec.StartAt, false), Period: computePeriod(stream)}
	selected := in.selectNewStream(stream, listArcMargins(in.State.Ledger(), stream))
	base, refused := selected.planBase(stream)
	if refused != nil {
		if closest := selected.suggestRefusedPlan(refused); closest != nil {
			return closest, nil
		}
		return nil, refused.err
	}
	arcs := listPlanArcs(in.State.Graph(), base.Plan, stream)
	suggestion := &PlanSuggestion{TopologyVersion: in.State.TopologyVersion(), Plan: base.Plan}
	suggestion.FreeBps = listFreeBps(in.State.Ledger().ComputeBound(stream.NewHolding(arcs)), arcs)
	if selected.State.Outage().Intersects(base.Plan) && !in.defersBypass(stream) {
		suggestion.Bypass = in.selectStream(stream).suggestBypass(stream, base)
	}
	return suggestion, nil
}

// selectNewStream is selectStream with state.State.SelectNewStream.
func (in Input) selectNewStream(stream *state.Stream, reservations plan.Reservations) Input {
	in.allTime = in.State
	in.subject = stream
	in.State = in.State.SelectNewStream(stream, reservations)
	return in
}

// listArcMargins returns reservations with which ledger.Ledger.ComputeBound overstates no load
// by more than the share that makes a suggestion outdated, and which are at least the rate of stream.
func listArcMargins(reserved *ledger.Ledger, stream *state.Stream) plan.Reservations {
	if !reserved.HasBookings() {
		return nil
	}
	margins := make(plan.Reservations, reserved.Graph().ArcCount())
	for arc := range topology.ArcIndex(len(margins)) {
		freeBps := reserved.ReservableBps(arc) - reserved.LoadBps(arc)
		margins[arc] = plan.ArcReservation{Arc: arc, PrimaryBps: max(computeReservedBps(stream), freeBps-freeBps/outdatedShareDivisor)}
	}
	return margins
}

func computeReservedBps(stream *state.Stream) int64 {
	return plan.ComputeReservedBps(topology.ConvertMbpsToBps(stream.Spec.RateMbps))
}

// listPlanArcs returns the rate of stream on each arc of p, which is at least what p reserves. p need not be valid.
func listPlanArcs(graph *topology.Graph, p *plan.Plan, stream *state.Stream) (reservations plan.Reservations) {
	var arcs []topology.ArcIndex
	for _, node := range p.ListAllNodes() {
		arcs = append(arcs, node.PrimaryArc, node.BackupArc)
	}
	slices.Sort(arcs)
	reservedBps := computeReservedBps(stream)
	for _, arc := range slices.Compact(arcs) {
		if arc >= 0 && int(arc) < graph.ArcCount() {
			reservations = append(reservations, plan.ArcReservation{Arc: arc, PrimaryBps: reservedBps})
		}
	}
	return reservations
}

// listFreeBps returns the free capacity of each arc of selected.
func listFreeBps(reserved *ledger.Ledger, selected plan.Reservations) []int64 {
	freeBps := make([]int64, len(selected))
	for offset, reservation := range selected {
		freeBps[offset] = reserved.ReservableBps(reservation.Arc) - reserved.LoadBps(reservation.Arc)
	}
	return freeBps
}

// isOutdated ignores the arcs of a site with two links, both of which every plan reserves. arcs are those of s.Plan.
func (s *PlanSuggestion) isOutdated(reserved *ledger.Ledger, arcs plan.Reservations) bool {
	if len(s.FreeBps) != len(arcs) {
		return true
	}
	graph := reserved.Graph()
	for offset, freeBps := range listFreeBps(reserved, arcs) {
		arc, earlierBps := arcs[offset].Arc, s.FreeBps[offset]
		toleratedBps := max(earlierBps/outdatedShareDivisor, reserved.ReservableBps(arc)/priceStepDivisor) - arcs[offset].PrimaryBps
		if earlierBps-freeBps > max(0, toleratedBps) && !isForcedArc(graph, arc) {
			return true
		}
	}
	return false
}

// planSuggested returns the result of planRequested that starts from suggestion, or nothing if that is nil or outdated.
// It returns a refusal only if a rearrangement would repeat the search.
// Beside bookings it saves the peak of the whole network, without which the planner may only check the plan.
func (in Input) planSuggested(stream *state.Stream, r CreateStream) ([]state.Generation, *refusedPlan) {
	suggestion, keepsRefusal := r.Suggestion, r.defersRearrangement(in) && !in.State.Ledger().HasBookings()
	if suggestion == nil || suggestion.Plan == nil || suggestion.TopologyVersion != in.State.TopologyVersion() || in.clearedPlan != nil {
		return nil, nil
	}
	arcs := listPlanArcs(in.State.Graph(), suggestion.Plan, stream)
	in = in.selectNewStream(stream, arcs)
	if suggestion.IsRefused && r.defersRearrangement(in) {
		if refused := in.checkRefusedPlan(stream, suggestion.Plan); refused != nil {
			return nil, refused
		}
	}
	// The bypasses of a backlog change every price, but only until the failure ends.
	if !in.HasReplanBacklog && suggestion.isOutdated(in.State.Ledger(), arcs) {
		return nil, nil
	}
	in.clearedPlan = suggestion.Plan
	in.suggestion = suggestion
	generations, refused := in.planRequested(stream)
	if refused != nil && keepsRefusal {
		return nil, refused
	}
	if refused != nil || (in.allTime.Ledger().HasBookings() && (len(generations) > 1 || !generations[0].Plan.Equal(suggestion.Plan))) {
		return nil, nil
	}
	return generations, nil
}
