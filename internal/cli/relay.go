package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/internal/daemon"
	"github.com/palomar-broadcast/treecast/internal/dataplane/node"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

func newRelayCommand() *cobra.Command {
	return newDataPlaneCommand(pki.RoleRelay, "Run a relay, which forwards, repairs and fails over")
}

func newGatewayCommand() *cobra.Command {
	return newDataPlaneCommand(pki.RoleGateway, "Run a site's gateway, with its inputs and outputs")
}

func newDataPlaneCommand(role pki.Role, summary string) *cobra.Command {
	var flags nodeFlags
	var period time.Duration
	cmd := &cobra.Command{
		Use:     string(role) + " --config FILE",
		Short:   summary,
		Example: "  treecast " + string(role) + " --config /etc/treecast/node.json",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if period < node.MinPeriod || period > node.MaxPeriod {
				return newUsageError("--loop-period is %v, must be from %v to %v", period, node.MinPeriod, node.MaxPeriod)
			}
			settings, credentials, err := flags.loadNode(role)
			if err != nil {
				return err
			}
			startCertificateReloader(cmd.Context(), credentials, settings.CertificateFile, flags.newLogger(cmd))
			return daemon.Run(cmd.Context(), daemon.Options{Config: settings, Credentials: credentials, Logger: flags.newLogger(cmd), Period: period})
		},
	}
	flags.addTo(cmd)
	cmd.Flags().DurationVar(&period, "loop-period", node.DefaultPeriod, "time between two batches; a longer one saves CPU and adds latency")
	return cmd
}
