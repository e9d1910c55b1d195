package forwarding

import (
	"cmp"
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

// nodeMonitor derives the inputs of the node's state machine.
type nodeMonitor struct {
	state protection.NodeState
	// startedAt is the time of the first Step.
	startedAt monotime.Time
	// rejoinEnd is when state leaves protection.Rejoining or protection.Stalled.
	rejoinEnd monotime.Time
	// isDegraded is the result of isNodeDegraded in the current Step.
	isDegraded bool
	stalls     stallLog
}

// GetPause is the node's one detector of its own pauses. It returns for how long the node has not
// run when it should have: the time since the next Step was due.
func (e *Engine) GetPause(now monotime.Time) time.Duration {
	if e.steppedAt == 0 {
		return 0
	}
	return max(0, now.Sub(e.dueAt))
}

func (e *Engine) updateNode(now monotime.Time, pause time.Duration) {
	e.node.startedAt = cmp.Or(e.node.startedAt, now)
	if max(pause, e.load.lag) >= plan.MaxLateness {
		e.node.rejoinEnd = now.Add(rejoinTime)
		e.node.stalls.recordStall(now)
		e.applyNodeInput(now, protection.Stall)
		e.extendCaches(now, pause)
	} else if e.node.state != protection.Joined && now >= e.node.rejoinEnd {
		e.applyNodeInput(now, protection.RejoinTimeout)
	}
}

// isNodeDegraded reports whether all the node's children should use their detours:
// it lags, it defers streams, or its own stall has cost it some of its links.
func (e *Engine) isNodeDegraded() bool {
	return e.load.lag >= plan.MaxLateness || e.deferral.minPrecedence > 0 || e.shard.hasStalledOwner ||
		(e.node.state == protection.Stalled && slices.ContainsFunc(e.peers, func(p *peer) bool { return p.hasJoined && p.hasDeclaredDown() }))
}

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
