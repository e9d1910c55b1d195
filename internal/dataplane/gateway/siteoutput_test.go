package gateway

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
)

func TestDrainedGatewayKeepsTheLeaseUntilTheFormerHolderReceivesAgain(t *testing.T) {
	n := newNetwork(t, api.SourceModeSwitch, atSameGateway)
	n.getNode("b").table.IsDrained = true
	n.getNode("b").applyTable()
	n.advance(time.Second)
	gatewayFaults["cut"](n, "a", 1600*time.Millisecond)
	n.advance(3 * time.Second)
	if term := n.getNode("b").gateway.streams[0].findLease().GetTerm(); term != 3 {
		t.Errorf("the term is %d, expected 3 after one takeover and one handover", term)
	}
	n.expectReception(siteURL, n.finish(), reception{ssrcs: "1", repeatCount: maxRepeatCount}, maxProgressSkew)
}

func TestHolderThatStallsAndIsCutOffRepeatsAtMost20Milliseconds(t *testing.T) {
	n := newNetwork(t, api.SourceModeSwitch, atSameGateway)
	n.advance(time.Second)
	var before reception
	for _, stall := range []time.Duration{20 * time.Millisecond, 35 * time.Millisecond} {
		for _, cutDelay := range []time.Duration{0, 2 * time.Millisecond, 5 * time.Millisecond} {
			holderID := map[bool]string{true: "a", false: "b"}[len(n.getNode("a").measure().LeasedStreams) > 0]
			gatewayFaults["pause"](n, holderID, stall)
			n.advance(cutDelay)
			gatewayFaults["cut"](n, holderID, 200*time.Millisecond)
			n.advance(time.Second)
			after := n.summarizeReception(siteURL, 0)
			if repeatCount := after.repeatCount - before.repeatCount; repeatCount > maxRepeatCount {
				t.Errorf("stall %v, cut %v later: %d packets repeat, expected at most %d", stall, cutDelay, repeatCount, maxRepeatCount)
			}
			before = after
		}
	}
	n.expectReception(siteURL, n.finish(), reception{ssrcs: "1", repeatCount: before.repeatCount}, maxProgressSkew)
}
