package plan

import (
	"iter"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

// ListExposedFailures returns, in order of index, the failures against which some receiver is not
// protected. A failure that contains every source, or that receiver itself, does not count.
// The result is empty if the plan waives protection, because no other plan for its stream would be better.
func (p *Plan) ListExposedFailures(graph *topology.Graph) []topology.FailureIndex {
	if p.WaivesProtection {
		return nil
	}
	return p.expandTrees(graph).listExposedFailures()
}

func (t *trees) listExposedFailures() []topology.FailureIndex {
	exposed := t.listUndetouredFailures()
	if t.Hitless {
		exposed = slices.DeleteFunc(exposed, t.reachesAllReceivers)
	}
	// A change of the topology can put both paths of a valid plan into one risk group, which violates I1.
	if t.graph.RiskGroupCount() > 0 && !t.Relaxed {
		for _, failure := range t.iterateSharedFailures() {
			if _, isGroup := t.graph.FailedRiskGroup(failure); isGroup {
				exposed = append(exposed, failure)
			}
		}
	}
	if t.RemoteBackup != nil {
		exposed = append(exposed, t.RemoteBackup.ListExposedFailures(t.graph)...)
	}
	slices.Sort(exposed)
	return slices.Compact(exposed)
}

// listUndetouredFailures returns the failures that cut a receiver's primary path where no detour protects it.
func (t *trees) listUndetouredFailures() []topology.FailureIndex {
	var failures []topology.FailureIndex
	detours := t.detours
	for _, node := range t.Nodes {
		if node.PrimaryArc == topology.NoArc {
			continue
		}
		var protected []topology.FailureIndex
		if node.DetourHops > 0 {
			protected, detours = detours[0].Failures, detours[1:]
		}
		for _, failure := range t.root.ListTriggers(t.graph, node.PrimaryArc) {
			if !slices.Contains(protected, failure) && !slices.Contains(failures, failure) && t.feedsReceiver(node.Index, failure) {
				failures = append(failures, failure)
			}
		}
	}
	return failures
}

// feedsReceiver reports whether failure leaves the primary path from root to some receiver intact, so that no node on it starts a detour.
func (t *trees) feedsReceiver(root topology.NodeIndex, failure topology.FailureIndex) bool {
	return !t.graph.IsRelay(root) || slices.ContainsFunc(t.graph.Neighbors(root), func(child topology.Neighbor) bool {
		return t.primary[child.Node] == child.Arc && !t.graph.DisablesArc(failure, child.Arc) && t.feedsReceiver(child.Node, failure)
	})
}

// reachesAllReceivers reports whether every live receiver gets the stream under failure when both trees are live.
func (t *trees) reachesAllReceivers(failure topology.FailureIndex) bool {
	return !slices.ContainsFunc(t.ListOrigins(t.graph), func(origin topology.NodeIndex) bool {
		return !t.graph.ContainsNode(failure, origin) && !t.reachesAllReceiversFrom(origin, failure)
	})
}

func (t *trees) reachesAllReceiversFrom(origin topology.NodeIndex, failure topology.FailureIndex) bool {
	reached := make([]bool, t.graph.NodeCount())
	reached[t.Source], reached[origin] = t.HasBackupSource && !t.graph.DisablesArc(failure, t.root.PairArc), true
	carriesStream := func(arc topology.ArcIndex) bool {
		return arc != topology.NoArc && reached[t.graph.Arc(arc).From] && !t.graph.DisablesArc(failure, arc)
	}
	for changed := true; changed; {
		changed = false
		for _, node := range t.Nodes {
			if !reached[node.Index] && (carriesStream(node.PrimaryArc) || carriesStream(node.BackupArc)) {
				reached[node.Index], changed = true, true
			}
		}
	}
	return !slices.ContainsFunc(t.ListReceivers(t.graph), func(receiver topology.NodeIndex) bool {
		return !reached[receiver] && !t.graph.ContainsNode(failure, receiver)
	})
}

// iterateSharedFailures yields each receiver with each failure that it survives, and that cuts both its paths.
func (t *trees) iterateSharedFailures() iter.Seq2[topology.NodeIndex, topology.FailureIndex] {
	return func(yield func(topology.NodeIndex, topology.FailureIndex) bool) {
		// Gateways have positive indices, so the zero value matches no receiver.
		lastReceiver := make([]topology.NodeIndex, t.graph.FailureCount())
		for _, receiver := range t.ListReceivers(t.graph) {
			for failure := range t.walkPathFailures(t.primary, receiver) {
				lastReceiver[failure] = receiver
			}
			for failure := range t.walkPathFailures(t.backup, receiver) {
				isShared := lastReceiver[failure] == receiver && !t.graph.ContainsNode(failure, t.Source) && !t.graph.ContainsNode(failure, receiver)
				if isShared && !yield(receiver, failure) {
					return
				}
			}
		}
	}
}
