package archive

import (
	"bufio"
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestExportHasTheEntriesOfAllReplicasAndDetectsTruncation(t *testing.T) {
	const entryCount = maxBatchSize + 100
	replicas, entries := startReplicas(t), make([]Entry, entryCount)
	for index := range entries {
		entries[index] = newEntry(fmt.Sprintf("%06d", index), 1)
	}
	for index, part := range [][]Entry{entries[:entryCount-1], entries[entryCount-1:]} {
		if err := replicas[index].config.Database.Put(t.Context(), part); err != nil {
			t.Fatal(err)
		}
	}
	var pages [][]byte
	for page := []Entry{{}}; len(page) > 0; {
		pages = append(pages, must.Get(replicas[0].ExportPage(t.Context(), page[len(page)-1].Key)))
		page = must.Get(ReadPage(bufio.NewReader(bytes.NewReader(pages[len(pages)-1])))).Entries
	}
	countEntries := func(pages [][]byte) (int, error) {
		return ReadPages(bytes.NewReader(bytes.Join(pages, nil)), func(Page) error { return nil })
	}
	if actual, err := countEntries(pages); actual != entryCount || err != nil {
		t.Errorf("the pages have %d entries and the error %v, expected %d", actual, err, entryCount)
	}
	if _, err := countEntries(pages[:1]); err == nil {
		t.Error("an export that ends after its first page was accepted")
	}
}

func TestImportIntoAnEmptyDatabaseKeepsTheHorizon(t *testing.T) {
	source, destination := startReplicas(t)[0], startReplicas(t)[0]
	horizon := time.Now().Add(-time.Minute).UnixNano()
	source.config.Database.sizeHorizon.Store(horizon)
	must.Get(destination.config.Database.ImportPages(t.Context(), bytes.NewReader(must.Get(source.ExportPage(t.Context(), "")))))
	if actual := destination.GetHorizon(); actual != horizon {
		t.Errorf("the horizon after the import is %d, expected %d", actual, horizon)
	}
}
