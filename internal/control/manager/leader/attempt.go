package leader

import (
	"cmp"
	"context"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/scope"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/fence"
)

// GetClock returns the clock that the deadlines of attempts refer to.
func (s *Session) GetClock() fence.LeaderClock { return s.clock }

// BeginAttempt blocks until the earlier attempts with the same digest have ended. So an attempt that
// its sender has abandoned cannot take effect after the answer to its retry.
func (s *Session) BeginAttempt(ctx context.Context, digest string) (endAttempt func(), err error) {
	if endAttempt, err = s.attemptLocks.acquire(ctx, digest); err != nil {
		return nil, newUnknownOutcomeProblem(err)
	}
	return endAttempt, nil
}

// findRecord returns the record of an earlier attempt that has taken effect, or nil.
func (c Change) findRecord(current *state.State) *state.RequestRecord {
	if c.ID == "" {
		return nil
	}
	if record, found := current.FindRequest(c.ID); found {
		return &record
	}
	return nil
}

// predictState returns the state that c would lead to, or its refusal.
func (c Change) predictState(in admission.Input) (*state.State, error) {
	in.Scope = scope.New(c.Token, in.State.Graph())
	after, err := admission.DryRun(in, c.Request)
	if err == nil && c.Precondition != nil {
		err = c.Precondition(Outcome{Before: in.State, After: after, Initial: cmp.Or(c.initial, in.State)})
	}
	return after, err
}

// decideRequest checks c.Precondition, and adds the record of c to the command that completes it.
func (c Change) decideRequest(in admission.Input) (admission.Decision, error) {
	if c.Precondition != nil {
		if _, err := c.predictState(in); err != nil {
			return admission.Decision{}, err
		}
	}
	in.Scope = scope.New(c.Token, in.State.Graph())
	decision, err := admission.Decide(in, c.Request)
	isCompleted := err == nil && decision.Retry == nil && (decision.Command != nil || c.initial != nil)
	if !isCompleted || c.ID == "" || !in.State.HasClusterVersion(nodeapi.ClusterVersion3) {
		return decision, err
	}
	decision.Command = cmp.Or(decision.Command, &state.Command{TopologyVersion: in.State.TopologyVersion()})
	record := &state.RequestRecord{ID: c.ID}
	if _, isDeletion := c.Request.(admission.DeleteStreams); isDeletion {
		for _, change := range decision.Command.Streams {
			if change.Delete || change.MarkDeleted {
				record.DeletedStreams = append(record.DeletedStreams, change.ID)
			}
		}
	}
	if len(decision.Command.Steps) > 0 {
		record.LineupChanges = admission.ListLineupChanges(decision.Command)
	}
	decision.Command.Request = record
	return decision, nil
}
