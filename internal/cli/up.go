package cli

import (
	"errors"
	"log/slog"
	"time"

	"github.com/lmittmann/tint"
	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/cluster"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func newUpCommand() *cobra.Command {
	var topologyFile string
	var options cluster.Options
	cmd := &cobra.Command{
		Use:   "up --dir DIRECTORY",
		Short: "Run an emulated cluster until it is interrupted",
		Long: `Run every manager, relay and gateway of a topology as a process on this machine,
joined by emulated links on loopback addresses, until SIGINT or SIGTERM.

DIRECTORY/cluster.json exists while the cluster accepts streams. Each node has its pid,
log and data in DIRECTORY/nodes/ID. Run again on DIRECTORY, the cluster resumes with its streams.`,
		Example: `  treecast up --dir /tmp/cluster
  treecast up --topology network.yaml --dir /tmp/network`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if options.Topology, err = loadUpTopology(topologyFile, options.Directory); err != nil {
				return wrapUsageError(err)
			}
			options.Logger = newProgressLogger(cmd)
			return runUp(cmd, options)
		},
	}
	cmd.Flags().StringVar(&topologyFile, "topology", "", "YAML or JSON topology `file` (default 8 relays and 10 sites)")
	cmd.Flags().StringVar(&options.Directory, "dir", "", "`directory` for the cluster's files")
	addLauncherFlags(cmd, &options)
	requireFlags(cmd, "dir")
	return cmd
}

func loadUpTopology(topologyFile, directory string) (api.Topology, error) {
	if directory == "" {
		return api.Topology{}, errors.New("--dir is empty, must name a directory")
	}
	if topologyFile == "" {
		return topology.Parse("embedded topology", workload.SmallTopology)
	}
	network, err := topology.Load(topologyFile)
	if err != nil {
		return network, err
	}
	return network, cluster.CheckSavedTopology(directory, network)
}

func runUp(cmd *cobra.Command, options cluster.Options) error {
	running, err := cluster.Start(cmd.Context(), options)
	if err != nil {
		return err
	}
	defer running.Stop()
	defer options.Logger.Info("stopping nodes")
	return running.ServeClients(cmd.Context())
}

// addLauncherFlags adds the flags of every command that starts an emulated cluster.
func addLauncherFlags(cmd *cobra.Command, options *cluster.Options) {
	cmd.Flags().DurationVar(&options.LoopPeriod, "loop-period", 0, "time between two batches of a busy relay or gateway (default as on a real node)")
	cmd.Flags().IntVar(&options.ShardCount, "shards", 0, "number of each relay's event loops (default from its share of the host's cores)")
	// gateway.Options says what this gains and why it is off. See journal/gateway-framing.md.
	cmd.Flags().BoolVar(&options.DisablePolicer, "disable-policer", false, "let senders exceed their rate, to test that relays isolate streams by themselves")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if err := validateShardCount(options.ShardCount); err != nil || options.LoopPeriod == 0 {
			return err
		}
		return validateLoopPeriod(options.LoopPeriod)
	}
}

// newProgressLogger returns a logger that writes short lines for a person to the standard error of cmd.
func newProgressLogger(cmd *cobra.Command) *slog.Logger {
	return slog.New(tint.NewTextHandler(cmd.ErrOrStderr(), &tint.Options{TimeFormat: time.TimeOnly, NoColor: true}))
}
