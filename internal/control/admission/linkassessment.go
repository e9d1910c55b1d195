package admission

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// delayNoise is the change of a reported delay that may wait for the next linkAssessment, for at most ReportTimeout.
const delayNoise = delayHysteresis / 4

// linkAssessment is the part of a Health that follows from the reported link states. It is immutable.
// Few reports change one, so successive Healths share it (I18).
type linkAssessment struct {
	links []linkHealth
	nodes []api.Health
	// outage holds what is down. Where reports are missing, it follows the committed state.
	outage *coverage.Outage
	// degradedLinks, downLinks and unknownLinks list the elements of links that have a degrade, or that state.
	degradedLinks, downLinks, unknownLinks []topology.LinkIndex

	// It holds for the Monitor's linkRevision and the conditions of basis, until a report or a starting link times out at expiresAt.
	linkRevision uint64
	basis        *state.State
	createdAt    time.Time
	expiresAt    time.Time
}

func (a *linkAssessment) isValid(now time.Time, current *state.State, linkRevision uint64) bool {
	return a.linkRevision == linkRevision && a.hasConditionsOf(current) && !now.Before(a.createdAt) && now.Before(a.expiresAt)
}

// hasConditionsOf reports whether current has the topology, the outage, the drains and the revocations of a.basis.
// A busy leader's staged and applied states never share those values, so it compares their contents.
func (a *linkAssessment) hasConditionsOf(current *state.State) bool {
	return a.basis.Graph() == current.Graph() && !current.HasOtherRevocations(a.basis) &&
		slices.Equal(a.basis.Outage().IDs(), current.Outage().IDs()) && slices.Equal(a.basis.ListDrains(), current.ListDrains())
}

func (a *linkAssessment) limitExpiry(expiresAt time.Time) {
	if expiresAt.Before(a.expiresAt) {
		a.expiresAt = expiresAt
	}
}

// hasSameLinkStates reports whether r may replace previous without a new linkAssessment.
func (r *nodeRecord) hasSameLinkStates(previous *nodeRecord) bool {
	isEquivalent := func(a, b nodeapi.LinkState) bool {
		isSameDelay := (a.Delay == 0) == (b.Delay == 0) && (a.Delay-b.Delay).Abs() < delayNoise
		a.Delay = b.Delay
		return isSameDelay && a == b
	}
	return r.receivedAt.Sub(previous.receivedAt).Abs() < ReportTimeout && slices.EqualFunc(r.report.Links, previous.report.Links, isEquivalent)
}

// assessLinks sets h.linkAssessment from h.records.
func (h *Health) assessLinks(current *state.State, linkRevision uint64) {
	graph, now := h.graph, h.assessedAt
	h.linkAssessment = &linkAssessment{
		links: slices.Repeat([]linkHealth{{state: api.HealthUnknown}}, graph.LinkCount()), nodes: make([]api.Health, graph.NodeCount()),
		linkRevision: linkRevision, basis: current.CloneTables(), createdAt: now, expiresAt: now.Add(ReportTimeout),
	}
	for node := range topology.NodeIndex(len(h.records)) {
		if current.IsRevoked(graph.NodeID(node)) {
			for _, neighbor := range graph.Neighbors(node) {
				h.links[neighbor.Arc.Link()] = linkHealth{state: api.HealthDown, downReason: "revoked"}
			}
		} else if record := h.records[node]; record != nil && now.Sub(record.receivedAt) < ReportTimeout {
			h.limitExpiry(record.receivedAt.Add(ReportTimeout))
			h.mergeLinkStates(now, node, record)
		}
	}
	for node := range topology.NodeIndex(len(h.records)) {
		h.nodes[node] = h.assessNode(node)
	}
	for link := range topology.LinkIndex(len(h.links)) {
		h.indexLink(link)
	}
	h.outage = current.Outage()
	if downIDs := h.listDownIDs(current.Outage()); !slices.Equal(slices.Sorted(slices.Values(downIDs)), h.outage.IDs()) {
		h.outage = coverage.NewOutage(graph, downIDs...)
	}
}

func (a *linkAssessment) indexLink(link topology.LinkIndex) {
	switch assessed := &a.links[link]; {
	case assessed.degrade.reason != "":
		a.degradedLinks = append(a.degradedLinks, link)
	case assessed.state == api.HealthDown:
		a.downLinks = append(a.downLinks, link)
	case assessed.state == api.HealthUnknown:
		a.unknownLinks = append(a.unknownLinks, link)
	}
}
