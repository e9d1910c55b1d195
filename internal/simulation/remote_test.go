package simulation

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// startRemoteNetwork admits streams with a backup source at another site. With an odd seed, each site has a pair.
// All streams have their sources at the first two sites, and the other sites receive them.
func startRemoteNetwork(t *testing.T, seed uint64) (*Network, *rand.Rand) {
	t.Helper()
	random := rand.New(rand.NewPCG(seed, 1))
	description := generateTopology(random)
	if seed%2 == 1 {
		description = topology.ConvertToPairs(description)
	}
	network := startNetwork(t, description, seed)
	for index := range 4 {
		spec, first := generateStream(random, description.Sites), random.IntN(2)
		spec.Mode, spec.BurstMs, spec.Receivers, spec.Outputs = api.ModeReliable, new(300.0), nil, map[string]api.URLList{}
		spec.Source, spec.Input = description.Sites[first].ID, fmt.Sprint("udp://127.0.0.1:", 5000+index)
		spec.BackupSource, spec.BackupInput = description.Sites[1-first].ID, fmt.Sprint("udp://127.0.0.1:", 5100+index)
		spec.SourceMode = []api.SourceMode{api.SourceModeMerge, api.SourceModeSwitch}[index%2]
		for _, site := range description.Sites[2:] {
			spec.Receivers = append(spec.Receivers, site.ID)
		}
		spec.Outputs[spec.Receivers[0]] = api.URLList{fmt.Sprint("udp://127.0.0.1:", 6000+index)}
		if err := network.Submit(admission.CreateStream{ID: fmt.Sprint("s", index), Spec: spec}); err != nil && !api.IsProblem(err, api.ProblemRefused) {
			t.Fatal(err)
		}
	}
	if len(network.State().ListStreams()) == 0 {
		t.Fatal("no stream was admitted")
	}
	waitUntilActive(t, network)
	network.Run(pairSettleTime)
	return network, random
}

// injectRemoteFault makes a source gateway, an encoder, a relay or a link fail, and returns how many switches that allows for each stream.
func injectRemoteFault(t *testing.T, network *Network, random *rand.Rand) (maxSwitchCounts map[string]int) {
	graph, streams := network.graph, network.State().ListStreams()
	chosen, inputIndex, duration := streams[random.IntN(len(streams))], random.IntN(2), drawDuration(random)
	gateway := network.nodes[chosen.Base().Plan.ListOrigins(graph)[inputIndex]]
	relay, link := graph.NodeID(topology.NodeIndex(random.IntN(graph.RelayCount()))), graph.LinkID(topology.LinkIndex(random.IntN(graph.LinkCount())))
	fault := []struct {
		kind, target string
		set          func(isFailed bool)
	}{
		{"kill", gateway.id, func(isFailed bool) { network.SetFailed(gateway.id, isFailed) }},
		{"pause", gateway.id, func(isFailed bool) { network.SetPaused(gateway.id, isFailed) }},
		{"cut off", gateway.id, func(isFailed bool) { setCutOff(network, gateway, isFailed) }},
		{"kill", relay, func(isFailed bool) { network.SetFailed(relay, isFailed) }},
		{"cut", link, func(isFailed bool) { network.SetFailed(link, isFailed) }},
		{"stop an encoder of", chosen.ID, func(isFailed bool) { network.getStream(chosen.ID).isEncoderStopped[inputIndex] = isFailed }},
	}[random.IntN(6)]
	t.Logf("%v: %s %s for %v", network.Elapsed(), fault.kind, fault.target, duration)

	fault.set(true)
	gateway.isExempt = fault.target == gateway.id
	network.Run(duration)
	fault.set(false)
	network.WaitForRecovery()
	network.Run(pairSettleTime)
	maxSwitchCounts = map[string]int{}
	for _, stream := range streams {
		if gateway.isExempt || fault.target == stream.ID {
			maxSwitchCounts[stream.ID] = 1
		}
	}
	if gateway.isExempt {
		network.ReinstateSite(gateway.id)
	}
	network.Run(pairSettleTime)
	return maxSwitchCounts
}

func runRemoteSchedule(t *testing.T, seed uint64) {
	network, random := startRemoteNetwork(t, seed)
	if seed%3 != 0 {
		network.KillManager()
	}
	for range 4 {
		checkSwitches(t, network, injectRemoteFault(t, network, random))
	}
	checkPromises(t, network)
	t.Logf("%d streams, longest gap %d ms", len(network.streams), network.TakeExtremes().Gap.Milliseconds())
}

func TestRemoteBackupSourcesSurviveRandomFaults(t *testing.T) {
	runSeeds(t, *pairScheduleCount, runRemoteSchedule)
}

func TestRemoteSeedsThatFoundDefects(t *testing.T) {
	for defect, seed := range map[string]uint64{
		"one outage of an encoder delays the next switch":  5644,
		"the repair of stale holes delays the live stream": 8976,
	} {
		t.Run(defect, func(t *testing.T) {
			t.Parallel()
			runRemoteSchedule(t, seed)
		})
	}
}
