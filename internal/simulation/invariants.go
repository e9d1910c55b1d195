package simulation

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// checkLedger checks I3 after a commit. Streams may exceed a derating, but never the topology.
func (n *Network) checkLedger() {
	for _, shortfall := range n.state.Ledger().Derate(nil).ListShortfalls() {
		n.recordViolation("overbooked", "%s", shortfall.Describe(n.state.Graph()))
	}
}

// checkQueues checks that the node has driven no arc past its capacity.
func (n *node) checkQueues() {
	for _, arc := range n.outgoingArcs {
		if dropCount := n.network.arcs[arc].Counters().QueueDropCount; dropCount > 0 {
			n.network.recordViolation("overrun", "the queue of %s dropped %d datagrams", n.network.describeArc(arc), dropCount)
		}
	}
}

// branchInputs is all that the verdict of checkBranches depends on.
type branchInputs struct {
	engine       *forwarding.Engine
	revision     uint64
	installCount int
	failureCount int
}

// checkBranches checks that each guarantee in the node's schedulers is reserved,
// as primary capacity or for a failure that is in progress.
func (n *node) checkBranches() {
	network := n.network
	inputs := branchInputs{engine: n.engine, installCount: n.installCount, failureCount: network.activeFailureCount}
	for _, shard := range n.shards.all {
		inputs.revision += shard.engine.BranchRevision()
	}
	if inputs == n.checkedInputs {
		return
	}
	n.checkedInputs = inputs
	clear(n.claimedBps)
	var bookings []forwarding.BranchStatus
	n.visitBranches(func(branch forwarding.BranchStatus) {
		if branch.Class > scheduler.Degraded {
			return
		}
		// The Degraded class yields to these, and a booking that has sent nothing uses no capacity, so neither can overbook an arc.
		stream := network.streams[branch.Stream]
		hasMessages := branch.LoggedByteCount >= messageSize && stream.committed != nil // Fewer bytes are only signals.
		isInSetup := !hasMessages && stream.spec.StartAt.After(network.readWallClock())
		if branch.Class <= scheduler.Backup && !isInSetup {
			if n.claimedBps[branch.Peer] += branch.RateBps; !stream.spec.StartAt.IsZero() || !stream.spec.EndAt.IsZero() {
				bookings = append(bookings, branch)
			}
		}
		if reservedBps := n.getReservedBps(branch); branch.RateBps > reservedBps {
			network.recordViolation("unreserved", "stream %s claims %d bit/s in class %d on %s and has %d",
				network.streams[branch.Stream].id, branch.RateBps, branch.Class, network.describeArc(n.outgoingArcs[branch.Peer]), reservedBps)
		}
	})
	n.deductHandovers(bookings)
	n.deductTakes()
	for peer, arc := range n.outgoingArcs {
		if int(arc) >= network.state.Graph().ArcCount() {
			continue // The link has left the topology.
		}
		if limitBps := network.getReservableBps(arc); n.claimedBps[peer] > limitBps && network.countIndependentFailures() <= 1 {
			network.recordViolation("overbooked", "guarantees on %s add up to %d bit/s of %d", network.describeArc(arc), n.claimedBps[peer], limitBps)
		}
	}
}

// deductHandovers counts two bookings once if one passes its input to the other. Each message enters only one of them, so they share their reservation.
func (n *node) deductHandovers(bookings []forwarding.BranchStatus) {
	for _, earlier := range bookings {
		from := n.network.streams[earlier.Stream].spec
		if index := slices.IndexFunc(bookings, func(later forwarding.BranchStatus) bool {
			to := n.network.streams[later.Stream].spec
			return later.Peer == earlier.Peer && !from.EndAt.IsZero() && to.StartAt.Equal(from.EndAt) && to.Source == from.Source && to.Input == from.Input
		}); index >= 0 {
			n.claimedBps[earlier.Peer] -= min(earlier.RateBps, bookings[index].RateBps)
		}
	}
}

func (n *node) getReservedBps(branch forwarding.BranchStatus) int64 {
	reservation, _ := n.reservations[branch.Stream].FindArc(n.outgoingArcs[branch.Peer])
	reservation.PrimaryBps = max(reservation.PrimaryBps, n.network.takenBps[takenArc{branch.Stream, n.outgoingArcs[branch.Peer]}])
	var spareBps int64
	if branch.Class != scheduler.Primary || branch.RateBps > reservation.PrimaryBps {
		// The replay after any failure can make a full link elsewhere late, which starts that link's detours.
		followsFailure := branch.Class == scheduler.Degraded && n.network.activeFailureCount > 0
		for _, spare := range reservation.Spare {
			if followsFailure || n.network.isFailureActive(spare.Failure) {
				spareBps = max(spareBps, spare.Bps)
			}
		}
	}
	return reservation.PrimaryBps + spareBps
}

func (n *Network) countActiveFailures() (count int) {
	for failure := range topology.FailureIndex(len(n.failureEnds)) {
		if n.isFailureActive(failure) {
			count++
		}
	}
	return count
}

// countIndependentFailures counts a relay and any of its own links as one failure, and also a risk group and its elements.
func (n *Network) countIndependentFailures() (count int) {
	for failure := range topology.FailureIndex(len(n.failureEnds)) {
		if n.isFailureActive(failure) && n.now > n.getAdjacentRelayFailureEnd(failure) && !n.isInActiveGroup(failure) {
			count++
		}
	}
	return count
}

func (n *Network) isInActiveGroup(element topology.FailureIndex) bool {
	for group := range n.graph.RiskGroupCount() {
		if failure := n.graph.RiskGroupFailure(group); n.isFailureActive(failure) && n.graph.ContainsElement(failure, element) {
			return true
		}
	}
	return false
}

func (n *Network) describeArc(index topology.ArcIndex) string {
	return n.graph.NodeID(n.graph.Arc(index).From) + "->" + n.graph.LinkKey(index)
}

// getReservableBps returns the reservable capacity of arc without any derating.
func (n *Network) getReservableBps(arc topology.ArcIndex) int64 {
	return n.state.Ledger().ControlShare().ComputeReservableBps(n.state.Graph().BuildTableLink(arc))
}
