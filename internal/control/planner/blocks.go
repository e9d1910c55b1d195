package planner

import "slices"

// blockTree divides the source and the relays that it reaches into biconnected
// blocks. A block's root is the vertex through which every path from the source
// enters it. The root is not a member of the block.
type blockTree struct {
	// dominator holds the nearest other vertex on every path from the source. For a
	// relay that is the root of its block. It is noVertex for an unreachable vertex.
	dominator []vertex
	// dominatorDepth counts the relays on every path from the source to a relay, itself included.
	dominatorDepth []int32
	// block identifies a relay's block by the member that the depth-first search visited first.
	block []vertex

	// The depth-first search, which the st-numbering also uses.
	preorder     []vertex
	visitNumber  []int32 // offset in preorder, or -1
	lowNumber    []int32 // lowest visitNumber adjacent to the subtree
	searchParent []vertex
}

func (n *network) findBlocks() {
	count := len(n.nodes)
	n.dominator = resetSlice(n.dominator, count, noVertex)
	n.dominatorDepth = resetSlice(n.dominatorDepth, count, 0)
	n.block = resetSlice(n.block, count, noVertex)
	n.visitNumber = resetSlice(n.visitNumber, count, -1)
	n.lowNumber = resetSlice(n.lowNumber, count, 0)
	n.searchParent = resetSlice(n.searchParent, count, noVertex)
	n.preorder = n.preorder[:0]
	n.visitDepthFirst(n.source, noEdge)

	for _, relay := range n.preorder[1:] {
		if parent := n.searchParent[relay]; n.lowNumber[relay] >= n.visitNumber[parent] {
			n.block[relay], n.dominator[relay] = relay, parent
		} else {
			n.block[relay], n.dominator[relay] = n.block[parent], n.dominator[parent]
		}
		n.dominatorDepth[relay] = n.dominatorDepth[n.dominator[relay]] + 1
	}
}

// visitDepthFirst visits v over the edge entry. A parallel edge counts as a second path.
func (n *network) visitDepthFirst(v vertex, entry edgeIndex) {
	low := int32(len(n.preorder))
	n.visitNumber[v] = low
	n.preorder = append(n.preorder, v)
	for _, e := range n.outgoing[v] {
		if child := n.edges[e].to; !n.isReachable(child) {
			n.searchParent[child] = v
			n.visitDepthFirst(child, e)
			n.edges[e].isBridge = n.lowNumber[child] > n.visitNumber[v]
			low = min(low, n.lowNumber[child])
		}
	}
	for _, e := range n.incoming[v] {
		if e != entry {
			low = min(low, n.visitNumber[n.edges[e].from])
		}
	}
	n.lowNumber[v] = low
}

// isReachable reports whether the source reaches a relay.
func (b *blockTree) isReachable(relay vertex) bool { return b.visitNumber[relay] >= 0 }

// findCommonDominator returns the last vertex on every path to first and on every path to second.
func (b *blockTree) findCommonDominator(first, second vertex) vertex {
	for first != second {
		if b.dominatorDepth[first] < b.dominatorDepth[second] {
			first, second = second, first
		}
		first = b.dominator[first]
	}
	return first
}

func (n *network) findReceiverDominator(receiver vertex) {
	accessEdges := n.incoming[receiver]
	if len(accessEdges) == 0 {
		return
	}
	dominator := n.edges[accessEdges[0]].from
	for _, e := range accessEdges[1:] {
		dominator = n.findCommonDominator(dominator, n.edges[e].from)
	}
	n.dominator[receiver] = dominator
	for _, e := range accessEdges {
		home := n.edges[e].from
		n.edges[e].isBridge = len(accessEdges) == 1
		n.edges[e].needsHitless = home != dominator && (n.dominator[home] != dominator || n.findBridge(home) != noEdge)
	}
}

// findBridge returns the bridge into v, or noEdge.
func (n *network) findBridge(v vertex) edgeIndex {
	for _, e := range n.incoming[v] {
		if n.edges[e].isBridge {
			return e
		}
	}
	return noEdge
}

// computeSTOrder returns a block's members so that each has a neighbor before it
// and a neighbor after it, where the root counts as both. It is Tarjan's
// list-insertion algorithm for an st-numbering.
func (b *blockTree) computeSTOrder(block vertex) []vertex {
	order := []vertex{block}
	insertsBefore := make([]bool, len(b.block)) // false for the root
	for _, member := range b.preorder {
		if b.block[member] != block || member == block {
			continue
		}
		parent := b.searchParent[member]
		offset := slices.Index(order, parent)
		isBefore := insertsBefore[b.preorder[b.lowNumber[member]]]
		if !isBefore {
			offset++
		}
		order = slices.Insert(order, offset, member)
		insertsBefore[parent] = !isBefore
	}
	return order
}
