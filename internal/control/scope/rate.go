package scope

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// charge is what one stream counts against max_mbps. It is zero for a stream that does not count.
type charge struct {
	bps int64
	ledger.Interval
}

func newCharge(spec *api.StreamSpec) charge {
	return charge{topology.ConvertMbpsToBps(spec.RateMbps), ledger.NewInterval(spec.StartAt, spec.EndAt)}
}

func (c charge) exceeds(previous charge) bool {
	return c.bps > previous.bps || (c.bps > 0 && !previous.Covers(c.Interval))
}

func (s *Scope) hasRateLimit() bool { return s != nil && s.limits.MaxMbps != nil }

// computeCharge counts the streams that the token sees and that its sites send or receive.
// A token without selectors sees every stream, so it counts only those that AddCharge has marked.
func (s *Scope) computeCharge(id string, stream *state.Definition) charge {
	isCounted := slices.Contains(stream.ChargedTokens, s.token.Name)
	if s.IsSelective() {
		isCounted = s.SeesStream(id, &stream.Spec) && s.hasEndpoint(&stream.Spec)
	}
	if !isCounted {
		return charge{}
	}
	return newCharge(&stream.Spec)
}

// AddCharge makes stream count against the max_mbps of a token without selectors,
// if it is new, faster or longer than previous, or has another receiver. previous is zero for a new stream.
func (s *Scope) AddCharge(previous *api.StreamSpec, stream *state.Definition) {
	if !s.hasRateLimit() || s.IsSelective() || slices.Contains(stream.ChargedTokens, s.token.Name) {
		return
	}
	isAdded := func(site string) bool { return !slices.Contains(previous.Receivers, site) }
	if newCharge(&stream.Spec).exceeds(newCharge(previous)) || slices.ContainsFunc(stream.Spec.Receivers, isAdded) {
		stream.ChargedTokens = append(slices.Clip(stream.ChargedTokens), s.token.Name)
	}
}

// RateCheck checks stream changes against max_mbps, on the state of their decision and on later ones.
type RateCheck struct {
	scope *Scope
	basis *state.State
	now   ledger.Instant
	// charges holds those of basis, by stream id.
	charges map[string]charge
}

// NewRateCheck returns nil if the scope has no max_mbps. It visits every stream of basis.
func (s *Scope) NewRateCheck(now time.Time, basis *state.State) *RateCheck {
	if !s.hasRateLimit() {
		return nil
	}
	check := &RateCheck{scope: s, basis: basis.CloneTables(), now: ledger.NewInstant(now), charges: map[string]charge{}}
	for _, stream := range basis.ListReservedStreams() {
		if counted := s.computeCharge(stream.ID, &stream.Definition); counted.bps > 0 && !stream.IsDeleted {
			check.charges[stream.ID] = counted
		}
	}
	return check
}

// CheckChanges refuses changes if they raise the token's total rate above its limit at any time. A total that
// another token has raised above the limit may stay. current is the basis or a later state. c may be nil.
func (c *RateCheck) CheckChanges(current *state.State, changes []state.StreamChange) error {
	if c == nil {
		return nil
	}
	before := c.collectCharges(current)
	after := maps.Clone(before)
	for _, change := range changes {
		if change.Definition != nil {
			after[change.ID] = c.scope.computeCharge(change.ID, change.Definition)
		} else if change.Delete || change.MarkDeleted {
			delete(after, change.ID)
		}
	}
	if !slices.ContainsFunc(changes, func(change state.StreamChange) bool { return after[change.ID].exceeds(before[change.ID]) }) {
		return nil
	}
	limitMbps := *c.scope.limits.MaxMbps
	if totalBps := findHighestRaisedTotal(c.now, before, after); totalBps > topology.ConvertMbpsToBps(limitMbps) {
		return c.scope.newProblem("the token's streams would total %v Mbit/s, must be at most max_mbps %v", topology.ConvertBpsToMbps(totalBps), limitMbps)
	}
	return nil
}

// collectCharges returns the charges of current, and matches only the streams that have changed since the basis.
func (c *RateCheck) collectCharges(current *state.State) map[string]charge {
	charges := maps.Clone(c.charges)
	for _, stream := range current.ListReplacedStreams(c.basis) {
		charges[stream.ID] = c.scope.computeCharge(stream.ID, &stream.Definition)
	}
	maps.DeleteFunc(charges, func(id string, counted charge) bool { return counted.bps == 0 || current.FindStream(id) == nil })
	return charges
}

// findHighestRaisedTotal returns the highest sum of after over the instants from now on at which that exceeds the sum of before.
func findHighestRaisedTotal(now ledger.Instant, before, after map[string]charge) (highestBps int64) {
	type step struct {
		at                 ledger.Instant
		totalBps, addedBps int64
	}
	var steps []step
	for _, counted := range before {
		steps = append(steps, step{counted.Start, 0, -counted.bps}, step{counted.End, 0, counted.bps})
	}
	for _, counted := range after {
		steps = append(steps, step{counted.Start, counted.bps, counted.bps}, step{counted.End, -counted.bps, -counted.bps})
	}
	slices.SortFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	var totalBps, addedBps int64
	for index, current := range steps {
		totalBps += current.totalBps
		addedBps += current.addedBps
		if addedBps > 0 && index+1 < len(steps) && steps[index+1].at > max(current.at, now) {
			highestBps = max(highestBps, totalBps)
		}
	}
	return highestBps
}
