package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
)

func newNodeCommand() *cobra.Command {
	kind := drainTargetKind{parentCommand: "node", noun: "relay", placeholder: "RELAY", exampleID: "chi", listIDs: listNodeIDs}
	return newParentCommand("node", "List, drain and revoke relays and gateways",
		newNodeListCommand(), newDrainCommand(kind), newUndrainCommand(kind), newNodeRevokeCommand())
}

func newNodeListCommand() *cobra.Command {
	var flags apiFlags
	cmd := &cobra.Command{
		Use:     "list",
		Short:   "List the health and the outgoing load of each relay and gateway",
		Example: "  treecast node list",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return runAPICall(cmd, &flags, writeNodeList, func(ctx context.Context, apiClient *client.Client) (api.NodeList, error) {
				nodes, err := apiClient.ListNodes(ctx)
				return api.NodeList{Nodes: nodes}, err
			})
		},
	}
	flags.addReadFlags(cmd)
	return cmd
}

func writeNodeList(output io.Writer, list api.NodeList) error {
	table := newTextTable(output, "ID", "ROLE", "STATE", "ADDRESS", "STREAMS", "RESERVED MBIT/S", "MEASURED MBIT/S", "VERSION", "THROUGHPUT")
	for _, node := range list.Nodes {
		state := string(node.State)
		if node.IsUnreachable {
			state = "unreachable"
		}
		if node.Drained {
			state += ", drained"
		}
		if node.Revoked {
			state += ", revoked"
		}
		throughput := "-"
		if node.ThroughputMbps != nil {
			throughput = fmt.Sprintf("%s of %v", formatMbps(node.PeakBps), *node.ThroughputMbps)
		}
		table.addRow(node.ID, node.Role, state, node.Address, node.StreamCount, formatMbps(node.ReservedBps), formatMbps(node.MeasuredBps), node.Version, throughput)
	}
	return cmp.Or(table.flush(), writeDrainsOf(output, list.Nodes, func(node api.Node) []api.DrainWindow { return node.Drains }))
}

func newNodeRevokeCommand() *cobra.Command {
	var flags apiFlags
	writeText := func(output io.Writer, node api.Node) error {
		_, err := fmt.Fprintf(output, "Node %s %s revoked.\n", node.ID, flags.getResultVerb())
		return err
	}
	cmd := &cobra.Command{
		Use:   "revoke ID",
		Short: "Reject a node's credentials permanently",
		Long: `Reject a node's credentials permanently. The managers refuse the node, and its
neighbours close their links to it. A replacement needs a new id.`,
		Example:           "  treecast node revoke chi",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: flags.completeArgument(listNodeIDs),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return runAPICall(cmd, &flags, writeText, func(ctx context.Context, apiClient *client.Client) (api.Node, error) {
				return apiClient.RevokeNode(ctx, arguments[0])
			})
		},
	}
	flags.addChangeFlags(cmd, waitUntilCommitted)
	return cmd
}
