package leader

import (
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

func TestRearrangementYieldsToOtherWork(t *testing.T) {
	for name, test := range map[string]struct {
		prepareSession func(*Session)
		isRefused      bool
	}{
		"idle":           {func(*Session) {}, false},
		"replan backlog": {func(s *Session) { s.hasReplanBacklog.Store(true) }, true},
		"full pool":      {func(s *Session) { s.rearrangementPool.addCallers(2 * maxQueueLength) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSession(t, func(t *testing.T, log *manualLog) {
				test.prepareSession(log.session)
				isDecided := false
				retry := admission.CommandFunc(func(admission.Input) *state.Command {
					isDecided = true
					return nil
				})
				deferred := stagedDecision{Decision: admission.Decision{Retry: retry, Refusal: api.NewProblem(api.ProblemRefused, "full")}}
				staged := log.session.stageRearrangement(t.Context(), Change{}, deferred)
				if api.IsProblem(staged.err, api.ProblemRefused) != test.isRefused || isDecided == test.isRefused || staged.Retry != nil {
					t.Errorf("result is %+v and isDecided %v, expected isRefused %v", staged, isDecided, test.isRefused)
				}
			})
		})
	}
}
