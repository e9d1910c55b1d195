package planner

import "slices"

// blockBuilder builds the primary tree and the relay order of one biconnected block.
type blockBuilder struct {
	*pricer
	search *pathSearch
	// weights holds the tree-building weight of each edge.
	weights []float64
	order   relayOrder
	// isUnordered builds a primary tree without regard to I1.
	isUnordered bool

	blockID, root vertex
	// backupEntry is the edge from the root that only the backup tree may use.
	backupEntry edgeIndex
	demands     []demand
	// relayDemands lists the offsets of the demands that name each relay.
	relayDemands [][]int32

	draft, trial draftTree
	growth       growthState
	ranking      rankingState
}

// draftTree is a block's primary tree while it is being built.
type draftTree struct {
	parents []edgeIndex
	// useCounts holds the number of each relay's children plus the demands that it serves.
	useCounts []int32
	// servers holds the relay that serves each demand, or noVertex.
	servers []vertex
	// weightChange accumulates the weights added and removed.
	weightChange float64
}

func (t *draftTree) copyFrom(other *draftTree) {
	t.parents = append(t.parents[:0], other.parents...)
	t.useCounts = append(t.useCounts[:0], other.useCounts...)
	t.servers = append(t.servers[:0], other.servers...)
	t.weightChange = 0
}

// buildBlock ranks the block's relays and stores their primary edges in parents.
// Consecutive candidate numbers rotate the backup entry among the root's edges.
func (b *blockBuilder) buildBlock(block vertex, demands []demand, candidateNumber int, parents []edgeIndex) {
	if bridge := b.findBridge(block); bridge != noEdge {
		parents[block] = bridge
		return
	}
	b.blockID, b.root, b.demands = block, b.dominator[block], demands
	b.relayDemands = resetLists(b.relayDemands, int(b.source))
	for offset, d := range demands {
		b.relayDemands[d.relays[0]] = append(b.relayDemands[d.relays[0]], int32(offset))
		if d.relays[1] != d.relays[0] {
			b.relayDemands[d.relays[1]] = append(b.relayDemands[d.relays[1]], int32(offset))
		}
	}
	if b.isUnordered {
		b.buildUnordered()
	} else if !b.buildByPrice(candidateNumber) {
		b.buildFromSTOrder()
	}
	for relay, e := range b.draft.parents {
		if e != noEdge {
			parents[relay] = e
		}
	}
}

func (b *blockBuilder) selectBackupEntry(candidateNumber int) edgeIndex {
	const typicalDegree = 16
	entries := make([]edgeIndex, 0, typicalDegree)
	for _, e := range b.outgoing[b.root] {
		if b.isInBlock(b.edges[e].to) {
			entries = append(entries, e)
		}
	}
	if index := slices.IndexFunc(entries, func(e edgeIndex) bool { return b.edges[e].isBackupOnly }); index >= 0 && candidateNumber == 0 {
		return entries[index]
	}
	return entries[(candidateNumber+1)%len(entries)]
}

func (b *blockBuilder) startDraft(backupEntry edgeIndex) {
	b.backupEntry = backupEntry
	if backupEntry != noEdge {
		b.order[b.edges[backupEntry].to] = 0
	}
	b.draft.parents = resetSlice(b.draft.parents, int(b.source)+1, noEdge)
	b.draft.useCounts = resetSlice(b.draft.useCounts, int(b.source)+1, 0)
	b.draft.servers = resetSlice(b.draft.servers, len(b.demands), noVertex)
}

// buildByPrice reports whether it could rank every relay in use.
func (b *blockBuilder) buildByPrice(candidateNumber int) bool {
	b.startDraft(b.selectBackupEntry(candidateNumber))
	b.growTree()
	return b.rankByPrice()
}

// buildUnordered ranks only so that each receiver takes the primary from a home on the tree.
func (b *blockBuilder) buildUnordered() {
	b.startDraft(noEdge)
	b.growTree()
	for relay := range b.source {
		if b.isInBlock(relay) && !b.isOnDraft(relay) {
			b.order[relay] = 0
		}
	}
}

// buildFromSTOrder is the last resort. It orders relays without regard to price, and cannot fail.
func (b *blockBuilder) buildFromSTOrder() {
	b.startDraft(b.findEdge(b.nodes[b.root], b.blockID))
	for rank, relay := range b.computeSTOrder(b.blockID) {
		b.order[relay] = float64(rank)
	}
	for offset, d := range b.demands {
		b.moveDemand(&b.draft, int32(offset), d.relays[d.selectPrimarySide(b.order)], noVertex)
	}
}

func (b *blockBuilder) isInBlock(v vertex) bool { return b.block[v] == b.blockID }

// computePrimaryWeight excludes the edges that leave the block or contradict the order.
func (b *blockBuilder) computePrimaryWeight(e edgeIndex) float64 {
	from, to := b.edges[e].from, b.edges[e].to
	if e != b.backupEntry && b.isInBlock(to) && (from == b.root || (b.isInBlock(from) && b.order[from] >= b.order[to])) {
		return b.weights[e]
	}
	return infinity
}

// isAttached reports whether t has a path from the root to v that avoids excluded.
func (b *blockBuilder) isAttached(t *draftTree, v, excluded vertex) bool {
	for v != excluded && t.parents[v] != noEdge {
		v = b.edges[t.parents[v]].from
	}
	return v == b.root
}

// attachRelay gives relay the lightest path from the part of t that does not depend on excluded.
func (b *blockBuilder) attachRelay(t *draftTree, relay, excluded vertex) bool {
	if b.isAttached(t, relay, excluded) {
		return true
	}
	origin := b.search.searchUpstream(relay, b.computePrimaryWeight, func(v vertex) bool { return b.isAttached(t, v, excluded) })
	if origin == noVertex {
		return false
	}
	t.useCounts[relay]++ // the path may reverse the only branch that uses relay
	for e := b.search.via[origin]; e != noEdge; e = b.search.via[b.edges[e].to] {
		b.setParent(t, b.edges[e].to, e)
	}
	b.releaseRelay(t, relay)
	return true
}

// setParent replaces the edge into relay by e, which may be noEdge.
func (b *blockBuilder) setParent(t *draftTree, relay vertex, e edgeIndex) {
	previous := t.parents[relay]
	t.parents[relay] = e
	if e != noEdge {
		t.useCounts[b.edges[e].from]++
		t.weightChange += b.weights[e]
	}
	if previous != noEdge {
		t.weightChange -= b.weights[previous]
		b.releaseRelay(t, b.edges[previous].from)
	}
}

// releaseRelay removes one use of relay, and prunes it after the last.
func (b *blockBuilder) releaseRelay(t *draftTree, relay vertex) {
	if t.useCounts[relay]--; t.useCounts[relay] == 0 {
		b.setParent(t, relay, noEdge)
	}
}

// moveDemand makes server serve a demand, over a path that avoids excluded.
func (b *blockBuilder) moveDemand(t *draftTree, offset int32, server, excluded vertex) bool {
	d, previous := &b.demands[offset], t.servers[offset]
	t.servers[offset] = server
	t.useCounts[server]++
	if !b.attachRelay(t, server, excluded) {
		return false
	}
	if previous != noVertex {
		t.weightChange += d.getPrice(server) - d.getPrice(previous)
		b.releaseRelay(t, previous)
	}
	return true
}

func (d *demand) getPrice(server vertex) float64 {
	if server == d.relays[0] {
		return d.prices[0]
	}
	return d.prices[1]
}

func (d *demand) getOtherRelay(relay vertex) vertex { return d.relays[0] + d.relays[1] - relay }
