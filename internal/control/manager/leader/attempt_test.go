package leader

import (
	"runtime"
	"testing"
	"testing/synctest"

	"github.com/palomar-broadcast/treecast/internal/control/admission"
)

func TestDeletionByLabelMeetsTheStateOfItsSelection(t *testing.T) {
	runWithSession(t, func(t *testing.T, log *manualLog) {
		early, late := newCreate("early", 1), newCreate("late", 1)
		early.Spec.Labels = map[string]string{"cup": "1"}
		late.Spec.Labels = early.Spec.Labels
		log.startCall(t.Context(), early)
		deletion := Change{Request: admission.DeleteStreams{Selectors: []string{"cup"}}}
		// synctest cannot wait for a goroutine that is blocked on a mutex, so this yields to the create instead.
		deletion.Precondition = func(Outcome) error {
			go func() { _ = log.session.Submit(t.Context(), Change{Request: late}) }()
			for range 100_000 {
				runtime.Gosched()
			}
			return nil
		}
		remainingCount := -1
		deletion.Describe = func(outcome Outcome) { remainingCount = len(outcome.After.ListStreams()) }
		go func() { _ = log.session.Submit(t.Context(), deletion) }()
		if synctest.Wait(); remainingCount != 0 {
			t.Errorf("%d streams match just after the deletion, expected 0", remainingCount)
		}
	})
}
