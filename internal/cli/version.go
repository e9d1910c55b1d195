package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/internal/buildinfo"
)

func newVersionCommand() *cobra.Command {
	var isJSON bool
	cmd := &cobra.Command{
		Use:     "version",
		Short:   "Print the version of this binary",
		Example: "  treecast version --json",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			version, platform := buildinfo.GetVersion(), runtime.GOOS+"/"+runtime.GOARCH
			if isJSON {
				return writeJSON(cmd.OutOrStdout(), map[string]string{
					"version": version, "go_version": runtime.Version(), "platform": platform,
				})
			}
			_, err := fmt.Fprintln(cmd.OutOrStdout(), "treecast", version, runtime.Version(), platform)
			return err
		},
	}
	addJSONFlag(cmd, &isJSON)
	return cmd
}
