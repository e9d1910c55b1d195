package replica

import (
	"context"
	"errors"
	"fmt"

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
// position. An error wraps either ErrNotLeader or ErrUnknownOutcome.
func (r *Replica) Propose(ctx context.Context, command []byte) (any, nodeapi.Position, error) {
	leader := r.findReadyLeadership()
	if leader == nil {
		return nil, nodeapi.Position{}, ErrNotLeader
	}
	result := leader.commitEntry(ctx, encodeEntryData(commandFormat, command), nil)
	return result.value, result.position, result.err
}

// ConfirmLeadership makes a following read of the state machine linearizable.
// An error wraps ErrNotLeader.
//
// It asks the witnesses. Raft's ReadIndex would trust a follower that has forgotten a newer term.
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

// commitEntry appends an entry in this term and waits until it is applied.
// onAppend, if not nil, gets the entry's index in the event that appends it.
func (l *leadership) commitEntry(ctx context.Context, data []byte, onAppend func(index uint64)) applyResult {
	var applied chan applyResult
	l.handleEvent(func() {
		if ctx.Err() != nil || l.node.raft.Propose(data) != nil {
			return
		}
		_, previousIndex := l.node.log.getLastEntry() // The entry reaches the log at the end of this event.
		applied = make(chan applyResult, 1)
		l.proposals[previousIndex+1] = applied
		if onAppend != nil {
			onAppend(previousIndex + 1)
		}
	})
	if applied == nil {
		return applyResult{err: errors.Join(ErrNotLeader, ctx.Err())}
	}
	select {
	case result := <-applied:
		return result
	case <-ctx.Done():
		return applyResult{err: newUnknownOutcome(context.Cause(ctx))}
	case <-l.node.lifetime.Done():
		return applyResult{err: newUnknownOutcome(context.Cause(l.node.lifetime))}
	}
}

// newUnknownOutcome does not wrap cause, because that may be ErrNotLeader, which promises that nothing changed.
func newUnknownOutcome(cause error) error {
	return fmt.Errorf("%w: %s", ErrUnknownOutcome, cause.Error())
}
