package planner

// improveVertex tries each move of the local search at v.
func (ed *editor) improveVertex(v vertex) {
	s := ed.current
	for _, e := range ed.incoming[v] {
		if s.primary.parents[v] != noEdge && e != s.primary.parents[v] && e != s.backup.parents[v] {
			ed.tryPrimaryEdge(e)
		}
		if s.backup.parents[v] != noEdge && e != s.primary.parents[v] && e != s.backup.parents[v] {
			ed.tryBackupEdge(e)
		}
	}
	if s.primary.parents[v] != noEdge {
		ed.startTrial()
		if ed.swapParents(v) {
			ed.finishTrial()
		}
	}
	if ed.isRelay(v) && s.primary.parents[v] != noEdge {
		ed.trySwappingReceivers(v)
	}
}

func (ed *editor) tryPrimaryEdge(e edgeIndex) {
	v := ed.edges[e].to
	ed.startTrial()
	ed.excludeConflicts(&ed.primaryConflicts, v)
	if ed.primaryPrice[e] >= ed.current.cost || !ed.connectPrimary(e) {
		return
	}
	// Where no receiver's backup path crosses v, the evaluator may choose a new detour for it.
	if conflicts := ed.backupConflicts.getSet(v); ed.isRelay(v) && conflicts.countShared(conflicts) == 0 {
		ed.trial.backup.parents[v] = noEdge
	}
	ed.finishTrial()
}

func (ed *editor) tryBackupEdge(e edgeIndex) {
	v := ed.edges[e].to
	if ed.current.backupUses[v].price == 0 {
		return // v is behind a bridge, and has no detour.
	}
	ed.startTrial()
	ed.excludeConflicts(&ed.backupConflicts, v)
	if ed.connectBackup(e) && (ed.current.backupUses[v].isSlow || ed.lowersDetourPrice(v)) {
		ed.finishTrial()
	}
}

// lowersDetourPrice reports whether the trial's backup path to v is cheaper for the
// costliest detour that crosses v. It rejects most trials without a full evaluation.
func (ed *editor) lowersDetourPrice(v vertex) bool {
	return ed.estimateDetourPrice(ed.trial.backup.parents, v) < ed.estimateDetourPrice(ed.current.backup.parents, v)
}

// estimateDetourPrice returns what that detour adds to the price from v upstream if it follows parents, or infinity.
func (ed *editor) estimateDetourPrice(parents []edgeIndex, v vertex) float64 {
	s := ed.current
	payer := s.backupUses[v].payer
	protected, bypassed := s.primary.parents[payer], ed.findBypassed(s, payer)
	total := 0.0
	for range ed.source + 1 {
		e := parents[v]
		if e == noEdge {
			return 0 // Only the evaluator can complete the detour.
		}
		if e == protected || ed.edges[e].from == bypassed {
			break
		}
		price := ed.getSparePrice(e, protected)
		if use := s.backupUses[v]; use.payer != payer {
			price = max(0, price-use.price)
		}
		total += price
		ed.search.workCount++
		if v = ed.edges[e].from; ed.keepsStream(s, v, bypassed) {
			return total
		}
	}
	return infinity
}

// swapParents exchanges the primary and the backup edge of v in the trial.
func (ed *editor) swapParents(v vertex) bool {
	primary, backup := ed.current.primary.parents[v], ed.current.backup.parents[v]
	if primary == backup {
		return false
	}
	ed.trial.backup.parents[v] = primary
	if !ed.isRelay(v) {
		ed.loadAvoidablePath(ed.excluded, &ed.current.backup, primary)
		return ed.connectPrimary(backup)
	}
	ed.excludeConflicts(&ed.backupConflicts, v)
	if !ed.connectBackup(primary) {
		return false
	}
	ed.excludeConflicts(&ed.primaryConflicts, v)
	return ed.connectPrimary(backup)
}

// trySwappingReceivers swaps the parents of all the receivers that relay serves,
// which can remove it from the primary tree.
func (ed *editor) trySwappingReceivers(relay vertex) {
	ed.startTrial()
	swapCount := 0
	for _, e := range ed.current.primary.parents[ed.source+1:] {
		if ed.edges[e].from != relay {
			continue
		}
		if !ed.swapParents(ed.edges[e].to) {
			return
		}
		swapCount++
	}
	if swapCount > 1 {
		ed.finishTrial()
	}
}
