package manager

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/archive"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/control/tablediff"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// RestorePreview tells how a state differs from what the gateways have on air.
type RestorePreview struct {
	Changes []tablediff.Change `json:"changes"`
	// UnansweredGateways holds the gateways whose changes are unknown.
	UnansweredGateways []string `json:"unanswered_gateways,omitempty"`
}

// PreviewRestore compares restored with the tables of its gateways. It needs no manager.
func PreviewRestore(ctx context.Context, restored *state.State, credentials *pki.Credentials) RestorePreview {
	var preview RestorePreview
	var gatewayIDs, addresses []string
	for node := topology.NodeIndex(0); restored.HasTopology() && int(node) < restored.Graph().NodeCount(); node++ {
		if graph := restored.Graph(); !graph.IsRelay(node) {
			gatewayIDs, addresses = append(gatewayIDs, graph.NodeID(node)), append(addresses, graph.Node(node).Address)
		}
	}
	fetcher := newReportFetcher[[]nodeapi.Stream](credentials, pki.AnyNode, nodeapi.InstalledStreamsPath, recoveryFetchTimeout)
	defer fetcher.client.CloseIdleConnections()
	installed, replacements := fetcher.fetchReports(ctx, addresses), map[string][]nodeapi.Stream{}
	for _, id := range gatewayIDs {
		if _, hasAnswered := installed[id]; !hasAnswered {
			preview.UnansweredGateways = append(preview.UnansweredGateways, id)
		}
		replacements[id] = restored.ListBookedEntries(id)
	}
	preview.Changes = tablediff.ListChanges(time.Now(), installed, replacements)
	return preview
}

// ImportHistory merges the history pages of a backup into the database of a stopped manager. The others copy them from there.
func ImportHistory(ctx context.Context, dataDirectory string, pages io.Reader, logger *slog.Logger) error {
	if err := os.MkdirAll(dataDirectory, 0o700); err != nil {
		return err
	}
	database, err := archive.OpenDatabase(filepath.Join(dataDirectory, historyFileName), archive.Limits{Retention: api.HistoryRetention}, logger)
	if err != nil {
		return err
	}
	_, err = archive.ReadPages(pages, func(entries []archive.Entry) error { return database.Put(ctx, entries) })
	return cmp.Or(err, database.Close())
}
