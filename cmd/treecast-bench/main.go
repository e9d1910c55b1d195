// Command treecast-bench repeats the measurements of docs/operating/performance.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/internal/benchmark/comparison"
	"github.com/palomar-broadcast/treecast/internal/benchmark/failover"
	"github.com/palomar-broadcast/treecast/internal/benchmark/overload"
	"github.com/palomar-broadcast/treecast/internal/benchmark/peak"
	"github.com/palomar-broadcast/treecast/internal/benchmark/relayload"
	"github.com/palomar-broadcast/treecast/internal/benchmark/soak"
	"github.com/palomar-broadcast/treecast/internal/dataplane/node"
)

const workerCommandName = "worker"

func main() {
	root := &cobra.Command{Use: "treecast-bench", Short: "Measure Treecast", SilenceUsage: true}
	root.AddCommand(newFailoverCommand(), newPeersCommand(), newRelayCommand(), newLatencyCommand(), newIdleCommand(), newOverloadCommand(), newSoakCommand(), &cobra.Command{
		Use: workerCommandName, Hidden: true,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return relayload.RunWorker(cmd.Context(), os.Stdin, os.Stdout)
		},
	})
	root.AddCommand(newControlCommand())
	root.AddCommand(
		newPeakCommand("full-rate", "Kill the busiest relay under the first 100 streams of Palomar's peak", peak.Load{StreamCount: 100, RateScale: 1, HasFeeds: true}),
		newPeakCommand("peak", "Kill the busiest relay under Palomar's peak, at a fifth of its rates", peak.Load{StreamCount: 400, RateScale: 0.2, HasFeeds: true}),
		newPeakCommand("peak-mixed", "Run peak with four message sizes and frame-sized bursts", peak.Load{StreamCount: 400, RateScale: 0.2, HasFeeds: true, IsMixed: true}),
		newPeakCommand("peak-without-feeds", "Run peak without standby feeds", peak.Load{StreamCount: 400, RateScale: 0.2}),
		newPeakCommand("silent", "Measure the CPU time of the peak's streams without data", peak.Load{StreamCount: 400, RateScale: 0.2, HasFeeds: true, IsSilent: true}),
		newPeakCommand("cpu-loss", "Run peak, and take half of the cores for 1 s before the kill", peak.Load{StreamCount: 400, RateScale: 0.2, HasFeeds: true, CPULossPercent: 50}),
	)
	root.AddCommand(newGatewayCommand(), newCeilingCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

// benchmarkFunc runs one benchmark and returns its result as a JSON document.
type benchmarkFunc func(ctx context.Context, seed uint64, duration time.Duration) (any, error)

func newBenchmarkCommand(name, summary string, duration time.Duration, run benchmarkFunc) *cobra.Command {
	var seed uint64
	cmd := &cobra.Command{
		Use: name, Short: summary, Example: "  treecast-bench " + name + " --seed 7", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if duration < time.Second {
				return fmt.Errorf("--duration is %v, must be at least 1s", duration)
			}
			if seed == 0 {
				seed = uint64(rand.Uint32())
				cmd.PrintErrln("seed", seed)
			}
			result, err := run(cmd.Context(), seed, duration)
			return errors.Join(err, json.NewEncoder(cmd.OutOrStdout()).Encode(result))
		},
	}
	cmd.Flags().Uint64Var(&seed, "seed", 0, "seed of the traffic (default a fresh one)")
	cmd.Flags().DurationVar(&duration, "duration", duration, "length of the measurement")
	return cmd
}

func newPeakCommand(name, summary string, load peak.Load) *cobra.Command {
	options, hasTimeline := peak.Options{Load: load}, false
	cmd := &cobra.Command{
		Use: name, Short: summary, Example: "  treecast-bench " + name + " --treecast ./treecast", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			result, err := peak.Run(cmd.Context(), options)
			if err != nil {
				return err
			}
			if !hasTimeline {
				result.Timeline = nil
			}
			return json.NewEncoder(cmd.OutOrStdout()).Encode(result)
		},
	}
	addBinaryFlag(cmd, &options.Binary)
	cmd.Flags().IntVar(&options.StreamCount, "streams", load.StreamCount, "number of streams")
	cmd.Flags().Float64Var(&options.RateScale, "rate-scale", load.RateScale, "factor for all rates and capacities")
	cmd.Flags().DurationVar(&options.Duration, "duration", 10*time.Second, "time from the end of the 15 s warm-up to the fault")
	cmd.Flags().StringVar(&options.Fault, "fault", peak.DefaultFault, "kill or pause of the busiest relay, or one-way-cut of the busiest link")
	cmd.Flags().StringSliceVar(&options.KillTargets, "kill", nil, "kill these `targets` at once in place of --fault: relays, or managers")
	cmd.MarkFlagsMutuallyExclusive("fault", "kill")
	cmd.Flags().Uint64Var(&options.NetworkSeed, "network-seed", 0, "generate a network and a peak of Palomar's size from this seed")
	cmd.Flags().Float64Var(&options.CPULossPercent, "cpu-loss-percent", load.CPULossPercent, "percentage of the cores to take at the end of the warm-up")
	cmd.Flags().DurationVar(&options.CPULossDuration, "cpu-loss-duration", time.Second, "how long to take them")
	cmd.Flags().StringVar(&options.ReportPath, "report", "", "also write the whole report to `path`.json and path.html")
	cmd.Flags().BoolVar(&hasTimeline, "timeline", false, "also print the figures of each second")
	return cmd
}

func newFailoverCommand() *cobra.Command {
	var options failover.Options
	cmd := newBenchmarkCommand("failover", "Measure the gaps on Palomar's topology, with --duration between faults", 8*time.Second,
		func(ctx context.Context, seed uint64, duration time.Duration) (any, error) {
			options.Seed, options.FaultInterval = seed, duration
			return failover.Run(ctx, options)
		})
	addBinaryFlag(cmd, &options.Binary)
	cmd.Flags().IntVar(&options.StreamCount, "streams", 400, "number of streams")
	cmd.Flags().Float64Var(&options.RateScale, "rate-scale", 0.2, "factor for all rates and capacities")
	cmd.Flags().BoolVar(&options.IsSilent, "silent-faults", false, "pause the busiest relay instead of killing it, and cut the busiest link one way")
	return cmd
}

func newPeersCommand() *cobra.Command {
	var options comparison.Options
	cmd := newBenchmarkCommand("peers", "Compare throughput for each core with srt-live-transmit and librist", 10*time.Second,
		func(ctx context.Context, seed uint64, duration time.Duration) (any, error) {
			options.Seed, options.Duration = seed, duration
			return comparison.Run(ctx, options)
		})
	addBinaryFlag(cmd, &options.Binary)
	cmd.Flags().Float64Var(&options.MeanRateMbps, "rate-mbps", 8, "mean rate of Treecast's 120 streams")
	return cmd
}

func newOverloadCommand() *cobra.Command {
	var options overload.Options
	cmd := newBenchmarkCommand("overload", "Count the streams that a node keeps while it lacks CPU time", 6*time.Second,
		func(ctx context.Context, seed uint64, duration time.Duration) (any, error) {
			options.Seed, options.Duration = seed, duration
			return overload.Run(ctx, options)
		})
	addBinaryFlag(cmd, &options.Binary)
	cmd.Flags().StringVar(&options.NodeID, "node", "receiver", "`id` of the node that lacks CPU time: source, relay-1, relay-2 or receiver")
	cmd.Flags().Float64Var(&options.CPUShare, "cpu-share", 0.67, "share of its usual CPU time that the node gets")
	return cmd
}

func newSoakCommand() *cobra.Command {
	var options soak.Options
	cmd := newBenchmarkCommand("soak", "Follow relay memory through churn and faults", 30*time.Minute,
		func(ctx context.Context, seed uint64, duration time.Duration) (any, error) {
			options.Seed, options.Duration = seed, duration
			return soak.Run(ctx, options)
		})
	addBinaryFlag(cmd, &options.Binary)
	cmd.Flags().IntVar(&options.LiveStreamCount, "streams", 12, "mean number of live streams")
	cmd.Flags().Float64Var(&options.RateScale, "rate-scale", 1, "factor for the streams' rates")
	return cmd
}

func newRelayCommand() *cobra.Command {
	var streamCount uint16
	var sinkCount uint8
	var outputGbps float64
	var sizes []int
	var isRandom bool
	cmd := newScenarioCommand("relay", "Measure CPU and memory of one busy relay", func(seed uint64) (relayload.Scenario, error) {
		scenario := relayload.NewBusyScenario(seed, int(streamCount), int(sinkCount), outputGbps*1e9)
		return scenario, scenario.SetMessageSizes(sizes, isRandom)
	})
	cmd.Flags().Uint16Var(&streamCount, "streams", 370, "number of streams")
	cmd.Flags().Uint8Var(&sinkCount, "sinks", 0, "number of receiving gateways, and twice that of the sources (default 12, or one for each 2 Gbit/s)")
	cmd.Flags().Float64Var(&outputGbps, "output-gbps", 8, "payload rate that leaves the relay")
	cmd.Flags().IntSliceVar(&sizes, "message-bytes", relayload.GetCommonSizes(), "message sizes, which the streams get in turn")
	cmd.Flags().BoolVar(&isRandom, "random-sizes", false, "give each message a random size, from 188 bytes to that of its stream")
	return cmd
}

func newLatencyCommand() *cobra.Command {
	return newScenarioCommand("latency", "Measure the latency that a relay adds on a saturated link", func(seed uint64) (relayload.Scenario, error) {
		return relayload.NewSaturatedScenario(seed), nil
	})
}

func newIdleCommand() *cobra.Command {
	var linkCount uint8
	cmd := newScenarioCommand("idle", "Measure the CPU time of a relay without streams", func(uint64) (relayload.Scenario, error) {
		return relayload.NewIdleScenario(int(linkCount)), nil
	})
	cmd.Flags().Uint8Var(&linkCount, "links", 11, "number of links; the default is the mean of Palomar's relays")
	return cmd
}

func newScenarioCommand(name, summary string, newScenario func(seed uint64) (relayload.Scenario, error)) *cobra.Command {
	options := relayload.Options{WorkerCommand: []string{"/proc/self/exe", workerCommandName}}
	cmd := newBenchmarkCommand(name, summary, 10*time.Second, func(ctx context.Context, seed uint64, duration time.Duration) (any, error) {
		options.Duration = duration
		scenario, err := newScenario(seed)
		if err != nil {
			return nil, err
		}
		return relayload.Run(ctx, scenario, options)
	})
	cmd.Flags().DurationVar(&options.Period, "loop-period", node.DefaultRelayPeriod, "loop period of the relay")
	cmd.Flags().IntVar(&options.ShardCount, "shards", 0, "number of the relay's shards (default as on a real relay)")
	return cmd
}

func addBinaryFlag(cmd *cobra.Command, path *string) {
	cmd.Flags().StringVar(path, "treecast", "treecast", "`path` of the treecast program")
}
