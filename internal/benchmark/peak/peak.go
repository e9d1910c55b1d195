// Package peak plays the requests of Palomar's peak at fixed loads, so that builds can be compared on the main job.
package peak

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/benchmark/emulate"
	"github.com/palomar-broadcast/treecast/internal/benchmark/relayload"
	"github.com/palomar-broadcast/treecast/internal/emulation/cpuloss"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// warmUpTime lets all streams start. The launcher logs its progress at that time, which starts the CPU loss.
const warmUpTime = 15 * time.Second

// DefaultFault is the default of Options.Fault.
const DefaultFault = "kill"

var faults = map[string]workload.Event{
	DefaultFault:  {Op: workload.OpKill, Fault: workload.Fault{Target: workload.TargetBusiestRelay}},
	"pause":       {Op: workload.OpPause, Fault: workload.Fault{Target: workload.TargetBusiestRelay}},
	"one-way-cut": {Op: workload.OpCut, Fault: workload.Fault{Target: workload.TargetBusiestLink, OneWay: true}},
}

// Load describes the traffic and the faults of a run.
type Load struct {
	// StreamCount is how many of the peak's requests are played.
	StreamCount int
	// RateScale multiplies the rates and the capacities.
	RateScale float64
	HasFeeds  bool
	// IsSilent stops each sender as soon as it has started, and leaves out the kill of the busiest relay.
	IsSilent bool
	// IsMixed gives the streams four message sizes, and makes their senders emit each frame at once.
	IsMixed bool
	// CPULossPercent is the share of the cores that is lost at the end of the warm-up.
	CPULossPercent float64
}

// Options describes one run.
type Options struct {
	Load
	// Binary is the path of the treecast program.
	Binary string
	// NetworkSeed, if not zero, selects a generated network and peak in place of Palomar's.
	NetworkSeed uint64
	// Fault is a key of faults.
	Fault string
	// KillTargets, unless empty, replaces Fault by the kill of these targets at one instant.
	KillTargets []string
	// Duration is the time from the end of the warm-up to the fault.
	Duration        time.Duration
	CPULossDuration time.Duration
	// ReportPath is that of emulate.Options.
	ReportPath string
}

// Run plays the load. A broken promise is a result, not an error. The CPU loss comes from
// outside the program, so that it is the same for a build that has no such fault.
func Run(ctx context.Context, options Options) (Result, error) {
	emulation, err := options.buildEmulation()
	if err != nil {
		return Result{}, err
	}
	var lossErr error
	if options.CPULossPercent > 0 {
		lossErr = errors.New("no CPU loss was applied, because the launcher logged no progress at the end of the warm-up")
		emulation.OnProgress = func(offset time.Duration) {
			if offset == warmUpTime {
				lossErr = cpuloss.HoldCores(options.CPULossPercent, options.CPULossDuration)
			}
		}
	}
	measured, err := emulate.Run(ctx, emulation)
	if errors.Is(err, emulate.ErrBrokenPromise) {
		err = nil
	}
	return options.summarizeReport(measured), errors.Join(err, lossErr)
}

func (o Options) buildEmulation() (emulate.Options, error) {
	network, creates, err := loadNetwork(o.NetworkSeed)
	if err != nil {
		return emulate.Options{}, err
	}
	last, isKnown := faults[cmp.Or(o.Fault, DefaultFault)]
	if !isKnown {
		return emulate.Options{}, fmt.Errorf("--fault is %q, must be one of %v", o.Fault, slices.Sorted(maps.Keys(faults)))
	}
	if o.StreamCount < 1 || o.StreamCount > len(creates) {
		return emulate.Options{}, fmt.Errorf("--streams is %d, must be from 1 to %d", o.StreamCount, len(creates))
	}
	if !o.HasFeeds {
		for index := range network.Links {
			network.Links[index].StandbyFeeds = new(false)
		}
	}
	var events []workload.Event
	for index, create := range creates[:o.StreamCount] {
		if o.IsMixed {
			create.Traffic = selectMixedTraffic(index)
		}
		if events = append(events, create); o.IsSilent {
			const silentFactor = 1e-9 // puts minutes between two messages
			last = workload.Event{AtSeconds: create.AtSeconds, Op: workload.OpOverload, ID: create.ID, Factor: silentFactor}
			events = append(events, last)
		}
	}
	last.AtSeconds = (warmUpTime + o.Duration).Seconds()
	for _, target := range o.KillTargets {
		events = append(events, workload.Event{AtSeconds: last.AtSeconds, Op: workload.OpKill, Fault: workload.Fault{Target: target}})
	}
	if len(o.KillTargets) == 0 {
		events = append(events, last)
	}
	return emulate.Options{
		Binary: o.Binary, ReportPath: o.ReportPath,
		Topology: topology.ScaleCapacities(network, o.RateScale), Events: workload.ScaleRates(events, o.RateScale),
	}, nil
}

// selectMixedTraffic gives consecutive streams every combination of a common message size and a common frame rate.
func selectMixedTraffic(streamIndex int) workload.Traffic {
	sizes := relayload.GetCommonSizes()
	framesPerSecond := []float64{25, 29.97, 50, 59.94}
	return workload.Traffic{
		MessageBytes:    new(sizes[streamIndex%len(sizes)]),
		FrameIntervalMs: new(1000 / framesPerSecond[streamIndex/len(sizes)%len(framesPerSecond)]),
	}
}
