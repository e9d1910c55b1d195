package view

import (
	"cmp"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/idlist"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// ListLinks returns every link in the topology's order.
func (v View) ListLinks() []api.Link { return v.ListLinksAt(time.Time{}) }

// ListLinksAt is ListLinks with the reservations at t. A time in the past stands for now.
func (v View) ListLinksAt(t time.Time) []api.Link {
	allTime := v.State
	v.State = allTime.SelectInstant(slices.MaxFunc([]time.Time{t, v.now}, time.Time.Compare))
	graph := v.State.Graph()
	links := make([]api.Link, graph.LinkCount())
	for offset, configured := range graph.Topology().Links {
		index := topology.LinkIndex(offset)
		link := api.Link{ID: graph.LinkID(index), TopologyLink: configured}
		link.State, link.DownReason = v.health.GetLinkHealth(index)
		link.DownDetail, link.DegradeReason = v.health.GetLinkDownDetail(index), v.health.GetDegradeReason(index)
		link.Drained = v.State.IsElementDrained(graph.LinkFailure(index))
		link.Drains = state.DescribeDrains(v.State.ListElementDrains(graph.LinkFailure(index)))
		link.AToB, link.BToA = v.describeArc(index.Arcs()[0]), v.describeArc(index.Arcs()[1])
		link.MeasuredDelayMs, link.Warnings = v.health.GetMeasuredDelayMs(index), v.health.ListLinkWarnings(allTime, index)
		links[offset] = link
	}
	return links
}

// ListNodes returns the relays and then the gateways, each in the topology's order.
func (v View) ListNodes() []api.Node {
	graph, streamCounts := v.State.Graph(), v.State.CountTableStreams()
	v.State = v.State.SelectInstant(v.now)
	nodes, peaksBps := make([]api.Node, graph.NodeCount()), v.State.ComputeNodePeaksBps()
	for offset, streamCount := range streamCounts {
		index := topology.NodeIndex(offset)
		node := api.Node{TopologyNode: graph.Node(index), Role: api.NodeGateway, State: v.health.GetNodeHealth(index), StreamCount: streamCount}
		if graph.IsRelay(index) {
			node.Role = api.NodeRelay
		} else {
			node.Site = graph.Site(graph.NodeSite(index)).ID
		}
		node.Drained, node.Revoked = v.State.IsElementDrained(graph.NodeFailure(index)), v.State.IsRevoked(node.ID)
		node.IsUnreachable = v.isUnreachable(index)
		node.Drains = state.DescribeDrains(v.State.ListElementDrains(graph.NodeFailure(index)))
		report, receivedAt := v.health.GetReport(index)
		node.Version, node.LastReportAt = report.Build.Version, receivedAt
		for _, neighbor := range graph.Neighbors(index) {
			arc := v.describeArc(neighbor.Arc)
			node.ReservedBps += arc.PrimaryBps + arc.SpareBps
			node.MeasuredBps += arc.MeasuredBps
		}
		node.PeakBps = peaksBps[index]
		node.ShedStreams = v.health.ListShedStreams(v.State, index)
		nodes[offset] = node
	}
	return nodes
}

// isUnreachable reports whether node runs although all its links are down. The last report of a node that has died has links that are up.
func (v View) isUnreachable(node topology.NodeIndex) bool {
	if v.health.GetNodeHealth(node) != api.HealthDown {
		return false
	}
	report, receivedAt := v.health.GetReport(node)
	return v.now.Sub(receivedAt) < admission.ReportTimeout && len(report.Links) > 0 && !slices.ContainsFunc(report.Links, func(link nodeapi.LinkState) bool { return link.Up })
}

func (v View) describeUnreachable(node topology.NodeIndex) string {
	return "is unreachable: it runs, but its links are down (" + v.formatLinkIDs(node) + ")"
}

func (v View) formatLinkIDs(node topology.NodeIndex) string {
	var ids []string
	for _, neighbor := range v.State.Graph().Neighbors(node) {
		ids = append(ids, v.State.Graph().LinkID(neighbor.Arc.Link()))
	}
	return idlist.Format(ids)
}

func (v View) describeArc(index topology.ArcIndex) api.Arc {
	graph, ledger := v.State.Graph(), v.State.Ledger()
	arc := graph.Arc(index)
	derating, _ := v.State.FindDerating(index)
	link, pacing := graph.BuildTableLink(index), ledger.ControlShare().Pacing
	link.CapacityBps = cmp.Or(derating.CapacityBps, link.CapacityBps)
	usableBps := pacing.ComputeUsableBps(link)
	return api.Arc{
		UsableBps: usableBps, DeratedBps: derating.CapacityBps, BurstLimitBps: pacing.ComputeBurstLimitBps(link),
		CapacityBps: arc.CapacityBps,
		ControlBps:  usableBps - ledger.ReservableBps(index),
		PrimaryBps:  ledger.PrimaryBps(index),
		SpareBps:    ledger.MaxSpareBps(index),
		FreeBps:     ledger.ReservableBps(index) - ledger.LoadBps(index),
		MeasuredBps: v.getMeasurements(arc.From).SentBps[graph.LinkKey(index)],
	}
}
