package planner

import (
	"math"
	"time"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// vertex indexes a network: the relays under their node indices, then the source, then the receivers.
type vertex int32

// edgeIndex indexes network.edges.
type edgeIndex int32

const (
	noVertex vertex    = -1
	noEdge   edgeIndex = -1
)

// infinity is the weight of an edge that a search must not use, and the cost of an invalid solution.
const infinity = math.MaxFloat64

// edge is an arc that the request may use.
type edge struct {
	from, to vertex
	arc      topology.ArcIndex
	// isBridge is set if every path from the source to the edge's head uses the edge.
	isBridge bool
	// needsHitless marks an access edge whose relay one failure can cut off while the
	// receiver stays reachable. That relay stays up, so the receiver would start no detour.
	needsHitless bool
	isBackupOnly bool
	delayMs      float64
}

// network is the part of a graph that one request may use.
type network struct {
	graph  *topology.Graph
	source vertex
	nodes  []topology.NodeIndex // by vertex
	// pairArcs holds, for a vertex that is a pair, the arc from its node to the partner, and otherwise topology.NoArc.
	pairArcs   []topology.ArcIndex
	sourceRoot plan.Root
	edges      []edge
	// incoming and outgoing are indexed by vertex. outgoing omits the edges to receivers.
	incoming, outgoing [][]edgeIndex
	isAvoided          []bool // by topology.FailureIndex
	// triggers holds the plan.Root.ListTriggers of each edge.
	triggers [][]topology.FailureIndex
	blockTree
	riskTable
}

func (n *network) resetNetwork(graph *topology.Graph, request Request) {
	n.graph, n.source = graph, vertex(graph.RelayCount())
	n.nodes = n.nodes[:0]
	for relay := range n.source {
		n.nodes = append(n.nodes, topology.NodeIndex(relay))
	}
	n.isAvoided = resetSlice(n.isAvoided, graph.FailureCount(), false)
	for _, failure := range request.Avoid {
		for _, element := range graph.Elements(failure) {
			n.isAvoided[element] = true
		}
	}
	n.addGatewayVertices(request)

	n.edges, n.triggers = n.edges[:0], n.triggers[:0]
	n.incoming = resetLists(n.incoming, len(n.nodes))
	n.outgoing = resetLists(n.outgoing, len(n.nodes))
	for relay := range n.source {
		n.addIncomingEdges(relay, n.nodes[relay], &request)
	}
	n.findBlocks()
	for receiver := n.source + 1; receiver < n.vertexCount(); receiver++ {
		n.addIncomingEdges(receiver, n.nodes[receiver], &request)
		if second := n.findSecondGateway(receiver); second != topology.NoNode {
			n.addIncomingEdges(receiver, second, &request)
		}
		n.findReceiverDominator(receiver)
	}
	n.resetRisks()
}

func (n *network) addIncomingEdges(to vertex, node topology.NodeIndex, request *Request) {
	for _, neighbor := range n.graph.Neighbors(node) {
		from := min(vertex(neighbor.Node), n.source)
		if n.nodes[from] != neighbor.Node && n.findSecondGateway(from) != neighbor.Node {
			continue // a site other than the source is never transit
		}
		arcIndex := neighbor.Arc.Reverse()
		arc := n.graph.Arc(arcIndex)
		if arc.MTU < request.MTU || n.isAvoided[n.graph.LinkFailure(arcIndex.Link())] || n.isAvoidedRelay(from) || n.isAvoidedRelay(to) {
			continue
		}
		isBackupOnly := n.graph.IsBackupOnly(arcIndex.Link())
		if isBackupOnly && request.WaivesProtection {
			continue
		}
		index := edgeIndex(len(n.edges))
		if n.isRelay(to) {
			n.outgoing[from] = append(n.outgoing[from], index)
		} else if !n.isReachable(from) {
			continue
		}
		n.incoming[to] = append(n.incoming[to], index)
		n.edges = append(n.edges, edge{from: from, to: to, arc: arcIndex, isBackupOnly: isBackupOnly, delayMs: convertToMs(arc.Delay)})
		n.triggers = append(n.triggers, n.sourceRoot.ListTriggers(n.graph, arcIndex))
		n.includePairLinks(request)
	}
}

func (n *network) vertexCount() vertex { return vertex(len(n.nodes)) }

func (n *network) isRelay(v vertex) bool { return v < n.source }

func (n *network) isAvoidedRelay(v vertex) bool {
	return n.isRelay(v) && n.isAvoided[n.graph.NodeFailure(n.nodes[v])]
}

// findEdge returns the first edge from a node to a vertex, or noEdge.
func (n *network) findEdge(from topology.NodeIndex, to vertex) edgeIndex {
	for _, e := range n.incoming[to] {
		if n.nodes[n.edges[e].from] == from {
			return e
		}
	}
	return noEdge
}

// findArcEdge returns the edge of an arc that leads to a vertex, or noEdge.
func (n *network) findArcEdge(arc topology.ArcIndex, to vertex) edgeIndex {
	for _, e := range n.incoming[to] {
		if n.edges[e].arc == arc {
			return e
		}
	}
	return noEdge
}

// resetLists returns count empty lists that reuse the memory of lists.
func resetLists[T any](lists [][]T, count int) [][]T {
	lists = lists[:cap(lists)]
	for len(lists) < count {
		lists = append(lists, nil)
	}
	for index := range count {
		lists[index] = lists[index][:0]
	}
	return lists[:count]
}

func convertToMs(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}
