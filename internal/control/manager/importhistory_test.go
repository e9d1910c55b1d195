package manager_test

import (
	"bytes"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/archive"
	"github.com/palomar-broadcast/treecast/internal/control/manager"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestImportCountsTheRecordsThatItOmits(t *testing.T) {
	logger, now := slog.New(slog.DiscardHandler), time.Now()
	database := must.Get(archive.OpenDatabase(filepath.Join(t.TempDir(), "history.db"), archive.Limits{Retention: 2 * api.HistoryRetention}, logger))
	t.Cleanup(func() { _ = database.Close() })
	entries := []archive.Entry{{Key: "a", EndAt: now.Add(-api.HistoryRetention - time.Hour).UnixNano()}, {Key: "b", EndAt: now.UnixNano()}}
	if err := database.Put(t.Context(), entries); err != nil {
		t.Fatal(err)
	}
	source := archive.New(archive.Config{Database: database, ListPeers: func() []archive.Peer { return nil }})
	pages := append(must.Get(source.ExportPage(t.Context(), "")), must.Get(source.ExportPage(t.Context(), "b"))...)
	if expiredCount := must.Get(manager.ImportHistory(t.Context(), t.TempDir(), bytes.NewReader(pages), logger)); expiredCount != 1 {
		t.Errorf("expiredCount is %d, expected 1", expiredCount)
	}
}
