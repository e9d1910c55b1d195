package admission_test

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
)

func TestNearestStartMayUseAnotherPathThanTheRefusedPlan(t *testing.T) {
	for _, ends := range [][2]time.Duration{{4 * time.Hour, 91 * time.Minute}, {91 * time.Minute, 4 * time.Hour}} {
		c := newFullCluster(t)
		newUnprotected := func(id string, start, end time.Duration) admission.CreateStream {
			request := c.newBooking(id, 10, start, end)
			request.Spec.Protection = api.ProtectionNone
			return request
		}
		c.mustSubmit(newUnprotected("first", time.Minute, ends[0]))
		c.mustSubmit(newUnprotected("second", time.Minute, ends[1]))
		start := c.expectProblem(newUnprotected("show", time.Hour, 2*time.Hour), api.ProblemRefused).Refusal.NearestStartAt.Sub(c.now)
		if start != 91*time.Minute+7*time.Second {
			t.Errorf("with bookings that end after %v, the nearest start is after %v", ends, start)
		}
		c.mustSubmit(newUnprotected("show", start, start+time.Hour))
	}
}
