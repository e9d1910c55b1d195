package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/internal/emulation/cluster"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

type faultFlags struct {
	directory string
	isJSON    bool
	fault     workload.Fault
}

func newFaultCommand() *cobra.Command {
	var flags faultFlags
	cmd := &cobra.Command{
		Use:   "fault OP [TARGET] --dir DIRECTORY",
		Short: "Apply one fault to a cluster that 'up' runs",
		Long: `Apply one fault, and print the node, link or risk group that it hit.

  kill, pause, slow, restart           TARGET is a node id, busiest-relay, leader, follower, managers or last
  stall, resume                        TARGET is one of those, or nodes: all relays and gateways
  blackhole                            TARGET is a relay, busiest-relay or last
  cut, heal                            TARGET is a link, a risk group, busiest-link or last
  cpu-loss                             takes cores from all nodes at once, and needs root or CAP_SYS_NICE

A slow node stops and runs in turn until it is resumed, and a stalled one does so at random.
A blackhole keeps its links up and forwards no stream packet. A cut drops every packet, unless
a flag selects loss, jitter, reordering, duplication, a lower capacity or an MTU.`,
		Example: `  treecast fault kill busiest-relay --dir /tmp/cluster
  treecast fault restart last --disk empty --dir /tmp/cluster
  treecast fault slow chi --stop-ms 40 --run-ms 40 --dir /tmp/cluster
  treecast fault stall nodes --stop-ms 30 --run-ms 20 --dir /tmp/cluster
  treecast fault cut duct-7 --dir /tmp/cluster
  treecast fault cut chi:nyc --loss-percent 2 --jitter-ms 5 --dir /tmp/cluster
  treecast fault cpu-loss --cpu-percent 50 --duration-ms 1000 --dir /tmp/cluster`,
		Args:      cobra.RangeArgs(1, 2),
		ValidArgs: []string{"kill", "pause", "slow", "stall", "blackhole", "resume", "restart", "cut", "heal", "cpu-loss"},
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if len(arguments) > 1 {
				flags.fault.Target = arguments[1]
			}
			return runFault(cmd, workload.Op(arguments[0]), flags)
		},
	}
	cmd.Flags().StringVar(&flags.directory, "dir", "", "`directory` of the cluster")
	cmd.Flags().StringVar((*string)(&flags.fault.Disk), "disk", "", "`data` that a restarted node finds: keep, empty or stale (default keep)")
	cmd.Flags().Float64Var(&flags.fault.StopMs, "stop-ms", 0, "`milliseconds` for which a slow node stops, or a stalled one at most")
	cmd.Flags().Float64Var(&flags.fault.RunMs, "run-ms", 0, "`milliseconds` for which a slow node runs, or a stalled one on average")
	cmd.Flags().Float64Var(&flags.fault.CPUPercent, "cpu-percent", 0, "`percentage` of the cores that a cpu-loss takes")
	cmd.Flags().Float64Var(&flags.fault.DurationMs, "duration-ms", 0, "`milliseconds` that a cpu-loss lasts")
	cmd.Flags().BoolVar(&flags.fault.OneWay, "one-way", false, "cut only the direction from a to b")
	cmd.Flags().Float64Var(&flags.fault.LossPercent, "loss-percent", 0, "`percentage` of packets to drop")
	cmd.Flags().Float64Var(&flags.fault.JitterMs, "jitter-ms", 0, "highest random extra delay in `milliseconds`")
	cmd.Flags().Float64Var(&flags.fault.ReorderPercent, "reorder-percent", 0, "`percentage` of packets that later ones overtake")
	cmd.Flags().Float64Var(&flags.fault.DuplicatePercent, "duplicate-percent", 0, "`percentage` of packets that arrive twice")
	cmd.Flags().Float64Var(&flags.fault.CapacityPercent, "capacity-percent", 0, "`percentage` of its capacity that the link delivers")
	cmd.Flags().IntVar(&flags.fault.MTU, "mtu", 0, "drop IP packets of more `bytes`")
	addJSONFlag(cmd, &flags.isJSON)
	requireFlags(cmd, "dir")
	return cmd
}

func runFault(cmd *cobra.Command, op workload.Op, flags faultFlags) error {
	if err := flags.fault.Validate(op); err != nil {
		return wrapUsageError(err)
	}
	if cmd.Flags().Changed("loss-percent") && flags.fault.Impairment == (workload.Impairment{}) {
		return newUsageError("--loss-percent is 0, must be positive; leave it out for a complete cut")
	}
	response, err := cluster.RequestFault(cmd.Context(), flags.directory, cluster.FaultRequest{Op: op, Fault: flags.fault})
	switch {
	case err != nil:
		return err
	case response.Rejection != "":
		return newUsageError("%s", response.Rejection)
	case flags.isJSON:
		return writeJSON(cmd.OutOrStdout(), map[string]string{"op": string(op), "target": response.Target})
	}
	_, err = fmt.Fprintln(cmd.OutOrStdout(), response.Target)
	return err
}
