// Package failover plays fresh traffic and the faults of Palomar's peak on Palomar's topology.
package failover

import (
	"context"
	"time"

	"github.com/palomar-broadcast/treecast/internal/benchmark/emulate"
	"github.com/palomar-broadcast/treecast/internal/emulation/generate"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const requestRate = 50

// Options describes one run.
type Options struct {
	// Binary is the path of the treecast program.
	Binary        string
	Seed          uint64
	FaultInterval time.Duration
	StreamCount   int
	// RateScale multiplies the rates and the capacities.
	RateScale float64
	// IsSilent replaces the relay's kill with a pause, and the cut with a one-way cut.
	IsSilent bool
}

// Run plays the workload. After a violation it returns the report together with the error.
func Run(ctx context.Context, options Options) (emulate.Report, error) {
	network, err := topology.Parse("palomar.topology.json", workload.PalomarTopology)
	if err != nil {
		return emulate.Report{}, err
	}
	events, err := generate.BuildWorkload(network, generate.WorkloadOptions{
		Seed: options.Seed, RequestRate: requestRate, FaultInterval: options.FaultInterval,
		Traffic: generate.Traffic{StreamCount: options.StreamCount},
	})
	if err != nil {
		return emulate.Report{}, err
	}
	if options.IsSilent {
		convertToSilentFaults(events)
	}
	return emulate.Run(ctx, emulate.Options{
		Binary: options.Binary, Topology: topology.ScaleCapacities(network, options.RateScale), Events: workload.ScaleRates(events, options.RateScale),
	})
}

func convertToSilentFaults(events []workload.Event) {
	for index := range events {
		switch event := &events[index]; {
		case event.Fault.Target == workload.TargetBusiestRelay:
			event.Op = workload.OpPause
		case event.Op == workload.OpRestart:
			event.Op, event.Fault.Disk = workload.OpResume, ""
		case event.Op == workload.OpCut:
			event.Fault.OneWay = true
		}
	}
}
