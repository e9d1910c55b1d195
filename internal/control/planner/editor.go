package planner

import (
	"cmp"
	"slices"
)

// editor changes a valid solution in small steps. Each step is made on a copy, the
// trial, which replaces the solution if the evaluator finds it valid and cheaper.
type editor struct {
	*evaluator
	current *solution
	trial   solution

	// primaryConflicts holds, for each vertex, the relays that I1 bars from its
	// primary path: those on the backup paths of the receivers below it.
	// backupConflicts is the converse.
	primaryConflicts, backupConflicts relaySets
	// excluded holds the relays that the path under construction must avoid.
	excluded relaySet
	// excludedRisks holds the risk groups that it should avoid.
	excludedRisks riskSet
	queue         []vertex
}

func (ed *editor) startEditing(s *solution) {
	ed.current = s
	ed.trial.reset(ed.network)
	ed.excluded = resetSlice(ed.excluded, s.primary.paths.wordCount, 0)
	ed.excludedRisks = ed.resetRiskSet(ed.excludedRisks)
}

// runLocalSearch runs up to maxPassCount passes of local search on s, costliest
// vertex first. It returns early when the work count passes workLimit.
func (ed *editor) runLocalSearch(s *solution, workLimit int) {
	if !s.isValid() {
		return
	}
	ed.startEditing(s)
	ed.computeConflicts()
	for range maxPassCount {
		initialCost := s.cost
		for _, v := range ed.sortVerticesByCost() {
			if ed.search.workCount > workLimit {
				return
			}
			ed.improveVertex(v)
		}
		if s.cost == initialCost {
			return
		}
	}
}

func (ed *editor) sortVerticesByCost() []vertex {
	s := ed.current
	ed.queue = ed.queue[:0]
	for v := range ed.vertexCount() {
		if backup := s.backup.parents[v]; backup != noEdge {
			ed.queue = append(ed.queue, v)
			if s.primary.parents[v] == noEdge {
				s.vertexCost[v] = ed.primaryPrice[backup] / 2
			}
		}
	}
	slices.SortFunc(ed.queue, func(a, b vertex) int { return cmp.Compare(s.vertexCost[b], s.vertexCost[a]) })
	return ed.queue
}

func (ed *editor) computeConflicts() {
	ed.computeTreeConflicts(&ed.primaryConflicts, &ed.current.primary, &ed.current.backup)
	ed.computeTreeConflicts(&ed.backupConflicts, &ed.current.backup, &ed.current.primary)
	ed.search.workCount += len(ed.nodes)
}

func (ed *editor) computeTreeConflicts(conflicts *relaySets, own, other *tree) {
	conflicts.reset(ed.vertexCount(), ed.source)
	if ed.isRelaxed {
		return
	}
	for receiver := ed.source + 1; receiver < ed.vertexCount(); receiver++ {
		set := conflicts.getSet(receiver)
		ed.loadAvoidablePath(set, other, other.parents[receiver])
		conflicts.getSet(ed.edges[own.parents[receiver]].from).addAll(set)
	}
	for _, relay := range slices.Backward(own.relays) {
		conflicts.getSet(ed.edges[own.parents[relay]].from).addAll(conflicts.getSet(relay))
	}
}

// loadAvoidablePath overwrites set with the path in t to an access edge, less the receiver's dominators.
func (ed *editor) loadAvoidablePath(set relaySet, t *tree, accessEdge edgeIndex) {
	home := ed.edges[accessEdge].from
	copy(set, t.paths.getSet(home))
	set.add(home)
	ed.removeDominators(set, ed.edges[accessEdge].to)
}

func (n *network) removeDominators(set relaySet, v vertex) {
	for dominator := n.dominator[v]; dominator != n.source; dominator = n.dominator[dominator] {
		set.remove(dominator)
	}
}

// excludeConflicts prepares a new path to v.
func (ed *editor) excludeConflicts(conflicts *relaySets, v vertex) {
	copy(ed.excluded, conflicts.getSet(v))
	if ed.isRelay(v) {
		ed.excluded.add(v)
	}
}

func (ed *editor) startTrial() {
	copy(ed.trial.primary.parents, ed.current.primary.parents)
	copy(ed.trial.backup.parents, ed.current.backup.parents)
}

// finishTrial keeps the trial if it is valid and cheaper.
func (ed *editor) finishTrial() {
	ed.evaluateSolution(&ed.trial, nil, ed.current.cost)
	if ed.current.keepCheaper(&ed.trial) {
		ed.computeConflicts()
	}
}

// connectPrimary makes e a primary edge of the trial.
func (ed *editor) connectPrimary(e edgeIndex) bool {
	return ed.connectEdge(e, &ed.current.primary, ed.trial.primary.parents, func(upstream edgeIndex) float64 {
		return ed.computeTreeWeight(upstream) + ed.weighSharedRisk(upstream, ed.trial.backup.parents[ed.edges[upstream].to])
	})
}

// connectBackup makes e a backup edge of the trial.
func (ed *editor) connectBackup(e edgeIndex) bool {
	protected := ed.trial.primary.parents[ed.edges[e].to]
	return ed.connectEdge(e, &ed.current.backup, ed.trial.backup.parents, func(upstream edgeIndex) float64 {
		price := ed.primaryPrice[upstream]
		if protected != noEdge {
			price = ed.getSparePrice(upstream, protected) + ed.weighSharedRisk(upstream, protected)
		}
		price += ed.weighSharedRisk(upstream, ed.trial.primary.parents[ed.edges[upstream].to])
		return price + ed.weighDelay(upstream)
	})
}

// connectEdge stores e in parents, with the lightest path from t to its tail. It
// fails if no path from the source avoids the excluded relays.
func (ed *editor) connectEdge(e edgeIndex, t *tree, parents []edgeIndex, computeWeight weightFunc) bool {
	isUsable := func(v vertex) bool {
		return !ed.excluded.contains(v) && ed.excluded.countShared(t.paths.getSet(v)) == 0
	}
	tail := ed.edges[e].from
	if !isUsable(tail) {
		return false
	}
	parents[ed.edges[e].to] = e
	if t.isMember[tail] {
		return true
	}
	origin := ed.search.searchUpstream(tail, func(upstream edgeIndex) float64 {
		if !isUsable(ed.edges[upstream].from) {
			return infinity
		}
		return computeWeight(upstream)
	}, func(v vertex) bool { return t.isMember[v] })
	if origin != noVertex {
		ed.search.storePath(origin, parents)
	}
	return origin != noVertex
}
