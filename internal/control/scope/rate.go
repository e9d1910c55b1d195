package scope

import (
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
		isCounted = s.SeesStream(id, &stream.Spec) && (s.hasEndpoint(&stream.Spec) || slices.ContainsFunc(stream.ListOnDemandSites(), s.HasSite))
	}
	if !isCounted {
		return charge{}
	}
	return newCharge(&stream.Spec)
}

// AddCharge makes stream count against the max_mbps of a token without selectors,
// if it is new, faster or longer than previous, or has another receiver. previous is zero for a new stream.
func (s *Scope) AddCharge(previous, stream *state.Definition) {
	if !s.hasRateLimit() || s.IsSelective() || slices.Contains(stream.ChargedTokens, s.token.Name) {
		return
	}
	previousSites := previous.ListAllReceivers()
	isAdded := func(site string) bool { return !slices.Contains(previousSites, site) }
	if newCharge(&stream.Spec).exceeds(newCharge(&previous.Spec)) || slices.ContainsFunc(stream.ListAllReceivers(), isAdded) {
		stream.ChargedTokens = append(slices.Clip(stream.ChargedTokens), s.token.Name)
	}
}

// RateCheck checks stream changes against max_mbps, on the state of their decision and on later ones.
type RateCheck struct {
	scope *Scope
	now   ledger.Instant
	// charges holds that of each stream of the state of the decision. Streams are immutable.
	charges map[*state.Stream]charge
}

// NewRateCheck returns nil if the scope has no max_mbps. It matches every stream of basis.
func (s *Scope) NewRateCheck(now time.Time, basis *state.State) *RateCheck {
	if !s.hasRateLimit() {
		return nil
	}
	streams := basis.ListStreams()
	check := &RateCheck{scope: s, now: ledger.NewInstant(now), charges: make(map[*state.Stream]charge, len(streams))}
	for _, stream := range streams {
		check.charges[stream] = s.computeCharge(stream.ID, &stream.Definition)
	}
	return check
}

// CheckChanges refuses changes if they raise the token's total rate above its limit at any time. A total that
// another token has raised above the limit may stay. current is the basis or a later state. c may be nil.
func (c *RateCheck) CheckChanges(current *state.State, changes []state.StreamChange) error {
	if c == nil {
		return nil
	}
	changed := map[string]charge{}
	for _, change := range changes {
		if change.Definition != nil {
			changed[change.ID] = c.scope.computeCharge(change.ID, change.Definition)
		} else if change.Delete || change.MarkDeleted {
			changed[change.ID] = charge{}
		}
	}
	// Charges with equal times share their steps, so permanent streams need no sorting.
	steps := loadSteps{}
	for _, counted := range c.listCharges(current) {
		if _, isChanged := changed[counted.id]; isChanged {
			steps.addCharge(counted.charge, 0, -1)
		} else {
			steps.addCharge(counted.charge, 1, 0)
		}
	}
	for _, counted := range changed {
		steps.addCharge(counted, 1, 1)
	}
	limitMbps := *c.scope.limits.MaxMbps
	if totalBps := steps.findHighestRaisedTotal(c.now); totalBps > topology.ConvertMbpsToBps(limitMbps) {
		return c.scope.newProblem("the token's streams would total %v Mbit/s, must be at most max_mbps %v", topology.ConvertBpsToMbps(totalBps), limitMbps)
	}
	return nil
}

// listCharges returns the charges of current, and matches only the streams that have changed since the basis.
func (c *RateCheck) listCharges(current *state.State) []streamCharge {
	charges := make([]streamCharge, 0, len(c.charges))
	for _, stream := range current.ListReservedStreams() {
		counted, isKnown := c.charges[stream]
		if !isKnown && !stream.IsDeleted {
			counted = c.scope.computeCharge(stream.ID, &stream.Definition)
		}
		if counted.bps > 0 {
			charges = append(charges, streamCharge{stream.ID, counted})
		}
	}
	return charges
}

type streamCharge struct {
	id string
	charge
}

// loadSteps holds, for each instant, the changes of the total rate and of the part of it that a request adds.
type loadSteps map[ledger.Instant]loadStep

type loadStep struct{ totalBps, addedBps int64 }

func (s loadSteps) addCharge(counted charge, totalFactor, addedFactor int64) {
	totalBps, addedBps := totalFactor*counted.bps, addedFactor*counted.bps
	start := s[counted.Start]
	s[counted.Start] = loadStep{start.totalBps + totalBps, start.addedBps + addedBps}
	end := s[counted.End]
	s[counted.End] = loadStep{end.totalBps - totalBps, end.addedBps - addedBps}
}

// findHighestRaisedTotal returns the highest total over the instants from now on at which the request raises it.
func (s loadSteps) findHighestRaisedTotal(now ledger.Instant) (highestBps int64) {
	var current loadStep
	for _, instant := range slices.Sorted(maps.Keys(s)) {
		if current.addedBps > 0 && instant > now {
			highestBps = max(highestBps, current.totalBps)
		}
		current.totalBps += s[instant].totalBps
		current.addedBps += s[instant].addedBps
	}
	return highestBps
}
