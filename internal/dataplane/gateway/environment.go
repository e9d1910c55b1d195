package gateway

import (
	"log/slog"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/runqueue"
	"github.com/palomar-broadcast/treecast/internal/dataplane/lease"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// pollInterval is the longest time between two visits of a pipeline whose needsPolling holds.
const pollInterval = 5 * time.Millisecond

// computeDeadline returns when the tasks of queue need the next step. A task that is ready after a step is polling.
func computeDeadline[T any](now monotime.Time, queue *runqueue.Queue[T]) monotime.Time {
	if queue.HasReadyTasks() {
		return min(queue.GetDeadline(), now.Add(pollInterval))
	}
	return queue.GetDeadline()
}

// environment is the part of a Gateway that both pipelines read. It refers to no stream.
type environment struct {
	engine   *forwarding.Engine
	options  Options
	partners *lease.Set
	clock    managerClock

	isHeld, isDrained bool
	// hasTable is set after the first Apply, and hasBookings after the first with the managers' time, without which a table omits them.
	hasTable, hasBookings bool
	// unheldAt is the latest time at which the gateway was not held.
	unheldAt monotime.Time
	// isPlaying is set if the playout buffers ran in the latest Step, and playedAt is the time of the latest such Step.
	isPlaying bool
	playedAt  monotime.Time
	// savedTerm is the latest argument of Options.SaveTerm.
	savedTerm uint32
}

// saveTerm lets the next process take a source lease over in a higher term, so that a partner which returns cannot displace it.
func (e *environment) saveTerm(term uint32) {
	if term > max(e.savedTerm, e.options.PreviousTerm) && e.options.SaveTerm != nil {
		e.savedTerm = term
		e.options.SaveTerm(term)
	}
}

// canPlay reports whether the playout buffers may release messages. They continue on a
// gateway that is cut off, because hiding that is their purpose. After a pause that the
// network has noticed, their messages are overdue, and the outputs may have passed on.
func (e *environment) canPlay(now monotime.Time) bool {
	return !e.isHeld || (e.isPlaying && e.engine.GetPause(now) < plan.DetectionTime)
}

// isInFirstTable reports whether entry, which Apply is installing, is older than this process.
func (e *environment) isInFirstTable(entry *nodeapi.Stream) bool {
	return !e.hasTable || (!e.hasBookings && !e.clock.origin.IsZero() && !entry.EndAt.IsZero())
}

// streamState is the part of a stream that both pipelines and the schedules read.
type streamState struct {
	info      StreamInfo
	env       *environment
	logger    *slog.Logger
	forwarder *forwarding.Stream
	period
}
