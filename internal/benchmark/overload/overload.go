// Package overload measures which streams keep their promises at a node that lacks CPU time.
package overload

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-broadcast/treecast/internal/benchmark/emulate"
	"github.com/palomar-broadcast/treecast/internal/emulation/checker"
)

const (
	// warmUpTime lets the cluster admit its streams. The launcher logs its progress at that time.
	warmUpTime = 10 * time.Second
	// recoveryTime is how long the streams continue after the overload, at least.
	recoveryTime = 3 * time.Second
	meanRateMbps = 8
)

// Options describes one run.
type Options struct {
	// Binary is the path of the treecast program.
	Binary string
	Seed   uint64
	// NodeID names the node that is throttled.
	NodeID string
	// For Duration, that node gets CPUShare of the CPU time that it has used before.
	Duration time.Duration
	CPUShare float64
}

// Result describes a run.
type Result struct {
	// KeptShare is the share of the streams that had no violation.
	KeptShare float64 `json:"kept_share"`
	// OnTimeShare is the share that lost nothing, and had no violation in the second half of the overload.
	OnTimeShare float64 `json:"on_time_share"`
	// DeliveredGbps has an element for each second, and so shows the recovery.
	DeliveredGbps []float64 `json:"delivered_gbps"`
}

// Run plays the streams of emulate.NewTwoSiteOptions, and throttles one node.
func Run(ctx context.Context, options Options) (Result, error) {
	var throttler errgroup.Group
	emulation := emulate.NewTwoSiteOptions(options.Binary, options.Seed, meanRateMbps, warmUpTime+calibrationTime+options.Duration+recoveryTime)
	var launcherPID atomic.Int64
	emulation.OnStart = func(pid int) { launcherPID.Store(int64(pid)) }
	emulation.OnProgress = func(offset time.Duration) {
		if offset != warmUpTime {
			return
		}
		throttler.Go(func() error {
			processes := emulate.FindNodeProcesses(int(launcherPID.Load()), "/"+options.NodeID+"/")
			if len(processes) == 0 {
				return fmt.Errorf("node %q is not running", options.NodeID)
			}
			return throttleProcess(processes[0].PID, options.CPUShare, options.Duration)
		})
	}
	report, err := emulate.Run(ctx, emulation)
	if errors.Is(err, emulate.ErrBrokenPromise) {
		err = nil
	}
	var result Result
	for _, sample := range report.Timeline {
		result.DeliveredGbps = append(result.DeliveredGbps, sample.DeliveredGbps)
	}
	end := (warmUpTime + calibrationTime + options.Duration).Seconds()
	middle := end - options.Duration.Seconds()/2
	result.KeptShare = computeIntactShare(report.Violations, report.AdmittedCount, func(checker.Violation) bool { return true })
	result.OnTimeShare = computeIntactShare(report.Violations, report.AdmittedCount, func(v checker.Violation) bool {
		isTiming := v.Kind == checker.Starved || v.Kind == checker.LongGap
		return !isTiming || (v.AtSeconds < end && v.AtSeconds+v.DurationSeconds > middle)
	})
	return result, errors.Join(err, throttler.Wait())
}

// computeIntactShare returns the share of streamCount streams that have no violation which isCounted accepts.
func computeIntactShare(violations []checker.Violation, streamCount int, isCounted func(checker.Violation) bool) float64 {
	brokenStreams := map[string]bool{}
	for _, violation := range violations {
		if violation.Stream != "" && isCounted(violation) {
			brokenStreams[violation.Stream] = true
		}
	}
	return 1 - float64(len(brokenStreams))/float64(max(streamCount, 1))
}
