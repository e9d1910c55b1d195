package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/client"
)

// runTransfer opens a connection to a gateway within --timeout, and then runs transfer without a time limit.
func runTransfer[Connection any](
	cmd *cobra.Command, flags *apiFlags,
	open func(context.Context, *client.Client) (Connection, error),
	transfer func(Connection) error,
) error {
	apiClient, err := flags.newClient(cmd)
	if err != nil {
		return err
	}
	defer apiClient.Close()
	ctx, closeConnection := context.WithCancelCause(cmd.Context())
	defer closeConnection(nil)
	timeout := time.AfterFunc(flags.timeout, func() {
		closeConnection(fmt.Errorf("the stream is not active or its gateway is unreachable after --timeout %v", flags.timeout))
	})
	connection, err := open(ctx, apiClient)
	if timeout.Stop(); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return transfer(connection)
}
