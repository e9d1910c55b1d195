package coverage

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Delivers reports whether p carries the stream to receiver during the outage, without
// a detour over uncoveredArcs, which must be sorted. With a remote backup source, that takes a path from each live source
// whose part has receiver.
func (o *Outage) Delivers(p *plan.Plan, receiver topology.NodeIndex, uncoveredArcs ...topology.ArcIndex) bool {
	t := tracer{outage: o, nextFailure: topology.NoFailure, uncoveredArcs: uncoveredArcs}
	if p.RemoteBackup == nil {
		return t.traceFeed(p, receiver)
	}
	_, isInSourcePart := p.FindNode(receiver)
	switch remote := p.RemoteBackup; {
	case o.ContainsNode(remote.Source) || !remote.IncludesNode(receiver):
		return t.traceFeed(p, receiver)
	case o.ContainsNode(p.Source) || !isInSourcePart:
		return t.traceFeed(remote, receiver)
	}
	return t.traceFeed(p, receiver) && t.traceFeed(p.RemoteBackup, receiver)
}

// RemoveDelivered deletes from receivers those for which Delivers is true. It is faster than a call for each.
func (o *Outage) RemoveDelivered(p *plan.Plan, receivers []topology.NodeIndex) []topology.NodeIndex {
	if p.RemoteBackup != nil || len(receivers) == 0 {
		return slices.DeleteFunc(receivers, func(receiver topology.NodeIndex) bool { return o.Delivers(p, receiver) })
	}
	t := tracer{outage: o, nextFailure: topology.NoFailure, nodeNumbers: numberNodes(o.graph, p)}
	return slices.DeleteFunc(receivers, func(receiver topology.NodeIndex) bool { return t.traceFeed(p, receiver) })
}

// numberNodes returns the tracer.nodeNumbers of p.
func numberNodes(graph *topology.Graph, p *plan.Plan) []int32 {
	numbers := make([]int32, graph.NodeCount())
	for offset, node := range p.Nodes {
		numbers[node.Index] = int32(offset + 1)
	}
	return numbers
}

// DeliversFrom reports whether p carries what origin originates to receiver during the outage.
func (o *Outage) DeliversFrom(p *plan.Plan, origin, receiver topology.NodeIndex) bool {
	if o.ContainsNode(origin) || !slices.Contains(p.ListOrigins(o.graph), origin) {
		return false
	}
	switch {
	case p.IsAtSource(o.graph, origin):
	case p.Contribution != nil && receiver == p.Source:
		p = p.Contribution
	default:
		p = p.RemoteBackup
	}
	t := tracer{outage: o, nextFailure: topology.NoFailure, unfed: topology.NoNode}
	if pairArc, isPaired := p.FindSourcePairArc(o.graph); isPaired && o.BlocksArc(pairArc) {
		t.unfed, _ = o.graph.FindPartner(origin)
	}
	return t.traceTrees(p, receiver)
}

// ListExposedFailures returns, in order of index, each further failure that
// would cut off a receiver that one of plans reaches during the outage. A detour
// over one of uncoveredArcs, which must be sorted, counts as unavailable.
func (o *Outage) ListExposedFailures(plans []*plan.Plan, receivers []topology.NodeIndex, uncoveredArcs []topology.ArcIndex) []topology.FailureIndex {
	var remotePlans []*plan.Plan
	for _, p := range plans {
		remotePlans = append(remotePlans, p.ListStreamParts()[1:]...)
	}
	exposed := o.listExposedFromSource(plans, receivers, uncoveredArcs)
	if len(remotePlans) > 0 {
		exposed = append(exposed, o.listExposedFromSource(remotePlans, receivers, uncoveredArcs)...)
	}
	slices.Sort(exposed)
	return slices.Compact(exposed)
}

// listExposedFromSource is ListExposedFailures, unsorted, for the first part of each of plans.
func (o *Outage) listExposedFromSource(plans []*plan.Plan, receivers []topology.NodeIndex, uncoveredArcs []topology.ArcIndex) []topology.FailureIndex {
	// The partner of a dead source originates nothing, unless it is the backup source.
	plans = slices.DeleteFunc(slices.Clone(plans), func(p *plan.Plan) bool { return o.ContainsNode(p.Source) && !p.HasBackupSource })
	var exposed []topology.FailureIndex
	isExposed := make([]bool, o.graph.FailureCount())
	current := tracer{outage: o, nextFailure: topology.NoFailure}
	next := tracer{outage: o, uncoveredArcs: uncoveredArcs}
	finders := o.listSuspectFinders(plans, uncoveredArcs)
	for _, receiver := range receivers {
		found := findSuspects(finders, receiver)
		isSuspect := func(failure topology.FailureIndex) bool {
			return !found.isReached || slices.Contains(found.failures, failure)
		}
		isNew := func(failure topology.FailureIndex) bool { return !isExposed[failure] }
		if (found.isReached && !slices.ContainsFunc(found.failures, isNew)) || !current.traceAnyFeed(plans, receiver) {
			continue
		}
		// Only a failure on the path in use can cut the receiver off.
		for _, failure := range current.listPathFailures(plans[0].GetRoot(o.graph)) {
			next.nextFailure = failure
			if isNew(failure) && isSuspect(failure) && !o.graph.ContainsNode(failure, receiver) && !next.traceAnyFeed(plans, receiver) {
				isExposed[failure] = true
				exposed = append(exposed, failure)
			}
		}
	}
	return exposed
}

// tracer follows a node's upstreams to the source as the forwarding engine
// selects them, under an outage and one further failure.
type tracer struct {
	outage        *Outage
	nextFailure   topology.FailureIndex
	uncoveredArcs []topology.ArcIndex
	// unfed is a gateway of the sending pair that does not get the stream from its partner, or topology.NoNode.
	unfed topology.NodeIndex
	// nodeNumbers is nil unless the tracer has only one plan. It then holds, by node index, one more than the offset in its Nodes.
	nodeNumbers []int32
	// results is nil except in a suspectFinder. It is indexed by nodeNumbers.
	results []suspects
	// path holds the arcs of the last successful trace, from the receiver to the source.
	path []topology.ArcIndex
}

func (t *tracer) traceAnyFeed(plans []*plan.Plan, receiver topology.NodeIndex) bool {
	return slices.ContainsFunc(plans, func(p *plan.Plan) bool { return t.traceFeed(p, receiver) })
}

// traceFeed requires a path from each gateway that may be originating the stream.
func (t *tracer) traceFeed(p *plan.Plan, receiver topology.NodeIndex) bool {
	graph := t.outage.graph
	pairArc, isPaired := p.FindSourcePairArc(graph)
	if t.unfed = topology.NoNode; !isPaired || !t.isBlocked(pairArc) {
		return t.traceTrees(p, receiver)
	}
	origins := slices.DeleteFunc(p.ListOrigins(graph), func(origin topology.NodeIndex) bool {
		return t.outage.ContainsNode(origin) || graph.ContainsNode(t.nextFailure, origin)
	})
	for _, origin := range origins {
		if t.unfed, _ = graph.FindPartner(origin); !t.traceTrees(p, receiver) {
			return false
		}
	}
	return len(origins) > 0
}

func (t *tracer) isBlocked(arc topology.ArcIndex) bool {
	return t.outage.BlocksArc(arc) || slices.Contains(t.outage.graph.UpstreamFailures(arc), t.nextFailure)
}

func (t *tracer) traceTrees(p *plan.Plan, receiver topology.NodeIndex) bool {
	if p.Hitless && t.traceUpstreams(p, receiver, len(p.Nodes)) {
		return true
	}
	return t.traceUpstreams(p, receiver, 0)
}

// traceUpstreams takes backupHops backup arcs first, and then primary arcs or the detours around them.
func (t *tracer) traceUpstreams(p *plan.Plan, index topology.NodeIndex, backupHops int) bool {
	t.path = t.path[:0]
	// Under several failures, detours can lead back into each other's subtrees.
	detouredNodes := make([]topology.NodeIndex, 0, 8)
	for !p.IsAtSource(t.outage.graph, index) {
		node := t.findNode(p, index)
		if backupHops == 0 {
			if t.isKnownToSurvive(index) {
				return true
			}
			if t.crossArc(node.PrimaryArc, nil) {
				index = t.outage.graph.Arc(node.PrimaryArc).From
				continue
			}
			if node.DetourHops == 0 || slices.Contains(detouredNodes, index) {
				return false
			}
			detouredNodes, backupHops = append(detouredNodes, index), int(node.DetourHops)
		}
		if !t.crossArc(node.BackupArc, t.uncoveredArcs) {
			return false
		}
		index, backupHops = t.outage.graph.Arc(node.BackupArc).From, backupHops-1
	}
	return true
}

// isKnownToSurvive reports whether earlier traces show that the plan reaches a node under t.nextFailure.
func (t *tracer) isKnownToSurvive(index topology.NodeIndex) bool {
	if t.results == nil || t.nextFailure == topology.NoFailure {
		return false
	}
	result := &t.results[t.nodeNumbers[index]]
	return result.isReached && !slices.Contains(result.failures, t.nextFailure)
}

func (t *tracer) findNode(p *plan.Plan, index topology.NodeIndex) plan.Node {
	if t.nodeNumbers != nil && t.nodeNumbers[index] > 0 {
		return p.Nodes[t.nodeNumbers[index]-1]
	}
	node, _ := p.FindNode(index)
	return node
}

// crossArc appends arc to the path, if it exists and is usable.
func (t *tracer) crossArc(arc topology.ArcIndex, excludedArcs []topology.ArcIndex) bool {
	if arc == topology.NoArc || t.isBlocked(arc) || t.outage.graph.Arc(arc).From == t.unfed {
		return false
	}
	if _, isExcluded := slices.BinarySearch(excludedArcs, arc); isExcluded {
		return false
	}
	t.path = append(t.path, arc)
	return true
}

func (t *tracer) listPathFailures(root plan.Root) []topology.FailureIndex {
	failures := make([]topology.FailureIndex, 0, 2*len(t.path))
	for _, arc := range t.path {
		failures = append(failures, root.ListTriggers(t.outage.graph, arc)...)
	}
	return failures
}
