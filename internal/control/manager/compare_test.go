package manager_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/manager"
	"github.com/palomar-broadcast/treecast/internal/must"
)

// Raft compares only the positions of entries, so it accepts a replica whose first entry has another topology.
func TestReplicaWithAnotherStateStops(t *testing.T) {
	f := startFixture(t, 3)
	f.Stop("manager-1")
	node := f.LoadNode("manager-1")
	otherBootstrap := bytes.Replace(must.Get(os.ReadFile(node.BootstrapFile)), []byte(`"capacity_mbps": 1000`), []byte(`"capacity_mbps": 999`), 1)
	if err := errors.Join(os.RemoveAll(node.DataDirectory), os.WriteFile(node.BootstrapFile, otherBootstrap, 0o600), manager.Bootstrap(node)); err != nil {
		t.Fatal(err)
	}

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	err := manager.Run(ctx, manager.Config{Node: node, Credentials: must.Get(node.LoadCredentials()), Logger: slog.New(slog.DiscardHandler)})

	if err == nil || !strings.Contains(err.Error(), "differs from that of [manager-2 manager-3]") {
		t.Errorf("manager-1 returned %v, expected it to find that its state differs", err)
	}
	f.createActiveStream("news", newStreamSpec("east"))
}
