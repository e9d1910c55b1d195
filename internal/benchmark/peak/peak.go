// Package peak plays the requests of Palomar's peak at fixed loads, so that builds can be compared on the main job.
package peak

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/benchmark/emulate"
	"github.com/palomar-broadcast/treecast/internal/emulation/cpuloss"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/report"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// warmUpTime lets all streams start. The launcher logs its progress at that time, which starts the CPU loss.
const warmUpTime = 15 * time.Second

// Load describes the traffic and the faults of a run.
type Load struct {
	// StreamCount is how many of the peak's requests are played.
	StreamCount int
	// RateScale multiplies the rates and the capacities.
	RateScale float64
	HasFeeds  bool
	// IsSilent stops each sender as soon as it has started, and leaves out the kill of the busiest relay.
	IsSilent bool
	// CPULossPercent is the share of the cores that is lost at the end of the warm-up.
	CPULossPercent float64
}

// Options describes one run.
type Options struct {
	Load
	// Binary is the path of the treecast program.
	Binary string
	// Duration is the time from the end of the warm-up to the kill.
	Duration        time.Duration
	CPULossDuration time.Duration
}

// Result holds the figures of a run. docs/emulation.md defines those that come from the launcher's report.
type Result struct {
	Timeline             []report.Period `json:"timeline,omitempty"`
	AdmittedCount        int             `json:"admitted_count"`
	ViolationCount       int             `json:"violation_count"`
	FalseFailoverCount   int             `json:"false_failover_count"`
	ReliableLostCount    uint64          `json:"reliable_lost_count"`
	MaxGapMs             float64         `json:"max_gap_ms"`
	MaxGapWithoutFaultMs float64         `json:"max_gap_without_fault_ms"`
	// MaxGapAfterCPULossMs is the longest gap that ended more than history.CPURecoveryTime after the CPU loss.
	MaxGapAfterCPULossMs float64 `json:"max_gap_after_cpu_loss_ms,omitempty"`
	MaxLatencyMs         float64 `json:"max_latency_ms"`
	CPUCores             float64 `json:"cpu_cores"`
	LinkGbps             float64 `json:"link_gbps"`
	MaxLinkGbps          float64 `json:"max_link_gbps"`
	*report.RedundancyShares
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
	network, topologyErr := topology.Parse("palomar.topology.json", workload.PalomarTopology)
	creates, workloadErr := workload.Parse("palomar-peak.jsonl", workload.PalomarPeak)
	if err := errors.Join(topologyErr, workloadErr); err != nil {
		return emulate.Options{}, err
	}
	creates = slices.DeleteFunc(creates, func(event workload.Event) bool { return event.Op != workload.OpCreate })
	if o.StreamCount < 1 || o.StreamCount > len(creates) {
		return emulate.Options{}, fmt.Errorf("--streams is %d, must be from 1 to %d", o.StreamCount, len(creates))
	}
	if !o.HasFeeds {
		for index := range network.Links {
			network.Links[index].StandbyFeeds = new(false)
		}
	}
	var events []workload.Event
	last := workload.Event{Op: workload.OpKill, Fault: workload.Fault{Target: workload.TargetBusiestRelay}}
	for _, create := range creates[:o.StreamCount] {
		if events = append(events, create); o.IsSilent {
			const silentFactor = 1e-9 // puts minutes between two messages
			last = workload.Event{AtSeconds: create.AtSeconds, Op: workload.OpOverload, ID: create.ID, Factor: silentFactor}
			events = append(events, last)
		}
	}
	last.AtSeconds = (warmUpTime + o.Duration).Seconds()
	return emulate.Options{Binary: o.Binary, Topology: topology.ScaleCapacities(network, o.RateScale), Events: workload.ScaleRates(append(events, last), o.RateScale)}, nil
}

func (o Options) summarizeReport(measured emulate.Report) Result {
	result := Result{
		Timeline: measured.Timeline, AdmittedCount: measured.AdmittedCount, ViolationCount: len(measured.Violations),
		FalseFailoverCount: measured.FalseFailoverCount, ReliableLostCount: measured.ReliableLostCount,
		MaxGapMs: measured.MaxGapMs, MaxLatencyMs: measured.MaxLatencyMs,
		CPUCores: measured.CPUCores, LinkGbps: measured.LinkGbps, RedundancyShares: measured.RedundancyShares,
	}
	recoveredAt := (warmUpTime + o.CPULossDuration + history.CPURecoveryTime).Truncate(time.Second)
	for _, period := range measured.Timeline {
		result.MaxLinkGbps = max(result.MaxLinkGbps, period.LinkGbps)
		switch start := time.Duration(period.AtSeconds * float64(time.Second)).Round(time.Second); {
		case o.CPULossPercent == 0:
			result.MaxGapWithoutFaultMs = measured.MaxGapWithoutFaultMs
		case start < warmUpTime:
			result.MaxGapWithoutFaultMs = max(result.MaxGapWithoutFaultMs, period.MaxGapMs)
		case start >= recoveredAt:
			result.MaxGapAfterCPULossMs = max(result.MaxGapAfterCPULossMs, period.MaxGapMs)
		}
	}
	return result
}
