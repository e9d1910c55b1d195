package admission

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/planner"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// maxHandoverOverlap is what a takeover between the two gateways may repeat too. Automatic latencies differ by a few milliseconds with their plans.
const maxHandoverOverlap = 20 * time.Millisecond

// checkHandovers refuses stream if it and a consecutive booking would send to one address at the same time, because
// their latencies differ and no gateway orders them. An overlap that the stored version of stream has must not block a change.
func (in Input) checkHandovers(stream *state.Stream) error {
	current := in.selectAllTime().State
	for _, c := range listOverlappingHandovers(current, in.Now, stream) {
		isStored := func(stored state.Collision) bool {
			return stored.Other == c.Other && computePlayoutOverlap(in.Now, stored) >= computePlayoutOverlap(in.Now, c)
		}
		if stored := current.FindStream(stream.ID); stored == nil || !slices.ContainsFunc(listOverlappingHandovers(current, in.Now, stored), isStored) {
			return in.newAddressProblem(c.Stream, c.Other, c.Describe(), fmt.Sprintf(
				"; the latencies make the two overlap by %v, so use the same key in outputs, which is %s, or leave that gap",
				computePlayoutOverlap(in.Now, c), c.OtherAddress.OutputKey))
		}
	}
	return nil
}

// checkHandoversOfClosestPlan is checkHandovers for a new stream that has no plan yet, and must not displace others only to be refused.
func (in Input) checkHandoversOfClosestPlan(stream *state.Stream, refused *refusedPlan) error {
	refusal, isRefusal := errors.AsType[*planner.Refusal](refused.err)
	if !isRefusal || refusal.Reason != planner.ReasonCapacity || refusal.Plan == nil {
		return nil
	}
	estimated, generation := new(*stream), state.NewGeneration(state.Requested, refusal.Plan, topology.ConvertMbpsToBps(stream.Spec.RateMbps))
	estimated.LatencyParts = computeLatencyParts(in.State.Graph(), generation, stream.Spec)
	return in.checkHandovers(estimated)
}

// checkHandoversOfUpdate is checkHandovers for an update that has no plan yet. If the update replaces the LatencyParts
// of previous, an overlap must also remain with those that the stored plan gives. planChange checks the final ones.
func (in Input) checkHandoversOfUpdate(previous, stream *state.Stream) error {
	if err := in.checkHandovers(stream); err == nil || !changesLatencyParts(previous.Spec, stream.Spec) {
		return err
	}
	estimated := new(*stream)
	estimated.LatencyParts = computeLatencyParts(in.State.Graph(), previous.Base(), stream.Spec)
	return in.checkHandovers(estimated)
}

// listOverlappingHandovers returns the collisions at a pair in which the later booking's first message is due before the earlier one's last.
// It omits those that a gateway orders: the earlier booking has the address under the site's key, or under the later one's.
func listOverlappingHandovers(current *state.State, now time.Time, stream *state.Stream) []state.Collision {
	collisions := current.ListCollisions(stream)
	return slices.DeleteFunc(slices.Clone(collisions), func(c state.Collision) bool {
		earlier, later := c.Address, c.OtherAddress
		if isLaterBooking(c.Stream, c.Other) {
			earlier, later = later, earlier
		}
		hasLaterKey := func(other state.Collision) bool {
			return other.Other == c.Other && other.IsTakeable() && other.Address.OutputKey == later.OutputKey
		}
		return c.Stream == c.Other || c.Other.IsDeleted || state.AreConcurrent(&c.Stream.Spec, &c.Other.Spec) || earlier.OutputKey == "" || later.OutputKey == "" ||
			!current.Graph().HasPartner(earlier.Gateway) || earlier.OutputKey == earlier.Site || computePlayoutOverlap(now, c) <= maxHandoverOverlap || slices.ContainsFunc(collisions, hasLaterKey)
	})
}

// isLaterBooking reports whether stream starts once other has ended.
func isLaterBooking(stream, other *state.Stream) bool {
	return !other.Spec.EndAt.IsZero() && !stream.Spec.StartAt.Before(other.Spec.EndAt)
}

// computePlayoutOverlap returns for how long after now the outputs of two streams that are not concurrent would both send. It can be negative.
func computePlayoutOverlap(now time.Time, c state.Collision) time.Duration {
	earlier, later := c.Stream, c.Other
	if isLaterBooking(earlier, later) {
		earlier, later = later, earlier
	}
	firstMessageAt := slices.MaxFunc([]time.Time{now, later.Spec.StartAt.Add(state.ConvertMsToDuration(later.LatencyMs()))}, time.Time.Compare)
	return earlier.Spec.EndAt.Add(state.ConvertMsToDuration(earlier.LatencyMs())).Sub(firstMessageAt)
}
