package cli

import (
	"cmp"
	"fmt"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/internal/daemon"
	"github.com/palomar-broadcast/treecast/internal/dataplane/node"
	"github.com/palomar-broadcast/treecast/internal/emulation/instrument"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

func newRelayCommand() *cobra.Command {
	return newDataPlaneCommand(pki.RoleRelay, node.DefaultRelayPeriod, "Run a relay, which forwards, repairs and fails over")
}

func newGatewayCommand() *cobra.Command {
	return newDataPlaneCommand(pki.RoleGateway, node.DefaultGatewayPeriod, "Run a site's gateway, with its inputs and outputs")
}

func newDataPlaneCommand(role pki.Role, defaultPeriod time.Duration, summary string) *cobra.Command {
	var flags nodeFlags
	var period time.Duration
	var shardCount int
	var isEmulated bool
	cmd := &cobra.Command{
		Use:     string(role) + " --config FILE",
		Short:   summary,
		Example: fmt.Sprintf("  treecast %[1]s --config /etc/treecast/%[1]s/node.json --data-dir /var/lib/treecast/%[1]s", role),
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := cmp.Or(validateLoopPeriod(period), validateShardCount(shardCount)); err != nil {
				return err
			}
			settings, credentials, err := flags.loadNode(role)
			if err != nil {
				return err
			}
			startCertificateReloader(cmd.Context(), credentials, settings, flags.newLogger(cmd))
			run := daemon.Run
			if isEmulated {
				run = instrument.Run
			}
			return run(cmd.Context(), daemon.Options{
				Config: settings, Credentials: credentials, Logger: flags.newLogger(cmd), Period: period,
				ShardCount: shardCount, CoreCount: runtime.GOMAXPROCS(0),
			})
		},
	}
	flags.addTo(cmd)
	cmd.Flags().DurationVar(&period, "loop-period", defaultPeriod, "time between two batches of a busy node; a longer one saves CPU and adds latency")
	if role == pki.RoleRelay {
		cmd.Flags().IntVar(&shardCount, "shards", 0, "number of event loops, a power of two (default from the cores and the links' capacity)")
	}
	cmd.Flags().BoolVar(&isEmulated, "emulated", false, "run under the launcher of an emulated cluster")
	cmd.Flags().Lookup("emulated").Hidden = true
	return cmd
}

func validateShardCount(shardCount int) error {
	if err := node.CheckShardCount(shardCount); err != nil {
		return newUsageError("--shards is %v", err)
	}
	return nil
}

func validateLoopPeriod(period time.Duration) error {
	if period < node.MinPeriod || period > node.MaxPeriod {
		return newUsageError("--loop-period is %v, must be from %v to %v", period, node.MinPeriod, node.MaxPeriod)
	}
	return nil
}
