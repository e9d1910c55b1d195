package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
)

// Relays forward payloads unchecked, so an altered one travels to the receivers before it is noticed.
func TestALinkThatAltersPayloadsIsALossyLink(t *testing.T) {
	for percent, expectsDown := range map[float64]bool{1: false, 100: true} {
		t.Run(fmt.Sprint("percent=", percent), func(t *testing.T) {
			t.Parallel()
			network, downCount := startSmallPeak(t), 0
			for _, link := range network.graph.Topology().Links {
				network.OnEvent = func(nodeID string, event forwarding.Event) {
					if event.Kind != forwarding.LinkDown {
						return
					}
					if downCount++; nodeID+event.Peer != link.A+link.B && nodeID+event.Peer != link.B+link.A {
						t.Errorf("link %s:%s went down while %s:%s altered payloads", nodeID, event.Peer, link.A, link.B)
					}
				}
				network.SetLinkConditions(link.A, link.B, wan.Conditions{CorruptPercent: percent})
				network.Run(time.Second)
				network.SetLinkConditions(link.A, link.B, wan.Conditions{})
				network.WaitForRecovery()
			}
			if checkPromises(t, network); (downCount > 0) != expectsDown {
				t.Errorf("links went down %d times, expected any: %v", downCount, expectsDown)
			}
			t.Logf("%+v", network.TakeExtremes())
		})
	}
}
