package admission

import (
	"fmt"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// A measured delay is far from the declared one if they differ by more than delayTolerance, which
// covers the time that the two nodes take, plus delayTolerancePercent of the declared one.
const (
	delayTolerance        = 5 * time.Millisecond
	delayTolerancePercent = 20
	// delayHysteresis keeps a delay at the limit from causing a series of events.
	delayHysteresis = time.Millisecond
)

// computeDelayExcess returns by how much the difference between two delays exceeds the tolerance.
func computeDelayExcess(measured, declared time.Duration) time.Duration {
	return (measured - declared).Abs() - delayTolerance - declared*delayTolerancePercent/100
}

func describeDelayMismatch(measured time.Duration, declaredMs float64) string {
	return fmt.Sprintf("the measured delay is %v ms, but delay_ms is %v, on which the plans' gaps and latencies rest; correct the topology", roundToMs(measured), declaredMs)
}

// roundToMs returns a duration in milliseconds, with two decimal places.
func roundToMs(duration time.Duration) float64 {
	return float64(duration.Round(10*time.Microsecond)) / float64(time.Millisecond)
}

// GetMeasuredDelayMs returns the delay that the ends of a link have measured, or zero.
func (h *Health) GetMeasuredDelayMs(link topology.LinkIndex) float64 {
	return roundToMs(h.links[link].delay)
}

// hasDelayMismatch follows the committed state while the link has no measurement.
func (h *Health) hasDelayMismatch(current *state.State, link topology.LinkIndex) bool {
	measured, isRecorded := h.links[link].delay, slices.Contains(current.GetLinkAlarms().DelayMismatches, h.graph.LinkID(link))
	if measured == 0 {
		return isRecorded
	}
	excess := computeDelayExcess(measured, h.graph.Arc(link.Arcs()[0]).Delay)
	return excess > 0 || (isRecorded && excess > -delayHysteresis)
}

// ListLinkWarnings returns a sentence for each alarm of a link.
func (h *Health) ListLinkWarnings(current *state.State, link topology.LinkIndex) (warnings []string) {
	if measured := h.links[link].delay; measured > 0 && h.hasDelayMismatch(current, link) {
		warnings = append(warnings, describeDelayMismatch(measured, h.graph.Link(link).DelayMs))
	}
	if id, arcs := h.graph.LinkID(link), link.Arcs(); slices.Contains(current.GetLinkAlarms().Overbooked, id) && slices.ContainsFunc(arcs[:], current.Ledger().IsOverbooked) {
		warnings = append(warnings, describeOverbooking(current, id))
	}
	return append(warnings, listTestWarnings(current, link)...)
}

// assessLinkAlarms returns the alarms that hold now. isMoving reports that streams are still leaving a derated link without an alarm.
func (h *Health) assessLinkAlarms(current *state.State) (alarms state.LinkAlarms, isMoving bool) {
	for link := range topology.LinkIndex(len(h.links)) {
		if h.hasDelayMismatch(current, link) {
			alarms.DelayMismatches = append(alarms.DelayMismatches, h.graph.LinkID(link))
		}
	}
	isRefused := func(stream *state.Stream) bool {
		return stream.ReplanRefusal != "" && usesOverbookedArc(current, stream)
	}
	for _, arc := range current.Ledger().ListOverbookedArcs() {
		id := h.graph.LinkID(arc.Link())
		hasAlarm := slices.Contains(current.GetLinkAlarms().Overbooked, id)
		if !hasAlarm && slices.ContainsFunc(current.ListStreams(), isRefused) {
			derating, _ := DescribeDerating(current, id)
			hasAlarm = len(derating.MovingStreams) == 0
		}
		if isMoving = isMoving || !hasAlarm; hasAlarm {
			alarms.Overbooked = slices.Compact(append(alarms.Overbooked, id))
		}
	}
	return alarms, isMoving
}

// recordLinkAlarms commits the alarms, so that each has one event at its start and one at its end, whichever manager leads.
type recordLinkAlarms struct {
	health *Health
	alarms state.LinkAlarms
}

func (r recordLinkAlarms) decide(in Input) (Decision, error) {
	committed, command := in.State.GetLinkAlarms(), &state.Command{LinkAlarms: &r.alarms}
	addEvent := func(kind api.EventKind, id, message string) {
		command.Events = append(command.Events, in.newEvent(kind, id, "%s", message))
	}
	for _, id := range subtractIDs(r.alarms.Overbooked, committed.Overbooked) {
		addEvent(api.EventLinkOverbooked, id, describeOverbooking(in.State, id))
	}
	for _, id := range subtractIDs(committed.Overbooked, r.alarms.Overbooked) {
		addEvent(api.EventLinkOverbookingEnded, id, "the reservations fit its capacity again")
	}
	for _, id := range subtractIDs(r.alarms.DelayMismatches, committed.DelayMismatches) {
		link, _ := r.health.graph.FindLink(id)
		addEvent(api.EventLinkDelayMismatch, id, describeDelayMismatch(r.health.links[link].delay, r.health.graph.Link(link).DelayMs))
	}
	for _, id := range subtractIDs(committed.DelayMismatches, r.alarms.DelayMismatches) {
		addEvent(api.EventLinkDelayMismatchEnded, id, "the measured delay no longer differs from delay_ms")
	}
	return Decision{Command: command}, nil
}

// updatePacing lets the nodes of derated links pace at the capacity that the remaining reservations need.
type updatePacing struct{}

func (updatePacing) decide(in Input) (Decision, error) {
	if !in.State.HasOutdatedPacing() {
		return Decision{}, nil
	}
	return Decision{Command: &state.Command{Derating: &state.DeratingChange{}}}, nil
}

func stepLinkAlarms(applied *state.State, health *Health) (requests []Request) {
	alarms, isMoving := health.assessLinkAlarms(applied)
	if committed := applied.GetLinkAlarms(); !slices.Equal(alarms.Overbooked, committed.Overbooked) || !slices.Equal(alarms.DelayMismatches, committed.DelayMismatches) {
		requests = append(requests, recordLinkAlarms{health: health, alarms: alarms})
	}
	// A new capacity rebuilds every table, so it waits for the last move.
	if !isMoving && applied.HasOutdatedPacing() {
		requests = append(requests, updatePacing{})
	}
	return requests
}
