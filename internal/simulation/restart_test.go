package simulation

import (
	"slices"
	"testing"
	"time"
)

func TestRelayFailsAndReturnsWithoutAnyManager(t *testing.T) {
	t.Parallel()
	network := startSmallPeak(t)
	network.KillManager()
	sweepFailures(t, network, 0, 5)
}

func TestPausedReceiverLosesNothingWithinTheRetention(t *testing.T) {
	t.Parallel()
	network := startFullDiamond(t)
	network.Run(time.Second)
	network.SetPaused("out", true)
	network.Run(2 * time.Second)
	network.SetPaused("out", false)
	network.Run(5 * time.Second)
	network.Finish()
	if expected := []string{"gap", "starved"}; !slices.Equal(network.listViolationKinds(), expected) {
		t.Fatalf("violations are %v, expected only %v", network.listViolationKinds(), expected)
	}
}

// The receivers of an exempt stream still report a gap that was not announced.
func TestStreamsResumeAfterRestarts(t *testing.T) {
	t.Parallel()
	for name, nodeIDs := range map[string][]string{
		"source": {"in"}, "receiver": {"out"}, "whole cluster": {"in", "out", "north", "south"},
	} {
		for _, downtime := range []time.Duration{0, 5 * time.Second} {
			t.Run(name+"/"+downtime.String(), func(t *testing.T) {
				network := startFullDiamond(t)
				network.Run(500 * time.Millisecond)
				network.KillManager()
				for _, stream := range network.State().ListStreams() {
					network.Exempt(stream.ID)
				}
				for _, id := range nodeIDs {
					network.Kill(id)
				}
				network.Run(downtime)
				for _, id := range nodeIDs {
					network.Restart(id, true)
				}
				network.Run(600 * time.Millisecond)
				for _, stream := range network.State().ListStreams() {
					network.Reinstate(stream.ID)
				}
				network.WaitForRecovery()
				checkPromises(t, network)
			})
		}
	}
}

func TestAGatewayThatKeepsStallingIsNotHeldDown(t *testing.T) {
	t.Parallel()
	network := startSmallPeak(t)
	site := network.State().ListStreams()[0].Spec.Receivers[0]
	for _, stream := range network.State().ListStreams() {
		if stream.Spec.Source == site || slices.Contains(stream.Spec.Receivers, site) {
			network.Exempt(stream.ID)
		}
	}
	for stallCount := 1; stallCount <= 6; stallCount++ {
		network.SetPaused(site, true)
		network.Run(150 * time.Millisecond)
		network.SetPaused(site, false)
		if network.Run(250 * time.Millisecond); network.getNode(site).countLinksUp() == 0 {
			t.Fatalf("%s has no link 250 ms after stall %d", site, stallCount)
		}
	}
	network.WaitForRecovery()
	checkPromises(t, network)
}
