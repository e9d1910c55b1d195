package planner

const (
	// lookaheadWeight is the share of an edge's expected protection price that tree building charges.
	lookaheadWeight = 0.4
	// lookaheadRelayCount is how many relays the search for that price settles.
	lookaheadRelayCount = 4
)

// computeLookahead estimates the price of protecting each backbone edge, so that
// trees avoid the edges that are costly to protect.
func (p *pricer) computeLookahead(search *pathSearch) {
	p.tailPrices = resetSlice(p.tailPrices, len(p.edges), 0)
	for tail := range p.source {
		// The failure of the tail dominates the spare prices, so all its edges share them.
		clear(p.tailPrices)
		failures := p.graph.Elements(p.graph.NodeFailure(p.nodes[tail]))
		getPrice := func(e edgeIndex) float64 {
			if p.edges[e].from == tail {
				return infinity
			}
			if p.tailPrices[e] == 0 {
				p.tailPrices[e] = float32(p.computeSparePrice(e, failures))
			}
			return float64(p.tailPrices[e])
		}
		for _, e := range p.outgoing[tail] {
			if head := p.edges[e].to; tail != p.dominator[head] {
				p.lookahead[e] = lookaheadWeight * search.findHighestUpstreamWeight(head, getPrice)
			}
		}
	}
}

// findHighestUpstreamWeight searches upstream from head until it settles the source or
// lookaheadRelayCount relays, and returns the highest edge weight on the last one's path.
func (s *pathSearch) findHighestUpstreamWeight(head vertex, computeWeight weightFunc) float64 {
	last, settledCount := noVertex, 0
	s.searchUpstream(head, computeWeight, func(v vertex) bool {
		last = v
		settledCount++
		return v == s.source || settledCount > lookaheadRelayCount
	})
	highestWeight := 0.0
	for e := s.via[last]; e != noEdge; e = s.via[s.edges[e].to] {
		highestWeight = max(highestWeight, computeWeight(e))
	}
	return highestWeight
}
