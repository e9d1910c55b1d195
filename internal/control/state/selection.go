package state

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// A selection is a read-only State that shows only what matters at some time. Its ledger has no time axis,
// so the planner and the views need not know of bookings. Apply must not be called on a selection.

// SelectInstant returns the selection of the streams that hold capacity at t.
func (s *State) SelectInstant(t time.Time) *State {
	if !s.HasTopology() {
		return s
	}
	instant := ledger.NewInstantPeriod(ledger.NewInstant(t))
	return s.selectPeriod(s.ledger.ComputePeak(instant), instant)
}

// SelectStream returns the selection on which to plan stream, which may be new or have a new period. It has
// the streams that compete with it, and their peak load plus that of the generations of stream.
func (s *State) SelectStream(stream *Stream) *State {
	reserved := s.ledger
	if stream.Phase == PhasePreempted {
		reserved = s.newLedger(s.graph) // It needs a plan that the topology allows, but no capacity.
	} else if stored := s.FindStream(stream.ID); stored != nil && (stored.Period != stream.Period || stored.Phase == PhasePreempted || stored.findRateLimit() > 0) {
		reserved = reserved.Replace(stored.ComputeHolding(s.graph), stream.NewHolding(stream.ComputeReservations(s.graph)))
	}
	return s.SelectConditions(stream).selectPeriod(reserved.ComputePeak(stream.Period), stream.Period)
}

// SelectNewStream is a faster SelectStream for a stream that s lacks. Beside bookings it serves only for a base plan: it then
// omits no stream, and its loads may be too high, but not so that reservations cease to fit.
func (s *State) SelectNewStream(stream *Stream, reservations plan.Reservations) *State {
	if !s.ledger.HasBookings() {
		return s.SelectStream(stream)
	}
	selection := s.SelectConditions(stream).Clone()
	selection.ledger = s.ledger.ComputeBound(stream.NewHolding(reservations))
	return selection
}

// SelectHeadroom returns a read-only state in which each arc between relays has less free capacity, by 1/divisor of what is reservable.
func (s *State) SelectHeadroom(divisor int64) *State {
	selection := s.Clone()
	selection.ledger = s.ledger.Clone()
	for arc := range topology.ArcIndex(s.graph.ArcCount()) {
		if ends := s.graph.Arc(arc); s.graph.IsRelay(ends.From) && s.graph.IsRelay(ends.To) {
			reservableBps := s.ledger.ReservableBps(arc)
			selection.ledger.AddPrimary(arc, max(0, min(reservableBps/divisor, reservableBps-s.ledger.LoadBps(arc))))
		}
	}
	return selection
}

func (s *State) selectPeriod(peak *ledger.Ledger, period ledger.Period) *State {
	selection := s.Clone()
	selection.ledger = peak
	isOmitted := func(stream *Stream) bool {
		return stream.Phase == PhasePreempted || (!stream.Period.IsPermanent() && !period.CompetesWith(stream.Period))
	}
	if slices.ContainsFunc(s.streams, isOmitted) {
		selection.streams = slices.DeleteFunc(slices.Clone(s.streams), isOmitted)
	}
	return selection
}

// SelectConditions returns s with the drains and the outage that apply to stream. A booking avoids
// the drains whose windows it overlaps. What is down now does not concern a dormant stream.
func (s *State) SelectConditions(stream *Stream) *State {
	ignoresOutage := stream.IsDormant() && (!s.outage.IsEmpty() || len(s.avoidedLinks) > 0)
	isAffected := func(drain Drain) bool { return drain.IsPending == drain.AppliesTo(stream) }
	hasOtherDrains := slices.ContainsFunc(s.metadata.Drains, isAffected)
	if !ignoresOutage && !hasOtherDrains {
		return s
	}
	selection := s.Clone()
	if ignoresOutage {
		selection.metadata.Down, selection.avoidedLinks = nil, nil
	}
	if !hasOtherDrains {
		selection.outage, selection.unavailable = s.outage.GetEmpty(), s.excluded
		return selection
	}
	selection.metadata.Drains = slices.Clone(s.metadata.Drains)
	for offset, drain := range selection.metadata.Drains {
		selection.metadata.Drains[offset].IsPending = !drain.AppliesTo(stream)
	}
	selection.indexOutages()
	return selection
}

// DrainLead is how long before its window a drain comes into force.
const DrainLead = 10 * time.Minute

// AppliesTo reports whether stream must avoid the drain's target. Once a window is in force,
// its target may be powered off, so that includes the bookings that end during DrainLead.
func (d Drain) AppliesTo(stream *Stream) bool {
	if d.IsPending {
		return !stream.Period.IsPermanent() && stream.Period.Reserved.Overlaps(d.getInterval())
	}
	return stream.Period.GetReserved().Overlaps(d.getInterval().Extend(DrainLead, 0))
}
