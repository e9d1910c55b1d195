package planner

// growthState holds the buffers of growTree.
type growthState struct {
	// openCounts holds the number of unserved demands that each relay can serve.
	openCounts []int32
	// pathMarks holds, for each demand, the number of the last path that counted it.
	pathMarks  []int32
	pathNumber int32
}

// growTree serves every demand. It repeatedly adds the path with the lowest
// weight for each newly served demand.
func (b *blockBuilder) growTree() {
	b.growth.openCounts = resetSlice(b.growth.openCounts, int(b.source)+1, 0)
	b.growth.pathMarks, b.growth.pathNumber = resetSlice(b.growth.pathMarks, len(b.demands), 0), 0
	for offset := range b.demands {
		b.adjustOpenCounts(&b.demands[offset], 1)
	}
	b.search.startSearch()
	b.search.relaxVertex(b.root, 0, noEdge)
	for {
		// Distances only fall as the tree grows, so each round continues the same search.
		b.search.searchDownstream(func(e edgeIndex) float64 {
			if b.draft.parents[b.edges[e].to] != noEdge {
				return infinity
			}
			return b.computePrimaryWeight(e)
		})
		end := b.selectPathEnd()
		if end == noVertex {
			return
		}
		b.addPath(end)
	}
}

// canServe excludes a relay that is ranked before the demand's other relay, or
// whose access edges violate a limit that the other relay's do not.
func (b *blockBuilder) canServe(relay vertex, d *demand) bool {
	other := d.getOtherRelay(relay)
	if b.order[relay] != b.order[other] {
		return b.order[relay] > b.order[other]
	}
	return d.getPrice(relay) <= d.getPrice(other)+maxPrice
}

func (b *blockBuilder) adjustOpenCounts(d *demand, change int32) {
	for _, relay := range d.relays {
		if b.canServe(relay, d) {
			b.growth.openCounts[relay] += change
		}
	}
}

func (b *blockBuilder) isOnDraft(v vertex) bool { return v == b.root || b.draft.parents[v] != noEdge }

// selectPathEnd returns the last relay of the best path to add, or noVertex if every demand is served.
func (b *blockBuilder) selectPathEnd() vertex {
	best, bestRatio := noVertex, infinity
	for _, end := range b.search.touched {
		if b.growth.openCounts[end] == 0 {
			continue
		}
		// The sum counts a demand twice if both its relays are on the path, so it is an upper bound.
		var countBound int32
		for v := end; !b.isOnDraft(v); v = b.edges[b.search.via[v]].from {
			countBound += b.growth.openCounts[v]
		}
		b.search.workCount++
		if distance := b.search.distance[end]; distance/float64(countBound) < bestRatio {
			if ratio := distance / float64(b.countOpenDemands(end)); ratio < bestRatio {
				best, bestRatio = end, ratio
			}
		}
	}
	return best
}

// countOpenDemands returns the number of unserved demands that the path to end can serve.
func (b *blockBuilder) countOpenDemands(end vertex) int {
	b.growth.pathNumber++
	count := 0
	for v := end; !b.isOnDraft(v); v = b.edges[b.search.via[v]].from {
		for _, offset := range b.relayDemands[v] {
			if b.draft.servers[offset] == noVertex && b.growth.pathMarks[offset] != b.growth.pathNumber && b.canServe(v, &b.demands[offset]) {
				b.growth.pathMarks[offset] = b.growth.pathNumber
				count++
			}
		}
	}
	return count
}

func (b *blockBuilder) addPath(relay vertex) {
	if b.isOnDraft(relay) {
		return
	}
	e := b.search.via[relay]
	parent := b.edges[e].from
	b.addPath(parent)
	b.setParent(&b.draft, relay, e)
	// Under a delay limit, a branch also pays for the delay up to where it starts.
	b.search.relaxVertex(relay, b.search.distance[parent]+b.weighDelay(e), e)
	for _, offset := range b.relayDemands[relay] {
		if d := &b.demands[offset]; b.draft.servers[offset] == noVertex && b.canServe(relay, d) {
			b.draft.servers[offset] = relay
			b.draft.useCounts[relay]++
			b.adjustOpenCounts(d, -1)
		}
	}
}
