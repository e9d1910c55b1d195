package simulation

import (
	"fmt"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const (
	// ReversionTime is how long a detour may outlast the recovery of its links.
	ReversionTime = 2 * time.Second
	// recoveryTimeout covers the longest hold-down of a flapping link.
	recoveryTimeout = 10 * time.Second
)

// Kill stops a node and discards its memory.
func (n *Network) Kill(nodeID string) { n.failNode(nodeID).kill() }

// Restart starts a new process for a node, in place of the old one if that still runs.
func (n *Network) Restart(nodeID string, keepsDisk bool) {
	node := n.failNode(nodeID)
	if !keepsDisk {
		node.disk = nil
	}
	node.start()
}

// CopyDisk keeps a copy of what a node has saved, for RestoreDisk.
func (n *Network) CopyDisk(nodeID string) { n.getNode(nodeID).diskCopy = n.getNode(nodeID).disk }

// RestoreDisk rolls a node's disk back to its last CopyDisk. Call it right before Restart.
func (n *Network) RestoreDisk(nodeID string) { n.getNode(nodeID).disk = n.getNode(nodeID).diskCopy }

// SetPaused freezes or resumes a node.
func (n *Network) SetPaused(nodeID string, isPaused bool) { n.failNode(nodeID).isPaused = isPaused }

// SetBlackhole makes a relay discard every stream packet while its links stay up, or ends that. A restart ends it too.
func (n *Network) SetBlackhole(relayID string, isBlackhole bool) {
	for _, shard := range n.failNode(relayID).shards.all {
		shard.engine.SetBlackhole(isBlackhole)
	}
}

// SetIsolated cuts a node off from the managers only, or reconnects it.
func (n *Network) SetIsolated(nodeID string, isIsolated bool) {
	n.getNode(nodeID).isIsolated = isIsolated
}

// SetConditions sets the faults of one direction of a link. The zero value heals it.
func (n *Network) SetConditions(fromID, toID string, conditions wan.Conditions) {
	arc, ok := n.graph.FindArc(n.getNode(fromID).index, n.getNode(toID).index)
	if !ok {
		panic(fmt.Sprintf("simulation: topology has no link %s:%s", fromID, toID))
	}
	n.failureEnds[n.graph.LinkFailure(arc.Link())] = monotime.Never
	n.arcs[arc].SetConditions(conditions)
}

// SetLinkConditions sets the faults of both directions of a link.
func (n *Network) SetLinkConditions(aID, bID string, conditions wan.Conditions) {
	n.SetConditions(aID, bID, conditions)
	n.SetConditions(bID, aID, conditions)
}

// SetFailed kills the nodes and cuts the links of a node, link or risk group at one instant, or restarts and heals them.
func (n *Network) SetFailed(failureID string, isFailed bool) {
	failure, ok := n.graph.FindFailure(failureID)
	if !ok {
		panic(fmt.Sprintf("simulation: topology has no node, link or risk group %q", failureID))
	}
	if !n.graph.IsGatewayFailure(failure) {
		n.failureEnds[failure] = monotime.Never
	}
	for _, element := range n.graph.Elements(failure) {
		node, _ := n.graph.FailedNode(element)
		switch link, isLink := n.graph.FailedLink(element); {
		case isLink:
			for _, arc := range link.Arcs() {
				n.arcs[arc].SetConditions(wan.Conditions{Cut: isFailed})
			}
		case isFailed:
			n.Kill(n.graph.NodeID(node))
		default:
			n.Restart(n.graph.NodeID(node), true)
		}
	}
}

// failNode entitles the detours around a node to their spare capacity. To its
// neighbours, a failed gateway looks like the failure of its access links.
func (n *Network) failNode(nodeID string) *node {
	node := n.getNode(nodeID)
	if n.graph.IsRelay(node.index) {
		n.failureEnds[n.graph.NodeFailure(node.index)] = monotime.Never
		return node
	}
	for _, neighbor := range n.graph.Neighbors(node.index) {
		n.failureEnds[n.graph.LinkFailure(neighbor.Arc.Link())] = monotime.Never
	}
	return node
}

// trackHeldDownLinks entitles the detours around a link that stays down after its
// relay has returned, as flap damping can make it. That link is then the failure.
func (n *Network) trackHeldDownLinks() {
	for _, failure := range n.state.Outage().Failures() {
		n.failureEnds[failure] = max(n.failureEnds[failure], n.getAdjacentRelayFailureEnd(failure))
	}
}

// getAdjacentRelayFailureEnd returns the latest end of a failure of a relay at
// either end of a failed link, and zero if failure is not a link's.
func (n *Network) getAdjacentRelayFailureEnd(failure topology.FailureIndex) (end monotime.Time) {
	link, isLink := n.graph.FailedLink(failure)
	if !isLink {
		return 0
	}
	for _, arc := range link.Arcs() {
		if from := n.graph.Arc(arc).From; n.graph.IsRelay(from) {
			end = max(end, n.failureEnds[n.graph.NodeFailure(from)])
		}
	}
	return end
}

// WaitForRecovery runs until every link is up and every detour is dropped. Call it
// after undoing all faults. A detour that later uses spare capacity is a violation.
func (n *Network) WaitForRecovery() {
	// A fault that was shorter than the detection time may still take a link down.
	n.Run(300 * time.Millisecond)
	if !n.RunUntil(recoveryTimeout, n.AreLinksUp) {
		n.recordViolation("no recovery", "a link is still down %v after the last fault", recoveryTimeout)
	}
	n.endFailures(n.now.Add(ReversionTime))
	n.RunUntil(ReversionTime+Period, func() bool { return n.CountDetours() == 0 })
	n.endFailures(n.now.Add(cancellationTime))
	n.Run(cancellationTime)
}

// cancellationTime covers the travel of a cancellation along the longest detour.
const cancellationTime = 200 * time.Millisecond

func (n *Network) endFailures(end monotime.Time) {
	for failure := range n.failureEnds {
		n.failureEnds[failure] = min(n.failureEnds[failure], end)
	}
}

func (n *Network) isFailureActive(failure topology.FailureIndex) bool {
	return n.now <= n.failureEnds[failure]
}

// CountDetours returns how many streams, summed over the nodes, bypass a link that went down.
func (n *Network) CountDetours() (count int) {
	for _, node := range n.nodes {
		for _, shard := range node.shards.all {
			if shard.engine != nil {
				count += len(shard.engine.ListDetouredStreams())
			}
		}
	}
	return count
}
