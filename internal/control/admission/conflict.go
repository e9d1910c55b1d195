package admission

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/planner"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	// maxStartProbeCount bounds the planner runs in each of the two searches for a refusal's nearest start.
	maxStartProbeCount = 6
	// maxTracedShortfallCount bounds the shortfalls of one such run whose times are excluded from the next.
	maxTracedShortfallCount = 3
)

// explainConflictTime adds to problem when shortfall occurs. It returns the selection of the streams that hold capacity then.
func (in Input) explainConflictTime(problem *api.Problem, shortfall ledger.Shortfall) *state.State {
	if !in.allTime.Ledger().HasBookings() && in.subject.Period.IsPermanent() {
		return in.State
	}
	instant := in.buildOthersLedger().FindPeakInstant(in.subject.Period, shortfall).ToTime()
	// The load rises where a reservation starts, which is a margin ahead of the time that the user knows.
	problem.Refusal.ConflictAt = slices.MaxFunc([]time.Time{instant.Add(nodeapi.MaxClockError), normalizeTime(in.Now)}, time.Time.Compare)
	problem.Detail += "; the conflict is at " + formatTime(problem.Refusal.ConflictAt)
	return in.State.SelectInstant(instant)
}

// suggestOtherTimes adds to problem whether only the margins conflict, and another start that fits.
func (in Input) suggestOtherTimes(problem *api.Problem, request planner.Request, refusal *planner.Refusal) {
	if !in.allTime.Ledger().HasBookings() || in.isCancelled() {
		return
	}
	others, document := in.buildOthersLedger(), problem.Refusal
	request.Held = nil
	if _, err := planner.FindPlan(others.RemoveMargins().ComputePeak(ledger.Period{Reserved: in.subject.Period.OnAir}), request, in.Options.Planner); err == nil {
		document.MarginOnly = true
		problem.Detail += fmt.Sprintf("; only the margins conflict, because a booking is reserved from %v before its start until %v after its end",
			nodeapi.MaxClockError, computeEndMargin(in.subject))
	}
	if document.LatestEndAt = in.findLatestEnd(); !document.LatestEndAt.IsZero() {
		problem.Detail += "; the latest end that fits is " + formatTime(document.LatestEndAt)
	}
	if stored := in.allTime.FindStream(in.subject.ID); stored != nil && in.mayBeOnAir(stored) {
		return
	}
	document.NearestStartAt = in.findNearerStart(in.findFittingStart(others, request, refusal))
	if !document.NearestStartAt.IsZero() {
		problem.Detail += "; a start at " + formatTime(document.NearestStartAt) + " fits"
	}
}

// findLatestEnd returns the latest whole second at which the selected stream can end and be admitted, or the zero Time.
// The load rises only where another booking starts, so the end is a margin before one, or at one that it hands over to.
func (in Input) findLatestEnd() time.Time {
	var ends []time.Time
	for _, other := range in.State.ListStreams() {
		for _, margin := range [...]time.Duration{0, nodeapi.MaxClockError + computeEndMargin(in.subject)} {
			if end := other.Spec.StartAt.Add(-margin).Truncate(time.Second); end.After(in.Now) && end.After(in.subject.Spec.StartAt) {
				ends = append(ends, end)
			}
		}
	}
	slices.SortFunc(ends, time.Time.Compare)
	ends = slices.CompactFunc(ends, time.Time.Equal)
	fittingCount := sort.Search(len(ends), func(index int) bool {
		if in.isCancelled() {
			return true
		}
		shortened := new(*in.subject)
		shortened.Spec.EndAt = ends[index]
		shortened.Period = computePeriod(shortened)
		_, refused := in.selectStream(shortened).planBase(shortened)
		return refused != nil
	})
	if fittingCount == 0 || in.isCancelled() {
		return time.Time{}
	}
	return ends[fittingCount-1]
}

// newAddressProblem refuses stream because other has one of its addresses.
func (in Input) newAddressProblem(stream, other *state.Stream, cause, remedy string) error {
	problem := api.NewProblem(api.ProblemAddressInUse, "%s%s%s", cause, describeTimes(other.Spec.StartAt, other.Spec.EndAt), remedy)
	problem.Refusal = &api.Refusal{Reason: "address-in-use", Message: problem.Detail, BlockingStreams: []string{other.ID}}
	if startAt := slices.MaxFunc([]time.Time{stream.Spec.StartAt, other.Spec.StartAt}, time.Time.Compare); startAt.After(in.Now) {
		problem.Refusal.ConflictAt = startAt
	}
	return problem
}

// findFittingStart returns a start at which the planner admits the selected stream with the same duration, or the
// zero Time. Each refused plan shows the times at which its arcs are too full, and the next probe avoids them.
func (in Input) findFittingStart(others *ledger.Ledger, request planner.Request, refusal *planner.Refusal) time.Time {
	requestedAt := in.getRequestedStart()
	reservedLength := in.subject.Period.GetReserved().End - ledger.NewInstant(requestedAt)
	excludedStarts := []ledger.Interval{{Start: ledger.AllTime.Start, End: ledger.NewInstant(in.Now)}}
	for probeCount := 0; probeCount < maxStartProbeCount && !in.isCancelled(); probeCount++ {
		for _, shortfall := range refusal.Shortfalls[:min(len(refusal.Shortfalls), maxTracedShortfallCount)] {
			for _, step := range others.ListLoadSteps(ledger.Period{}, shortfall) {
				if step.Bps+plan.ComputeReservedBps(request.PayloadBps) > others.GetLimitBps(shortfall) {
					step.Start -= reservedLength - 1
					excludedStarts = append(excludedStarts, step.Extend(0, nodeapi.MaxClockError))
				}
			}
		}
		start, found := findNearestSecond(ledger.NewInstant(requestedAt), excludedStarts)
		if !found {
			break
		}
		shifted := in.shiftSubject(start.ToTime())
		if inUse := in.listAddressConflicts(shifted); len(inUse) > 0 {
			excludedStarts = append(excludedStarts, inUse...)
			continue
		}
		if checkNewLoop(in.allTime, shifted.ID, api.StreamSpec{}, shifted.Spec) != nil {
			break
		}
		_, refused := in.selectStream(shifted).planBase(shifted)
		if refused == nil {
			return shifted.Spec.StartAt
		}
		if !errors.As(refused.err, &refusal) || refusal.Reason != planner.ReasonCapacity {
			break
		}
	}
	return time.Time{}
}

// findNearerStart returns a start that fits and is nearer than fittingAt, which may be zero, or else fittingAt.
// findFittingStart waits for the arcs of one plan, but the end of a booking may free another path sooner.
func (in Input) findNearerStart(fittingAt time.Time) time.Time {
	requestedAt := in.getRequestedStart()
	reserved := in.subject.Period.GetReserved()
	var starts []time.Time
	for _, other := range in.allTime.ListReservedStreams() {
		period := other.Period.GetReserved()
		if other.ID == in.subject.ID || !period.Overlaps(reserved) {
			continue
		}
		if period.End < ledger.AllTime.End {
			starts = append(starts, period.End.ToTime().Add(nodeapi.MaxClockError+time.Second-1).Truncate(time.Second))
		}
		if period.Start > ledger.AllTime.Start && reserved.End < ledger.AllTime.End {
			starts = append(starts, requestedAt.Add(period.Start.ToTime().Sub(reserved.End.ToTime())).Truncate(time.Second))
		}
	}
	compareDistances := func(a, b time.Time) int { return cmp.Compare(a.Sub(requestedAt).Abs(), b.Sub(requestedAt).Abs()) }
	starts = slices.DeleteFunc(starts, func(start time.Time) bool { return start.Before(in.Now) || compareDistances(start, fittingAt) >= 0 })
	slices.SortStableFunc(starts, compareDistances)
	starts = slices.CompactFunc(starts, time.Time.Equal)
	for _, start := range starts[:min(len(starts), maxStartProbeCount)] {
		shifted := in.shiftSubject(start)
		if in.isCancelled() || len(in.listAddressConflicts(shifted)) > 0 || checkNewLoop(in.allTime, shifted.ID, api.StreamSpec{}, shifted.Spec) != nil {
			continue
		}
		if _, refused := in.selectStream(shifted).planBase(shifted); refused == nil {
			return start.UTC()
		}
	}
	return fittingAt
}

func (in Input) getRequestedStart() time.Time {
	return slices.MaxFunc([]time.Time{in.subject.Spec.StartAt, in.Now}, time.Time.Compare)
}

// shiftSubject returns the selected stream with another start and the same duration.
func (in Input) shiftSubject(startAt time.Time) *state.Stream {
	shifted := new(*in.subject)
	shifted.Spec.StartAt = startAt
	if endAt := in.subject.Spec.EndAt; !endAt.IsZero() {
		shifted.Spec.EndAt = startAt.Add(endAt.Sub(in.getRequestedStart()))
	}
	shifted.Period = computePeriod(shifted)
	return shifted
}

// listAddressConflicts returns, for each stream that has an address of stream at the same time, the starts of stream at which they overlap.
func (in Input) listAddressConflicts(stream *state.Stream) (starts []ledger.Interval) {
	onAir := ledger.NewInterval(stream.Spec.StartAt, stream.Spec.EndAt)
	for _, c := range in.allTime.ListNewCollisions(in.Now, stream) {
		if other := ledger.NewInterval(c.Other.Spec.StartAt, c.Other.Spec.EndAt); !c.Other.IsDeleted && !c.IsTake() {
			starts = append(starts, ledger.Interval{Start: other.Start - (onAir.End - onAir.Start) + 1, End: other.End})
		}
	}
	return starts
}

// findNearestSecond returns the whole second that is nearest to target and in none of excluded.
func findNearestSecond(target ledger.Instant, excluded []ledger.Interval) (nearest ledger.Instant, found bool) {
	roundDown := func(instant ledger.Instant) ledger.Instant {
		return ledger.NewInstant(instant.ToTime().Truncate(time.Second))
	}
	roundUp := func(instant ledger.Instant) ledger.Instant { return -roundDown(-instant) }
	earlier, later := roundDown(target), roundUp(target)
	slices.SortFunc(excluded, func(a, b ledger.Interval) int { return cmp.Compare(a.Start, b.Start) })
	for _, interval := range excluded {
		if interval.Start <= later && later < interval.End {
			later = roundUp(interval.End)
		}
	}
	slices.SortFunc(excluded, func(a, b ledger.Interval) int { return cmp.Compare(b.End, a.End) })
	for _, interval := range excluded {
		if interval.Start <= earlier && earlier < interval.End {
			earlier = roundDown(interval.Start - 1)
		}
	}
	if earlier > ledger.AllTime.Start && target-earlier < later-target {
		return earlier, true
	}
	return later, later < ledger.AllTime.End
}
