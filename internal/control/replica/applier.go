package replica

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// maxQueuedBytes is the size of the unapplied entries and snapshots above which a follower accepts no more.
const maxQueuedBytes = maxInflightBytes

// applier drives the StateMachine. It has its own goroutine, so a slow command delays no heartbeat.
type applier struct {
	machine StateMachine
	tasks   *queue[applyTask]
	// applied is replaced under mutex, and read without it.
	applied atomic.Pointer[logSummary]
	// appliedBytes sums the sizes of the entries that this process has applied, and queuedBytes those of the tasks.
	appliedBytes, queuedBytes atomic.Int64

	mutex sync.Mutex
	// err is set once an entry or a snapshot has failed. The state is then neither changed nor captured again.
	err error
}

// applyTask is either a committed entry or a snapshot from the leader.
type applyTask struct {
	entry    *raftpb.Entry
	snapshot *raftpb.Snapshot
	// result is set if this replica proposed entry. It has room for one value.
	result chan<- applyResult
}

type applyResult struct {
	value    any
	position nodeapi.Position
	err      error
}

func newApplier(machine StateMachine) *applier {
	a := &applier{machine: machine, tasks: newQueue[applyTask]()}
	a.applied.Store(&logSummary{})
	return a
}

func (t applyTask) getSize() int64 { return int64(len(t.entry.GetData()) + len(t.snapshot.GetData())) }

func (a *applier) queueTask(task applyTask) {
	a.queuedBytes.Add(task.getSize())
	a.tasks.push(task)
}

func (a *applier) isFull() bool { return a.queuedBytes.Load() > maxQueuedBytes }

// run executes the queued tasks until ctx ends or one fails.
func (a *applier) run(ctx context.Context) error {
	for ctx.Err() == nil {
		for _, task := range a.tasks.takeAll(ctx) {
			if err := a.runTask(task); err != nil || ctx.Err() != nil {
				return err
			}
		}
	}
	return nil
}

func (a *applier) runTask(task applyTask) error {
	defer a.queuedBytes.Add(-task.getSize())
	if task.snapshot != nil {
		return a.restoreSnapshot(bytes.NewReader(task.snapshot.GetData()))
	}
	value, err := a.applyEntry(task.entry)
	if err == nil && task.result != nil {
		task.result <- applyResult{value: value, position: unpackPosition(task.entry.GetTerm(), task.entry.GetIndex())}
	}
	return err
}

func (a *applier) applyEntry(entry *raftpb.Entry) (value any, err error) {
	err = a.changeState(func() (logSummary, error) {
		summary, err := a.applied.Load().addEntry(entry)
		if format, command := decodeEntryData(entry.GetData()); format == commandFormat {
			if value, err = a.machine.Apply(summary.Position, command); err != nil {
				err = fmt.Errorf("apply log entry %d: %w", summary.Position.Index, err)
			}
		}
		return summary, err
	})
	a.appliedBytes.Add(int64(len(entry.GetData())))
	return value, err
}

func (a *applier) restoreSnapshot(source io.Reader) error {
	return a.changeState(func() (logSummary, error) {
		summary, state, err := readSnapshotHeader(source)
		if err == nil {
			err = a.machine.Restore(summary.Position, state)
		}
		if err != nil {
			err = fmt.Errorf("restore snapshot: %w", err)
		}
		return summary, err
	})
}

// changeState calls change unless an earlier one has failed, and publishes the summary that it returns.
func (a *applier) changeState(change func() (logSummary, error)) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.err != nil {
		return a.err
	}
	var summary logSummary
	if summary, a.err = change(); a.err == nil {
		a.applied.Store(&summary)
	}
	return a.err
}

func (a *applier) captureState() (capturedState, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.err != nil {
		return capturedState{}, a.err
	}
	writeState, err := a.machine.Snapshot()
	if err != nil {
		return capturedState{}, fmt.Errorf("capture state: %w", err)
	}
	return capturedState{summary: *a.applied.Load(), writeState: writeState}, nil
}
