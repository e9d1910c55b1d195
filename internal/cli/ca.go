package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

const reloadInstruction = "Now copy each bundle to its node, and send SIGHUP to the node."

func newCACommand() *cobra.Command {
	cmd := newParentCommand("ca", "Inspect and replace the certificate authority",
		newCAStatusCommand(),
		newCAAddCommand(),
		newCheckedRotationCommand(checkedRotationStep{
			name: "switch", summary: "Give every bundle new keys and a certificate of the next authority", run: config.SwitchAuthority,
			requirement: "trusts",
			isReady: func(node api.Certificate, authorityName string) bool {
				return slices.Contains(node.TrustedAuthorities, authorityName)
			},
		}),
		newCheckedRotationCommand(checkedRotationStep{
			name: "retire", summary: "Remove the previous authority from every ca.crt", run: config.RetireAuthority,
			requirement: "has a certificate of",
			isReady:     func(node api.Certificate, authorityName string) bool { return node.Issuer == authorityName },
		}))
	cmd.Long = `Replace the certificate authority and the keys of every node, on air, with add, switch
and retire. Each step rewrites the bundles in a directory that init wrote. After each,
copy every bundle to its node and send SIGHUP to the node.`
	return cmd
}

func newCAStatusCommand() *cobra.Command {
	var flags apiFlags
	cmd := &cobra.Command{
		Use:     "status",
		Short:   "List the certificate that each node uses and the authorities that it trusts",
		Example: "  treecast ca status",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return runAPICall(cmd, &flags, writeCertificateList, func(ctx context.Context, apiClient *client.Client) (list api.CertificateList, err error) {
				if flags.shouldWait {
					if err := waitForSameAuthorities(ctx, apiClient, &flags.cluster); err != nil {
						return list, err
					}
				}
				list.Certificates, err = apiClient.ListCertificates(ctx)
				return list, err
			})
		},
	}
	flags.addReadFlags(cmd)
	cmd.Flags().BoolVar(&flags.shouldWait, "wait", false, "return only when every node trusts exactly the authorities in the ca_file of cluster.json")
	return cmd
}

func waitForSameAuthorities(ctx context.Context, apiClient *client.Client, flags *clusterFlags) error {
	cluster, err := flags.loadConfig()
	if err != nil {
		return err
	}
	authorities, err := pki.LoadCertificates(cluster.CAFile)
	if err != nil {
		return err
	}
	names := pki.ListNames(authorities)
	return apiClient.WaitForCertificates(ctx, func(node api.Certificate) bool { return slices.Equal(node.TrustedAuthorities, names) })
}

func writeCertificateList(output io.Writer, list api.CertificateList) error {
	table := newTextTable(output, "ID", "ROLE", "EXPIRES", "ISSUER", "TRUSTS")
	for _, node := range list.Certificates {
		table.addRow(node.ID, node.Role, formatOptionalTime(node.ExpiresAt), node.Issuer, strings.Join(node.TrustedAuthorities, ", "))
	}
	return table.flush()
}

// formatOptionalTime returns "" for the zero time.
func formatOptionalTime(instant time.Time) string {
	if instant.IsZero() {
		return ""
	}
	return instant.UTC().Format(time.RFC3339)
}

func newCAAddCommand() *cobra.Command {
	var directory string
	var isJSON bool
	cmd := &cobra.Command{
		Use:     "add --dir DIRECTORY",
		Short:   "Generate the next authority and add it to every ca.crt",
		Example: "  treecast ca add --dir cluster",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			summaries, err := config.AddAuthority(directory)
			if err != nil {
				return err
			}
			defer cmd.PrintErrln(reloadInstruction, "Give the new ca.crt to every user and program.")
			return writeBundleSummaries(cmd, summaries, isJSON)
		},
	}
	cmd.Flags().StringVar(&directory, "dir", "", "`directory` that holds ca.key")
	addJSONFlag(cmd, &isJSON)
	requireFlags(cmd, "dir")
	return cmd
}

// checkedRotationStep is a step of a rotation that would cut off each node that has not loaded the previous step.
type checkedRotationStep struct {
	name, summary string
	run           func(directory string, check config.ReadinessCheck) ([]config.BundleSummary, error)
	// requirement describes isReady, between "every node" and the name of an authority.
	requirement string
	isReady     func(node api.Certificate, authorityName string) bool
}

func newCheckedRotationCommand(step checkedRotationStep) *cobra.Command {
	var flags apiFlags
	var isForced bool
	cmd := &cobra.Command{
		Use:     step.name + " --dir DIRECTORY",
		Short:   step.summary,
		Long:    fmt.Sprintf("%s.\n\nThe command first waits until every node %s the new authority.", step.summary, step.requirement),
		Example: "  treecast ca " + step.name + " --dir cluster",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			summaries, err := step.run(flags.cluster.directory, func(authorityName string) error {
				if isForced {
					return nil
				}
				return step.waitForNodes(cmd, &flags, authorityName)
			})
			if err != nil {
				return err
			}
			defer cmd.PrintErrln(reloadInstruction)
			return writeBundleSummaries(cmd, summaries, flags.isJSON)
		},
	}
	flags.addTo(cmd)
	cmd.Flags().BoolVar(&isForced, "force", false, "do not wait for the nodes; one that lacks the previous step is cut off until it loads its bundle")
	cmd.Flags().Lookup("config").Hidden = true
	requireFlags(cmd, "dir")
	return cmd
}

func (s checkedRotationStep) waitForNodes(cmd *cobra.Command, flags *apiFlags, authorityName string) error {
	apiClient, err := flags.newClient(cmd)
	if err != nil {
		return err
	}
	defer apiClient.Close()
	ctx, cancel := context.WithTimeout(cmd.Context(), flags.timeout)
	defer cancel()
	if err := apiClient.WaitForCertificates(ctx, func(node api.Certificate) bool { return s.isReady(node, authorityName) }); err != nil {
		return fmt.Errorf("nothing was changed, because this step requires that every node %s %q: %w", s.requirement, authorityName, err)
	}
	return nil
}
