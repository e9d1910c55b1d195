package admission

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/planner"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// minDeratedBps leaves a link room for its hellos and its table exchange.
const minDeratedBps = 2 * plan.MinControlBps

// DerateLink lowers the capacity of a link. The Reconciler then moves streams until the others fit.
type DerateLink struct {
	Link string
	// Spec is nil to end the derating.
	Spec *api.DeratingSpec
}

func (r DerateLink) decide(in Input) (Decision, error) {
	link, err := FindLink(in.State, r.Link)
	if err != nil {
		return Decision{}, err
	}
	graph := in.State.Graph()
	capacitiesBps, err := r.computeCapacities(graph, link)
	if err != nil {
		return Decision{}, err
	}
	change, isChanged := &state.DeratingChange{Link: graph.LinkID(link)}, false
	for _, index := range link.Arcs() {
		arc, capacityBps := graph.Arc(index), capacitiesBps[index]
		isChanged = isChanged || capacityBps != getDeratedBps(in.State, index)
		if capacityBps < arc.CapacityBps {
			change.Deratings = append(change.Deratings, state.Derating{Link: change.Link, From: graph.NodeID(arc.From), To: graph.NodeID(arc.To), CapacityBps: capacityBps})
		}
	}
	if !isChanged {
		return Decision{}, nil
	}
	event := in.newEvent(api.EventLinkDeratingEnded, change.Link, "it has the capacity of the topology again")
	if arcs, ends := link.Arcs(), graph.Link(link); len(change.Deratings) > 0 {
		event = in.newEvent(api.EventLinkDerated, change.Link, "%v Mbit/s to %s and %v Mbit/s to %s",
			topology.ConvertBpsToMbps(capacitiesBps[arcs[0]]), ends.B, topology.ConvertBpsToMbps(capacitiesBps[arcs[1]]), ends.A)
	}
	return commitWithEvent(state.Command{Derating: change}, event), nil
}

// computeCapacities validates the request, and returns the capacity that it gives each arc of link.
func (r DerateLink) computeCapacities(graph *topology.Graph, link topology.LinkIndex) (map[topology.ArcIndex]int64, error) {
	forward := link.Arcs()[0]
	if ends := graph.Link(link); r.Link == ends.B+":"+ends.A {
		forward = forward.Reverse()
	}
	reverse := forward.Reverse()
	capacitiesBps := map[topology.ArcIndex]int64{forward: graph.Arc(forward).CapacityBps, reverse: graph.Arc(reverse).CapacityBps}
	lowerCapacity := func(arc topology.ArcIndex, field string, mbps float64) error {
		if minMbps, maxMbps := topology.ConvertBpsToMbps(minDeratedBps), topology.ConvertBpsToMbps(capacitiesBps[arc]); mbps < minMbps || mbps > maxMbps {
			return newInvalidProblem("link %s: %s is %v, must be from %v to the topology's %v; drain the link to empty it", r.Link, field, mbps, minMbps, maxMbps)
		}
		capacitiesBps[arc] = topology.ConvertMbpsToBps(mbps)
		return nil
	}
	if r.Spec == nil {
		return capacitiesBps, nil
	}
	err := lowerCapacity(forward, "capacity_mbps", r.Spec.CapacityMbps)
	if r.Spec.ReverseCapacityMbps != nil {
		return capacitiesBps, cmp.Or(err, lowerCapacity(reverse, "reverse_capacity_mbps", *r.Spec.ReverseCapacityMbps))
	}
	capacitiesBps[reverse] = min(capacitiesBps[reverse], capacitiesBps[forward])
	return capacitiesBps, err
}

// FindLink returns the link with the given id, or a problem.
func FindLink(current *state.State, id string) (topology.LinkIndex, error) {
	if current.HasTopology() {
		if link, found := current.Graph().FindLink(id); found {
			return link, nil
		}
	}
	return 0, api.NewProblem(api.ProblemNotFound, "the topology has no link %.140q", id)
}

// getDeratedBps returns the capacity of arc under its derating, or else that in the topology.
func getDeratedBps(current *state.State, arc topology.ArcIndex) int64 {
	derating, _ := current.FindDerating(arc)
	return cmp.Or(derating.CapacityBps, current.Graph().Arc(arc).CapacityBps)
}

// usesOverbookedArc is a cheap test that holds for every stream that a derating may have to move.
func usesOverbookedArc(current *state.State, stream *state.Stream) bool {
	return slices.ContainsFunc(current.Ledger().ListOverbookedArcs(), func(arc topology.ArcIndex) bool {
		return slices.ContainsFunc(stream.Generations, func(generation state.Generation) bool { return coverage.UsesArc(current.Graph(), generation.Plan, arc) })
	})
}

// computeSettledReservations returns what stream holds once its change in progress is complete.
func computeSettledReservations(graph *topology.Graph, stream *state.Stream) plan.Reservations {
	if stream.IsDeleted || stream.Phase == state.PhasePreempted {
		return nil
	}
	return plan.ComputeReservations(graph, state.ListReservedPlans(stream.ListTargets())...)
}

// buildSettledLedger returns a ledger whose overbooked arcs have the load that the changes in progress will leave.
func buildSettledLedger(current *state.State) *ledger.Ledger {
	editor := ledger.NewEditor(current.Ledger())
	for _, stream := range current.ListReservedStreams() {
		if !stream.IsActive && usesOverbookedArc(current, stream) {
			editor.RemoveHolding(stream.ComputeHolding(current.Graph()))
			editor.AddHolding(stream.NewHolding(computeSettledReservations(current.Graph(), stream)))
		}
	}
	return editor.Result
}

// listExcesses returns the shortfalls of settled in which stream takes part.
func listExcesses(settled *ledger.Ledger, stream *state.Stream) []ledger.Shortfall {
	held, overbookedArcs := stream.NewHolding(computeSettledReservations(settled.Graph(), stream)), settled.ListOverbookedArcs()
	others := settled.Replace(held, ledger.Holding{})
	held.Reservations = slices.DeleteFunc(held.Reservations, func(r plan.ArcReservation) bool { return !slices.Contains(overbookedArcs, r.Arc) })
	return others.ComputePeakOnArcs(held).CheckArcs(held.Reservations)
}

// planDeratingMove is planMove for a stream that exceeds a derated link. It returns nothing for any other.
func (in Input) planDeratingMove(stream *state.Stream) ([]state.Generation, *refusedPlan) {
	if !usesOverbookedArc(in.State, stream) || len(listExcesses(buildSettledLedger(in.allTime), stream)) == 0 {
		return nil, nil
	}
	in.mustFitDeratings = true
	moved, refused := in.planBase(stream)
	if refused != nil {
		return nil, refused
	}
	if in.State.Unavailable().Intersects(moved.Plan) && moved.Plan.Equal(stream.Base().Plan) {
		// Only the stream's bypass exceeds the link, and a new base generation gets a new bypass.
		if _, err := in.planBypass(stream, moved); err != nil {
			return nil, &refusedPlan{streamID: stream.ID, err: errors.New("no bypass fits: " + err.Error())}
		}
	}
	moved.Kind = state.Moved
	return []state.Generation{moved}, nil
}

// findPlan runs the planner. A stream that cannot leave an overbooked arc can still be changed, unless that raises its rate.
func (in Input) findPlan(request planner.Request) (*plan.Plan, error) {
	if err := checkSourcePairLink(in.State.Graph(), request); err != nil {
		return nil, err
	}
	found, err := planner.FindPlan(in.State.Ledger(), request, in.Options.Planner)
	if err == nil || in.mustFitDeratings {
		return found, err
	}
	holdsRate := func(held plan.ArcReservation) bool {
		return held.PrimaryBps >= request.ReservedBps()
	}
	if kept := in.State.Ledger().KeepLoad(request.Held); kept != in.State.Ledger() && slices.ContainsFunc(request.Held, holdsRate) {
		if remaining, keptErr := planner.FindPlan(kept, request, in.Options.Planner); keptErr == nil {
			return remaining, nil
		}
	}
	return found, err
}

// DescribeDerating returns the progress of the derating of a link. It does not plan.
func DescribeDerating(current *state.State, linkID string) (api.Derating, error) {
	link, err := FindLink(current, linkID)
	if err != nil {
		return api.Derating{}, err
	}
	graph, arcs := current.Graph(), link.Arcs()
	forwardBps, reverseBps := getDeratedBps(current, arcs[0]), getDeratedBps(current, arcs[1])
	document := api.Derating{
		Link: graph.LinkID(link), Derated: forwardBps < graph.Arc(arcs[0]).CapacityBps || reverseBps < graph.Arc(arcs[1]).CapacityBps,
		CapacityMbps: topology.ConvertBpsToMbps(forwardBps), ReverseCapacityMbps: topology.ConvertBpsToMbps(reverseBps),
		Fits: !slices.ContainsFunc(arcs[:], current.Ledger().IsOverbooked), MovingStreams: []string{}, BlockedStreams: []string{},
		MovedStreams: listMovedStreams(current, graph.LinkID(link)),
	}
	if document.Fits {
		return document, nil
	}
	settled := buildSettledLedger(current)
	isOnLink := func(shortfall ledger.Shortfall) bool { return shortfall.Arc.Link() == link }
	shortfalls := slices.DeleteFunc(current.Ledger().ComputePeak(ledger.Period{}).ListShortfalls(), func(shortfall ledger.Shortfall) bool { return !isOnLink(shortfall) })
	for _, stream := range current.ListReservedStreams() {
		if !usesShortArc(graph, stream, shortfalls) {
			continue
		}
		if exceeds := slices.ContainsFunc(listExcesses(settled, stream), isOnLink); exceeds && stream.ReplanRefusal != "" {
			document.BlockedStreams = append(document.BlockedStreams, stream.ID)
		} else if exceeds || !stream.IsActive {
			document.MovingStreams = append(document.MovingStreams, stream.ID)
		}
	}
	return document, nil
}

func formatDeratingMove(linkID string) string { return "moved off the derated link " + linkID }

// describeDeratingMove returns an event for each derated link that the selected stream exceeds, if next replaces its base generation.
func (in Input) describeDeratingMove(stream *state.Stream, next state.Generation) (events []api.Event) {
	if next.Kind != state.Moved || !usesOverbookedArc(in.State, stream) {
		return nil
	}
	var linkIDs []string
	for _, excess := range listExcesses(buildSettledLedger(in.allTime), stream) {
		linkIDs = append(linkIDs, in.State.Graph().LinkID(excess.Arc.Link()))
	}
	for _, linkID := range subtractIDs(linkIDs, nil) {
		events = append(events, in.newEvent(api.EventStreamReplanned, stream.ID, "%s", formatDeratingMove(linkID)))
	}
	return events
}

// listMovedStreams returns the sorted ids of the streams that have left a link since its derating last changed, according to the event log.
func listMovedStreams(current *state.State, linkID string) []string {
	ids, message := []string{}, formatDeratingMove(linkID)
	for event := range current.IterateEvents() {
		if event.Kind == api.EventStreamReplanned && event.Message == message {
			ids = append(ids, event.Subject)
		} else if event.Subject == linkID && (event.Kind == api.EventLinkDerated || event.Kind == api.EventLinkDeratingEnded) {
			ids = ids[:0]
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// PreviewDerating runs a derating on a copy of the state, and returns the outcome.
func PreviewDerating(in Input, request DerateLink) (api.Derating, error) {
	driver := newDriverOnCopy(in)
	if err := driver.Submit(request); err != nil {
		return api.Derating{}, err
	}
	if err := driver.evacuateStreams(); err != nil {
		return api.Derating{}, err
	}
	preview, err := DescribeDerating(driver.State(), request.Link)
	preview.MovingStreams = selectReplannedIDs(preview.MovedStreams, in.State, driver.State())
	return preview, err
}

// describeOverbooking returns the message of a link's alarm.
func describeOverbooking(current *state.State, linkID string) string {
	derating, _ := DescribeDerating(current, linkID)
	return fmt.Sprintf("the reservations exceed the derated capacity, and these streams have no other plan: %s",
		formatIDs(slices.Concat(derating.BlockedStreams, derating.MovingStreams)))
}
