package state

import (
	"iter"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// BuildTable returns a snapshot of one node's slice of the state. The table of
// an unknown or revoked node is empty.
func (s *State) BuildTable(nodeID string) nodeapi.Update {
	node := s.findServedNode(nodeID)
	update := nodeapi.Update{Position: s.metadata.Applied, Snapshot: true, Links: s.buildLinks(node), Revocations: s.GetRevocations()}
	update.IsDrained = slices.Contains(s.listDrainedGateways(), nodeID)
	if s.HasClusterVersion(nodeapi.ClusterVersion2) {
		update.ClusterVersion = s.ClusterVersion()
	}
	update.GrantKey = s.getPublicGrantKey()
	update.HeartbeatBypasses = s.describePairPaths(node, s.listHeartbeatBypasses(node))
	for _, stream := range s.streams {
		if s.isInTable(stream, node) {
			update.Streams = append(update.Streams, s.buildTableEntry(stream, node))
		}
	}
	return update
}

// CountTableStreams returns the number of streams in each node's table, by node index.
func (s *State) CountTableStreams() []int {
	counts := make([]int, s.graph.NodeCount())
	s.visitTableEntries(func(node topology.NodeIndex, _ *Stream) { counts[node]++ })
	return counts
}

// IndexTableStreams returns the streams in each node's table, by node index and in order of id.
func (s *State) IndexTableStreams() [][]*Stream {
	index := make([][]*Stream, s.graph.NodeCount())
	for node, count := range s.CountTableStreams() {
		index[node] = make([]*Stream, 0, count)
	}
	s.visitTableEntries(func(node topology.NodeIndex, stream *Stream) { index[node] = append(index[node], stream) })
	return index
}

// visitTableEntries calls visit once for each node and stream for which isInTable is true.
func (s *State) visitTableEntries(visit func(topology.NodeIndex, *Stream)) {
	lastVisited := make([]*Stream, s.graph.NodeCount())
	for _, stream := range s.streams {
		for node := range s.IterateTableNodes(stream) {
			if lastVisited[node] != stream {
				lastVisited[node] = stream
				visit(node, stream)
			}
		}
	}
}

// IterateTableNodes yields, at least once, each node for which TableView.HasEntry is true unless the node is revoked. stream may be nil.
func (s *State) IterateTableNodes(stream *Stream) iter.Seq[topology.NodeIndex] {
	return func(yield func(topology.NodeIndex) bool) {
		if stream == nil || !stream.IsInTables() {
			return
		}
		base := stream.Base().Plan
		for _, generation := range stream.listTableGenerations(s.graph) {
			for _, node := range generation.Plan.ListAllNodes() {
				// Only the base generation names the receivers.
				hasEntry := generation.Plan == base || s.graph.IsRelay(node.Index) || base.IsAtOrigin(s.graph, node.Index)
				if hasEntry && !yield(node.Index) {
					return
				}
			}
		}
	}
}

// findServedNode returns topology.NoNode for a node that gets no table.
func (s *State) findServedNode(nodeID string) topology.NodeIndex {
	if !s.HasTopology() || s.IsRevoked(nodeID) {
		return topology.NoNode
	}
	node, _ := s.graph.FindNode(nodeID)
	return node
}

func (s *State) buildLinks(node topology.NodeIndex) []nodeapi.Link {
	links := []nodeapi.Link{}
	if node == topology.NoNode {
		return links
	}
	for _, neighbor := range s.graph.Neighbors(node) {
		if !s.IsRevoked(s.graph.NodeID(neighbor.Node)) {
			links = append(links, s.buildTableLink(neighbor.Arc))
		}
	}
	return links
}

// isInTable accepts a nil stream. A removed receiver leaves at once, although older generations still name it.
func (s *State) isInTable(stream *Stream, node topology.NodeIndex) bool {
	includesNode := func(generation Generation) bool { return generation.Plan.IncludesNode(node) }
	switch {
	case stream == nil || !stream.IsInTables() || node == topology.NoNode:
		return false
	case s.graph.IsRelay(node) || stream.Base().Plan.IsAtOrigin(s.graph, node):
		return slices.ContainsFunc(stream.listTableGenerations(s.graph), includesNode)
	}
	return includesNode(stream.Base())
}

// minBacklogAge is the nodeapi.Stream.BacklogAge of a stream with a lower playout latency.
const minBacklogAge = 10 * time.Second

func (s *State) buildTableEntry(stream *Stream, node topology.NodeIndex) nodeapi.Stream {
	entry := nodeapi.Stream{
		Number: stream.Number, ID: stream.ID, RateBps: stream.Base().RateBps,
		Burst: ConvertMsToDuration(*stream.Spec.BurstMs), MTU: stream.MTU, IsDeleted: stream.IsDeleted,
		HasMaxLatency: stream.Spec.MaxLatencyMs != nil,
	}
	if s.HasClusterVersion(nodeapi.ClusterVersion4) {
		entry.BacklogAge = max(minBacklogAge, ConvertMsToDuration(stream.LatencyMs()))
		entry.OldestGeneration = stream.Generations[0].Number
	}
	stream.fillSchedule(&entry)
	for _, generation := range stream.listTableGenerations(s.graph) {
		for _, routed := range generation.ListRouted() {
			entry.Routes = s.appendRoute(entry.Routes, stream, routed, node)
		}
		if generation.Plan = generation.Plan.Contribution; generation.Plan != nil && stream.Base().Plan.Contribution != nil {
			entry.ContributionRoutes = s.appendRoute(entry.ContributionRoutes, stream, generation, node)
		}
	}
	if stream.Base().Plan.IsAtOrigin(s.graph, node) {
		if s.addInputs(&entry, stream, node); entry.Partner != nil {
			entry.Partner.IsPending = slices.ContainsFunc(stream.Generations, func(generation Generation) bool {
				// A bypass of the base may omit or reorder the sources, and changes no lease.
				return generation.Number < stream.Base().Number && !slices.Equal(generation.Plan.ListOrigins(s.graph), stream.Base().Plan.ListOrigins(s.graph))
			})
		}
	} else if !s.graph.IsRelay(node) {
		s.addOutput(&entry, stream, node)
	}
	s.completeOutput(&entry, stream, node)
	s.addGrant(&entry, stream)
	return entry
}

// appendRoute appends the route of node in generation.Plan, if it has one.
func (s *State) appendRoute(routes []nodeapi.Route, stream *Stream, generation Generation, node topology.NodeIndex) []nodeapi.Route {
	if planNode, found := generation.Plan.FindForwardingNode(s.graph, node); found {
		return append(routes, s.buildRoute(stream, generation, planNode))
	}
	return routes
}

func (s *State) buildRoute(stream *Stream, generation Generation, node plan.Node) nodeapi.Route {
	route := nodeapi.Route{
		Generation: generation.Number, ReservedBps: generation.ReservedBps(),
		Hitless: generation.Plan.Hitless, DetourHops: int(node.DetourHops),
		StandbyRank: s.getStandbyRank(stream, generation.Plan, node.Index),
	}
	if node.PrimaryArc != topology.NoArc {
		route.PrimaryParent = s.graph.LinkKey(node.PrimaryArc.Reverse())
	}
	// Where both trees cross a bridge, the backup arc adds nothing to the primary arc.
	if node.BackupArc != topology.NoArc && node.BackupArc != node.PrimaryArc {
		route.BackupParent = s.graph.LinkKey(node.BackupArc.Reverse())
	}
	for _, neighbor := range s.graph.Neighbors(node.Index) {
		child, _ := generation.Plan.FindForwardingNode(s.graph, neighbor.Node)
		linkKey := s.graph.LinkKey(neighbor.Arc)
		if child.PrimaryArc == neighbor.Arc {
			route.PrimaryChildren = append(route.PrimaryChildren, linkKey)
		} else if child.BackupArc == neighbor.Arc {
			route.BackupChildren = append(route.BackupChildren, linkKey)
			if slices.Contains(stream.UncoveredArcs, neighbor.Arc) {
				route.UncoveredChildren = append(route.UncoveredChildren, linkKey)
			}
		}
	}
	return route
}

func (s *State) addOutput(entry *nodeapi.Stream, stream *Stream, receiver topology.NodeIndex) {
	output := &nodeapi.Output{Mode: stream.Spec.Mode, PathDelay: s.computePathDelay(stream, receiver)}
	entry.Output = output
	s.addOutputURLs(entry, stream, receiver)
	// The automatic latency is for decoders, so a site without URLs releases at once.
	if stream.Spec.LatencyMs != nil || len(output.URLs)+len(output.SiteURLs) > 0 {
		output.Latency = ConvertMsToDuration(stream.LatencyMs())
	}
}

const (
	// maxHopTime is the batch interval of a busy relay's event loop, and maxGatewayInterval that of a busy gateway's.
	maxHopTime         = 2 * plan.HopTime
	maxGatewayInterval = 4 * time.Millisecond
	// A message waits for a gateway's batch at the source, on its arrival and for its release.
	// gatewayWaitTime is the part of that which the last hop and ReleaseMarginMs do not cover.
	gatewayWaitTime = 3*maxGatewayInterval - maxHopTime - ReleaseMarginMs*time.Millisecond
)

// computePathDelay returns the age that a receiver assumes for its fastest message. Whatever
// that omits adds to the latency, so under max_latency_ms it includes the time in the nodes.
func (s *State) computePathDelay(stream *Stream, receiver topology.NodeIndex) time.Duration {
	var delay, hopTime time.Duration
	if stream.Spec.MaxLatencyMs != nil {
		delay, hopTime = gatewayWaitTime, maxHopTime
	}
	p := stream.Base().Plan
	for node, _ := p.FindNode(receiver); node.Index != p.Source; node, _ = p.FindNode(s.graph.Arc(node.PrimaryArc).From) {
		delay += s.graph.Arc(node.PrimaryArc).Delay + hopTime
	}
	return delay
}
