// Package soak follows the resident memory of the relays of an emulated cluster
// through a long run with stream churn and faults.
package soak

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/internal/benchmark/emulate"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const (
	sampleInterval = 5 * time.Second
	periodCount    = 6
	mebibyte       = 1 << 20
)

// Options describes one run on the small example topology.
type Options struct {
	// Binary is the path of the treecast program.
	Binary   string
	Seed     uint64
	Duration time.Duration
	// LiveStreamCount is the mean number of streams at one time.
	LiveStreamCount int
	// RateScale multiplies the streams' rates.
	RateScale float64
}

// Memory is the relays' resident memory in one period of the run.
type Memory struct {
	MeanMiB float64 `json:"mean_mib"`
	MaxMiB  float64 `json:"max_mib"`
}

// Result describes a run.
type Result struct {
	// Periods divides the run into equal parts.
	Periods []Memory       `json:"periods"`
	Report  emulate.Report `json:"report"`
}

// Run plays the soak. After a violation it returns the result together with the error.
func Run(ctx context.Context, options Options) (Result, error) {
	network, err := topology.Parse("small.topology.json", workload.SmallTopology)
	if err != nil {
		return Result{}, err
	}
	events, err := buildWorkload(network, options)
	if err != nil {
		return Result{}, err
	}
	var (
		sampler sync.WaitGroup
		sizes   []float64
	)
	samplerCtx, stopSampler := context.WithCancel(ctx)
	report, err := emulate.Run(ctx, emulate.Options{
		Binary: options.Binary, Topology: network, Events: events,
		OnStart: func(pid int) { sampler.Go(func() { sizes = sampleRelays(samplerCtx, pid) }) },
	})
	stopSampler()
	sampler.Wait()
	return Result{Periods: summarizeSizes(sizes), Report: report}, err
}

// sampleRelays returns the resident sizes of a launcher's relays in MiB, oldest first.
func sampleRelays(ctx context.Context, launcherPID int) []float64 {
	var sizes []float64
	for ticks := time.Tick(sampleInterval); ; {
		select {
		case <-ctx.Done():
			return sizes
		case <-ticks:
		}
		for _, relay := range emulate.FindNodeProcesses(launcherPID, " "+string(pki.RoleRelay)+" ") {
			sizes = append(sizes, float64(relay.ResidentMemory())/mebibyte)
		}
	}
}

func summarizeSizes(sizes []float64) []Memory {
	var periods []Memory
	for period := range slices.Chunk(sizes, len(sizes)/periodCount+1) {
		memory := Memory{MaxMiB: slices.Max(period)}
		for _, size := range period {
			memory.MeanMiB += size / float64(len(period))
		}
		periods = append(periods, memory)
	}
	return periods
}
