package admission_test

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

// newThinBranchTopology adds the site north, whose homes n1 and n2 have only 1 Mbit/s from t3.
func newThinBranchTopology() api.Topology {
	network := newTransitTopology(100)
	network.Sites = append(network.Sites, api.TopologyNode{ID: "north"})
	for _, home := range []string{"n1", "n2"} {
		network.Relays = append(network.Relays, api.TopologyNode{ID: home})
		for _, peer := range []string{"north", "t1", "t2"} {
			network.Links = append(network.Links, api.TopologyLink{A: home, B: peer, CapacityMbps: 100, DelayMs: 1})
		}
		network.Links = append(network.Links, api.TopologyLink{A: home, B: "t3", CapacityMbps: 1, DelayMs: 1})
	}
	return network
}

func TestFullLinkDoesNotPreventReprotectionOfOtherReceivers(t *testing.T) {
	for _, protection := range []api.Protection{api.ProtectionShared, api.ProtectionHitless} {
		t.Run(string(protection), func(t *testing.T) {
			c, spec := newCluster(t, newThinBranchTopology()), newSpec(8, "west", "east", "north")
			spec.Protection = protection
			c.createActiveStream("s", spec)
			c.down = []string{"t1"}
			c.runFor(10 * time.Second)

			c.expectGenerations("s", api.StreamActive, 1, 2)
			expectIDs(t, "unreached receivers", c.ListUnreachedReceivers(c.FindStream("s"), c.Outage()))
			if exposed := c.getStream("s").ExposedFailures; !slices.Contains(exposed, "t2") {
				t.Errorf("exposed failures are %v, expected t2 among them", exposed)
			}
			c.down = []string{"t1", "t2"}
			c.runFor(time.Second)
			expectIDs(t, "unreached receivers after the second failure", c.ListUnreachedReceivers(c.FindStream("s"), c.Outage()), "north")
		})
	}
}

func TestPartialBypassIsCompletedWhenCapacityIsReleased(t *testing.T) {
	for _, protection := range []api.Protection{api.ProtectionShared, api.ProtectionHitless} {
		t.Run(string(protection), func(t *testing.T) {
			// Without relay a, a hitless stream from Z must use c:e, which leaves no room there for the stream from A.
			c := newCluster(t, topologytest.BuildTopology(t, "A:w A:x w:x w:a x:b w:c a:b b:c a:e b:f c:e,12 e:f e:B f:B w:C x:C Z:b Z:c"))
			filler, spec := newSpec(8, "Z", "B"), newSpec(8, "A", "B", "C")
			filler.Protection, spec.Protection = api.ProtectionHitless, protection
			c.mustSubmit(admission.Drain{Target: "a"})
			c.createActiveStream("filler", filler)
			c.mustSubmit(admission.Undrain{Target: "a"})
			c.createActiveStream("s", spec)
			c.down = []string{"a"}
			c.runFor(10 * time.Second)
			c.expectGenerations("s", api.StreamActive, 1, 2)
			if exposed := c.getStream("s").ExposedFailures; !slices.Contains(exposed, "b:f") {
				t.Fatalf("exposed failures with the partial bypass are %v, expected b:f among them", exposed)
			}

			c.mustSubmit(admission.DeleteStream{ID: "filler"})
			c.runFor(10 * time.Second)
			c.expectGenerations("s", api.StreamActive, 1, 3)
			expectIDs(t, "exposed failures after the release", c.getStream("s").ExposedFailures)
		})
	}
}
