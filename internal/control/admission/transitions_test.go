package admission_test

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
)

func TestEveryBookingThatStartsHasAnEvent(t *testing.T) {
	c := newFullCluster(t)
	c.mustSubmit(c.newBooking("advanced", 1, 30*time.Minute, time.Hour))
	c.mustSubmit(admission.UpdateStream{ID: "advanced", Patch: api.StreamPatch{StartAt: c.now}})
	c.mustSubmit(c.newBooking("leaderless", 1, time.Minute, 2*time.Minute))
	c.jumpTo(c.now.Add(3 * time.Minute))
	expectIDs(t, "started streams", c.listEventSubjects(api.EventStreamStarted), "advanced", "leaderless")
}

func TestNearestStartAvoidsTheAddressesOfOtherBookings(t *testing.T) {
	c := newFullCluster(t)
	c.mustSubmit(c.newBooking("match", 10, 0, 2*time.Hour))
	holder, request := c.newBooking("holder", 1, 150*time.Minute, 4*time.Hour), c.newBooking("show", 5, time.Hour, 2*time.Hour)
	holder.Spec.Input, request.Spec.Input = "udp://:5000", "udp://:5000"
	c.mustSubmit(holder)
	request.Spec.StartAt = c.expectProblem(request, api.ProblemRefused).Refusal.NearestStartAt
	request.Spec.EndAt = request.Spec.StartAt.Add(time.Hour)
	c.mustSubmit(request)
}

func TestRestorationLogsOnlyAStartThatThePreemptionDelayed(t *testing.T) {
	for startOffset, expected := range map[time.Duration][]string{0: nil, -time.Second: nil, time.Minute: {"victim"}, 3 * time.Minute: {"victim"}} {
		c := newFullCluster(t)
		victim, urgent := c.newBooking("victim", 10, startOffset, time.Hour), c.newUrgentRequest(10, 0, 10*time.Minute)
		victim.Spec.Preemptible = true
		c.mustSubmit(victim)
		c.jumpTo(c.now.Add(2 * time.Minute))
		c.mustSubmit(urgent)
		c.jumpTo(c.now.Add(10 * time.Minute))
		expectIDs(t, "restored streams", c.listEventSubjects(api.EventStreamRestored), "victim")
		expectIDs(t, "started streams", c.listEventSubjects(api.EventStreamStarted), expected...)
	}
}
