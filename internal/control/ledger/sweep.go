package ledger

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// loadChange adds sign times reservations to the load from one instant on.
type loadChange struct {
	at           Instant
	sign         int64
	reservations plan.Reservations
}

// listLoadChanges returns the changes by the bookings that compete with period, in order of time. At one instant, decreases come first.
func (t *timeline) listLoadChanges(period Period) (changes []loadChange) {
	type handover struct {
		key string
		at  Instant
	}
	window, predecessors := period.GetReserved(), map[handover]*booking{}
	addInterval := func(interval Interval, sign int64, reservations plan.Reservations) {
		if changes = append(changes, loadChange{max(interval.Start, window.Start), sign, reservations}); interval.End < window.End {
			changes = append(changes, loadChange{interval.End, -sign, reservations})
		}
	}
	for _, group := range t.groups {
		if group.interval.Overlaps(window) {
			addInterval(group.interval, 1, group.reservations)
		}
	}
	var keyed []*booking
	for _, booking := range t.bookings {
		switch {
		case !booking.Period.Reserved.Overlaps(window):
		case !period.CompetesWith(booking.Period):
			addInterval(booking.Period.Reserved, -1, booking.Reservations)
		case booking.Period.HandoverKey != "":
			predecessors[handover{booking.Period.HandoverKey, booking.Period.OnAir.End}], keyed = booking, append(keyed, booking)
		}
	}
	for _, next := range keyed {
		if previous := predecessors[handover{next.Period.HandoverKey, next.Period.OnAir.Start}]; previous != nil {
			addInterval(Interval{next.Period.Reserved.Start, previous.Period.Reserved.End}, -1, ComputeMinimum(previous.Reservations, next.Reservations))
		}
	}
	slices.SortFunc(changes, func(a, b loadChange) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.sign, b.sign)) })
	return changes
}

// ComputeMinimum returns the lower of the loads of a and b on each arc under each failure.
func ComputeMinimum(a, b plan.Reservations) (minimum plan.Reservations) {
	for _, first := range a {
		second, found := b.FindArc(first.Arc)
		if !found {
			continue
		}
		lower := plan.ArcReservation{Arc: first.Arc, PrimaryBps: min(first.PrimaryBps, second.PrimaryBps)}
		for offset, spare := range slices.Concat(first.Spare, second.Spare) {
			isRepeated := offset >= len(first.Spare) && first.SpareBps(spare.Failure) > 0
			spare.Bps = min(first.PrimaryBps+first.SpareBps(spare.Failure), second.PrimaryBps+second.SpareBps(spare.Failure)) - lower.PrimaryBps
			if spare.Bps > 0 && !isRepeated {
				lower.Spare = append(lower.Spare, spare)
			}
		}
		slices.SortFunc(lower.Spare, func(a, b plan.SpareReservation) int { return cmp.Compare(a.Failure, b.Failure) })
		minimum = append(minimum, lower)
	}
	return minimum
}

// computePeaks returns the highest load of the bookings during period, for each arc of selected and each failure.
func (l *Ledger) computePeaks(period Period, selected plan.Reservations) plan.Reservations {
	if len(selected) == 0 {
		return nil
	}
	changes, peaks := l.timeline.listLoadChanges(period), make(plan.Reservations, len(selected))
	sweep := arcSweep{loads: make([]failureLoad, l.graph.FailureCount()), isListed: make([]uint64, l.graph.FailureCount()/64+1)}
	// nextArcs has a lower bound on the next arc of each change, so most changes are skipped without a cache miss.
	nextArcs := make([]topology.ArcIndex, len(changes))
	for offset, selection := range selected {
		for index, nextArc := range nextArcs {
			if nextArc > selection.Arc {
				continue
			}
			remaining := changes[index].reservations
			for ; len(remaining) > 0 && remaining[0].Arc <= selection.Arc; remaining = remaining[1:] {
				if remaining[0].Arc == selection.Arc {
					sweep.addReservation(&remaining[0], changes[index].sign)
				}
			}
			if changes[index].reservations, nextArcs[index] = remaining, topology.ArcIndex(len(l.rows)); len(remaining) > 0 {
				nextArcs[index] = remaining[0].Arc
			}
		}
		peaks[offset] = sweep.takePeak(selection.Arc)
	}
	return peaks
}

// arcSweep follows the load of one arc through time.
type arcSweep struct {
	primaryBps, peakPrimaryBps int64
	// loads is indexed by failure. failures lists its elements that are in use, and isListed has a bit for each of those.
	loads    []failureLoad
	failures []topology.FailureIndex
	isListed []uint64
	hasRisen bool
}

type failureLoad struct {
	// peakBps includes the primary rate.
	spareBps, peakBps int64
}

func (s *arcSweep) addReservation(reservation *plan.ArcReservation, sign int64) {
	if sign < 0 && s.hasRisen { // A peak can only precede the first decrease after an increase.
		s.recordPeak()
	}
	s.hasRisen = sign > 0
	s.primaryBps += sign * reservation.PrimaryBps
	for _, spare := range reservation.Spare {
		s.loads[spare.Failure].spareBps += sign * spare.Bps
		if word, bit := &s.isListed[uint(spare.Failure)/64], uint64(1)<<(uint(spare.Failure)%64); *word&bit == 0 {
			*word |= bit
			s.failures = append(s.failures, spare.Failure)
		}
	}
}

func (s *arcSweep) recordPeak() {
	s.peakPrimaryBps = max(s.peakPrimaryBps, s.primaryBps)
	for _, failure := range s.failures {
		load := &s.loads[failure]
		load.peakBps = max(load.peakBps, s.primaryBps+load.spareBps)
	}
}

// takePeak resets s for the next arc.
func (s *arcSweep) takePeak(arc topology.ArcIndex) plan.ArcReservation {
	s.recordPeak()
	peak := plan.ArcReservation{Arc: arc, PrimaryBps: s.peakPrimaryBps, Spare: make([]plan.SpareReservation, 0, len(s.failures))}
	for index, word := range s.isListed {
		for ; word != 0; word &= word - 1 {
			failure := topology.FailureIndex(64*index + bits.TrailingZeros64(word))
			if spareBps := s.loads[failure].peakBps - s.peakPrimaryBps; spareBps > 0 {
				peak.Spare = append(peak.Spare, plan.SpareReservation{Failure: failure, Bps: spareBps})
			}
			s.loads[failure] = failureLoad{}
		}
	}
	clear(s.isListed)
	*s = arcSweep{loads: s.loads, failures: s.failures[:0], isListed: s.isListed}
	return peak
}

// LoadStep is an interval in which the load of one arc under one failure is constant.
type LoadStep struct {
	Interval
	Bps int64
}

// ListLoadSteps divides period by the load of the arc or the node of shortfall under its failure.
func (l *Ledger) ListLoadSteps(period Period, shortfall Shortfall) []LoadStep {
	window := period.GetReserved()
	arcs, steps := shortfall.ListArcs(l.graph), []LoadStep{{Interval: window}}
	for _, arc := range arcs {
		steps[0].Bps += l.PrimaryBps(arc) + l.SpareBps(arc, shortfall.Failure)
	}
	if !l.HasBookings() {
		return steps
	}
	for _, change := range l.timeline.listLoadChanges(period) {
		var changeBps int64
		for _, arc := range arcs {
			reservation, _ := change.reservations.FindArc(arc)
			changeBps += change.sign * (reservation.PrimaryBps + reservation.SpareBps(shortfall.Failure))
		}
		if last := &steps[len(steps)-1]; change.at == last.Start {
			last.Bps += changeBps
		} else if changeBps != 0 {
			last.End = change.at
			steps = append(steps, LoadStep{Interval{change.at, window.End}, last.Bps + changeBps})
		}
	}
	return steps
}

// FindPeakInstant returns the first instant of period at which the arc of shortfall has its highest load under its failure.
func (l *Ledger) FindPeakInstant(period Period, shortfall Shortfall) Instant {
	return slices.MaxFunc(l.ListLoadSteps(period, shortfall), func(a, b LoadStep) int { return cmp.Compare(a.Bps, b.Bps) }).Start
}
