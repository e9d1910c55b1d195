package cli

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/benchmark/relayload"
	"github.com/palomar-broadcast/treecast/internal/dataplane/node"
	"github.com/palomar-broadcast/treecast/internal/doctor"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	throughputWorkerName = "throughput-worker"
	throughputTrialTime  = 3 * time.Second
)

func newThroughputWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use: throughputWorkerName + " ID", Short: "Run one node of doctor's measurement", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return relayload.RunWorker(cmd.Context(), os.Stdin, os.Stdout)
		},
	}
}

// measureThroughput runs a relay between sources and sinks on loopback sockets, and prints each trial to the standard error.
func measureThroughput(cmd *cobra.Command) (finding doctor.Finding, throughputMbps int64) {
	ctx := cmd.Context()
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system) // It fails only for an invalid pointer.
	maxMemoryBytes := int(system.Totalram) * int(system.Unit) / 2
	options := relayload.Options{
		WorkerCommand: []string{"/proc/self/exe", throughputWorkerName}, Period: node.DefaultRelayPeriod, Duration: throughputTrialTime,
	}
	passed, failed := relayload.SearchThroughput(ctx, func(payloadBps float64) relayload.Trial {
		trial := relayload.RunTrial(ctx, payloadBps, maxMemoryBytes, options)
		cmd.PrintErrln(describeTrial(trial))
		return trial
	})
	finding = doctor.Finding{Check: "throughput", Result: doctor.Failed, Detail: "no rate was sustained: " + describeTrial(failed)}
	if ctx.Err() != nil {
		finding.Detail = "the measurement was interrupted"
	} else if passed.PayloadBps > 0 {
		// Admission counts reserved rates, which include the overhead of packets and repairs.
		throughputMbps = plan.ComputeReservedBps(int64(passed.PayloadBps)) / 1e6
		finding.Result = doctor.Passed
		finding.Detail = fmt.Sprintf("throughput_mbps: %d with --shards %d. %s. The test's sources and sinks shared the cores, and no network card was used",
			throughputMbps, passed.ShardCount, describeTrial(failed))
	}
	return finding, throughputMbps
}

func describeTrial(trial relayload.Trial) string {
	if trial.Err != nil {
		return fmt.Sprintf("%.0f Mbit/s of payload failed, because %v", trial.PayloadBps/1e6, trial.Err)
	}
	return fmt.Sprintf("%.0f Mbit/s of payload passed, with the relay's busiest loop %.0f%% busy", trial.PayloadBps/1e6, 100*trial.BusiestLoopLoad)
}
