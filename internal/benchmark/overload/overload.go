// Package overload measures which streams keep their promises at a receiving gateway that lacks CPU time.
package overload

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-broadcast/treecast/internal/benchmark/emulate"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

const (
	// warmUpTime lets the cluster start and admit its streams.
	warmUpTime = 8 * time.Second
	// recoveryTime is how long the streams continue after the overload, at least.
	recoveryTime = 3 * time.Second
	meanRateMbps = 8
)

// Options describes one run.
type Options struct {
	// Binary is the path of the treecast program.
	Binary string
	Seed   uint64
	// For Duration, the gateway gets CPUShare of the CPU time that it has used before.
	Duration time.Duration
	CPUShare float64
}

// Result describes a run.
type Result struct {
	// KeptShare is the share of the streams that had no violation.
	KeptShare float64 `json:"kept_share"`
	// DeliveredGbps has an element for each second, and so shows the recovery.
	DeliveredGbps []float64 `json:"delivered_gbps"`
}

// Run plays the streams of emulate.NewTwoSiteOptions, and throttles their receiver.
func Run(ctx context.Context, options Options) (Result, error) {
	var throttler errgroup.Group
	emulation := emulate.NewTwoSiteOptions(options.Binary, options.Seed, meanRateMbps, warmUpTime+calibrationTime+options.Duration+recoveryTime)
	emulation.OnStart = func(launcherPID int) {
		throttler.Go(func() error {
			if err := ctxtime.Sleep(ctx, warmUpTime); err != nil {
				return err
			}
			receivers := emulate.FindNodeProcesses(launcherPID, "/"+emulate.ReceiverID+"/")
			if len(receivers) == 0 {
				return errors.New("the receiving gateway is not running")
			}
			return throttleProcess(receivers[0].PID, options.CPUShare, options.Duration)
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
	brokenStreams := map[string]bool{}
	for _, violation := range report.Violations {
		brokenStreams[violation.Stream] = true
	}
	delete(brokenStreams, "")
	result.KeptShare = 1 - float64(len(brokenStreams))/float64(max(report.AdmittedCount, 1))
	return result, errors.Join(err, throttler.Wait())
}
