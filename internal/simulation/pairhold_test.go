package simulation

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// The managers give the input of "news" to "match" while neither gateway of the source pair can learn of it.
func TestUnreachablePairSendsNothingToTheWrongStream(t *testing.T) {
	t.Parallel()
	setCut := func(n *Network, isCut bool) { n.SetFailed("in-a:a1", isCut); n.SetFailed("in-b:b1", isCut) }
	for name, setFault := range map[string]func(*Network, bool){
		"cut off": setCut,
		"paused":  func(n *Network, isPaused bool) { n.SetPaused("in-a", isPaused); n.SetPaused("in-b", isPaused) },
		"the partner's link returns first": func(n *Network, isCut bool) {
			n.SetFailed("in-b:b1", isCut)
			n.Run(3 * time.Second)
			n.SetFailed("in-a:a1", isCut)
		},
	} {
		t.Run(name, func(t *testing.T) {
			network := startNetwork(t, topology.ConvertToPairs(buildTwoPaths(5), "in"), 1)
			spec := api.StreamSpec{Source: "in-a", Receivers: []string{"out"}, RateMbps: 1, Input: "udp://127.0.0.1:5000"}
			submitRequest(t, network, admission.CreateStream{ID: "news", Spec: spec})
			waitUntilActive(t, network)
			network.Run(time.Second)
			network.ExemptSite("in-a")
			network.SetIsolated("in-a", true)
			network.SetIsolated("in-b", true)
			setFault(network, true)
			network.Run(5 * time.Second)
			submitRequest(t, network, admission.UpdateStream{ID: "news", Patch: api.StreamPatch{Input: new("udp://127.0.0.1:5001")}})
			submitRequest(t, network, admission.CreateStream{ID: "match", Spec: spec})
			network.getStream("match").activateChange()
			network.Run(time.Second)
			setFault(network, false)
			network.RunUntil(recoveryTimeout, network.AreLinksUp)
			network.Run(catchUpTime)
			network.ReinstateSite("in-a")
			network.Run(time.Second)
			checkPromises(t, network)
		})
	}
}

func TestGatewayWithoutAnAccessLinkBecomesCurrentThroughItsPartner(t *testing.T) {
	t.Parallel()
	for _, pausedIDs := range [][]string{{"in-a"}, {"in-a", "in-b"}} {
		network := startNetwork(t, topology.ConvertToPairs(buildTwoPaths(5), "in"), 1)
		network.Run(time.Second)
		network.KillManager()
		network.SetFailed("in-a:a1", true)
		network.Run(time.Second)
		for _, isPaused := range []bool{true, false} {
			for _, id := range pausedIDs {
				network.SetPaused(id, isPaused)
			}
			network.Run(84 * time.Millisecond)
		}
		if !network.RunUntil(catchUpTime, func() bool { return !network.getNode("in-a").agent.port.CheckHold(0) }) {
			t.Errorf("in-a is still held after a pause of %v", pausedIDs)
		}
	}
}

func TestAGatewayWithABacklogGivesUpANewLease(t *testing.T) {
	t.Parallel()
	runCombinedSchedule(t, 6329)
}

func TestRestartedGatewayWaitsForTheBookingThatItsPartnerPlaysOut(t *testing.T) {
	t.Parallel()
	runCombinedSchedule(t, 20452)
}
