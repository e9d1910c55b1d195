package leader

import (
	"context"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
)

const (
	// suggestionsPerWorker sizes the window of creates between the request for a follower's plan and their decision.
	// The others wait before that request, because a plan that waits becomes outdated, and the leader must then search itself.
	suggestionsPerWorker = 3
	// suggestionWindowTimeout is the wait for that window after which a create is refused as overload.
	suggestionWindowTimeout = 4 * time.Second
)

// needsSuggestion is true while the decisions in progress would take half of the leader's cores, because only the leader can do the rest of each request.
func (s *Session) needsSuggestion(create admission.CreateStream) bool {
	pendingCount := s.requestPool.countCallers() + s.replanPool.countCallers() + s.rearrangementPool.countCallers() + int(s.suggestionCount.Load())
	// The repetition of a create needs no plan.
	return s.config.SuggestPlan != nil && 2*pendingCount >= s.requestPool.workerCount && s.config.Store.Load().FindStream(create.ID) == nil
}

// enterSuggestionWindow admits creates in order of arrival. leave may be called more than once.
func (s *Session) enterSuggestionWindow(ctx context.Context) (leave func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, suggestionWindowTimeout)
	defer cancel()
	if err := s.suggestionWindow.Acquire(ctx, 1); err != nil {
		return nil, api.NewProblem(api.ProblemOverloaded, "the request has waited %v for a planner; retry later", suggestionWindowTimeout)
	}
	return sync.OnceFunc(func() { s.suggestionWindow.Release(1) }), nil
}

// fetchSuggestion returns a follower's plans, or nil. The leader then searches for them.
func (s *Session) fetchSuggestion(ctx context.Context, request admission.SuggestionRequest) *admission.PlanSuggestion {
	s.suggestionCount.Add(1)
	defer s.suggestionCount.Add(-1)
	suggestion, err := s.config.SuggestPlan(ctx, request)
	if err != nil {
		s.config.Logger.Debug("no follower has planned the stream", "stream", request.ID, "error", err)
	}
	return suggestion
}

// fetchBypassSuggestion returns a follower's bypass for replan, or nil.
func (s *Session) fetchBypassSuggestion(ctx context.Context, replan admission.ReplanStream) *admission.PlanSuggestion {
	request, isUseful := replan.NewSuggestionRequest(s.buildInput(s.config.Store.Load(), ""))
	if s.config.SuggestPlan == nil || !isUseful {
		return nil
	}
	return s.fetchSuggestion(ctx, request)
}
