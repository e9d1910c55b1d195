package manager

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/archive"
	"github.com/palomar-broadcast/treecast/internal/control/manager/store"
	"github.com/palomar-broadcast/treecast/internal/control/replica"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/control/tablediff"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// RestorePreview tells how a state differs from the nodes' tables and from the bookings that a manager has stored.
type RestorePreview struct {
	tablediff.Preview
	// UnansweredGateways holds the gateways whose changes are unknown.
	UnansweredGateways []string `json:"unanswered_gateways,omitempty"`
	// LacksStoredState is true if the bookings that no gateway has yet could not be compared.
	LacksStoredState bool `json:"lacks_stored_state,omitempty"`
	// LoweredClusterVersion is the state's cluster version if that is below the stored one, or below this build's if LacksStoredState.
	LoweredClusterVersion *uint32 `json:"lowered_cluster_version,omitempty"`
}

// ReadStoredState returns the state in a manager's data directory, or nil if that is empty or cannot be read.
func ReadStoredState(dataDirectory string) *state.State {
	stored := store.New()
	if replica.ReadStoredState(dataDirectory, stored) != nil || !stored.Load().HasTopology() {
		return nil
	}
	return stored.Load()
}

// PreviewRestore compares restored with the nodes' tables, and with the result of ReadStoredState. It needs no manager.
func PreviewRestore(ctx context.Context, restored, stored *state.State, credentials *pki.Credentials) RestorePreview {
	preview, network := RestorePreview{LacksStoredState: stored == nil}, tablediff.Network{Stored: cmp.Or(stored, restored)}
	if version := restored.ClusterVersion(); version < network.Stored.ClusterVersion() || (stored == nil && version < nodeapi.MaxClusterVersion) {
		preview.LoweredClusterVersion = &version
	}
	gateways, relays := collectNodeAddresses(restored, network.Stored)
	var relayFetch sync.WaitGroup
	relayFetch.Go(func() {
		network.Relays = fetchFromNodes[nodeapi.Update](ctx, credentials, nodeapi.InstalledTablePath, relays)
	})
	network.Gateways = fetchFromNodes[nodeapi.Update](ctx, credentials, nodeapi.InstalledTablePath, gateways)
	for _, id := range slices.Sorted(maps.Keys(gateways)) {
		if !network.Gateways[id].Snapshot {
			preview.UnansweredGateways = append(preview.UnansweredGateways, id)
		}
	}
	relayFetch.Wait()
	preview.Preview = network.PreviewState(time.Now(), restored)
	return preview
}

// collectNodeAddresses returns the addresses of the nodes of both states, by id, except those that restored has revoked.
func collectNodeAddresses(restored, stored *state.State) (gateways, relays map[string]string) {
	gateways, relays = map[string]string{}, map[string]string{}
	for _, graph := range []*topology.Graph{restored.Graph(), stored.Graph()} {
		for node := topology.NodeIndex(0); graph != nil && int(node) < graph.NodeCount(); node++ {
			switch id := graph.NodeID(node); {
			case restored.IsRevoked(id):
			case graph.IsRelay(node):
				relays[id] = graph.Node(node).Address
			default:
				gateways[id] = graph.Node(node).Address
			}
		}
	}
	return gateways, relays
}

func fetchFromNodes[Report any](ctx context.Context, credentials *pki.Credentials, path string, addresses map[string]string) map[string]Report {
	fetcher := newReportFetcher[Report](credentials, pki.AnyNode, path, recoveryFetchTimeout)
	defer fetcher.client.CloseIdleConnections()
	return fetcher.fetchReports(ctx, slices.Collect(maps.Values(addresses)))
}

// ImportHistory merges the history pages of a backup into the database of a stopped manager. The others copy them from there.
// It omits expiredCount records, which are older than the database's age or size limit allows.
func ImportHistory(ctx context.Context, dataDirectory string, pages io.Reader, logger *slog.Logger) (expiredCount int, err error) {
	if err := os.MkdirAll(dataDirectory, 0o700); err != nil {
		return 0, err
	}
	database, err := archive.OpenDatabase(filepath.Join(dataDirectory, historyFileName), archive.Limits{Retention: api.HistoryRetention}, logger)
	if err != nil {
		return 0, err
	}
	expiredCount, err = database.ImportPages(ctx, pages)
	return expiredCount, cmp.Or(err, database.Close())
}
