package replica

import (
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/raft"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// applier adapts a StateMachine to raft.FSM, and applies the replica's own entries.
type applier struct {
	machine StateMachine
	stop    func(error)
	// progress is replaced under mutex, and read without it so that a slow Apply delays no election.
	progress atomic.Pointer[snapshotHeader]
	// appliedBytes sums the sizes of the entries that this process has applied.
	appliedBytes atomic.Int64

	mutex sync.Mutex
	// err is set once an entry has failed. No later entry is applied.
	err error
}

type applyResult struct {
	value    any
	position nodeapi.Position
	err      error
}

func newApplier(machine StateMachine, stop func(error)) *applier {
	a := &applier{machine: machine, stop: stop}
	a.progress.Store(&snapshotHeader{})
	return a
}

// Apply returns an applyResult.
func (a *applier) Apply(entry *raft.Log) any {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.err != nil {
		return applyResult{err: ErrUnknownOutcome}
	}
	result := applyResult{position: unpackPosition(entry.Term, entry.Index)}
	progress := *a.progress.Load()
	progress.AppliedIndex = entry.Index
	a.appliedBytes.Add(int64(len(entry.Data)))
	switch format, isObsolete := decodeEntryHeader(entry); {
	case isObsolete:
		result.err = ErrNotLeader
	case format == commandFormat:
		progress.Position = result.position
		result.value, a.err = a.machine.Apply(result.position, entry.Data)
	case format == witnessesFormat:
		progress.Witnesses, a.err = decodeWitnesses(entry)
	default:
		a.err = fmt.Errorf("entry format is %q, this program supports %q and %q", format, commandFormat, witnessesFormat)
	}
	if a.err != nil {
		a.stop(fmt.Errorf("apply log entry %d: %w", result.position.Index, a.err))
		return applyResult{err: ErrUnknownOutcome}
	}
	a.progress.Store(&progress)
	return result
}

// StoreConfiguration implements raft.ConfigurationStore, so that a membership change counts as applied.
func (a *applier) StoreConfiguration(index uint64, _ raft.Configuration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	progress := *a.progress.Load()
	progress.AppliedIndex = index
	a.progress.Store(&progress)
}

func (a *applier) Snapshot() (raft.FSMSnapshot, error) {
	captured, err := a.captureSnapshot()
	if err != nil {
		return nil, err
	}
	return captured, nil
}

func (a *applier) captureSnapshot() (*snapshot, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.err != nil {
		return nil, a.err
	}
	writeState, err := a.machine.Snapshot()
	if err != nil {
		return nil, fmt.Errorf("capture state: %w", err)
	}
	return &snapshot{header: *a.progress.Load(), writeState: writeState}, nil
}

func (a *applier) Restore(source io.ReadCloser) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	header, state, err := readSnapshotHeader(source)
	if err == nil {
		err = a.machine.Restore(header.Position, state)
	}
	if err != nil {
		a.err = fmt.Errorf("restore snapshot: %w", err)
		a.stop(a.err)
		return a.err
	}
	a.progress.Store(&header)
	return nil
}
