package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// newSquareTopology has these links and extraLinkIDs. A link that delaysMs lacks takes 1 ms.
//
//	src-a - r1 - r2 - dst-a
//	  |     |    |      |
//	src-b - r3 - r4 - dst-b
func newSquareTopology(delaysMs map[string]float64, extraLinkIDs ...string) api.Topology {
	description := api.Topology{Relays: []api.TopologyNode{{ID: "r1"}, {ID: "r2"}, {ID: "r3"}, {ID: "r4"}}, Sites: []api.TopologyNode{{ID: "src"}, {ID: "dst"}}}
	for _, id := range append(strings.Fields("r1:r2 r3:r4 r1:r3 r2:r4 src:r1 src:r3 dst:r2 dst:r4"), extraLinkIDs...) {
		a, b, _ := strings.Cut(id, ":")
		description.Links = append(description.Links, api.TopologyLink{A: a, B: b, CapacityMbps: 10, DelayMs: max(delaysMs[id], 1)})
	}
	return topology.ConvertToPairs(description)
}

// newSquareRequest returns a merged stream that fills the links.
func newSquareRequest() admission.CreateStream {
	return admission.CreateStream{ID: "feed", Spec: api.StreamSpec{
		Source: "src-a", Input: "udp://127.0.0.1:5000", BackupSource: "src-b", BackupInput: "udp://127.0.0.1:5100", SourceMode: api.SourceModeMerge,
		Receivers: []string{"dst"}, Outputs: map[string]api.URLList{"dst": {"udp://127.0.0.1:6000"}}, RateMbps: 8, BurstMs: new(300.0),
	}}
}

func startSquareNetwork(t *testing.T, description api.Topology) *Network {
	t.Helper()
	t.Parallel()
	network := startNetwork(t, description, 1)
	submitRequest(t, network, newSquareRequest())
	waitUntilActive(t, network)
	network.Run(pairSettleTime)
	return network
}

func expectExposures(t *testing.T, network *Network, expected ...string) {
	t.Helper()
	var ids []string
	for _, failure := range network.State().ListExposedFailures(network.State().FindStream("feed")) {
		if id := network.graph.FailureID(failure); id == "dst-a:dst-b" || id == "r2:r4" {
			ids = append(ids, id)
		}
	}
	if !slices.Equal(ids, expected) {
		t.Errorf("the exposed links at dst are %v, expected %v", ids, expected)
	}
}

func TestHeartbeatsBypassWhatIsOutOfService(t *testing.T) {
	for _, test := range []struct{ first, second string }{
		{"r2:r4", "dst-a:dst-b"}, {"dst-a:dst-b", "r2:r4"}, {"r1:r3", "src-a:src-b"},
	} {
		for _, isDrained := range []bool{false, true} {
			t.Run(fmt.Sprint(test, isDrained), func(t *testing.T) {
				network := startSquareNetwork(t, newSquareTopology(nil, "r1:r4", "r2:r3"))
				if isDrained {
					submitRequest(t, network, admission.Drain{Target: test.first})
					network.Run(3 * time.Second)
					network.KillManager()
				}
				network.SetFailed(test.first, true)
				if network.Run(5 * time.Second); !isDrained {
					expectExposures(t, network)
				}
				network.SetFailed(test.second, true)
				network.Run(3 * time.Second)
				if number := network.getStream("feed").number; network.getNode("src-b").engine.FindStream(number).IsPublishing() {
					t.Error("src-b originates the stream, although src-a has not failed")
				}
				checkPromises(t, network)
			})
		}
	}
}

func TestPairWithoutARelayPathIsExposed(t *testing.T) {
	network := startSquareNetwork(t, newSquareTopology(nil))
	submitRequest(t, network, admission.Drain{Target: "r2:r4"})
	network.Run(3 * time.Second)
	if drain := must.Get(admission.DescribeDrain(network.State(), nil, "r2:r4", nil)); !drain.SafeToPowerOff {
		t.Errorf("the drain of one relay path is %+v, expected safe_to_power_off", drain)
	}
	submitRequest(t, network, admission.Drain{Target: "r1:r3"})
	network.Run(3 * time.Second)
	if drain := must.Get(admission.DescribeDrain(network.State(), nil, "r1:r3", nil)); drain.SafeToPowerOff || len(drain.ExposedStreams) != 1 {
		t.Errorf("the drain of the last relay path is %+v, expected an exposed stream", drain)
	}
	network.SetFailed("r2:r4", true)
	network.Run(3 * time.Second)
	expectExposures(t, network)
	network.SetFailed("r1:r3", true)
	network.Run(3 * time.Second)
	expectExposures(t, network, "dst-a:dst-b")
	checkPromises(t, network)
}

func TestSlowHolderHandsOver(t *testing.T) {
	for _, slowdown := range []Slowdown{
		{StopTime: 60 * time.Millisecond, RunTime: 10 * time.Millisecond},
		{StopTime: 60 * time.Millisecond, RunTime: 2 * time.Millisecond},
		{StopTime: 25 * time.Millisecond, RunTime: 5 * time.Millisecond},
		{ReadRate: 600},
	} {
		for _, gatewayID := range []string{"dst-a", "src-a"} {
			t.Run(fmt.Sprint(gatewayID, slowdown), func(t *testing.T) {
				network := startSquareNetwork(t, newSquareTopology(nil))
				network.SetSlowdown(gatewayID, slowdown)
				network.getNode(gatewayID).isExempt = true
				network.Run(5 * time.Second)
				if writer := network.getStream("feed").receivers["dst-a:6000"].writer; writer.id == gatewayID {
					t.Errorf("%s still sends the site's output", gatewayID)
				}
				checkPromises(t, network)
			})
		}
	}
}

func TestSourceTakeoverStaysWithinThePrediction(t *testing.T) {
	for _, accessDelaysMs := range [][2]float64{{1, 1}, {1, 30}, {1, 60}, {60, 1}, {40, 40}} {
		t.Run(fmt.Sprint(accessDelaysMs), func(t *testing.T) {
			network := startSquareNetwork(t, newSquareTopology(map[string]float64{"src:r1": accessDelaysMs[0], "src:r3": accessDelaysMs[1], "r1:r3": 35, "r2:r4": 35}))
			base := network.State().FindStream("feed").Base()
			predicted := base.Plan.ComputeTiming(network.graph, base.RateBps).TakeoverGap
			network.Kill("src-a")
			network.getNode("src-a").isExempt = true
			network.Run(2 * time.Second)
			gap := network.TakeExtremes().Gap
			if t.Logf("gap %v, predicted %v", gap, predicted); gap > min(predicted, plan.MaxGap) {
				t.Errorf("the gap exceeds the prediction or %v", plan.MaxGap)
			}
			checkPromises(t, network)
		})
	}
}

func TestReturningGatewayCatchesUpFromItsPartner(t *testing.T) {
	for _, test := range []struct{ outage, pairLinkDelay time.Duration }{
		{400 * time.Millisecond, 0}, {1500 * time.Millisecond, 0}, {1500 * time.Millisecond, 200 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			network := startSquareNetwork(t, newSquareTopology(nil))
			for _, gateway := range []*node{network.getNode("dst-a"), network.getNode("dst-b")} {
				gateway.isExempt = true
				setCutOff(network, gateway, true)
				network.Run(test.outage)
				setCutOff(network, gateway, false)
				network.SetFailed("dst-a:dst-b", true) // the access link returns first
				network.Run(test.pairLinkDelay)
				network.SetFailed("dst-a:dst-b", false)
				network.Run(time.Second)
				if lag := network.now.Sub(network.getStream("feed").receivers[gateway.id].sentAt); lag > plan.MaxLateness {
					t.Errorf("%s is %v behind the source, a second after its return", gateway.id, lag)
				}
				network.Run(pairSettleTime)
				network.ReinstateSite(gateway.id)
			}
			checkPromises(t, network)
		})
	}
}

func TestCombinedSeedsThatFoundDefectsOfPairs(t *testing.T) {
	for defect, seed := range map[string]uint64{
		"a takeover of a merge repeats the skew in the next booking": 941,
		"a holder that awaits a repair keeps the site's outputs":     1551,
		"the end of a merge overtakes its last message":              6146,
		"a standby repeats what preceded the holder's first message": 7881,
		"a source takes a merge back at the start of a booking":      7947,
	} {
		t.Run(defect, func(t *testing.T) {
			t.Parallel()
			runCombinedSchedule(t, seed)
		})
	}
}
