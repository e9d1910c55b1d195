package simulation

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Slowdown describes a node that is alive, but lacks CPU time. The zero value is a healthy node.
type Slowdown struct {
	// With a positive StopTime, the node alternates between stopping for StopTime and running for RunTime.
	StopTime, RunTime time.Duration
	// ReadRate, if positive, is the most datagrams that the node reads in a second.
	// The others wait in its socket, in their order of arrival.
	ReadRate float64
}

// SetSlowdown makes a node slow, or healthy again.
func (n *Network) SetSlowdown(nodeID string, slowdown Slowdown) {
	node := n.failNode(nodeID)
	node.slowdown, node.slowedAt, node.readBudget = slowdown, n.now, 0
}

// MeasureReadRate advances virtual time by duration, and returns how many datagrams the node read in a second.
func (n *Network) MeasureReadRate(nodeID string, duration time.Duration) float64 {
	node := n.getNode(nodeID)
	before := node.readCount
	n.Run(duration)
	return float64(node.readCount-before) / duration.Seconds()
}

// isStopped reports whether the node is paused, or in the stopped part of its duty cycle.
func (n *node) isStopped() bool {
	stopTime, elapsed := n.slowdown.StopTime, n.network.now.Sub(n.slowedAt)
	return n.isPaused || (stopTime > 0 && elapsed%(stopTime+n.slowdown.RunTime) < stopTime)
}

// readSocket passes the datagrams that have arrived to the engine, as far as ReadRate allows.
func (n *node) readSocket() (isDrained bool) {
	if n.slowdown.ReadRate == 0 || n.engine == nil {
		for _, peer := range n.network.graph.Neighbors(n.index) {
			for n.readDatagram(peer) {
				continue
			}
		}
		return true
	}
	for n.readBudget += n.slowdown.ReadRate * Period.Seconds(); ; n.readBudget-- {
		peer, isWaiting := n.findOldestDatagram()
		if !isWaiting {
			n.readBudget = min(n.readBudget, 1)
		}
		if !isWaiting || n.readBudget < 1 {
			return !isWaiting
		}
		n.readDatagram(peer)
	}
}

// findOldestDatagram returns the peer whose datagram has waited longest.
func (n *node) findOldestDatagram() (oldestPeer topology.Neighbor, isWaiting bool) {
	oldestArrival := n.network.now + 1
	for _, peer := range n.network.graph.Neighbors(n.index) {
		if arrival := n.network.arcs[peer.Arc.Reverse()].GetDeadline(); arrival < oldestArrival {
			oldestPeer, oldestArrival, isWaiting = peer, arrival, true
		}
	}
	return oldestPeer, isWaiting
}
