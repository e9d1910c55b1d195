package replica

import (
	"context"
	"errors"
	"fmt"

	"github.com/hashicorp/raft"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

var (
	// ErrNotLeader means that the request had no effect, because this replica is not the leader.
	ErrNotLeader = errors.New("this replica is not the leader")
	// ErrUnknownOutcome means that the request may have taken effect or may still do so.
	ErrUnknownOutcome = errors.New("the outcome is unknown")
)

// Propose replicates command and returns what StateMachine.Apply returned for
// it. By then a majority has stored the command and the witnesses know its
// position. An error wraps either ErrNotLeader or ErrUnknownOutcome. The caller
// must not modify command afterwards.
func (r *Replica) Propose(ctx context.Context, command []byte) (any, nodeapi.Position, error) {
	leader := r.findReadyLeadership()
	if leader == nil {
		return nil, nodeapi.Position{}, ErrNotLeader
	}
	result, err := leader.commitEntry(ctx, commandFormat, command)
	return result.value, result.position, err
}

// ConfirmLeadership makes a following read of the state machine linearizable.
// An error wraps ErrNotLeader.
//
// It asks the witnesses. raft.VerifyLeader would trust a follower that has
// forgotten a newer term, and counts responses to heartbeats sent before the call.
func (r *Replica) ConfirmLeadership(ctx context.Context) error {
	leader := r.findReadyLeadership()
	if leader == nil {
		return ErrNotLeader
	}
	if err := leader.confirmTerm(ctx); err != nil {
		return fmt.Errorf("%w: %w", ErrNotLeader, err)
	}
	return nil
}

func (l *leadership) commitEntry(ctx context.Context, format string, data []byte) (applyResult, error) {
	var future raft.ApplyFuture
	err := l.waitForCommit(ctx, func() raft.Future {
		future = l.replica.raft.ApplyLog(raft.Log{Data: data, Extensions: encodeEntryHeader(l.term, format)}, 0)
		return future
	})
	if err != nil {
		return applyResult{}, err
	}
	result, _ := future.Response().(applyResult)
	return result, result.err
}

// waitForCommit runs a Raft call that appends to the log, and classifies its error.
func (l *leadership) waitForCommit(ctx context.Context, start func() raft.Future) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// Raft completes its futures when it steps down, but not all of them when it shuts down.
	defer context.AfterFunc(l.replica.lifetime, func() { cancel(l.replica.Err()) })()
	switch err := waitForFuture(ctx, start); {
	case err == nil:
		return nil
	case errors.Is(err, raft.ErrNotLeader):
		return ErrNotLeader
	default:
		// The cause is not wrapped, because it may itself be ErrNotLeader.
		return fmt.Errorf("%w: %s", ErrUnknownOutcome, err.Error())
	}
}
