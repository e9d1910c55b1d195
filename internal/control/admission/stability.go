package admission

import (
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const (
	// A fault is recurring once it has begun recurringFaultCount times without linkStableTime in between.
	recurringFaultCount = 3
	linkStableTime      = 10 * time.Second
	// lastingFaultTime exceeds the time for which a node reports a degrade after one or two brief symptoms.
	lastingFaultTime = 3 * time.Second
	// degradePeerLate is the reason of a degrade that the sending node causes.
	degradePeerLate = "peer-late"
)

// faultHistory holds, by link id, the faults since the link was last stable.
type faultHistory map[string]faultRecord

type faultRecord struct {
	// faults holds the latest ones, oldest first. It is never empty.
	faults []fault
	// isActive is set while the last of them goes on.
	isActive bool
	// hasLasted is set once one of the faults has been active for lastingFaultTime.
	hasLasted bool
}

type fault struct {
	startedAt, lastSeenAt time.Time
	// isStall is set if a stall of one of the link's ends explains the fault.
	isStall bool
}

func (f fault) getDuration() time.Duration { return f.lastSeenAt.Sub(f.startedAt) }

func (r faultRecord) getLatest() *fault { return &r.faults[len(r.faults)-1] }

func (r faultRecord) countCircuitFaults() (count int) {
	for _, fault := range r.faults {
		if !fault.isStall {
			count++
		}
	}
	return count
}

func (r faultRecord) isRecurring() bool { return r.countCircuitFaults() >= recurringFaultCount }

// recordFaults notes that exactly the elements in activeIDs have a fault now. It forgets one that has had none for stableTime.
func (h faultHistory) recordFaults(now time.Time, activeIDs []string, stableTime time.Duration) {
	for _, id := range activeIDs {
		h.observeFault(now, id, true)
	}
	activeIDs = slices.Sorted(slices.Values(activeIDs))
	for id, record := range h {
		if record.isActive {
			_, record.isActive = slices.BinarySearch(activeIDs, id)
			h[id] = record
		}
		if now.Sub(record.getLatest().lastSeenAt) >= stableTime {
			delete(h, id)
		}
	}
}

// observeFault notes that id has a fault at now, which ends then unless staysActive is set.
func (h faultHistory) observeFault(now time.Time, id string, staysActive bool) {
	record := h[id]
	if !record.isActive {
		record.faults = append(record.faults[max(0, len(record.faults)-recurringFaultCount):], fault{startedAt: now})
	}
	record.isActive = staysActive
	record.getLatest().lastSeenAt = now
	record.hasLasted = record.hasLasted || record.getLatest().getDuration() >= lastingFaultTime
	h[id] = record
}

// markStalls marks the faults that a stall explains. A fault that lasts for maxDuration has another cause.
func (h faultHistory) markStalls(health *Health, maxDuration time.Duration) {
	for id, record := range h {
		for index := range record.faults {
			fault := &record.faults[index]
			fault.isStall = fault.getDuration() < maxDuration && (fault.isStall || health.isExplainedByStall(id, fault.startedAt))
		}
	}
}

// discountStalls is markStalls that forgets the marked faults once they have ended.
func (h faultHistory) discountStalls(health *Health) {
	h.markStalls(health, reprotectionDelay)
	for id, record := range h {
		latest := *record.getLatest()
		record.faults = slices.DeleteFunc(record.faults, func(f fault) bool { return f.isStall && (!record.isActive || f != latest) })
		h[id] = record
		if len(record.faults) == 0 {
			delete(h, id)
		}
	}
}

func (h faultHistory) listIDs(isSelected func(faultRecord) bool) (ids []string) {
	for id, record := range h {
		if isSelected(record) {
			ids = append(ids, id)
		}
	}
	return ids
}

// linkFaults holds the history of each kind of fault.
type linkFaults struct {
	// impairments records when links were degraded or down, and outages when they were recorded as down.
	impairments, outages faultHistory
	// circuitDegrades is the part of degrades that no overloaded node explains.
	degrades, circuitDegrades faultHistory
	churn                     churnTracker
	// position and linkRevision are the newest that have been recorded. Concurrent assessments have
	// older states and reports, or staged states, and one fault would otherwise count as several.
	position     nodeapi.Position
	linkRevision uint64
}

// assessStability sets the unstableLinks, flappingLinks, stalledLinks, bypassedLinks, failedLinks and churn of health.
func (m *Monitor) assessStability(now time.Time, health *Health, current *state.State) {
	degraded, degradedCircuits := health.listDegradedIDs(current.ListDegradedLinks()), health.listDegradedCircuits()
	impaired := slices.Clone(degraded)
	var down []string
	for _, id := range current.Outage().IDs() {
		if _, isLink := health.graph.FindLink(id); isLink {
			down = append(down, id)
		}
	}
	for _, link := range health.downLinks {
		if health.outage.ContainsLink(link) && !hasDrainedEndpoint(current, link) {
			impaired = append(impaired, health.graph.LinkID(link))
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.faults == nil {
		m.faults = loadLinkFaults(current)
	}
	if position := current.Position(); position != state.PendingPosition && position.Compare(m.faults.position) >= 0 {
		m.faults.position = position
		m.faults.outages.recordFaults(now, down, linkStableTime)
		m.faults.outages.discountStalls(health)
	}
	if health.linkRevision >= m.faults.linkRevision {
		m.faults.linkRevision = health.linkRevision
		m.faults.impairments.recordFaults(now, impaired, linkStableTime)
		m.faults.degrades.recordFaults(now, degraded, linkStableTime)
		m.faults.circuitDegrades.recordFaults(now, degradedCircuits, linkStableTime)
		m.faults.churn.recordOutage(now, health)
	}
	health.stalledLinks = m.faults.outages.listIDs(func(r faultRecord) bool { return r.getLatest().isStall })
	flapping := m.faults.outages.listIDs(faultRecord.isRecurring)
	health.churn = m.faults.churn.assessChurn(now, health.graph)
	if health.churn.isActive() {
		flapping = health.churn.avoidedLinks
	}
	health.unstableLinks = mergeIDs(degraded, m.faults.impairments.listIDs(faultRecord.isRecurring))
	health.getUnstableOutage = sync.OnceValue(func() *coverage.Outage {
		return coverage.NewOutage(health.graph, slices.Concat(health.outage.IDs(), health.unstableLinks)...)
	})
	health.flappingLinks = slices.Sorted(slices.Values(flapping))
	health.bypassedLinks = mergeIDs(flapping, m.faults.circuitDegrades.listIDs(func(r faultRecord) bool { return r.hasLasted }))
	health.failedLinks = mergeIDs(flapping, m.faults.degrades.listIDs(func(r faultRecord) bool { return r.hasLasted && r.isActive }))
	if health.churn.isActive() {
		health.failedLinks = health.bypassedLinks // The degrades of overloaded nodes change as often as the outages.
	}
}

// listDegradedCircuits returns the ids of the degraded links whose ends both keep up. A bypass of any other could sustain an overload (I14).
func (h *Health) listDegradedCircuits() (ids []string) {
	var lateNodes []topology.NodeIndex
	for _, link := range h.degradedLinks {
		if degrade := h.links[link].degrade; degrade.reason == degradePeerLate {
			lateNodes = append(lateNodes, h.graph.Arc(degrade.arc).From)
		}
	}
	isOverloaded := func(node topology.NodeIndex) bool { return h.isOverloaded(node) || slices.Contains(lateNodes, node) }
	for _, link := range h.degradedLinks {
		if arc := h.links[link].degrade.arc; !isOverloaded(h.graph.Arc(arc).From) && !isOverloaded(h.graph.Arc(arc).To) {
			ids = append(ids, h.graph.LinkID(arc.Link()))
		}
	}
	return ids
}

// hasDrainedEndpoint reports whether a node of link is drained. The restart of such a node is no fault of the link.
func hasDrainedEndpoint(current *state.State, link topology.LinkIndex) bool {
	return slices.ContainsFunc(current.ListDrains(), func(drain state.Drain) bool {
		node, isNode := current.Graph().FindNode(drain.Target)
		return isNode && !drain.IsPending &&
			slices.ContainsFunc(current.Graph().Neighbors(node), func(neighbor topology.Neighbor) bool { return neighbor.Arc.Link() == link })
	})
}

// avoidBypassedLinks returns current as re-protection sees it, with the bypassedLinks also unavailable while they are up. h may be nil.
func (h *Health) avoidBypassedLinks(current *state.State) *state.State {
	if h == nil {
		return current
	}
	return current.SelectAvoidedLinks(h.bypassedLinks)
}

// SelectFailedLinks returns a read-only state whose exposures count a flapping link, or one that stays degraded, as down. h may be nil.
func (h *Health) SelectFailedLinks(current *state.State) *state.State {
	if h == nil {
		return current
	}
	return h.dampOutage(current).SelectAvoidedLinks(h.failedLinks)
}

// listPossibleOutages returns outage and, if there are unstable links, its union with them. h may be nil.
func (h *Health) listPossibleOutages(graph *topology.Graph, outage *coverage.Outage) []*coverage.Outage {
	if h == nil || len(h.unstableLinks) == 0 {
		return []*coverage.Outage{outage}
	}
	if outage == h.outage {
		return []*coverage.Outage{outage, h.getUnstableOutage()}
	}
	return []*coverage.Outage{outage, coverage.NewOutage(graph, slices.Concat(outage.IDs(), h.unstableLinks)...)}
}
