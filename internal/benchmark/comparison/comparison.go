// Package comparison measures the payload that one core moves over one encrypted
// hop, for Treecast, srt-live-transmit and librist. A hop is one send and one receive.
package comparison

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/benchmark/emulate"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

const (
	streamCount = 120
	peerRateBps = 200e6
	// createInterval is the time between two requests in seconds.
	createInterval = 0.02
)

// Options describes one comparison.
type Options struct {
	// Binary is the path of the treecast program.
	Binary string
	Seed   uint64
	// MeanRateMbps is the mean rate of Treecast's streams.
	MeanRateMbps float64
	Duration     time.Duration
}

// Efficiency is the throughput and the CPU use of one transport.
type Efficiency struct {
	Gbps        float64 `json:"gbps"`
	CPUCores    float64 `json:"cpu_cores"`
	GbpsPerCore float64 `json:"gbps_per_core"`
}

func newEfficiency(gbps, cpuCores float64) Efficiency {
	return Efficiency{Gbps: gbps, CPUCores: cpuCores, GbpsPerCore: gbps / cpuCores}
}

// Result compares the transports.
type Result struct {
	Treecast    Efficiency `json:"treecast"`
	SRT         Efficiency `json:"srt"`
	RIST        Efficiency `json:"rist"`
	RatioToSRT  float64    `json:"ratio_to_srt"`
	RatioToRIST float64    `json:"ratio_to_rist"`
}

// Run measures the three transports in turn.
func Run(ctx context.Context, options Options) (Result, error) {
	report, err := emulate.Run(ctx, emulate.Options{Binary: options.Binary, Topology: buildTopology(options), Events: buildWorkload(options)})
	if err != nil {
		return Result{}, err
	}
	result := Result{Treecast: newEfficiency(report.LinkGbps, report.CPUCores)}
	if result.SRT, err = measurePeer(ctx, buildSRTChain, peerRateBps, options.Duration); err != nil {
		return Result{}, fmt.Errorf("measure srt-live-transmit: %w", err)
	}
	if result.RIST, err = measurePeer(ctx, buildRISTChain, peerRateBps, options.Duration); err != nil {
		return Result{}, fmt.Errorf("measure librist: %w", err)
	}
	result.RatioToSRT = result.Treecast.GbpsPerCore / result.SRT.GbpsPerCore
	result.RatioToRIST = result.Treecast.GbpsPerCore / result.RIST.GbpsPerCore
	return result, nil
}

// buildTopology returns two sites with two relays between them, so that each stream has a backup.
func buildTopology(options Options) api.Topology {
	network := api.Topology{
		Relays: []api.TopologyNode{{ID: "relay-1"}, {ID: "relay-2"}},
		Sites:  []api.TopologyNode{{ID: "source"}, {ID: "receiver"}},
	}
	addLink := func(a, b string) {
		network.Links = append(network.Links, api.TopologyLink{A: a, B: b, CapacityMbps: 2 * streamCount * options.MeanRateMbps, DelayMs: 1})
	}
	addLink("relay-1", "relay-2")
	for _, relay := range network.Relays {
		addLink("source", relay.ID)
		addLink("receiver", relay.ID)
	}
	return network
}

func buildWorkload(options Options) []workload.Event {
	random := rand.New(rand.NewPCG(options.Seed, 0))
	events := make([]workload.Event, streamCount+1)
	for index := range streamCount {
		rateMbps := options.MeanRateMbps * (0.25 + 1.5*random.Float64())
		events[index] = workload.Event{
			AtSeconds: float64(index) * createInterval, Op: workload.OpCreate, ID: fmt.Sprint("stream-", index),
			Spec: api.StreamSpec{Source: "source", Receivers: []string{"receiver"}, RateMbps: rateMbps},
		}
	}
	events[streamCount] = workload.Event{AtSeconds: streamCount*createInterval + options.Duration.Seconds(), Op: workload.OpDelete, ID: events[0].ID}
	return events
}
