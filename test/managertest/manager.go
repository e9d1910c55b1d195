package managertest

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/control/manager"
)

// StartManagerWithClock runs the manager of a node.json in this process, with readHostClock in place of
// the host's clock, until the test ends or stop is called.
func StartManagerWithClock(test testing.TB, nodeFile string, readHostClock func() time.Time) (stop func()) {
	ctx, cancel := context.WithCancel(test.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := runManager(ctx, test, nodeFile, readHostClock); ctx.Err() == nil {
			test.Errorf("the manager of %s stopped by itself: %v", nodeFile, err)
		}
	})
	test.Cleanup(running.Wait)
	return func() {
		cancel()
		running.Wait()
	}
}

func runManager(ctx context.Context, test testing.TB, nodeFile string, readHostClock func() time.Time) error {
	node, err := config.LoadNode(nodeFile)
	if err != nil {
		return err
	}
	credentials, err := node.LoadCredentials()
	if err != nil {
		return err
	}
	logFile, err := os.Create(filepath.Join(filepath.Dir(nodeFile), "manager.log"))
	if err != nil {
		return err
	}
	defer logFile.Close()
	err = manager.Run(ctx, manager.Config{Node: node, Credentials: credentials, Logger: slog.New(slog.NewTextHandler(logFile, nil)), ReadHostClock: readHostClock})
	if log, _ := os.ReadFile(logFile.Name()); test.Failed() {
		test.Logf("log of %s:\n%s", node.ID, log)
	}
	return err
}
