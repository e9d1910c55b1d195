package archive

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
)

// pageName is the name in the gzip header of an exported page. It holds the version of the format.
const pageName = "treecast-history-1"

// Page is the content of one result of ExportPage. Its fields are consecutive gob values.
type Page struct {
	Entries []Entry
	// Horizon is the time before which a size limit may have deleted entries. It is 0 in a page of release 78c6add.
	Horizon int64
}

// ExportPage returns the next entries after afterKey, of all replicas that answer, as one gzip member. The last page has no entry.
func (a *Archive) ExportPage(ctx context.Context, afterKey string) ([]byte, error) {
	results, err := a.Scan(ctx, []Range{{Start: afterKey + "\x00", Limit: maxBatchSize}})
	if err != nil {
		return nil, err
	}
	var page bytes.Buffer
	compressor := gzip.NewWriter(&page)
	compressor.Name = pageName
	encoder := gob.NewEncoder(compressor)
	// Beyond the limit, the union lacks the entries of a replica that has reached it.
	err = cmp.Or(encoder.Encode(results[0][:min(len(results[0]), maxBatchSize)]), encoder.Encode(a.config.Database.getEvictionHorizon()), compressor.Close())
	return page.Bytes(), err
}

// ReadPage reads one result of ExportPage, and verifies its checksum.
func ReadPage(reader *bufio.Reader) (page Page, err error) {
	decompressor, err := gzip.NewReader(reader)
	if err != nil {
		return Page{}, fmt.Errorf("a page of the history is missing: %w", err)
	}
	if decompressor.Name != pageName {
		return Page{}, fmt.Errorf("the history's format is %.80q, must be %q", decompressor.Name, pageName)
	}
	decompressor.Multistream(false)
	encoded, err := io.ReadAll(decompressor)
	if err != nil {
		return Page{}, fmt.Errorf("a page of the history is damaged: %w", err)
	}
	decoder := gob.NewDecoder(bytes.NewReader(encoded))
	if err := decoder.Decode(&page.Entries); err != nil {
		return Page{}, err
	}
	if err := decoder.Decode(&page.Horizon); err != nil && !errors.Is(err, io.EOF) {
		return Page{}, err
	}
	return page, nil
}

// ReadPages passes each page to store, and returns the number of entries. An empty reader has none.
func ReadPages(pages io.Reader, store func(Page) error) (entryCount int, err error) {
	reader := bufio.NewReader(pages)
	if _, err := reader.Peek(1); err == io.EOF {
		return 0, nil
	}
	for {
		page, err := ReadPage(reader)
		if err != nil {
			return entryCount, err
		}
		if err := store(page); err != nil || len(page.Entries) == 0 {
			return entryCount, err
		}
		entryCount += len(page.Entries)
	}
}

// ImportPages stores the entries of pages, except expiredCount that are older than the database's age or size limit allows.
// A new database also inherits their horizon.
func (d *Database) ImportPages(ctx context.Context, pages io.Reader) (expiredCount int, err error) {
	_, err = ReadPages(pages, func(page Page) error {
		horizon := d.GetHorizon()
		for _, entry := range page.Entries {
			if entry.EndAt < horizon {
				expiredCount++
			}
		}
		return cmp.Or(d.inheritHorizon(page.Horizon), d.Put(ctx, page.Entries))
	})
	return expiredCount, err
}
