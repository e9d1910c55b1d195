// Command treecast runs and operates a Treecast network: live video over
// reserved multicast trees with preplanned backups.
package main

import (
	"context"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/palomar-broadcast/treecast/internal/cli"
)

func main() {
	// By default a Go program that crashes exits with status 2, which here means invalid input, and
	// which a supervisor therefore does not restart. With this setting it ends by SIGABRT.
	debug.SetTraceback("crash")
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal cancels ctx. A second one terminates the process.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Execute(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
