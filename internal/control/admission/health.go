package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Health is an immutable assessment of the nodes' reports, in the indices of the graph that it was assessed on.
type Health struct {
	graph      *topology.Graph
	records    []*nodeRecord
	assessedAt time.Time
	*linkAssessment
	// stableOutage is outage, or its lasting part during churn. It is nil until that has stayed the same for outageStableTime.
	stableOutage *coverage.Outage
	// unstableLinks holds the sorted ids of the links that are degraded, or are degraded or down again and again.
	unstableLinks []string
	// flappingLinks holds the sorted ids of the links that are recorded as down again and again.
	flappingLinks []string
	// stalledLinks holds the links whose present outage a stall of one of their ends explains.
	stalledLinks []string
	// failedLinks is flappingLinks with the links that stay degraded.
	failedLinks []string
	// bypassedLinks is failedLinks without the degrades of overloaded nodes. A link leaves it once it is stable.
	bypassedLinks []string
	// churn replaces flappingLinks while it is active.
	churn churn
	// getUnstableOutage returns the union of outage and unstableLinks.
	getUnstableOutage func() *coverage.Outage
	// stalledRelays are not down, but do not report or do not install.
	stalledRelays []string
	// getLiveNodes returns the result of markLiveNodes.
	getLiveNodes func() []bool
	// getComponents returns the result of labelComponents.
	getComponents func() []topology.NodeIndex
	// getOldestInstalled returns the result of findOldestInstalled.
	getOldestInstalled func() nodeapi.Position
	// receiverRevision is that of the Monitor when it had records.
	receiverRevision uint64
	// reachabilities is that of the Monitor.
	reachabilities *reachabilityCache
	// getNodeKey is State.GetNodeKey.
	getNodeKey func(nodeID string) []byte
}

type linkHealth struct {
	state      api.Health
	downReason string
	downDetail string
	degrade    degrade
	// delay is the lower of the delays that the ends have measured, or zero.
	delay time.Duration
	// isStarting is true for a link that has never been up, and does not count as down yet.
	isStarting bool
}

// GetNodeHealth returns down only if all the node's live neighbours report their
// links to it down. A node that has merely lost the managers is up.
func (h *Health) GetNodeHealth(node topology.NodeIndex) api.Health { return h.nodes[node] }

// GetLinkHealth returns down, with the reason, if either end reports that.
func (h *Health) GetLinkHealth(link topology.LinkIndex) (health api.Health, downReason string) {
	return h.links[link].state, h.links[link].downReason
}

// GetLinkDownDetail describes what keeps a link down, or returns "".
func (h *Health) GetLinkDownDetail(link topology.LinkIndex) string { return h.links[link].downDetail }

// GetReport returns the node's latest report without measurements, whatever its age. Without one, receivedAt is zero.
func (h *Health) GetReport(node topology.NodeIndex) (report nodeapi.Report, receivedAt time.Time) {
	if record := h.records[node]; record != nil {
		return record.report, record.receivedAt
	}
	return nodeapi.Report{}, time.Time{}
}

func (h *Health) mergeLinkStates(now time.Time, node topology.NodeIndex, record *nodeRecord) {
	for index, arc := range record.resolveArcs(h.graph, node) {
		if arc == topology.NoArc {
			continue
		}
		reported := &record.report.Links[index]
		switch link := &h.links[arc.Link()]; {
		case isLinkStarting(reported) && now.Sub(record.startingSince[reported.Key()]) < linkStartTimeout:
			link.isStarting = true
			h.limitExpiry(record.startingSince[reported.Key()].Add(linkStartTimeout))
		case reported.Up && link.state != api.HealthDown:
			link.delay = cmp.Or(min(link.delay, reported.Delay), link.delay, reported.Delay)
			if link.state = api.HealthUp; reported.DegradeReason != "" {
				link.degrade = degrade{arc: arc.Reverse(), reason: reported.DegradeReason}
			}
		case !reported.Up && (link.state != api.HealthDown || link.downReason == "peer-down" || (reported.DownDetail != "" && link.downReason != "revoked")):
			// The end that detected the fault knows its cause.
			*link = linkHealth{state: api.HealthDown, downReason: reported.DownReason, downDetail: reported.DownDetail}
		}
	}
}

func (h *Health) hasLinkInState(node topology.NodeIndex, health api.Health) bool {
	return slices.ContainsFunc(h.graph.Neighbors(node), func(neighbor topology.Neighbor) bool {
		return h.links[neighbor.Arc.Link()].state == health
	})
}

func (h *Health) assessNode(node topology.NodeIndex) api.Health {
	if h.hasLinkInState(node, api.HealthUp) {
		return api.HealthUp
	}
	hasSilentLiveNeighbor := slices.ContainsFunc(h.graph.Neighbors(node), func(neighbor topology.Neighbor) bool {
		return h.links[neighbor.Arc.Link()].state == api.HealthUnknown && h.mayBeLive(neighbor.Node)
	})
	if hasSilentLiveNeighbor || !h.hasLinkInState(node, api.HealthDown) {
		return api.HealthUnknown
	}
	return api.HealthDown
}

// mayBeLive reports whether a silent neighbour could still be using its link to
// a node. One that has no other link is of no use to that node.
func (h *Health) mayBeLive(neighbor topology.NodeIndex) bool {
	return h.hasLinkInState(neighbor, api.HealthUp) ||
		(!h.hasLinkInState(neighbor, api.HealthDown) && len(h.graph.Neighbors(neighbor)) > 1)
}

// listDownIDs returns the nodes that are down, and the links that are down between other nodes.
func (h *Health) listDownIDs(committed *coverage.Outage) []string {
	var ids []string
	isNodeDown := func(node topology.NodeIndex) bool {
		return h.nodes[node] == api.HealthDown || (h.nodes[node] == api.HealthUnknown && committed.ContainsNode(node))
	}
	for node := range topology.NodeIndex(len(h.nodes)) {
		if isNodeDown(node) {
			ids = append(ids, h.graph.NodeID(node))
		}
	}
	for link := range topology.LinkIndex(len(h.links)) {
		isDown := h.links[link].state == api.HealthDown || (h.links[link].state == api.HealthUnknown && committed.ContainsLink(link))
		if !isDown {
			continue
		}
		if ends := h.graph.Arc(link.Arcs()[0]); !isNodeDown(ends.From) && !isNodeDown(ends.To) {
			ids = append(ids, h.graph.LinkID(link))
		}
	}
	return ids
}
