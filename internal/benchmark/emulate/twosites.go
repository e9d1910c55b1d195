package emulate

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

const (
	// ReceiverID is the receiving site of NewTwoSiteOptions.
	ReceiverID  = "receiver"
	streamCount = 120
	// createInterval is the time between two requests in seconds.
	createInterval = 0.02
)

// NewTwoSiteOptions returns a run in which 120 streams of uneven rates flow from one site to another for duration.
func NewTwoSiteOptions(binary string, seed uint64, meanRateMbps float64, duration time.Duration) Options {
	return Options{Binary: binary, Topology: buildTopology(meanRateMbps), Events: buildWorkload(seed, meanRateMbps, duration)}
}

// buildTopology returns two sites with two relays between them, so that each stream has a backup.
func buildTopology(meanRateMbps float64) api.Topology {
	network := api.Topology{
		Relays: []api.TopologyNode{{ID: "relay-1"}, {ID: "relay-2"}},
		Sites:  []api.TopologyNode{{ID: "source"}, {ID: ReceiverID}},
	}
	addLink := func(a, b string) {
		network.Links = append(network.Links, api.TopologyLink{A: a, B: b, CapacityMbps: 2 * streamCount * meanRateMbps, DelayMs: 1})
	}
	addLink("relay-1", "relay-2")
	for _, relay := range network.Relays {
		addLink("source", relay.ID)
		addLink(ReceiverID, relay.ID)
	}
	return network
}

func buildWorkload(seed uint64, meanRateMbps float64, duration time.Duration) []workload.Event {
	random := rand.New(rand.NewPCG(seed, 0))
	events := make([]workload.Event, streamCount+1)
	for index := range streamCount {
		rateMbps := meanRateMbps * (0.25 + 1.5*random.Float64())
		events[index] = workload.Event{
			AtSeconds: float64(index) * createInterval, Op: workload.OpCreate, ID: fmt.Sprint("stream-", index),
			Spec: api.StreamSpec{Source: "source", Receivers: []string{ReceiverID}, RateMbps: rateMbps},
		}
	}
	events[streamCount] = workload.Event{AtSeconds: streamCount*createInterval + duration.Seconds(), Op: workload.OpDelete, ID: events[0].ID}
	return events
}
