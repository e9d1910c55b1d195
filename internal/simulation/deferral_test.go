package simulation

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// lastingShortage gives one node capacityShare of the CPU time that it needs in its longest batches.
// That share changes every 100 to 500 ms, by up to the fraction variation.
type lastingShortage struct {
	nodeID                   string
	streamCount              int
	capacityShare, variation float64
}

// startTwoRelays returns the network of `treecast-bench overload`, with streams of uneven rates.
func startTwoRelays(t *testing.T, random *rand.Rand, streamCount int) *Network {
	t.Helper()
	const meanRateMbps = 2
	description := api.Topology{
		Relays: []api.TopologyNode{{ID: "a"}, {ID: "b"}}, Sites: []api.TopologyNode{{ID: "in"}, {ID: "out"}},
	}
	for _, ends := range [][2]string{{"in", "a"}, {"in", "b"}, {"a", "b"}, {"a", "out"}, {"b", "out"}} {
		description.Links = append(description.Links, api.TopologyLink{
			A: ends[0], B: ends[1], CapacityMbps: float64(2 * streamCount * meanRateMbps), DelayMs: 1, StandbyFeeds: new(false),
		})
	}
	network := startNetworkWithOptions(t, description, Options{Seed: 1})
	for index := range streamCount {
		spec := api.StreamSpec{
			Source: "in", Receivers: []string{"out"}, RateMbps: meanRateMbps * (0.25 + 1.5*random.Float64()),
			Input: fmt.Sprint("udp://127.0.0.1:", 10_000+index),
		}
		submitRequest(t, network, admission.CreateStream{ID: fmt.Sprint("s", index), Spec: spec})
	}
	waitUntilActive(t, network)
	network.Run(2 * time.Second)
	return network
}

// measureOnTimeShare returns the share of the streams that lose nothing, and are never more than plan.MaxGap late.
func measureOnTimeShare(t *testing.T, shortage lastingShortage, seed uint64) float64 {
	t.Helper()
	const (
		duration = 20 * time.Second
		// wakeUpRate is that of the longest batches.
		wakeUpRate = 125
		// packetWeight makes the streams count as about 2.4 Gbit/s.
		packetWeight = 1200
	)
	random := rand.New(rand.NewPCG(seed, 0))
	network := startTwoRelays(t, random, shortage.streamCount)
	host := network.AddHost(shortage.nodeID)
	network.Run(time.Second)
	fixedTime := host.GetCPUTime()
	network.SetPacketWeight(packetWeight / shortage.streamCount)
	network.Run(time.Second)
	packetCores := (host.GetCPUTime() - 2*fixedTime).Seconds()
	streams := network.State().ListStreams()
	for _, stream := range streams {
		network.AllowBrokenPromises(stream.ID)
	}
	host.MarkFailed()
	network.MarkSwitchover()
	for end := network.Elapsed() + duration; network.Elapsed() < end; {
		share := shortage.capacityShare * (1 + shortage.variation*(2*random.Float64()-1))
		host.SetCoreCount(share*packetCores + wakeUpRate*wakeUpCost.Seconds())
		network.Run(time.Duration(100+random.IntN(400)) * time.Millisecond)
	}
	host.SetCoreCount(1)
	network.Run(time.Second)
	checkPromises(t, network)

	onTimeCount := 0
	for _, stream := range streams {
		for _, receiver := range network.getStream(stream.ID).receivers {
			if !network.HasBrokenPromise(stream.ID) && receiver.maxLatency-receiver.minLatency <= plan.MaxGap {
				onTimeCount++
			}
		}
	}
	return float64(onTimeCount) / float64(len(streams))
}

func TestTheStreamsThatFitALastingShortageStayOnTime(t *testing.T) {
	t.Parallel()
	// margin covers the capacity that drains a backlog, and the rate of the stream at the limit.
	const margin = 0.1
	for _, shortage := range []lastingShortage{
		{nodeID: "out", streamCount: 30, capacityShare: 0.97},
		{nodeID: "out", streamCount: 30, capacityShare: 0.6},
		{nodeID: "out", streamCount: 30, capacityShare: 0.97, variation: 0.3},
		{nodeID: "out", streamCount: 30, capacityShare: 0.8, variation: 0.3},
		{nodeID: "a", streamCount: 30, capacityShare: 0.8, variation: 0.3},
	} {
		t.Run(fmt.Sprint(shortage), func(t *testing.T) {
			t.Parallel()
			minShare := shortage.capacityShare*(1-shortage.variation) - margin
			if share := measureOnTimeShare(t, shortage, 1); share < minShare {
				t.Errorf("a share of %.2f of the streams was on time, expected at least %.2f", share, minShare)
			}
		})
	}
}

func TestTheStreamsThatFitALastingShortageOfTheSourceStayOnTime(t *testing.T) {
	t.Parallel()
	// minShare is capacityShare less the margin of TestTheStreamsThatFitALastingShortageStayOnTime.
	const capacityShare, minShare = 0.8, 0.7
	shortage := lastingShortage{nodeID: "in", streamCount: 30, capacityShare: capacityShare}
	var symptom error
	if share := measureOnTimeShare(t, shortage, 1); share < minShare {
		symptom = fmt.Errorf("a share of %.2f of the streams was on time, expected at least %.2f", share, minShare)
	}
	knownbug.ExpectFailure(t, "deferral", symptom)
}
