package admission_test

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

func TestRequestDuringAnOutageReachesItsReceivers(t *testing.T) {
	c := newCluster(t, topologytest.BuildTopology(t, "S:a,1000 S:b,1000 S:c,50,6 S:d,50,6 a:R,1000 b:R,1000 c:R,50,6 d:R,50,6 a:b,1000 c:d c:B d:B"))
	c.createActiveStream("updated", newSpec(1, "S", "B"))
	c.down = []string{"a", "b"}
	c.runFor(5 * time.Second)
	c.mustSubmit(c.newBooking("created", 1, 0, 0))
	c.mustSubmit(admission.UpdateStream{ID: "updated", Patch: api.StreamPatch{AddReceivers: []string{"R"}}})
	for _, stream := range c.ListStreams() {
		expectIDs(t, "receivers that "+stream.ID+" does not reach", c.ListUnreachedReceivers(stream, c.Outage()))
	}
}

func TestRequestDuringAnOutageCoversASecondFailure(t *testing.T) {
	c := newCluster(t, topologytest.BuildTopology(t, "S:a,1000 S:b,1000,2 S:c,50,6 a:R,1000 b:R,1000,2 c:R,50,6 a:b,1000 b:c a:c"))
	c.down = []string{"b"}
	c.runFor(5 * time.Second)
	c.mustSubmit(c.newBooking("created", 1, 0, 0))
	if stream := c.FindStream("created"); !c.Outage().Intersects(stream.Base().Plan) {
		t.Fatal("the base plan does not use relay b")
	} else if exposed := c.ListExposedFailures(stream); len(exposed) > 0 {
		t.Errorf("the exposed failures are %v, expected none", exposed)
	}
}

func TestDrainDoesNotMoveProtectionToAFailedRelay(t *testing.T) {
	for _, allowExposed := range []bool{false, true} {
		c := newCluster(t, topologytest.BuildTopology(t, "S:a S:b S:c a:R b:R c:R a:b b:c a:c"))
		c.mustSubmit(admission.Drain{Target: "c"})
		c.createActiveStream("news", newSpec(1, "S", "R"))
		c.mustSubmit(admission.Undrain{Target: "c"})
		c.down = []string{"c"}
		c.runFor(5 * time.Second)
		request := admission.Drain{Target: "a", AllowExposed: allowExposed}
		preview := must.Get(admission.PreviewDrain(c.newInput(), request))
		c.mustSubmit(request)
		c.runFor(5 * time.Second)
		for _, drain := range []api.Drain{preview, c.getDrain("a")} {
			if expectIDs(t, "exposed streams", drain.ExposedStreams, "news"); drain.SafeToPowerOff != allowExposed {
				t.Errorf("the drain is %+v while c is down", drain)
			}
		}
		c.down = nil
		c.runUntil(15*time.Second, "a safe drain without exposure", func() bool { return c.getDrain("a").SafeToPowerOff && len(c.getDrain("a").ExposedStreams) == 0 })
	}
}
