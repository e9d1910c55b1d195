package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
)

// completionTimeout bounds how long a shell blocks while the cluster is unreachable.
const completionTimeout = 2 * time.Second

// idLister reads the candidates for a command's argument from the cluster.
type idLister func(context.Context, *client.Client) ([]string, error)

// completeArgument returns the shell completion of a command's only argument.
func (f *apiFlags) completeArgument(listIDs idLister) cobra.CompletionFunc {
	return func(cmd *cobra.Command, arguments []string, _ string) ([]cobra.Completion, cobra.ShellCompDirective) {
		apiClient, err := f.newClient(cmd)
		if err != nil || len(arguments) > 0 {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		defer apiClient.Close()
		ctx, cancel := context.WithTimeout(cmd.Context(), completionTimeout)
		defer cancel()
		ids, _ := listIDs(ctx, apiClient.WithStaleReads()) // an error leaves no candidates
		return ids, cobra.ShellCompDirectiveNoFileComp
	}
}

func listStreamIDs(ctx context.Context, apiClient *client.Client) ([]string, error) {
	streams, err := apiClient.ListStreams(ctx, client.StreamFilter{Summary: true})
	return collectIDs(streams, func(stream api.Stream) string { return stream.ID }), err
}

func listNodeIDs(ctx context.Context, apiClient *client.Client) ([]string, error) {
	nodes, err := apiClient.ListNodes(ctx)
	return collectIDs(nodes, func(node api.Node) string { return node.ID }), err
}

func listLinkIDs(ctx context.Context, apiClient *client.Client) ([]string, error) {
	links, err := apiClient.ListLinks(ctx)
	return collectIDs(links, func(link api.Link) string { return link.ID }), err
}

func listTokenNames(ctx context.Context, apiClient *client.Client) ([]string, error) {
	tokens, err := apiClient.ListTokens(ctx)
	return collectIDs(tokens, func(token api.Token) string { return token.Name }), err
}

func collectIDs[Item any](items []Item, getID func(Item) string) []string {
	ids := make([]string, len(items))
	for index, item := range items {
		ids[index] = getID(item)
	}
	return ids
}
