package planner

import "github.com/palomar-broadcast/treecast/internal/plan"

// editPlan overwrites s with previous, pruned of the receivers that have left and
// with the new receivers grafted on. It leaves s invalid if what remains of previous
// uses an absent edge, or if a receiver cannot be grafted. scratch is overwritten.
func (ed *editor) editPlan(s, scratch *solution, previous *plan.Plan) {
	s.reset(ed.network)
	scratch.reset(ed.network)
	for v := range ed.vertexCount() {
		node, _ := previous.FindNode(ed.nodes[v])
		primary, backup := ed.findEdge(node.PrimaryParent, v), ed.findEdge(node.BackupParent, v)
		if ed.isRelay(v) || (primary != noEdge && backup != noEdge) {
			s.primary.parents[v], s.backup.parents[v] = primary, backup
		}
	}
	ed.evaluateSolution(s, nil, infinity)
	ed.startEditing(s)
	for receiver := ed.source + 1; receiver < ed.vertexCount() && s.isValid(); receiver++ {
		if s.primary.parents[receiver] == noEdge {
			ed.graftReceiver(receiver, scratch)
			*s, *scratch = *scratch, *s
		}
	}
}

// graftReceiver overwrites best with the cheapest extension of the current solution to receiver.
func (ed *editor) graftReceiver(receiver vertex, best *solution) {
	best.cost = infinity
	for _, primary := range ed.incoming[receiver] {
		for _, backup := range ed.incoming[receiver] {
			if (primary != backup || ed.edges[primary].isBridge) && ed.connectReceiver(primary, backup) {
				ed.evaluateSolution(&ed.trial, nil, best.cost)
				best.keepCheaper(&ed.trial)
			}
		}
	}
}

// connectReceiver starts a trial with disjoint paths to a receiver's two access edges.
func (ed *editor) connectReceiver(primary, backup edgeIndex) bool {
	ed.startTrial()
	ed.loadAvoidablePath(ed.excluded, &ed.current.backup, backup)
	ed.trial.primary.clearMembers(ed.network)
	if !ed.connectPrimary(primary) || !ed.trial.primary.tracePath(ed.network, ed.edges[primary].from) {
		return false
	}
	ed.loadAvoidablePath(ed.excluded, &ed.trial.primary, primary)
	return ed.connectBackup(backup)
}
