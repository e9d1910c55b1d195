package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

func TestTakeoverAfterTheRemovalOfALink(t *testing.T) {
	n := newNetwork(t, api.SourceModeSwitch, atSameGateway)
	n.addLinks(time.Millisecond, "b:r5")
	standby := n.getNode("b")
	standby.applyTable()
	n.getNode("r5").applyTable()
	n.advance(time.Second)
	standby.table.Links = standby.table.Links[:len(standby.table.Links)-1]
	standby.applyTable()
	n.advance(time.Second)
	n.getNode("a").isStopped = true
	n.advance(time.Second)
	gatewayFaults["cut"](n, "b", 30*time.Millisecond) // the search for a neighbour with contact then reaches every link
	n.advance(time.Second)
	n.expectReception(siteURL, n.finish(), reception{ssrcs: "1", repeatCount: maxRepeatCount}, plan.DetectionTime)
}

func TestOneWayCutOfTheHolderRepeatsLittle(t *testing.T) {
	for _, arcs := range [][][2]string{{{"a", "b"}, {"a", "r3"}}, {{"b", "a"}, {"r3", "a"}}} {
		t.Run(fmt.Sprint(arcs), func(t *testing.T) {
			n := newNetwork(t, api.SourceModeSwitch, atSameGateway)
			for _, isCut := range []bool{false, true, false} {
				for _, arc := range arcs {
					n.arcs[arc].SetConditions(wan.Conditions{Cut: isCut})
				}
				n.advance(2 * time.Second)
			}
			n.expectReception(siteURL, n.finish(), reception{ssrcs: "1", repeatCount: maxRepeatCount}, plan.MaxGap)
		})
	}
}

func TestJitterOnAPairsLinkRepeatsNothing(t *testing.T) {
	for _, jitter := range []time.Duration{30 * time.Millisecond, 90 * time.Millisecond, 120 * time.Millisecond, 150 * time.Millisecond} {
		t.Run(jitter.String(), func(t *testing.T) {
			n := newNetwork(t, api.SourceModeSwitch, atSameGateway)
			for index := range 11 {
				for _, arc := range [][2]string{{"a", "b"}, {"b", "a"}} {
					n.arcs[arc].SetConditions(wan.Conditions{Jitter: time.Duration(index%2) * jitter})
				}
				n.advance(time.Second)
			}
			n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, smoothGap)
		})
	}
}
