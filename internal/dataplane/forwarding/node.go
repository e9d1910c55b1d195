package forwarding

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/protection"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// rejoinTime is how long a node waits for its links after its own failure. It covers
// a handshake that has to be repeated and the probes, on the longest links.
const rejoinTime = 2 * time.Second

// nodeMonitor derives the inputs of the node's two state machines.
type nodeMonitor struct {
	state protection.NodeState
	// rejoinEnd is when state leaves protection.Rejoining or protection.Stalled.
	rejoinEnd monotime.Time

	load               protection.LoadState
	hasUnreadDatagrams bool
	// A healthy loop drains its socket once in each link.HelloInterval. lateness is the
	// accumulated excess over that at drainedAt, which timely iterations reduce again.
	drainedAt monotime.Time
	lateness  time.Duration
	// backlogStart is when load became protection.Backlogged.
	backlogStart monotime.Time
	// isDegraded is the result of isRelayDegraded in the current Step.
	isDegraded bool
}

// SetUnreadDatagrams tells the engine whether datagrams still wait for Receive at the next Step.
func (e *Engine) SetUnreadDatagrams(hasUnreadDatagrams bool) {
	e.node.hasUnreadDatagrams = hasUnreadDatagrams
}

// SetShortOfCPU tells the engine whether the node's host is running out of CPU time. The node
// then neither sends nor receives standby feeds, which may keep it from becoming overloaded.
func (e *Engine) SetShortOfCPU(isShortOfCPU bool) {
	for _, peer := range e.peers {
		if peer.session != nil {
			peer.session.SetShortOfCPU(isShortOfCPU)
		}
	}
}

// updateNode runs at the start of each Step. It returns for how long the node did not run when it should have.
func (e *Engine) updateNode(now monotime.Time) (stall time.Duration) {
	if e.steppedAt == 0 {
		e.steppedAt, e.node.drainedAt = now, now
	}
	if e.node.load = e.node.load.Next(e.node.measureLoad(now)); e.node.load != protection.OnTime {
		e.counters.OverloadTime += now.Sub(e.steppedAt)
	}
	if stall = now.Sub(e.steppedAt) - link.HelloInterval; stall >= plan.MaxLateness || e.node.load == protection.Saturated {
		e.node.rejoinEnd = now.Add(rejoinTime)
		e.applyNodeInput(now, protection.Stall)
	} else if now >= e.node.rejoinEnd {
		e.applyNodeInput(now, protection.RejoinTimeout)
	}
	return max(stall, 0)
}

// isRelayDegraded reports whether all the children of a relay should use their detours:
// it cannot keep up with its socket, it sheds streams, or its own stall has cost it some of its links.
func (e *Engine) isRelayDegraded() bool {
	return !e.config.IsGateway && (e.node.load == protection.Saturated || e.shedder.isShedding ||
		(e.node.state == protection.Stalled && slices.ContainsFunc(e.peers, func(p *peer) bool { return p.hasJoined && p.hasDeclaredDown() })))
}

func (m *nodeMonitor) measureLoad(now monotime.Time) protection.LoadInput {
	wasLate := m.lateness > 0
	lateness := min(max(0, m.lateness+now.Sub(m.drainedAt)-link.HelloInterval), plan.MaxLateness)
	if !m.hasUnreadDatagrams {
		m.drainedAt, m.lateness = now, lateness
	}
	if m.load < protection.Backlogged {
		m.backlogStart = now
	}
	switch {
	case lateness < plan.MaxLateness/2: // the other half is the time for the overload measures to work
		return protection.LoopOnTime
	case m.hasUnreadDatagrams && now.Sub(m.backlogStart) >= plan.MaxLateness:
		return protection.BacklogTimeout
	case m.hasUnreadDatagrams:
		return protection.SocketBacklog
	case wasLate:
		return protection.LoopLate
	}
	return protection.LoopOnTime // one stall is no overload, and what waited during it should leave at once
}

func (m *nodeMonitor) isBacklogged() bool { return m.load >= protection.Backlogged }

// handleLinkCountChange runs after a link has come up or gone down.
func (e *Engine) handleLinkCountChange(now monotime.Time) {
	if slices.ContainsFunc(e.peers, func(p *peer) bool { return p.health != link.Down }) {
		e.applyNodeInput(now, protection.LinkUp)
		return
	}
	for _, peer := range e.peers {
		peer.hasJoined = false
	}
	e.applyNodeInput(now, protection.LastLinkDown)
}

func (e *Engine) applyNodeInput(now monotime.Time, input protection.NodeInput) {
	next := e.node.state.Next(input)
	if next == e.node.state {
		return
	}
	e.node.state, e.node.rejoinEnd = next, now.Add(rejoinTime)
	// Scheduling an update reorders the heap.
	for _, stream := range slices.Clone(e.timers) {
		if next == protection.Isolated {
			stream.positionedAt = 0 // what a paused relay has just read from its socket is old
		}
		stream.scheduleUpdate(now)
	}
}
