package main

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/internal/benchmark/control"
)

// controlGCPercent saves CPU time in the simulated nodes, which share the host with the managers.
const controlGCPercent = 200

func newControlCommand() *cobra.Command {
	var options control.Options
	cmd := &cobra.Command{
		Use: "control", Short: "Measure three managers at the growth target, with simulated relays and gateways", Args: cobra.NoArgs,
		Example: "  treecast-bench control --seed 7 --treecast ./treecast\n" +
			"  treecast-bench control --relays 40 --sites 160 --streams 400 --phases relay-death",
		RunE: func(cmd *cobra.Command, _ []string) error {
			if options.Seed == 0 {
				options.Seed = uint64(rand.Uint32())
				cmd.PrintErrln("seed", options.Seed)
			}
			debug.SetGCPercent(controlGCPercent)
			output := json.NewEncoder(cmd.OutOrStdout())
			options.OnPhase = func(result control.PhaseResult) error { return output.Encode(result) }
			summary, err := control.Run(cmd.Context(), options)
			if summary == (control.Summary{}) {
				return err
			}
			return errors.Join(err, output.Encode(summary))
		},
	}
	addBinaryFlag(cmd, &options.Binary)
	flags := cmd.Flags()
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the topology and the streams (default a fresh one)")
	flags.IntVar(&options.RelayCount, "relays", 300, "number of relays")
	flags.IntVar(&options.SiteCount, "sites", 1000, "number of sites")
	flags.IntVar(&options.StreamCount, "streams", 4000, "number of streams")
	flags.IntVar(&options.ManagerCoreCount, "manager-cores", 8, "number of cores that each manager may use")
	flags.IntVar(&options.ClientCount, "clients", 500, "concurrent requests in the phases that measure a rate")
	flags.Float64Var(&options.RequestRate, "request-rate", 100, "creates a second in the phases that measure latency")
	flags.DurationVar(&options.Duration, "duration", 15*time.Second, "least length of the idle phase and of those that measure latency")
	flags.DurationVar(&options.Timeout, "timeout", 2*time.Minute, "time after which a phase starts no request and stops waiting")
	flags.StringSliceVar(&options.Phases, "phases", control.ListPhases(), "phases to run; create runs unless --state-dir has its result")
	flags.StringVar(&options.StateDirectory, "state-dir", "", "`directory` that keeps the cluster after the creates, from which later runs start")
	flags.StringVar(&options.OutputDirectory, "output-dir", "", "`directory` for the managers' logs and CPU profiles")
	return cmd
}
