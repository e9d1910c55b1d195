package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

func newManagerCommand() *cobra.Command {
	var flags nodeFlags
	var options admission.Options
	cmd := &cobra.Command{
		Use:   "manager",
		Short: "Run a manager replica",
		Long: `Run one replica of the control plane: admission, the HTTPS API and the dashboard.
With an empty data directory, the replica waits until a leader sends it the state.`,
		Example: "  treecast manager --config /etc/treecast/manager/node.json --data-dir /var/lib/treecast/manager",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			node, credentials, err := flags.loadNode(pki.RoleManager)
			if err != nil {
				return err
			}
			manager.TuneRuntime()
			startCertificateReloader(cmd.Context(), credentials, node, flags.newLogger(cmd))
			return manager.Run(cmd.Context(), manager.Config{Node: node, Credentials: credentials, Admission: options, Logger: flags.newLogger(cmd)})
		},
	}
	flags.addTo(cmd)
	// planner.Options says what this gains and why it is off. See journal/relaxed-disjointness.md.
	cmd.Flags().BoolVar(&options.Planner.RelaxDisjointness, "relax-disjointness", false,
		"as a last resort, admit plans whose detours are disjoint only from what they bypass; set it on every replica")
	cmd.Flags().BoolVar(&options.AllowProbes, "allow-probes", false, "admit the probe:// URLs of an emulated workload")
	cmd.Flags().Lookup("allow-probes").Hidden = true
	cmd.AddCommand(newManagerBootstrapCommand(), newManagerAddCommand(), newManagerRemoveCommand(), newManagerRevokeCommand(), newManagerNewEpochCommand())
	return cmd
}

func newManagerBootstrapCommand() *cobra.Command {
	var flags nodeFlags
	cmd := &cobra.Command{
		Use:   "bootstrap",
		Short: "Prepare a manager of a new cluster for its first start",
		Long: `Prepare a manager's data directory to found a new cluster. Run it once on each
manager before the first start, and never on a manager that has lost its disk.`,
		Example: "  treecast manager bootstrap --config /etc/treecast/manager/node.json --data-dir /var/lib/treecast/manager",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			node, _, err := flags.loadNode(pki.RoleManager)
			if err != nil {
				return err
			}
			if err := manager.Bootstrap(node); err != nil {
				return err
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "%s is ready for its first start.\n", node.ID)
			return nil
		},
	}
	flags.addTo(cmd)
	return cmd
}
