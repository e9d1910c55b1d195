package manager

import (
	"encoding/hex"
	"fmt"
	"time"

	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/replica"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// Bootstrap prepares the data directory of a founding manager, with the topology
// and the admin token of its bootstrap file. Run never does this by itself: a
// manager whose disk was erased must rejoin its cluster and not found another.
func Bootstrap(node *config.Node) error {
	if node.BootstrapFile == "" {
		return fmt.Errorf("%s has no bootstrap_file, so it can only join an existing cluster", node.ID)
	}
	initial, err := config.LoadBootstrap(node.BootstrapFile)
	if err != nil {
		return err
	}
	entry, err := encodeFirstEntry(initial)
	if err != nil {
		return fmt.Errorf("%s: %w", node.BootstrapFile, err)
	}
	return replica.InitializeStorage(node.DataDirectory, node.ID, &replica.Bootstrap{Members: initial.Topology.Managers, Command: entry})
}

func encodeFirstEntry(initial *config.Bootstrap) ([]byte, error) {
	tokenHash, err := hex.DecodeString(initial.AdminTokenSHA256)
	if err != nil {
		return nil, fmt.Errorf("admin_token_sha256: %w", err)
	}
	request := admission.Bootstrap{Topology: initial.Topology, AdminTokenHash: tokenHash}
	decision, err := admission.Decide(admission.Input{State: state.New(), Now: time.Now()}, request)
	if err != nil {
		return nil, err
	}
	return state.EncodeCommands([]*state.Command{decision.Command})
}
