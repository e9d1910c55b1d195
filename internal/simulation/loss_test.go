package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
)

func TestLossOnEveryUplinkOfASiteLosesNoMessage(t *testing.T) {
	for siteID, relayIDs := range map[string][]string{"in": {"a1", "b1"}, "out": {"a2", "b2"}} {
		for _, lossPercents := range [][2]float64{{10, 10}, {15, 15}, {10, 15}, {30, 30}, {15, 100}, {100, 15}} {
			for _, hasManager := range []bool{true, false} {
				t.Run(fmt.Sprint(siteID, lossPercents, ",manager=", hasManager), func(t *testing.T) {
					t.Parallel()
					network := startNetwork(t, buildTwoPaths(5), *firstSeed)
					spec := api.StreamSpec{
						Source: "in", Receivers: []string{"out"}, RateMbps: 8, LatencyMs: new(2000.0),
						Outputs: map[string]api.URLList{"out": {"udp://127.0.0.1:5000"}},
					}
					submitRequest(t, network, admission.CreateStream{ID: "s", Spec: spec})
					waitUntilActive(t, network)
					network.Run(time.Second)
					if !hasManager {
						network.KillManager()
					}
					network.OnEvent = func(nodeID string, event forwarding.Event) {
						isCut := func(index int) bool {
							return lossPercents[index] == 100 && (nodeID == relayIDs[index] || event.Peer == relayIDs[index])
						}
						if event.Kind == forwarding.LinkDown && !isCut(0) && !isCut(1) {
							t.Errorf("link %s:%s went down with the reason %s", nodeID, event.Peer, event.Reason)
						}
					}
					for index, relayID := range relayIDs {
						network.SetLinkConditions(siteID, relayID, wan.Conditions{LossPercent: lossPercents[index]})
					}
					network.Run(20 * time.Second)
					checkPromises(t, network)
				})
			}
		}
	}
}

func TestLossyLinkComesUpWhenItIsTheLastOne(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, buildTwoPaths(5), 1)
	submitRequest(t, network, admission.CreateStream{ID: "s", Spec: api.StreamSpec{Source: "in", Receivers: []string{"out"}, RateMbps: 2}})
	waitUntilActive(t, network)
	network.KillManager()
	network.SetFailed("a2:out", true)
	network.Run(time.Second)
	network.SetLinkConditions("a2", "out", wan.Conditions{LossPercent: 20})
	network.Run(2 * time.Second)
	network.SetFailed("b2:out", true)
	network.Run(2 * time.Second)
	checkPromises(t, network)
}

func TestHeavyLossOnAnyLinkKeepsP3(t *testing.T) {
	for _, lossPercent := range []float64{20, 50, 80, 95} {
		for _, isOneWay := range []bool{false, true} {
			t.Run(fmt.Sprint("percent=", lossPercent, ",one-way=", isOneWay), func(t *testing.T) {
				t.Parallel()
				network := startSmallPeak(t)
				network.KillManager()
				for _, link := range network.graph.Topology().Links {
					network.SetConditions(link.A, link.B, wan.Conditions{LossPercent: lossPercent})
					if !isOneWay {
						network.SetConditions(link.B, link.A, wan.Conditions{LossPercent: lossPercent})
					}
					network.Run(1500 * time.Millisecond)
					network.SetLinkConditions(link.A, link.B, wan.Conditions{})
					network.WaitForRecovery()
				}
				checkPromises(t, network)
			})
		}
	}
}
