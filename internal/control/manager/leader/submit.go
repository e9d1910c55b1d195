package leader

import (
	"context"
	"errors"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

const (
	// maxConflictCount bounds how often a request is decided again because another one took its capacity.
	maxConflictCount = 16
	// moveTimeout bounds the wait for the streams that defragmentation moves.
	moveTimeout = 3 * time.Second
)

// Change is an operator's request.
type Change struct {
	Request admission.Request
	// Actor is the name of the operator's token.
	Actor    string
	IsDryRun bool
}

// Outcome holds the states just before and just after a request took effect.
// They are the same value if the request changed nothing.
type Outcome struct {
	Before, After *state.State
}

// Submit decides change and returns once its command is applied. Every result,
// a refusal included, is linearizable, except a problem with status 503.
func (s *Session) Submit(ctx context.Context, change Change) (Outcome, error) {
	if change.IsDryRun {
		return Preview(ctx, s, func(in admission.Input) (Outcome, error) {
			after, err := admission.DryRun(in, change.Request)
			return Outcome{Before: in.State, After: after}, err
		})
	}
	switch request := change.Request.(type) {
	case admission.CreateStream:
		return s.changeStream(ctx, request.ID, change, s.requestPool)
	case admission.UpdateStream:
		return s.changeStream(ctx, request.ID, change, s.requestPool)
	case admission.DeleteStream:
		return s.changeStream(ctx, request.ID, change, nil)
	default:
		return s.executeChange(ctx, change, nil)
	}
}

// Preview calls compute, which may run the planner, on a linearizable read of the state.
func Preview[Result any](ctx context.Context, s *Session, compute func(admission.Input) (Result, error)) (result Result, err error) {
	if err := s.ConfirmLeadership(ctx); err != nil {
		return result, err
	}
	if poolErr := s.requestPool.run(ctx, func() { result, err = compute(s.buildInput(s.config.Store.Load(), "")) }); poolErr != nil {
		return result, poolErr
	}
	return result, err
}

// changeStream runs one request for a stream at a time. Otherwise a client's
// retry could be refused while its first attempt is still about to be admitted.
func (s *Session) changeStream(ctx context.Context, id string, change Change, pool *plannerPool) (Outcome, error) {
	release, err := s.streamLocks.acquire(ctx, id)
	if err != nil {
		return Outcome{}, newUnknownOutcomeProblem(err)
	}
	defer release()
	outcome, err := s.executeChange(ctx, change, pool)
	if api.IsProblem(err, api.ProblemRefused) {
		change.Request = admission.RecordEvent{Kind: api.EventStreamRefused, Subject: id, Message: err.Error()}
		if _, eventErr := s.executeChange(ctx, change, nil); eventErr != nil {
			s.config.Logger.Warn("refusal is missing from the event log", "stream", id, "error", eventErr)
		}
	}
	return outcome, err
}

// executeChange repeats a request for as long as admission moves other streams to make room for it.
func (s *Session) executeChange(ctx context.Context, change Change, pool *plannerPool) (Outcome, error) {
	for {
		var staged stagedDecision
		if err := pool.run(ctx, func() { staged = s.stageDecision(ctx, change) }); err != nil {
			return Outcome{}, err
		}
		if err := s.waitUntilFinal(ctx, staged); err != nil {
			return Outcome{}, err
		}
		if staged.Retry == nil {
			return staged.outcome, staged.err
		}
		moveCtx, cancel := context.WithTimeout(ctx, moveTimeout)
		s.config.Store.WaitUntil(moveCtx, func(current *state.State) bool { return current.IsSettled(staged.Await) })
		cancel()
		change.Request = staged.Retry
	}
}

// stagedDecision is an answer that is final only once batch is applied.
type stagedDecision struct {
	admission.Decision
	outcome Outcome
	err     error
	batch   *batch
}

func (s *Session) stageDecision(ctx context.Context, change Change) stagedDecision {
	for conflictCount := 0; ; conflictCount++ {
		basis, pending := s.committer.getStagedState()
		decision, err := admission.Decide(s.buildInput(basis, change.Actor), change.Request)
		switch {
		case err != nil:
			return stagedDecision{err: err, batch: pending}
		case ctx.Err() != nil:
			// The client has gone, and may already have retried on another replica.
			return stagedDecision{err: newNoQuorumProblem(context.Cause(ctx)), batch: pending}
		case decision.Command == nil:
			return stagedDecision{Decision: decision, outcome: Outcome{basis, basis}, batch: pending}
		}
		decision.Command.Analyze(basis)
		outcome, pending, err := s.committer.stageCommand(decision.Command)
		switch {
		case err == nil:
			return stagedDecision{Decision: decision, outcome: outcome, batch: pending}
		case !errors.Is(err, state.ErrConflict):
			return stagedDecision{err: err, batch: pending}
		case conflictCount == maxConflictCount:
			err = api.NewProblem(api.ProblemOverloaded, "the request conflicted with %d others; retry later: %v", conflictCount, err)
			return stagedDecision{err: err, batch: pending}
		}
	}
}

// waitUntilFinal waits for the commands that a decision is based on. A decision
// without a command of its own is a read, so it also needs proof of leadership.
func (s *Session) waitUntilFinal(ctx context.Context, staged stagedDecision) error {
	switch err := staged.batch.wait(ctx); {
	case err != nil && staged.Command != nil:
		return newUnknownOutcomeProblem(err)
	case err != nil:
		return newNoQuorumProblem(err)
	case staged.Command == nil:
		return s.ConfirmLeadership(ctx)
	}
	return nil
}

func newUnknownOutcomeProblem(cause error) error {
	return api.NewProblem(api.ProblemUnknownOutcome, "the request may have taken effect and is safe to retry: %v", cause)
}
