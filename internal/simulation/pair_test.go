package simulation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

var pairScheduleCount = flag.Uint64("pair-schedules", 12, "number of random fault schedules for gateway pairs")

// startPairNetwork gives each site a pair, and each stream two inputs and every kind of output.
func startPairNetwork(t *testing.T, seed uint64) (*Network, *rand.Rand) {
	t.Helper()
	random := rand.New(rand.NewPCG(seed, 1))
	description := topology.ConvertToPairs(generateTopology(random))
	network := startNetwork(t, description, seed)
	for index := range 4 {
		spec := generateStream(random, description.Sites)
		formatURL := func(firstPort int) string { return fmt.Sprintf("udp://127.0.0.1:%d", firstPort+index) }
		spec.Mode, spec.BurstMs, spec.Outputs = api.ModeReliable, new(300.0), map[string]api.URLList{}
		spec.Input, spec.BackupInput, spec.BackupSource = formatURL(5000), formatURL(5100), spec.Source+[]string{"-a", "-b"}[random.IntN(2)]
		spec.SourceMode = []api.SourceMode{api.SourceModeMerge, api.SourceModeSwitch}[index%2]
		for _, site := range spec.Receivers {
			spec.Outputs[site], spec.Outputs[site+"-a"], spec.Outputs[site+"-b"] = api.URLList{formatURL(6000)}, api.URLList{formatURL(6100)}, api.URLList{formatURL(6100)}
		}
		_ = network.Submit(admission.CreateStream{ID: fmt.Sprint("s", index), Spec: spec}) // Not every stream fits.
	}
	if len(network.State().ListStreams()) == 0 {
		t.Fatal("no stream was admitted")
	}
	waitUntilActive(t, network)
	network.Run(pairSettleTime)
	return network, random
}

// pairSettleTime is how long an input or a playout buffer needs before it can replace its partner's.
const pairSettleTime = 1500 * time.Millisecond

func setCutOff(network *Network, gateway *node, isCut bool) {
	for _, neighbor := range network.graph.Neighbors(gateway.index) {
		network.SetLinkConditions(gateway.id, network.graph.NodeID(neighbor.Node), wan.Conditions{Cut: isCut})
	}
}

// injectPairFault makes one gateway, the link to its partner or one encoder fail, and
// returns how many switches that allows for each stream.
func injectPairFault(t *testing.T, network *Network, random *rand.Rand) (maxSwitchCounts map[string]int) {
	streams := network.State().ListStreams()
	chosen := streams[random.IntN(len(streams))]
	site := []string{chosen.Spec.Source, chosen.Spec.Receivers[0]}[random.IntN(2)]
	gateway, duration := network.getNode(site+[]string{"-a", "-b"}[random.IntN(2)]), drawDuration(random)
	kind := []string{"kill", "pause", "cut off", "pair link", "encoder"}[random.IntN(5)]
	t.Logf("%v: %s at %s or %s for %v", network.Elapsed(), kind, gateway.id, chosen.ID, duration)
	maxSwitchCounts = map[string]int{}
	input := []api.InputName{api.InputPrimary, api.InputBackup}[random.IntN(2)]
	for _, isFailed := range []bool{true, false} {
		switch kind {
		case "kill":
			network.SetFailed(gateway.id, isFailed)
		case "pause":
			network.SetPaused(gateway.id, isFailed)
		case "cut off":
			setCutOff(network, gateway, isFailed)
		case "pair link":
			network.SetFailed(site+"-a:"+site+"-b", isFailed)
		case "encoder":
			network.SetEncoderStopped(chosen.ID, input, isFailed)
			maxSwitchCounts[chosen.ID] = 1
		}
		if isFailed {
			gateway.isExempt = kind != "pair link" && kind != "encoder"
			network.Run(duration)
		}
	}
	network.WaitForRecovery()
	network.Run(pairSettleTime)
	if gateway.isExempt {
		network.Run(duration) // the gateway's own outputs send their backlog at twice the stream's rate
		network.ReinstateSite(gateway.id)
		for _, stream := range streams {
			if stream.Spec.Source == site {
				maxSwitchCounts[stream.ID] = 1
			}
		}
	}
	network.Run(pairSettleTime)
	return maxSwitchCounts
}

// checkSwitches requires that all receivers of a stream have the same encoder, after at most the given number of switches.
func checkSwitches(t *testing.T, network *Network, maxSwitchCounts map[string]int) {
	for _, stream := range network.streams {
		encoders := map[byte]string{}
		for _, receiver := range stream.receivers {
			if encoders[receiver.encoder] = receiver.id; receiver.switchCount > maxSwitchCounts[stream.id] || len(encoders) > 1 {
				t.Fatalf("%v: %s@%s had %d switches, and the encoders are %v", network.Elapsed(), stream.id, receiver.id, receiver.switchCount, encoders)
			}
			receiver.switchCount = 0
		}
	}
}

func runPairSchedule(t *testing.T, seed uint64, hasManager bool) {
	t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
		t.Parallel()
		network, random := startPairNetwork(t, seed)
		if !hasManager {
			network.KillManager()
		}
		for range 3 {
			checkSwitches(t, network, injectPairFault(t, network, random))
		}
		checkPromises(t, network)
		t.Logf("longest gap %d ms", network.TakeExtremes().Gap.Milliseconds())
	})
}

func TestPairsSurviveRandomFaultsWithoutAManager(t *testing.T) {
	for offset := range *pairScheduleCount {
		runPairSchedule(t, *firstSeed+offset, false)
	}
}

func TestPairsSurviveRandomFaultsWithAManager(t *testing.T) {
	for offset := range *pairScheduleCount / 4 {
		runPairSchedule(t, *firstSeed+offset, true)
	}
}

func TestPairsSurviveSchedulesThatOnceFailed(t *testing.T) {
	runPairSchedule(t, 17, false)   // a gateway catches up through its partner
	runPairSchedule(t, 41, false)   // the holder of a site's outputs restarts within the timeout
	runPairSchedule(t, 89, false)   // the merge gateway does, with another clock
	runPairSchedule(t, 1845, false) // the merge gateway returns just after the takeover
	runPairSchedule(t, 2271, false) // a gateway catches up while it feeds its partner
	runPairSchedule(t, 8885, false) // a gateway that is cut off still hears a long access link
	runPairSchedule(t, 784, true)   // a paused holder's hold ends before its first Step
}

func TestEachCheckOfAPairCanFail(t *testing.T) {
	t.Parallel()
	getSiteReceiver := func(s *stream) *receiver { return s.receivers[s.spec.Receivers[0]+"-a:6000"] }
	for expected, inject := range map[string]func(*Network){
		"duplicate or reordered": func(n *Network) {
			receiver := getSiteReceiver(n.getStream("s0"))
			n.Kill(receiver.writer.id)
			receiver.nextIndex, receiver.sentAt = receiver.nextIndex+1, receiver.sentAt.Add(3*maxRepeatTime)
		},
		"silent gap": func(n *Network) { getSiteReceiver(n.getStream("s0")).encoder++ },
		"gap": func(n *Network) {
			receiver := getSiteReceiver(n.getStream("s0"))
			receiver.encoder, receiver.sentAt = 1, receiver.sentAt.Add(-time.Second)
		},
		"lost": func(n *Network) {
			n.getStream("s0").isEncoderStopped = [2]bool{true, true}
			n.Run(50 * time.Millisecond)
			n.SetEncoderStopped("s0", api.InputPrimary, false)
		},
	} {
		network, _ := startPairNetwork(t, 1)
		inject(network)
		if network.Run(time.Second); !slices.Contains(network.listViolationKinds(), expected) {
			t.Errorf("violations are %v, expected %q among them", network.listViolationKinds(), expected)
		}
	}
}
