package admission

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// A fault is recurring once it has begun recurringFaultCount times without linkStableTime in between.
const (
	recurringFaultCount = 3
	linkStableTime      = 10 * time.Second
)

// faultHistory holds, by link id, the faults since the link was last stable.
type faultHistory map[string]faultRecord

type faultRecord struct {
	count      int
	isActive   bool
	lastSeenAt time.Time
}

// recordFaults notes that exactly the links in activeIDs have a fault now, and returns the sorted ids of those whose fault is recurring.
func (h faultHistory) recordFaults(now time.Time, activeIDs []string) (recurringIDs []string) {
	for _, id := range activeIDs {
		record := h[id]
		if !record.isActive {
			record.count++
		}
		record.lastSeenAt = now
		h[id] = record
	}
	for id, record := range h {
		record.isActive = slices.Contains(activeIDs, id)
		if h[id] = record; now.Sub(record.lastSeenAt) >= linkStableTime {
			delete(h, id)
		} else if record.count >= recurringFaultCount {
			recurringIDs = append(recurringIDs, id)
		}
	}
	slices.Sort(recurringIDs)
	return recurringIDs
}

// assessStability sets the unstableLinks and flappingLinks of health.
func (m *Monitor) assessStability(now time.Time, health *Health, current *state.State) {
	degraded := health.listDegradedIDs(nil)
	impaired := slices.Clone(degraded)
	var down []string
	for link := range topology.LinkIndex(len(health.links)) {
		if current.Outage().ContainsLink(link) {
			down = append(down, health.graph.LinkID(link))
		}
		if health.links[link].state == api.HealthDown && health.outage.ContainsLink(link) && !hasDrainedEndpoint(current, link) {
			impaired = append(impaired, health.graph.LinkID(link))
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.impairments == nil {
		m.impairments, m.linkOutages = faultHistory{}, faultHistory{}
	}
	health.flappingLinks = m.linkOutages.recordFaults(now, down)
	health.unstableLinks = slices.Compact(slices.Sorted(slices.Values(append(degraded, m.impairments.recordFaults(now, impaired)...))))
}

// hasDrainedEndpoint reports whether a node of link is drained. The restart of such a node is no fault of the link.
func hasDrainedEndpoint(current *state.State, link topology.LinkIndex) bool {
	return slices.ContainsFunc(current.ListDrains(), func(drain state.Drain) bool {
		node, isNode := current.Graph().FindNode(drain.Target)
		return isNode && !drain.IsPending &&
			slices.ContainsFunc(current.Graph().Neighbors(node), func(neighbor topology.Neighbor) bool { return neighbor.Arc.Link() == link })
	})
}

// avoidFlappingLinks returns current as re-protection sees it, with a flapping link also unavailable while it is up. h may be nil.
func (h *Health) avoidFlappingLinks(current *state.State) *state.State {
	if h == nil {
		return current
	}
	return current.SelectAvoidedLinks(h.flappingLinks)
}

// listPossibleOutages returns outage and, if there are unstable links, its union with them. h may be nil.
func (h *Health) listPossibleOutages(graph *topology.Graph, outage *coverage.Outage) []*coverage.Outage {
	if h == nil || len(h.unstableLinks) == 0 {
		return []*coverage.Outage{outage}
	}
	return []*coverage.Outage{outage, coverage.NewOutage(graph, slices.Concat(outage.IDs(), h.unstableLinks)...)}
}
