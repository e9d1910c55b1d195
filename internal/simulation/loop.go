package simulation

import (
	"time"

	realnode "github.com/palomar-broadcast/treecast/internal/dataplane/node"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// maxReadBytes is where an iteration of the real event loop stops reading its socket.
	maxReadBytes = 1 << 20
	// minIterationTime separates two iterations of a node without a Host.
	minIterationTime = 50 * time.Microsecond
)

// loopPhase is what an event loop does next. On a Host, the node first waits for the CPU time of the previous phase.
type loopPhase uint8

const (
	phaseWake loopPhase = iota
	phaseRead
	phaseStep
	phaseSend
)

// eventLoop models the loop of internal/dataplane/node. It sleeps until a deadline or an arrival,
// and starts at most one iteration in each batch interval unless it has a backlog.
type eventLoop struct {
	phase loopPhase
	// cost is the CPU time of the current phase.
	cost time.Duration
	// readAt is the time of the latest read of the socket, nextAt the earliest
	// start of the next iteration, and deadline its start without a further event.
	readAt, nextAt, deadline monotime.Time
	isDrained                bool
	// wokenAt is the start of the current iteration.
	wokenAt    monotime.Time
	contention realnode.ContentionMonitor
	// isWoken is set if another shard has woken the loop since its latest Step began.
	isWoken bool
}

// wakeLoop makes the node run an iteration for an event at time at.
func (n *node) wakeLoop(at monotime.Time) {
	if at >= n.loop.deadline {
		return
	}
	if n.loop.deadline = at; n.loop.phase == phaseWake {
		n.network.setTimer(n.timer, max(at, n.loop.nextAt))
	}
}

// runLoop continues the current iteration until it ends or has to wait for CPU time.
func (n *node) runLoop() {
	if n.isStopped() || n.isShardPaused || (n.engine != nil && n.shards.all[0].isStopped()) {
		n.network.setTimer(n.timer, n.network.now.Truncate(Period).Add(Period))
		return
	}
	for loop := &n.loop; n.engine != nil; {
		switch loop.cost = 0; loop.phase {
		case phaseWake:
			loop.phase, loop.cost = phaseRead, wakeUpCost
			loop.wokenAt = n.network.now
		case phaseRead:
			loop.contention.RecordWakeLatency(max(0, n.network.now.Sub(loop.wokenAt)-wakeUpCost))
			loop.phase, loop.isDrained = phaseStep, n.readSocket()
		case phaseStep:
			loop.phase = phaseSend
			n.runStep()
		case phaseSend:
			n.finishIteration()
			return
		}
		if n.host != nil {
			n.host.addTask(n, loop.cost)
			return
		}
	}
}

// runStep uses the time of the socket's read, so the engine has seen all that arrived until then when it measures a silence.
func (n *node) runStep() {
	loop, now := &n.loop, n.convertToLocalTime(n.loop.readAt)
	n.engine.SetReceiveBufferSize(n.getBufferSize() / n.network.packetWeight)
	agentDeadline := monotime.Never
	if n.agent != nil {
		n.agent.step(now)
		n.agent.synchronizeIfDue(now)
		agentDeadline = n.agent.getDeadline()
	}
	loop.isWoken = false
	gatewayDeadline := monotime.Never
	if n.gateway != nil {
		gatewayDeadline = n.gateway.Step(now)
		n.checkDiscontinuityCounts(now)
	}
	loop.deadline = n.convertToNetworkTime(min(n.engine.Step(now, n), gatewayDeadline, agentDeadline))
	interval := n.engine.SelectBatchInterval(n.getBatchInterval())
	loop.nextAt = n.convertToNetworkTime(min(now.Truncate(interval).Add(interval), n.engine.GetUrgentDeadline()))
	if !loop.isDrained || loop.isWoken {
		loop.deadline = n.network.now
	}
	if gatewayDeadline <= now || (!loop.isDrained && n.shards.all[0].slowdown.ReadRate == 0) {
		loop.nextAt = n.network.now
	}
	loop.nextAt = max(loop.nextAt, loop.readAt.Add(minIterationTime))
	if n.shards.group != nil {
		loop.nextAt = loop.nextAt.Add(time.Duration(n.shards.random.Int64N(int64(maxShardJitter))))
	}
	n.shards.all[0].checkBranches()
}

func (n *node) finishIteration() {
	n.flushSocket()
	n.engine.RecordSendTime(n.readClock())
	n.loop.contention.RecordIterationTime(n.network.now.Sub(n.loop.readAt))
	if n.loop.contention.IsHostContended(n.gateway != nil) {
		n.engine.YieldMinorFeeds()
	}
	n.shards.all[0].checkQueues()
	n.loop.phase, n.loop.deadline = phaseWake, min(n.loop.deadline, n.getNextArrival())
	n.network.setTimer(n.timer, max(n.loop.deadline, n.loop.nextAt))
}

// getBatchInterval returns the interval that the real loop reaches under load, which on a Host includes waiting for a core.
func (n *node) getBatchInterval() time.Duration {
	if n.gateway != nil && n.host != nil {
		return realnode.MaxPeriod
	}
	return Period
}

// resetLoop discards the iteration and the socket of a process that has ended.
func (n *node) resetLoop() {
	if n.host != nil {
		n.host.cancelTask(n)
	}
	for _, neighbor := range n.network.graph.Neighbors(n.index) {
		for arc := n.network.arcs[neighbor.Arc.Reverse()]; arc.GetDeadline() <= n.network.now; {
			arc.Dequeue(n.network.now)
		}
	}
	n.loop, n.socket = eventLoop{readAt: n.network.now}, socket{}
	n.network.setTimer(n.timer, n.network.now)
}
