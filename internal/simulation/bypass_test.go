package simulation

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

func TestBypassOfADegradedLinkCoversASecondFailure(t *testing.T) {
	t.Parallel()
	network := startWithCircuit(t, api.TopologyLink{CapacityMbps: 20, DelayMs: 55}, api.StreamSpec{RateMbps: 2, Mode: api.ModeBestEffort})
	network.MarkSwitchover()
	network.SetLinkConditions("a1", "a2", wan.Conditions{LossPercent: 5})
	network.Run(8 * time.Second)
	network.Kill("b1")
	network.Run(10 * time.Second)
	network.Restart("b1", true)
	network.SetLinkConditions("a1", "a2", wan.Conditions{})
	network.Run(25 * time.Second)
	if stream := network.State().FindStream("video"); stream.LastGeneration == 1 || len(stream.Generations) > 1 {
		t.Errorf("the stream has %d of %d generations, expected a retired bypass", len(stream.Generations), stream.LastGeneration)
	}
	checkPromises(t, network)
}

func TestBypassDeliversFromABackupSourceThatReachesOnlySomeReceivers(t *testing.T) {
	for _, mode := range []api.SourceMode{api.SourceModeSwitch, api.SourceModeMerge} {
		t.Run(string(mode), func(t *testing.T) {
			t.Parallel()
			network := startNetwork(t, topologytest.BuildTopology(t, "A:a A:b B:b B:c B:d C:a C:c C:d D:a D:d a:b b:c c:d d:a a:c"), 1)
			submitRequest(t, network, admission.CreateStream{ID: "news", Spec: api.StreamSpec{
				Source: "C", Input: "udp://127.0.0.1:5000", BackupSource: "D", BackupInput: "udp://127.0.0.1:5100",
				SourceMode: mode, Receivers: []string{"A", "B"}, RateMbps: 1,
			}})
			waitUntilActive(t, network)
			for _, failureID := range []string{"a", "c:d"} {
				network.Run(6 * time.Second)
				network.SetFailed(failureID, true)
			}
			if network.Run(6 * time.Second); !network.AreStreamsActive() {
				t.Error("the stream is still installing its second bypass")
			}
			network.ExemptSite("A") // Only the source has a path to it.
			network.Kill("C")
			network.Run(6 * time.Second)
			checkPromises(t, network)
		})
	}
}
