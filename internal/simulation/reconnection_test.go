package simulation

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

func TestCutOffReceiverResumesWithinASecond(t *testing.T) {
	t.Parallel()
	for name, fillerMbps := range map[string]float64{"idle capacity": 0.5, "pre-emption": 4} {
		t.Run(name, func(t *testing.T) {
			// Without a and b, only the link c:d leads from S to R.
			network := startNetwork(t, topologytest.BuildTopology(t, "S:a S:b S:c R:a R:b R:d c:d,8,20 T:c U:d"), 1)
			filler := api.StreamSpec{Source: "T", Receivers: []string{"U"}, RateMbps: fillerMbps, AllowExposed: true, Preemptible: true}
			urgent := api.StreamSpec{Source: "S", Receivers: []string{"R"}, RateMbps: 4, Priority: 100, LatencyMs: new(4000.0)}
			submitRequest(t, network, admission.CreateStream{ID: "filler", Spec: filler})
			submitRequest(t, network, admission.CreateStream{ID: "urgent", Spec: urgent})
			waitUntilActive(t, network)
			network.Run(time.Second)
			network.DeferTimingChecks(time.Second, time.Second+latencyRecoveryTime)
			expectsPreemption := name == "pre-emption"
			if expectsPreemption {
				network.Exempt("filler")
			}
			network.Kill("a")
			network.Kill("b")
			network.Run(10 * time.Second)
			if isPreempted := network.State().FindStream("filler").IsPreempted(); isPreempted != expectsPreemption {
				t.Errorf("filler is pre-empted: %v, expected %v", isPreempted, expectsPreemption)
			}
			checkPromises(t, network)
		})
	}
}
