package simulation

import "time"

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

// takeReadBudget returns how many of waitingCount datagrams ReadRate lets the node read now. Its shards share that budget.
func (n *node) takeReadBudget(waitingCount int) int {
	if n.slowdown.ReadRate == 0 {
		return waitingCount
	}
	readAt := n.loop.readAt
	for _, shard := range n.shards.all {
		readAt = max(readAt, shard.loop.readAt)
	}
	n.readBudget += n.slowdown.ReadRate * n.network.now.Sub(readAt).Seconds()
	readCount := min(waitingCount, int(n.readBudget))
	n.readBudget = min(n.readBudget-float64(readCount), 1)
	return readCount
}
