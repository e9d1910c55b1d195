package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/internal/emulation/cluster"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/player"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const defaultOutsideStreamCount = 3

// emulateFlags holds the flags of emulate and demo.
type emulateFlags struct {
	cluster            cluster.Options
	hosts              hostFlags
	rateScale          float64
	outsideStreamCount uint16
	reportFile         string
	isJSON             bool
}

func (f *emulateFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().Float64Var(&f.rateScale, "rate-scale", 1, "`factor` for all rates and capacities")
	cmd.Flags().StringVar(&f.reportFile, "report", "", "also write the report, with charts, to an HTML `file`")
	cmd.Flags().StringVar(&f.cluster.Directory, "dir", "", "keep the nodes' logs and data in this new `directory`")
	cmd.Flags().Uint16Var(&f.outsideStreamCount, "outside-streams", defaultOutsideStreamCount, "`number` of streams that use UDP sockets outside the gateways")
	addLauncherFlags(cmd, &f.cluster)
	addJSONFlag(cmd, &f.isJSON)
}

func newEmulateCommand() *cobra.Command {
	var flags emulateFlags
	var topologyFile, workloadFile string
	cmd := &cobra.Command{
		Use:   "emulate --topology FILE --workload FILE",
		Short: "Play a workload on an emulated cluster and check the promises",
		Long: `Start every node as a process, play the workload in real time, run for 3 s more,
drain, check the promises P1 to P5, and stop everything. The exit status is 1 if a promise was broken
or a fault could not be applied. The report tells which promises the workload did not exercise.

To span several hosts, run the same command on each, with its own --host-index. Host 0 writes the report.`,
		Example: `  treecast emulate --topology mesh.yaml --workload peak.jsonl --rate-scale 0.2 --report run.html
  treecast emulate --topology mesh.yaml --workload peak.jsonl \
      --hosts 192.0.2.1:7300,192.0.2.2:7300 --host-index 1 --secret-file hosts.secret`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if flags.cluster.IsCompressed && len(flags.hosts.addresses) < 2 {
				return newUsageError("--compress-hosts needs --hosts with at least two entries")
			}
			scenario, err := loadScenario(topologyFile, workloadFile)
			if err != nil {
				return wrapUsageError(err)
			}
			return runEmulation(cmd, flags, scenario)
		},
	}
	cmd.Flags().StringVar(&topologyFile, "topology", "", "YAML or JSON topology `file`")
	cmd.Flags().StringVar(&workloadFile, "workload", "", "JSON Lines workload `file`")
	flags.addTo(cmd)
	flags.hosts.addTo(cmd)
	cmd.Flags().BoolVar(&flags.cluster.IsCompressed, "compress-hosts", false,
		"send the probes' payloads unencrypted, and between the hosts in compressed bundles")
	requireFlags(cmd, "topology", "workload")
	return cmd
}

func loadScenario(topologyFile, workloadFile string) (scenario player.Scenario, err error) {
	scenario.WorkloadName = workloadFile
	if scenario.Topology, err = topology.Load(topologyFile); err != nil {
		return scenario, err
	}
	if scenario.Events, err = workload.Load(workloadFile); err != nil {
		return scenario, err
	}
	return scenario, workload.CheckReferences(workloadFile, scenario.Events, scenario.Topology)
}

func runEmulation(cmd *cobra.Command, flags emulateFlags, scenario player.Scenario) error {
	scenario, err := scenario.ApplyRateScale(flags.rateScale)
	if err = cmp.Or(err, flags.validatePaths()); err != nil {
		return wrapUsageError(err)
	}
	flags.cluster.Topology, flags.cluster.Logger = scenario.Topology, newProgressLogger(cmd)
	if flags.cluster.Directory != "" {
		return runHost(cmd, flags, scenario)
	}
	if flags.cluster.Directory, err = cluster.CreateTemporaryDirectory(len(topology.ListNodes(scenario.Topology))); err != nil {
		return err
	}
	err = runHost(cmd, flags, scenario)
	if err != nil && cmd.Context().Err() == nil && getExitStatus(err) == exitFailure && cluster.HasCluster(flags.cluster.Directory) {
		return fmt.Errorf("%w; the nodes' logs are kept in %s", err, flags.cluster.Directory)
	}
	return errors.Join(err, os.RemoveAll(flags.cluster.Directory))
}

func runHost(cmd *cobra.Command, flags emulateFlags, scenario player.Scenario) error {
	if flags.hosts.index > 0 {
		return flags.hosts.serveFirstHost(cmd.Context(), flags.cluster)
	}
	if err := flags.hosts.connectOtherHosts(cmd.Context(), &flags.cluster); err != nil {
		return err
	}
	recorded, err := recordHistory(cmd.Context(), flags, scenario)
	if err != nil {
		return err
	}
	return writeRunReports(cmd.OutOrStdout(), flags, recorded)
}

// validatePaths finds before the run what would otherwise fail after it.
func (f *emulateFlags) validatePaths() error {
	if f.cluster.Directory != "" && cluster.HasCluster(f.cluster.Directory) {
		return fmt.Errorf("--dir is %s, which already holds a cluster", f.cluster.Directory)
	}
	if _, err := os.Stat(filepath.Dir(f.reportFile)); err != nil {
		return fmt.Errorf("--report is %s: %w", f.reportFile, err)
	}
	return nil
}

func recordHistory(ctx context.Context, flags emulateFlags, scenario player.Scenario) (*history.History, error) {
	flags.cluster.AllowProbes = true
	flags.cluster.MemoryGrowthBytes = scenario.EstimateMemoryGrowth()
	if len(flags.cluster.RemoteHosts) > 0 {
		load, err := scenario.EstimateLoad()
		if err != nil {
			return nil, err
		}
		flags.cluster.Load = load
	}
	running, err := cluster.Start(ctx, flags.cluster)
	if err != nil {
		return nil, err
	}
	defer running.Stop()
	recorded, err := player.PlayWorkload(ctx, running, player.Options{
		Scenario: scenario, OutsideStreamCount: int(flags.outsideStreamCount), Logger: flags.cluster.Logger,
	})
	if err != nil {
		return nil, err
	}
	recorded.RateScale, recorded.IsPolicerDisabled = flags.rateScale, flags.cluster.DisablePolicer
	recorded.IsCompressed = flags.cluster.IsCompressed
	return recorded, nil
}
