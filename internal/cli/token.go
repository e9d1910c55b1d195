package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
)

func newTokenCommand() *cobra.Command {
	return newParentCommand("token", "Create, list and revoke API tokens",
		newTokenCreateCommand(), newTokenListCommand(), newTokenRevokeCommand())
}

func newTokenCreateCommand() *cobra.Command {
	var flags apiFlags
	var role string
	var lifetime time.Duration
	var expiresAt time.Time
	var limits scopeFlags
	cmd := &cobra.Command{
		Use:   "create NAME",
		Short: "Create a token and print its secret, which cannot be read again",
		Example: `  (umask 077; treecast token create scheduler --role operator > scheduler.token)
  treecast token create boston --role operator --sites bos-1 --streams tier=national --max-mbps 40`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if cmd.Flags().Changed("expires-in") {
				expiresAt = time.Now().Add(lifetime)
			}
			return runAPICall(cmd, &flags, writeTokenSecret, func(ctx context.Context, apiClient *client.Client) (api.Token, error) {
				return apiClient.CreateToken(ctx, api.TokenSpec{Name: arguments[0], Role: api.Role(role), ExpiresAt: expiresAt, Scope: limits.buildScope(cmd)})
			})
		},
	}
	flags.addChangeFlags(cmd, waitUntilCommitted)
	cmd.Flags().StringVar(&role, "role", string(api.RoleViewer), "viewer (reads), operator (also streams and drains) or admin (everything)")
	cmd.Flags().DurationVar(&lifetime, "expires-in", 0, "lifetime of the token, such as 720h (default unlimited)")
	cmd.Flags().TimeVar(&expiresAt, "expires-at", time.Time{}, []string{time.RFC3339}, "RFC 3339 `time` at which the token expires")
	cmd.MarkFlagsMutuallyExclusive("expires-in", "expires-at")
	limits.addTo(cmd)
	return cmd
}

type scopeFlags struct {
	sites, streams []string
	maxMbps        float64
	maxPriority    int
}

func (f *scopeFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().StringSliceVar(&f.sites, "sites", nil, "limit the token to these comma-separated `sites`: ids or KEY=VALUE")
	cmd.Flags().StringSliceVar(&f.streams, "streams", nil, "limit the token to these comma-separated `streams`: ids, PREFIX* or KEY=VALUE")
	cmd.Flags().Float64Var(&f.maxMbps, "max-mbps", 0, "limit the total `rate` of the token's streams at any one time (default unlimited)")
	cmd.Flags().IntVar(&f.maxPriority, "max-priority", 0, "highest `priority` of a stream that the token may create, change or delete (default unlimited)")
}

// buildScope returns nil without a flag. It keeps an empty value, which the managers refuse, because omitting it would lift the limit.
func (f *scopeFlags) buildScope(cmd *cobra.Command) *api.TokenScope {
	var limits api.TokenScope
	if cmd.Flags().Changed("sites") {
		limits.Sites = append([]string{}, f.sites...)
	}
	if cmd.Flags().Changed("streams") {
		limits.Streams = append([]string{}, f.streams...)
	}
	if cmd.Flags().Changed("max-mbps") {
		limits.MaxMbps = &f.maxMbps
	}
	if cmd.Flags().Changed("max-priority") {
		limits.MaxPriority = &f.maxPriority
	}
	if limits.String() == "" {
		return nil
	}
	return &limits
}

func writeTokenSecret(output io.Writer, token api.Token) error {
	_, err := fmt.Fprintln(output, token.Secret)
	return err
}

func newTokenListCommand() *cobra.Command {
	var flags apiFlags
	cmd := &cobra.Command{
		Use:     "list",
		Short:   "List tokens without their secrets",
		Example: "  treecast token list",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return runAPICall(cmd, &flags, writeTokenList, func(ctx context.Context, apiClient *client.Client) (api.TokenList, error) {
				tokens, err := apiClient.ListTokens(ctx)
				return api.TokenList{Tokens: tokens}, err
			})
		},
	}
	flags.addReadFlags(cmd)
	return cmd
}

func writeTokenList(output io.Writer, list api.TokenList) error {
	table := newTextTable(output, "NAME", "ROLE", "CREATED", "EXPIRES", "SCOPE")
	for _, token := range list.Tokens {
		table.addRow(token.Name, token.Role, token.CreatedAt.UTC().Format(time.RFC3339), formatOptionalTime(token.ExpiresAt), cmp.Or(token.Scope.String(), "-"))
	}
	return table.flush()
}

func newTokenRevokeCommand() *cobra.Command {
	var flags apiFlags
	writeText := func(output io.Writer, token api.Token) error {
		_, err := fmt.Fprintf(output, "Token %s %s revoked.\n", escapeText(token.Name), flags.getResultVerb())
		return err
	}
	cmd := &cobra.Command{
		Use:               "revoke NAME",
		Short:             "Revoke a token, and close its senders, receivers and followers",
		Example:           "  treecast token revoke scheduler",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: flags.completeArgument(listTokenNames),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return runAPICall(cmd, &flags, writeText, func(ctx context.Context, apiClient *client.Client) (api.Token, error) {
				return apiClient.RevokeToken(ctx, arguments[0])
			})
		},
	}
	flags.addChangeFlags(cmd, waitUntilCommitted)
	return cmd
}
