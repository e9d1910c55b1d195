package admission

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// The network has churn while links fail so often that each bypass would be outdated before the last stream has one. Plans and
// reads then follow the set of those links, which is steady, and not each link's state. See journal/managers-at-growth.md.
const (
	// Churn starts when different links have failed at churnFailureCount different times within replanDuration.
	// It ends when fewer links than that have failed within churnStableTime.
	churnFailureCount = 8
	churnStableTime   = 3 * linkStableTime
)

// churnTracker is not safe for concurrent use.
type churnTracker struct {
	outages faultHistory
	// current is empty without churn. Its avoidedLinks was last replaced at updatedAt.
	current   churn
	updatedAt time.Time
}

// churn is immutable. Both lists are sorted.
type churn struct {
	// dampedLinks holds the links whose failures start no plan. A link leaves it once it has been down for linkStableTime.
	dampedLinks []string
	// avoidedLinks is dampedLinks as it was up to linkStableTime ago, because each change of it concerns nearly every stream.
	avoidedLinks []string
}

func (c churn) isActive() bool { return len(c.dampedLinks) > 0 }

// assessChurn follows each change of t.outages.
func (t *churnTracker) assessChurn(now time.Time) churn {
	damped := t.outages.listIDs(func(r faultRecord) bool {
		return r.countCircuitFaults() > 0 && (!r.isActive || now.Sub(r.getLatest().startedAt) < linkStableTime)
	})
	if len(damped) < churnFailureCount || (!t.current.isActive() && t.countRecentFailureTimes(now) < churnFailureCount) {
		t.current = churn{}
		return t.current
	}
	slices.Sort(damped)
	if !t.current.isActive() || now.Sub(t.updatedAt) >= linkStableTime {
		t.current.avoidedLinks = damped
		t.updatedAt = now
	}
	t.current.dampedLinks = damped
	return t.current
}

// countRecentFailureTimes counts the links of one duct, or of one relay that returns, once.
func (t *churnTracker) countRecentFailureTimes(now time.Time) int {
	times := map[time.Time]bool{}
	for _, record := range t.outages {
		if latest := record.getLatest(); !latest.isStall && now.Sub(latest.startedAt) < replanDuration {
			times[latest.startedAt] = true
		}
	}
	return len(times)
}

// dampOutage returns current without the failures of the damped links. h may be nil.
func (h *Health) dampOutage(current *state.State) *state.State {
	if h == nil || !h.churn.isActive() {
		return current
	}
	return current.SelectOutageWithout(h.churn.dampedLinks)
}

// ListChurningCircuits returns the damped backbone links, which the base plan of a new stream should avoid. h may be nil.
func (h *Health) ListChurningCircuits() []string {
	if h == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(h.churn.dampedLinks), func(id string) bool {
		link, found := h.graph.FindLink(id)
		return !found || !h.graph.IsBackbone(link.Arcs()[0])
	})
}

// planAroundChurn returns a base plan for a new stream that avoids the churning circuits as well as avoided, if one has no exposure.
func (in Input) planAroundChurn(stream *state.Stream, avoided []topology.FailureIndex) (base state.Generation, found bool) {
	linkIDs := slices.Concat(in.ChurningCircuits, in.Health.ListChurningCircuits())
	if len(linkIDs) == 0 || len(stream.Generations) > 0 || stream.IsDormant() || in.clearedPlan != nil {
		return base, false
	}
	request := newPlanRequest(in.State.Graph(), stream)
	request.Avoid = slices.Clone(avoided)
	request.AllowExposed = false
	request.IsOptional = true
	for _, id := range linkIDs {
		if failure, found := in.State.Graph().FindFailure(id); found {
			request.Avoid = append(request.Avoid, failure)
		}
	}
	base, err := in.findGeneration(stream, state.Requested, request)
	return base, err == nil && base.Plan.Hitless == request.Hitless
}
