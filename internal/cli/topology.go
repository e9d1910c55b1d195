package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/document"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func newTopologyCommand() *cobra.Command {
	return newParentCommand("topology", "Export, compare and change the topology",
		newTopologyApplyCommand(), newTopologyExportCommand(), newTopologyDiffCommand())
}

func newTopologyExportCommand() *cobra.Command {
	var flags apiFlags
	cmd := &cobra.Command{
		Use:     "export",
		Short:   "Write the topology and its version as YAML",
		Example: "  treecast topology export > topology.yaml",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return runAPICall(cmd, &flags, writeTopologyYAML, func(ctx context.Context, apiClient *client.Client) (api.Topology, error) {
				return apiClient.GetTopology(ctx)
			})
		},
	}
	flags.addReadFlags(cmd)
	return cmd
}

func newTopologyApplyCommand() *cobra.Command {
	var flags apiFlags
	cmd := &cobra.Command{
		Use:   "apply FILE",
		Short: "Replace the topology",
		Long: `Replace the topology with FILE.

The whole change is refused if FILE has a version other than the cluster's, or if it
would put a link below its reservations. Drain a relay or a link before removing it.`,
		Example: `  treecast topology export > topology.yaml   # then edit it
  treecast topology diff topology.yaml
  treecast topology apply topology.yaml`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return applyTopologyFile(cmd, &flags, arguments[0])
		},
	}
	flags.addChangeFlags(cmd, waitUntilCommitted)
	return cmd
}

func newTopologyDiffCommand() *cobra.Command {
	flags := apiFlags{isDryRun: true}
	cmd := &cobra.Command{
		Use:     "diff FILE",
		Short:   "List what 'topology apply FILE' would add (+), remove (-) and change (~)",
		Example: "  treecast topology diff topology.yaml",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return applyTopologyFile(cmd, &flags, arguments[0])
		},
	}
	flags.addTo(cmd)
	return cmd
}

func applyTopologyFile(cmd *cobra.Command, flags *apiFlags, path string) error {
	network, err := topology.Load(path)
	if err != nil {
		return wrapUsageError(err)
	}
	return runAPICall(cmd, flags, writeTopologyDiff, func(ctx context.Context, apiClient *client.Client) (api.TopologyDiff, error) {
		return apiClient.ApplyTopology(ctx, network)
	})
}

func writeTopologyDiff(output io.Writer, diff api.TopologyDiff) error {
	sections := []struct {
		prefix string
		ids    []string
	}{
		{"+ node", diff.AddedNodes}, {"- node", diff.RemovedNodes}, {"~ node", diff.ChangedNodes},
		{"+ link", diff.AddedLinks}, {"- link", diff.RemovedLinks}, {"~ link", diff.ChangedLinks},
	}
	changeCount := 0
	for _, section := range sections {
		for _, id := range section.ids {
			fmt.Fprintln(output, section.prefix, escapeText(id))
			changeCount++
		}
	}
	_, err := fmt.Fprintf(output, "Changes: %d. Resulting version: %d.\n", changeCount, diff.Version)
	return err
}

// writeTopologyYAML writes one line for each node and link, which suits editors and diff.
func writeTopologyYAML(output io.Writer, network api.Topology) error {
	buffer := bufio.NewWriter(output)
	if network.Version != 0 {
		fmt.Fprintf(buffer, "version: %d\n", network.Version)
	}
	return errors.Join(
		writeYAMLList(buffer, "managers", network.Managers),
		writeYAMLList(buffer, "relays", network.Relays),
		writeYAMLList(buffer, "sites", network.Sites),
		writeYAMLList(buffer, "links", network.Links),
		buffer.Flush(),
	)
}

func writeYAMLList[Entry any](buffer *bufio.Writer, key string, entries []Entry) error {
	if len(entries) > 0 {
		fmt.Fprintf(buffer, "%s:\n", key)
	}
	for index, entry := range entries {
		line, err := document.EncodeYAMLLine(entry)
		if err != nil {
			return fmt.Errorf("encode %s[%d]: %w", key, index, err)
		}
		fmt.Fprintf(buffer, "  - %s", line)
	}
	return nil
}
