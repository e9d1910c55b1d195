package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/client"
)

func newReceiveCommand() *cobra.Command {
	var flags apiFlags
	var site string
	var shouldFollow bool
	cmd := &cobra.Command{
		Use:   "receive STREAM",
		Short: "Write a stream from a receiving gateway to standard output",
		Long: `Write a stream from a receiving gateway to standard output.

The command waits for the sender, and returns when 'treecast send' has finished or on
Ctrl-C. It reports each discontinuity on standard error and continues. After a
discontinuity, the exit status is 1, unless the output has the checksum of the finished transmission.`,
		Example: `  treecast receive match-1 --site lax-1 --dir /tmp/cluster > match.ts
  treecast receive match-1 --site lax-1 --dir /tmp/cluster --follow | ffplay -`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return runTransfer(cmd, &flags, func(ctx context.Context, apiClient *client.Client) (*client.Receiver, error) {
				return apiClient.OpenReceiver(ctx, arguments[0], site)
			}, func(receiver *client.Receiver) error {
				cmd.PrintErrf("Receiving stream %s.\n", arguments[0])
				output := bufio.NewWriterSize(cmd.OutOrStdout(), stdioBufferSize)
				return cmp.Or(copyMessages(cmd, output, receiver, shouldFollow), output.Flush())
			})
		},
	}
	flags.addConnectionFlags(cmd, "connecting")
	cmd.Flags().StringVar(&site, "site", "", "receiving `site` (default the stream's only receiver)")
	cmd.Flags().BoolVar(&shouldFollow, "follow", false, "wait for the next sender when one finishes")
	return cmd
}

func copyMessages(cmd *cobra.Command, output *bufio.Writer, receiver *client.Receiver, shouldFollow bool) error {
	var byteCount int64
	var firstDiscontinuity error
	for {
		message, err := receiver.Receive()
		switch {
		case err == nil:
			byteCount += int64(len(message))
			_, err = output.Write(message)
		case cmd.Context().Err() != nil:
			return firstDiscontinuity
		case errors.As(err, new(*client.DiscontinuityError)):
			cmd.PrintErrf("Warning: %v at byte %d.\n", err, byteCount)
			firstDiscontinuity = cmp.Or(firstDiscontinuity, fmt.Errorf("the output is incomplete: first %w at byte %d", err, byteCount))
			err = nil
		case errors.Is(err, io.EOF) && shouldFollow:
			err = nil
		case errors.Is(err, io.EOF) && firstDiscontinuity != nil && receiver.VerifyTransmission():
			cmd.PrintErrln("No message is missing: the output has the transmission's checksum.")
			return nil
		case errors.Is(err, io.EOF):
			return firstDiscontinuity
		}
		if err == nil && !receiver.IsReady() {
			err = output.Flush()
		}
		if err != nil {
			return err
		}
	}
}
