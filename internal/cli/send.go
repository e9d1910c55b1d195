package cli

import (
	"context"
	"fmt"
	"io"
	"unsafe"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
)

const (
	// defaultMessageSize is seven MPEG-TS packets, which is what decoders expect in a datagram.
	defaultMessageSize = 7 * tsPacketSize
	stdioBufferSize    = 256 << 10
)

func newSendCommand() *cobra.Command {
	var flags apiFlags
	var messageSize int
	cmd := &cobra.Command{
		Use:   "send STREAM",
		Short: "Send standard input through a stream's source gateway",
		Long: `Send standard input through the source gateway of a stream that has no input URL.

The gateway slows the sender down to the stream's rate, so nothing is dropped. The
command returns when the stream holds all of the input. Start the receivers first.
Ctrl-C takes the sender off air at once.

MPEG-TS is always cut into whole messages. Other input that pauses in the middle of a
message is sent after 100 ms.`,
		Example: "  treecast send match-1 --dir /tmp/cluster < match.ts",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if messageSize < 1 || messageSize > api.MaxMessageSize {
				return newUsageError("--message-size is %d, must be 1 to %d", messageSize, api.MaxMessageSize)
			}
			if err := restoreDefaultSignalActions(); err != nil {
				return err
			}
			return runTransfer(cmd, &flags, func(ctx context.Context, apiClient *client.Client) (*client.Sender, error) {
				return apiClient.OpenSender(ctx, arguments[0])
			}, func(sender *client.Sender) error {
				return sendUntilEnd(sender, cmd.InOrStdin(), messageSize)
			})
		},
	}
	flags.addConnectionFlags(cmd, "connecting")
	cmd.Flags().IntVar(&messageSize, "message-size", defaultMessageSize, "largest message in `bytes`, which is the datagram size at a UDP output")
	return cmd
}

// restoreDefaultSignalActions makes the kernel end the process as soon as it is sent SIGINT or SIGTERM. These signals also
// end the other commands of a pipeline, and a handler can lose the race against the resulting end of the input,
// which would finish the transmission. signal.Reset does not suffice, because it keeps the runtime's handler.
func restoreDefaultSignalActions() error {
	if unix.Getpid() == 1 { // The kernel would discard these signals for a container's first process.
		return nil
	}
	const signalSetSize = 8
	var defaultAction [4]uint64 // a struct sigaction of zeros is SIG_DFL
	for _, signal := range []unix.Signal{unix.SIGINT, unix.SIGTERM} {
		if _, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(signal), uintptr(unsafe.Pointer(&defaultAction)), 0, signalSetSize, 0, 0); errno != 0 {
			return fmt.Errorf("restore the default action of signal %d: %w", signal, errno)
		}
	}
	return nil
}

// sendUntilEnd also returns if the connection ends while a read from input blocks.
func sendUntilEnd(sender *client.Sender, input io.Reader, messageSize int) error {
	sent := make(chan error, 1)
	go func() { sent <- splitIntoMessages(input, messageSize, sender.Send) }()
	select {
	case <-sender.Done():
		return sender.Err()
	case err := <-sent:
		if err != nil {
			return err
		}
		return sender.Finish()
	}
}
