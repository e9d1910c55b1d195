// Package pipeline holds what the input pipeline and the output pipeline both build on: the gateway's
// environment, a stream's period, marks and lease, and their queues and meters. It refers to neither pipeline.
package pipeline

import (
	"log/slog"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/runqueue"
	"github.com/palomar-broadcast/treecast/internal/dataplane/lease"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// pollInterval is the longest time between two visits of a pipeline whose needsPolling holds.
const pollInterval = 5 * time.Millisecond

// ComputeDeadline returns when the tasks of queue need the next step. A task that is ready after a step is polling.
func ComputeDeadline[T any](now monotime.Time, queue *runqueue.Queue[T]) monotime.Time {
	if queue.HasReadyTasks() {
		return min(queue.GetDeadline(), now.Add(pollInterval))
	}
	return queue.GetDeadline()
}

// Environment is the part of a Gateway that both pipelines read. It refers to no stream.
type Environment struct {
	Engine   *forwarding.Engine
	Options  Options
	Partners *lease.Set
	Clock    managerClock

	IsHeld, IsDrained bool
	// HasTable is set after the first Apply, and HasBookings after the first with the managers' time, without which a table omits them.
	HasTable, HasBookings bool
	// UnheldAt is the latest time at which the gateway was not held, and HoldEndedAt the end of its latest hold.
	UnheldAt, HoldEndedAt monotime.Time
	// IsPlaying is set if the playout buffers ran in the latest Step, and PlayedAt is the time of the latest such Step.
	IsPlaying bool
	PlayedAt  monotime.Time
	// savedTerm is the latest argument of Options.SaveTerm.
	savedTerm uint32
}

// SaveTerm lets the next process take a source lease over in a higher term, so that a partner which returns cannot displace it.
func (e *Environment) SaveTerm(term uint32) {
	if term > max(e.savedTerm, e.Options.PreviousTerm) && e.Options.SaveTerm != nil {
		e.savedTerm = term
		e.Options.SaveTerm(term)
	}
}

// CanPlay reports whether the playout buffers may release messages. They continue on a
// gateway that is cut off, because hiding that is their purpose. After a pause that the
// network has noticed, their messages are overdue, and the outputs may have passed on.
func (e *Environment) CanPlay(now monotime.Time) bool {
	return !e.IsHeld || (e.IsPlaying && e.Engine.GetPause(now) < plan.DetectionTime)
}

// IsSettled reports whether the gateway has had a table before the current Apply, and its links have had the time to return since any hold.
func (e *Environment) IsSettled(now monotime.Time) bool {
	return e.HasTable && !e.IsHeld && now.Sub(e.HoldEndedAt) > lease.RejoinTimeout
}

// IsInFirstTable reports whether entry, which Apply is installing, is older than this process.
func (e *Environment) IsInFirstTable(entry *nodeapi.Stream) bool {
	return !e.HasTable || (!e.HasBookings && !e.Clock.Origin.IsZero() && !entry.EndAt.IsZero())
}

// Stream is the part of a stream that both pipelines and the schedules read.
type Stream struct {
	Info      driver.StreamInfo
	Env       *Environment
	Logger    *slog.Logger
	Forwarder *forwarding.Stream
	Period
}
