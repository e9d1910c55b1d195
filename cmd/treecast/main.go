// Command treecast runs and operates a Treecast network: live video over
// reserved multicast trees with preplanned backups.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/palomar-broadcast/treecast/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal cancels ctx. A second one terminates the process.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Execute(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
