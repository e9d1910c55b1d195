package planner

// findBypassed returns the root of the primary subtree that the detour of v must
// leave: v's parent, or v itself if no path avoids that parent.
func (n *network) findBypassed(s *solution, v vertex) vertex {
	if parent := n.edges[s.primary.parents[v]].from; parent != n.dominator[v] {
		return parent
	}
	return v
}

// keepsStream reports whether a relay or the source has the stream when bypassed has lost it.
func (n *network) keepsStream(s *solution, v, bypassed vertex) bool {
	return s.primary.isMember[v] && (!n.isRelay(bypassed) || !s.primary.paths.getSet(v).contains(bypassed))
}

// chargeDetour follows the detour of v, completes it if necessary, and adds it to
// the score. It reports whether the detour is clear of the failures that it protects against.
func (ev *evaluator) chargeDetour(s *solution, v vertex, order relayOrder) bool {
	protected := s.primary.parents[v]
	s.failoverMs[v] = s.failoverMs[ev.edges[protected].from]
	s.leadMs[v] = s.leadMs[ev.edges[protected].from]
	if ev.hasRisks {
		ev.loadDetourRisks(s, v)
	}
	if ev.edges[protected].isBridge {
		s.backup.parents[v], s.detourHops[v] = protected, 0
		return true
	}
	bypassed := ev.findBypassed(s, v)
	current, delayMs, recentPrices := v, 0.0, &ev.recentPrices[v]
	for hopCount := int32(1); hopCount <= int32(ev.source)+1; hopCount++ {
		if s.backup.parents[current] == noEdge && !ev.completeDetour(s, v, order) {
			return false
		}
		e := s.backup.parents[current]
		if e == protected || ev.edges[e].from == bypassed {
			return false
		}
		recent := &recentPrices[uint32(hopCount-1)%recentPriceCount]
		price := float64(recent.price)
		if recent.backup != e || recent.protected != protected || ev.isHitless {
			price = ev.refreshPrice(recent, e, protected)
		}
		s.vertexCost[v] += price
		if use := &s.backupUses[current]; price > use.price {
			s.price += price - use.price
			use.price, use.payer = price, v
		}
		current, delayMs = ev.edges[e].from, delayMs+ev.edges[e].delayMs
		if ev.hasRisks {
			ev.crossRisks(s, v, e)
		}
		if ev.isOrigin(s, current, bypassed) {
			s.detourHops[v] = hopCount
			ev.search.workCount += int(hopCount)
			ev.chargeDetourDelay(s, v, current, delayMs)
			return true
		}
	}
	return false // the backup parents form a cycle
}

// completeDetour gives v its cheapest detour. Backup parents that exist stay fixed.
func (ev *evaluator) completeDetour(s *solution, v vertex, order relayOrder) bool {
	protected, bypassed := s.primary.parents[v], ev.findBypassed(s, v)
	computeWeight := func(e edgeIndex) float64 {
		edge := &ev.edges[e]
		if fixed := s.backup.parents[edge.to]; edge.from == bypassed || (fixed != e && (fixed != noEdge || !ev.allowsNewBackup(s, e, order))) {
			return infinity
		}
		return max(0, ev.getSparePrice(e, protected)-s.backupUses[edge.to].price) + ev.weighDelay(e) + ev.weighSharedRisk(e, protected)
	}
	origin := ev.search.searchUpstream(v, computeWeight, func(u vertex) bool { return u != v && ev.isOrigin(s, u, bypassed) })
	if origin != noVertex {
		ev.search.storePath(origin, s.backup.parents)
	}
	return origin != noVertex
}

// allowsNewBackup reports whether e may become the backup edge of its head.
func (n *network) allowsNewBackup(s *solution, e edgeIndex, order relayOrder) bool {
	edge := &n.edges[e]
	switch {
	case e == s.primary.parents[edge.to]:
		return edge.isBridge
	case edge.from == n.dominator[edge.to] || !n.isRelay(edge.to):
		return true
	}
	return n.block[edge.from] == n.block[edge.to] && (order == nil || order[edge.from] < order[edge.to])
}
