package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

func newRenewCommand() *cobra.Command {
	const day = 24 * time.Hour
	var directory string
	var dayCount uint16
	var isJSON bool
	cmd := &cobra.Command{
		Use:   "renew --dir DIRECTORY [ID...]",
		Short: "Renew node certificates",
		Long: `Renew the certificates of the named nodes, or of all nodes, in a directory that init wrote.

The keys do not change. Copy each new node.crt to its host and send SIGHUP to the node,
which then uses it without a restart.`,
		Example: "  treecast renew --dir cluster --days 90",
		RunE: func(cmd *cobra.Command, ids []string) error {
			summaries, err := config.RenewCertificates(directory, ids, time.Duration(dayCount)*day)
			if err != nil {
				return wrapUsageError(err)
			}
			return writeBundleSummaries(cmd, summaries, isJSON)
		},
	}
	cmd.Flags().StringVar(&directory, "dir", "", "`directory` that holds ca.key")
	cmd.Flags().Uint16Var(&dayCount, "days", uint16(pki.DefaultValidity/day), "`number` of days for which the new certificates are valid")
	addJSONFlag(cmd, &isJSON)
	requireFlags(cmd, "dir")
	return cmd
}
