package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	// maxRepeatCount is 20 ms of packets.
	maxRepeatCount = int(20 * time.Millisecond / packetInterval)
	// smoothGap is the longest gap of an output whose playout buffer hides every fault.
	smoothGap = 3 * packetInterval
)

// gatewayFaults each make a gateway fail for duration.
var gatewayFaults = map[string]func(n *network, id string, duration time.Duration){
	"kill": func(n *network, id string, duration time.Duration) {
		n.getNode(id).isStopped = true
		n.advance(duration)
		n.getNode(id).start()
	},
	"pause": func(n *network, id string, duration time.Duration) {
		n.getNode(id).isStopped = true
		n.advance(duration)
		n.getNode(id).isStopped = false
	},
	"cut": func(n *network, id string, duration time.Duration) {
		n.setCut(true, id)
		n.advance(duration)
		n.setCut(false, id)
	},
}

func TestSiteOutputSurvivesEachGateway(t *testing.T) {
	for name, injectFault := range gatewayFaults {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, api.SourceModeSwitch, atSameGateway)
			for _, ids := range [][2]string{{"a", "b"}, {"b", "a"}} {
				n.advance(2 * time.Second)
				before := n.getNode(ids[1]).measure().Receivers[1].DiscontinuityCount
				injectFault(n, ids[0], time.Second)
				if after := n.getNode(ids[1]).measure(); after.Receivers[1].DiscontinuityCount != before+1 || len(after.LeasedStreams) != 1 {
					t.Errorf("%s has %+v, expected the lease and %d discontinuities", ids[1], after, before+1)
				}
			}
			n.advance(time.Second)
			n.expectReception(siteURL, n.finish(), reception{ssrcs: "1", repeatCount: 2 * maxRepeatCount}, plan.DetectionTime)
		})
	}
}

func TestCutOfAPairsLinkIsNoTakeover(t *testing.T) {
	n := newNetwork(t, api.SourceModeSwitch, atPartner)
	n.advance(2 * time.Second)
	for _, isCut := range []bool{true, false} {
		n.setCut(isCut, "a", "b")
		n.advance(2 * time.Second)
	}
	n.setCut(true, "s", "t")
	n.advance(2 * time.Second)
	packetCount := n.finish()
	n.expectReception(siteURL, packetCount, reception{ssrcs: "1"}, smoothGap)
	n.expectReception("b "+timedURL, packetCount, reception{ssrcs: "1"}, smoothGap)
}

func TestDrainHandsOverExactlyOnceThePartnerIsReady(t *testing.T) {
	n := newNetwork(t, api.SourceModeMerge, atPartner)
	n.advance(2 * time.Second)
	// Each gateway is drained right after its partner's restart, as in an upgrade.
	for _, id := range []string{"a", "b", "s", "t"} {
		node := n.getNode(id)
		node.table.IsDrained = true
		node.applyTable()
		for start := n.now; len(node.measure().LeasedStreams) > 0; n.advance(10 * time.Millisecond) {
			if n.now.Sub(start) > 2*time.Second {
				t.Fatalf("%s still holds its lease", id)
			}
		}
		node.table.IsDrained = false
		gatewayFaults["kill"](n, id, 500*time.Millisecond)
	}
	n.advance(time.Second)
	n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, 20*time.Millisecond)
}

func TestStreamSurvivesEachSourceGateway(t *testing.T) {
	for name, injectFault := range gatewayFaults {
		for _, location := range []backupLocation{atPartner, atOtherSite} {
			for _, mode := range []api.SourceMode{api.SourceModeSwitch, api.SourceModeMerge} {
				t.Run(fmt.Sprint(name, "/", location, "/", mode), func(t *testing.T) {
					n := newNetwork(t, mode, location)
					n.advance(2 * time.Second) // the sequence number wraps during the first fault
					injectFault(n, "s", 500*time.Millisecond)
					n.advance(5 * time.Second)
					injectFault(n, "t", 500*time.Millisecond)
					n.advance(time.Second)
					packetCount := n.finish()
					if mode == api.SourceModeSwitch {
						n.expectReception("b "+directURL, packetCount, reception{ssrcs: "121"}, 150*time.Millisecond)
						n.expectEvents("b", driver.EventSourceSwitch, driver.EventSourceSwitch)
						return
					}
					n.expectReception("b "+directURL, packetCount, reception{ssrcs: "1"}, 150*time.Millisecond)
					n.expectReception(siteURL, packetCount, reception{ssrcs: "1"}, smoothGap)
					n.expectEvents("b")
				})
			}
		}
	}
}

func TestSwitchFollowsSignalAndOperator(t *testing.T) {
	selectInput := func(n *network, selection nodeapi.SourceSelection) {
		selection.Mode = api.SourceModeSwitch
		for _, sender := range n.encoders {
			n.getEntry(sender.gatewayID).Selection = &selection
			n.getNode(sender.gatewayID).applyTable()
		}
		n.advance(2 * time.Second)
	}
	interrupt := func(n *network, index int) {
		for _, isStopped := range []bool{true, false} {
			n.encoders[index].isStopped = isStopped
			n.advance(1500 * time.Millisecond)
		}
	}
	for name, test := range map[string]struct {
		run      func(*network)
		expected string
	}{
		"an intermittent encoder is left once": {func(n *network) { interrupt(n, 0); interrupt(n, 0) }, "12"},
		"a dead standby changes nothing":       {func(n *network) { interrupt(n, 1) }, "1"},
		"an operator selects each input": {func(n *network) {
			selectInput(n, nodeapi.SourceSelection{Revision: 1, SelectsBackup: true})
			selectInput(n, nodeapi.SourceSelection{Revision: 2})
		}, "121"},
		"a selection is followed only once": {func(n *network) {
			selectInput(n, nodeapi.SourceSelection{Revision: 1, SelectsBackup: true})
			interrupt(n, 1)
		}, "121"},
	} {
		for _, location := range []backupLocation{atSameGateway, atPartner, atOtherSite} {
			t.Run(fmt.Sprint(name, "/", location), func(t *testing.T) {
				n := newNetwork(t, api.SourceModeSwitch, location)
				n.advance(2 * time.Second)
				test.run(n)
				primary, backup := n.getNode("s").measure().Inputs[1], n.getNode(n.encoders[1].gatewayID).measure().BackupInputs[1]
				if usesBackup := test.expected == "12"; primary.IsStandby != usesBackup || backup.IsStandby == usesBackup || backup.State != api.EndpointOnAir {
					t.Errorf("the inputs report %+v and %+v", primary, backup)
				}
				n.expectReception("a "+directURL, n.finish(), reception{ssrcs: test.expected}, 150*time.Millisecond)
				if count := n.getNode("a").measure().Receivers[1].DiscontinuityCount; int(count) != len(test.expected)-1 {
					t.Errorf("discontinuity_count is %d, expected one for each switch", count)
				}
			})
		}
	}
}

func TestMergeDeliversWhatEitherInputReceived(t *testing.T) {
	for _, location := range []backupLocation{atSameGateway, atPartner, atOtherSite} {
		t.Run(string(location), func(t *testing.T) {
			n := newNetwork(t, api.SourceModeMerge, location)
			const lostAtBoth = 700
			n.encoders[0].dropsPacket = func(index int) bool { return index == lostAtBoth || (index < 900 && index%50 > 45) }
			n.encoders[1].dropsPacket = func(index int) bool { return index == lostAtBoth || index%50 < 10 }
			n.encoders[1].lagCount = int(100 * time.Millisecond / packetInterval)
			n.advance(4 * time.Second)
			n.expectReception(siteURL, n.finish(), reception{ssrcs: "1", lostCount: 1}, 6*packetInterval)
			n.expectEvents("a", driver.EventInputLoss)
		})
	}
}

func TestRestartKeepsThePlayoutBuffer(t *testing.T) {
	const restartTime = 200 * time.Millisecond
	n := newNetwork(t, api.SourceModeSwitch, atSameGateway)
	n.advance(2 * time.Second)
	n.getNode("a").gateway.Close()
	gatewayFaults["kill"](n, "a", restartTime)
	n.advance(2 * time.Second)
	n.expectReception("a "+timedURL, n.finish(), reception{ssrcs: "1"}, restartTime+packetInterval)
	n.expectEvents("a")
}
