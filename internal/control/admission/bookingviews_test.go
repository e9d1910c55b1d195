package admission_test

import (
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/view"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

func TestLinksNameTheBookingsThatExceedADerating(t *testing.T) {
	for _, start := range []time.Duration{0, 24 * time.Hour} {
		c := newFullCluster(t)
		c.mustSubmit(c.newBooking("match", 10, start, start+time.Hour))
		c.mustSubmit(admission.DerateLink{Link: "S:a", Spec: &api.DeratingSpec{CapacityMbps: 6}})
		c.runFor(3 * time.Second)
		if warnings := view.New(c.now, c.State, c.monitor).ListLinks()[0].Warnings; !strings.Contains(strings.Join(warnings, ""), "match") {
			t.Errorf("with a start in %v, the link's warnings are %q, expected one that names the booking", start, warnings)
		}
	}
}

func TestWindowInForceConcernsBookingsThatEndBeforeIt(t *testing.T) {
	c := newCluster(t, topologytest.BuildTopology(t, "S:a S:b S:c,100,5 a:R b:R c:R,100,5 a:b b:c a:B"))
	exposed := c.newBooking("exposed", 1, 0, 4*time.Minute)
	exposed.Spec.Receivers, exposed.Spec.AllowExposed = []string{"B"}, true
	c.mustSubmit(exposed)
	c.mustSubmit(c.newBooking("movable", 1, 0, 4*time.Minute))
	c.mustSubmit(admission.Drain{Target: "a", StartAt: c.now.Add(5 * time.Minute), EndAt: c.now.Add(time.Hour)})
	c.mustSubmit(c.newBooking("later", 1, time.Minute, 4*time.Minute))
	if c.runFor(3 * time.Second); c.getDrain("a").SafeToPowerOff {
		t.Errorf("the drain is %+v while a booking on air depends on the relay", c.getDrain("a"))
	}
	for _, id := range []string{"movable", "later"} {
		if c.usesTarget(c.FindStream(id).Base(), "a") {
			t.Errorf("stream %s uses the drained relay", id)
		}
	}
	if c.jumpTo(exposed.Spec.EndAt.Add(5 * time.Second)); !c.getDrain("a").SafeToPowerOff {
		t.Errorf("the drain is %+v after the booking's end", c.getDrain("a"))
	}
}
