package planner

import (
	"cmp"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// tree is one of a solution's two trees. tracePath derives the other fields from parents.
type tree struct {
	// parents holds the edge into each vertex, or noEdge.
	parents []edgeIndex
	// relays lists the relays on the tree, parents first.
	relays []vertex
	// isMember, paths and depths are indexed by relay or source. A path includes its last relay.
	isMember []bool
	paths    relaySets
	// depths holds the number of relays on each member's path.
	depths []int32
	// risks holds the risk groups that cut each member's path.
	risks riskSets
}

func (t *tree) reset(n *network) {
	t.parents = resetSlice(t.parents, len(n.nodes), noEdge)
	t.isMember = resetSlice(t.isMember, int(n.source)+1, false)
	t.depths = resetSlice(t.depths, int(n.source)+1, 0)
	t.paths.reset(n.source+1, n.source)
	t.risks.reset(int(n.source)+1, n.graph)
}

// clearMembers leaves only the source on the tree.
func (t *tree) clearMembers(n *network) {
	t.relays = t.relays[:0]
	clear(t.paths.words)
	clear(t.risks.words)
	clear(t.isMember)
	t.isMember[n.source] = true
}

// tracePath makes relay and its ancestors members. It fails on a cycle or a missing parent.
func (t *tree) tracePath(n *network, relay vertex) bool {
	return t.isMember[relay] || t.traceNewPath(n, relay)
}

func (t *tree) traceNewPath(n *network, relay vertex) bool {
	e := t.parents[relay]
	if e == noEdge {
		return false
	}
	parent := n.edges[e].from
	t.parents[relay] = noEdge // a cycle then ends like a missing parent
	isConnected := t.tracePath(n, parent)
	t.parents[relay] = e
	if isConnected {
		path := t.paths.getSet(relay)
		path.addAll(t.paths.getSet(parent))
		path.add(relay)
		if n.hasRisks {
			n.loadPathRisks(t.risks.getSet(relay), t, e)
		}
		t.isMember[relay], t.depths[relay] = true, t.depths[parent]+1
		t.relays = append(t.relays, relay)
	}
	return isConnected
}

// traceReceivers makes the paths to all receivers that have a parent members.
func (t *tree) traceReceivers(n *network) bool {
	for _, e := range t.parents[n.source+1:] {
		if e != noEdge && !t.tracePath(n, n.edges[e].from) {
			return false
		}
	}
	return true
}

// copyPath adds the path to receiver in other, from the last member of t on it.
func (t *tree) copyPath(n *network, other *tree, receiver vertex) {
	for v := receiver; v == receiver || !t.isMember[v]; v = n.edges[t.parents[v]].from {
		t.parents[v] = other.parents[v]
	}
	t.tracePath(n, n.edges[t.parents[receiver]].from)
}

// pruneNonMembers removes the parents of the relays that are not members.
func (t *tree) pruneNonMembers() {
	for relay, isMember := range t.isMember {
		if !isMember {
			t.parents[relay] = noEdge
		}
	}
}

// solution is a plan under construction. The evaluator derives everything but the parent edges.
type solution struct {
	primary, backup tree
	// These are indexed by vertex, and valid on the primary tree.
	detourHops  []int32
	pathDelayMs []float64
	// failoverMs is the most that a failover on a vertex's primary path adds to its latency.
	failoverMs []float64
	// leadMs is the most by which standby feeds can bring the stream to a vertex earlier than its primary path.
	leadMs []float64
	// vertexCost is the price of a vertex's primary edge and its whole detour, with the
	// penalties for their delays. The searches use it to select what to change.
	vertexCost []float64
	// lostRisks holds the risk groups under which a vertex is alive but has no stream.
	// For a receiver, chargeExposures leaves the groups that it has charged for.
	lostRisks riskSets
	// backupUses is indexed by the head of the backup edge.
	backupUses []backupUse
	score
}

// side selects one of a solution's trees.
type side int

const (
	primarySide side = iota
	backupSide
)

func (s side) getOpposite() side { return 1 - s }

func (s *solution) getTree(treeSide side) *tree {
	if treeSide == primarySide {
		return &s.primary
	}
	return &s.backup
}

// backupUse summarizes the detours that cross one backup edge.
type backupUse struct {
	// price is the edge's highest price for any of them, and payer is the vertex whose detour has it.
	price float64
	payer vertex
	// isSlow is set if one of them has a penalty for its delay.
	isSlow bool
}

// score summarizes a solution.
type score struct {
	// cost is what the planner minimizes. It is infinity for an invalid solution.
	cost float64
	// price is the sum of the edge prices and the penalties.
	price float64
	// detourPenalty is charged for the paths and detours that exceed their preferred delays.
	detourPenalty float64
	// maxExcessMs is the most by which a gap or a path does, and maxRecoveryExcessMs a recovery time. They are
	// charged apart, so that a recovery time that the network cannot reach does not excuse a longer gap.
	maxExcessMs, maxRecoveryExcessMs float64
	// exceedsDelay is set if a receiver's primary path is too long.
	exceedsDelay bool
	// exceedsGap is set if the solution violates I2.
	exceedsGap bool
	// exceedsLatency is set if the solution violates Request.MaxLatency.
	exceedsLatency bool
	// needsHitless is set if a primary edge of a shared solution needs hitless protection.
	needsHitless bool
	// isExposed is set if a receiver is not protected against a risk group that leaves it a path.
	isExposed bool
}

func (s *score) isValid() bool { return s.cost < infinity }

// meetsLimits reports whether the solution is feasible, apart from capacity.
func (s *score) meetsLimits() bool {
	return s.isValid() && !s.exceedsDelay && !s.exceedsGap && !s.exceedsLatency && !s.needsHitless && !s.isExposed
}

// isFeasible reports whether the solution is valid, fits the ledger and meets every limit.
func (s *score) isFeasible() bool { return s.isValid() && s.price < capacityPenalty }

func (s *solution) reset(n *network) {
	s.primary.reset(n)
	s.backup.reset(n)
	s.detourHops = resetSlice(s.detourHops, len(n.nodes), 0)
	s.pathDelayMs = resetSlice(s.pathDelayMs, len(n.nodes), 0)
	s.failoverMs = resetSlice(s.failoverMs, len(n.nodes), 0)
	s.leadMs = resetSlice(s.leadMs, len(n.nodes), 0)
	s.vertexCost = resetSlice(s.vertexCost, len(n.nodes), 0)
	s.lostRisks.reset(len(n.nodes), n.graph)
	s.backupUses = resetSlice(s.backupUses, len(n.nodes), backupUse{})
	s.score = score{cost: infinity}
}

// keepCheaper exchanges s and other if other costs less, and reports whether it did.
func (s *solution) keepCheaper(other *solution) bool {
	const roundingTolerance = 1e-13
	if other.cost >= s.cost*(1-roundingTolerance) {
		return false
	}
	*s, *other = *other, *s
	return true
}

// listPlanNodes converts an evaluated solution to the nodes of a plan.
func (s *solution) listPlanNodes(n *network) []plan.Node {
	getArc := func(e edgeIndex) topology.ArcIndex {
		if e == noEdge {
			return topology.NoArc
		}
		return n.edges[e].arc
	}
	nodes := make([]plan.Node, 0, len(s.backup.relays)+len(n.nodes)-int(n.source))
	for v := range n.vertexCount() {
		node := plan.Node{Index: n.nodes[v], PrimaryArc: getArc(s.primary.parents[v]), BackupArc: getArc(s.backup.parents[v])}
		isOnPrimary, isOnBackup := node.PrimaryArc != topology.NoArc, node.BackupArc != topology.NoArc
		if isOnPrimary && isOnBackup {
			node.DetourHops = s.detourHops[v]
		}
		if isOnPrimary && n.pairArcs[v] != topology.NoArc {
			nodes = n.appendPairNodes(nodes, v, node)
		} else if isOnPrimary || isOnBackup || v == n.source {
			nodes = append(nodes, node)
		}
	}
	nodes = n.appendSourcePartner(nodes)
	slices.SortFunc(nodes, func(a, b plan.Node) int { return cmp.Compare(a.Index, b.Index) })
	return nodes
}
