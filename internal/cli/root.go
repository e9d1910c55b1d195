// Package cli implements the treecast commands, one file for each command.
//
// A command writes data to cmd.OutOrStdout and progress to cmd.ErrOrStderr, stops
// when cmd.Context is canceled, and returns an error that selects the exit status.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/internal/buildinfo"
)

// Execute runs the command line in arguments and returns the exit status.
func Execute(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)

	// Cobra returns untyped errors, so every error before this hook succeeds is a usage error.
	isUsageValid := false
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		if err := cmd.ValidateRequiredFlags(); err != nil {
			return err
		}
		err := errors.Join(cmd.ValidateFlagGroups(), validateNonEmptyFlags(cmd))
		isUsageValid = err == nil
		return err
	}

	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	fmt.Fprintf(stderr, "treecast: %v\n", err)
	if !isUsageValid {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", cmd.CommandPath())
		return exitUsage
	}
	return getExitStatus(err)
}

// validateNonEmptyFlags rejects an empty value, such as an unset shell variable, where that would lift a restriction.
func validateNonEmptyFlags(cmd *cobra.Command) error {
	for _, name := range []string{"if-match", "token-file", "config", "dir", "file", "site", "state", "stream", "target"} {
		if flag := cmd.Flag(name); flag != nil && flag.Changed && flag.Value.String() == "" {
			return fmt.Errorf("--%s is empty, must have a value or be omitted", name)
		}
	}
	return nil
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "treecast",
		Short: "Live video over reserved multicast trees with preplanned backups",
		Example: `  treecast demo
  treecast up --dir /tmp/cluster
  treecast status --dir /tmp/cluster`,
		Version:       buildinfo.GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	addHelpSection(root, "Emulate a network:", []*cobra.Command{
		newDemoCommand(),
		newEmulateCommand(),
		newUpCommand(),
		newFaultCommand(),
	})
	addHelpSection(root, "Plan capacity:", []*cobra.Command{
		newGenerateCommand(),
		newPlanCommand(),
	})
	addHelpSection(root, "Operate a cluster:", []*cobra.Command{
		newStreamCommand(),
		newOutputCommand(),
		newLinkCommand(),
		newNodeCommand(),
		newTopologyCommand(),
		newTokenCommand(),
		newEventsCommand(),
		newAlarmsCommand(),
		newStatusCommand(),
	})
	addHelpSection(root, "Send and receive:", []*cobra.Command{
		newSendCommand(),
		newReceiveCommand(),
	})
	addHelpSection(root, "Run a node:", []*cobra.Command{
		newRelayCommand(),
		newGatewayCommand(),
		newManagerCommand(),
	})
	addHelpSection(root, "Install and maintain:", []*cobra.Command{
		newInitCommand(),
		newRenewCommand(),
		newCACommand(),
		newDoctorCommand(),
		newThroughputWorkerCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newClusterCommand(),
		newVersionCommand(),
	})
	return root
}

// addHelpSection adds commands to root and lists them under title in its help.
func addHelpSection(root *cobra.Command, title string, commands []*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, cmd := range commands {
		cmd.GroupID = title
		root.AddCommand(cmd)
	}
}

// newParentCommand returns a command that only holds subcommands. Its example is that of the first one.
func newParentCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use:     name,
		Short:   summary,
		Example: subcommands[0].Example,
		// Cobra rejects an unknown subcommand only if the parent is runnable.
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	parent.AddCommand(subcommands...)
	return parent
}
