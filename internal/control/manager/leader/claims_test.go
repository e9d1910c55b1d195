package leader

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
)

// acceptProposals lets every later proposal succeed at once.
func (l *manualLog) acceptProposals() { close(l.proposalResults) }

func TestConcurrentRequestCannotGetAPreemptingCreateRefused(t *testing.T) {
	const input = "udp://192.0.2.1:5000"
	sameInput, secondPreemption := newCreate("other", 1), newCreate("other", 60)
	sameInput.Spec.Input = input
	secondPreemption.Preempt, secondPreemption.Spec.Priority = true, 1
	for name, test := range map[string]struct {
		other    admission.Request
		expected api.ProblemType
		mustWait bool
	}{
		"capacity":  {newCreate("other", 40), api.ProblemRefused, true},
		"address":   {sameInput, api.ProblemAddressInUse, true},
		"victim":    {secondPreemption, api.ProblemRefused, true},
		"derating":  {admission.DerateLink{Link: "a:r1", Spec: &api.DeratingSpec{CapacityMbps: 50}}, succeeded, true},
		"unrelated": {newCreate("other", 5), succeeded, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSession(t, func(t *testing.T, log *manualLog) {
				log.acceptProposals()
				promo, news := newCreate("promo", 30), newCreate("news", 70)
				promo.Spec.Preemptible, news.Preempt, news.Spec.Priority, news.Spec.Input = true, true, 1, input
				log.startCall(t.Context(), promo)
				time.Sleep(time.Second)
				synctest.Wait()

				// The victim's stop is confirmed only when time passes.
				preemption, entryCount := log.startCall(t.Context(), news), log.store.Load().Position().Index
				other := log.startCall(t.Context(), test.other)
				if isWaiting := log.store.Load().Position().Index == entryCount; isWaiting != test.mustWait {
					t.Errorf("the other request waits: %v, expected %v", isWaiting, test.mustWait)
				}
				time.Sleep(time.Second)
				preemption.expectResult(t, succeeded)
				other.expectResult(t, test.expected)
			})
		})
	}
}
