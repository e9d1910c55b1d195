package archive

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/gob"
	"fmt"
	"io"
)

// pageName is the name in the gzip header of an exported page. It holds the version of the format.
const pageName = "treecast-history-1"

// ExportPage returns the next entries after afterKey, of all replicas that answer, as one gzip member. The last page has no entry.
func (a *Archive) ExportPage(ctx context.Context, afterKey string) ([]byte, error) {
	results, err := a.Scan(ctx, []Range{{Start: afterKey + "\x00", Limit: maxBatchSize}})
	if err != nil {
		return nil, err
	}
	var page bytes.Buffer
	compressor := gzip.NewWriter(&page)
	compressor.Name = pageName
	// Beyond the limit, the union lacks the entries of a replica that has reached it.
	err = cmp.Or(gob.NewEncoder(compressor).Encode(results[0][:min(len(results[0]), maxBatchSize)]), compressor.Close())
	return page.Bytes(), err
}

// ReadPage reads one result of ExportPage, and verifies its checksum.
func ReadPage(reader *bufio.Reader) (entries []Entry, err error) {
	decompressor, err := gzip.NewReader(reader)
	if err != nil {
		return nil, fmt.Errorf("a page of the history is missing: %w", err)
	}
	if decompressor.Name != pageName {
		return nil, fmt.Errorf("the history's format is %.80q, must be %q", decompressor.Name, pageName)
	}
	decompressor.Multistream(false)
	encoded, err := io.ReadAll(decompressor)
	if err != nil {
		return nil, fmt.Errorf("a page of the history is damaged: %w", err)
	}
	err = gob.NewDecoder(bytes.NewReader(encoded)).Decode(&entries)
	return entries, err
}

// ReadPages passes each page up to the last to store, and returns the number of entries. An empty reader has none.
func ReadPages(pages io.Reader, store func([]Entry) error) (entryCount int, err error) {
	reader := bufio.NewReader(pages)
	if _, err := reader.Peek(1); err == io.EOF {
		return 0, nil
	}
	for {
		entries, err := ReadPage(reader)
		if err != nil || len(entries) == 0 {
			return entryCount, err
		}
		if err := store(entries); err != nil {
			return entryCount, err
		}
		entryCount += len(entries)
	}
}
