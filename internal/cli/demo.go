package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/internal/emulation/player"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func newDemoCommand() *cobra.Command {
	var flags emulateFlags
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Run a small network through five failures and check the promises",
		Long: `Run 'emulate' on a built-in network of 8 relays and 10 sites. While 12 streams are
admitted and delivered, the leading manager is killed, one sender sends ten times its rate,
the busiest relay is killed, the busiest link is cut, the managers lose their quorum, and
one gateway of a pair is killed. It takes about 27 s on two cores.`,
		Example: `  treecast demo
  treecast demo --report demo.html`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			const name = "demo"
			network, topologyErr := topology.Parse(name, workload.SmallTopology)
			events, workloadErr := workload.Parse(name, workload.Demo)
			if err := errors.Join(topologyErr, workloadErr); err != nil {
				return err
			}
			return runEmulation(cmd, flags, player.Scenario{Topology: topology.ConvertToPairs(network, workload.DemoPairedSite), WorkloadName: name, Events: events})
		},
	}
	flags.addTo(cmd)
	return cmd
}
