package spool

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/durable"
)

const (
	// The file is rewritten once it has compactionMargin more records than twice the pending ones.
	compactionMargin = 4096
	// syncDelay is how long a record may be only in the page cache. By then the managers normally have it, and it needs no sync.
	syncDelay = 2 * time.Second
	fileMode  = 0o600
)

// spoolFile is the open file, to which records are appended. A crash may truncate it at any byte.
type spoolFile struct {
	// file is nil until the first rewrite, and after an error.
	file        *os.File
	recordCount int
	// unsynced holds the records, other than runs, that were appended since unsyncedAt.
	unsynced   []nodeapi.RecordID
	unsyncedAt time.Time
}

// saveRecords loads the file, and then keeps it up to date. It saves once more after ctx has ended.
func (s *Spool) saveRecords(ctx context.Context) {
	s.loadRecords()
	var output spoolFile
	defer output.close()
	for isLast := false; !isLast; {
		select {
		case <-s.saveRequests:
		case <-ctx.Done():
			isLast = true
		}
		durable.SaveWithRetries(ctx, s.options.Logger, s.options.Path, func() error {
			err := s.saveChanges(&output)
			if err != nil {
				output.close()
			}
			return err
		})
	}
}

func (s *Spool) loadRecords() {
	data, err := os.ReadFile(s.options.Path)
	records, decodeErr := decodeRecords(data)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, record := range records {
		if record.Revision > s.pending[record.RecordID].Revision {
			s.pending[record.RecordID] = record
		}
	}
	if err = errors.Join(err, decodeErr); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.options.Logger.Warn("cannot load the whole history spool", "path", s.options.Path, "error", err)
	}
	s.RequestUpload()
}

func (s *Spool) saveChanges(output *spoolFile) error {
	s.mutex.Lock()
	needsRewrite, needsSync := output.file == nil || output.recordCount > 2*len(s.pending)+compactionMargin, false
	records := listRunsLast(s.unsaved)
	if needsRewrite {
		records = listRunsLast(s.pending)
	}
	clear(s.unsaved)
	if time.Since(output.unsyncedAt) >= syncDelay {
		needsSync = slices.ContainsFunc(output.unsynced, func(id nodeapi.RecordID) bool { return s.pending[id].Revision > 0 })
		output.unsynced = nil
	}
	s.mutex.Unlock()

	encoded, err := encodeRecords(records)
	if err != nil {
		return err
	}
	if needsRewrite {
		return output.rewrite(s.options.Path, encoded, len(records))
	}
	output.countAppended(records)
	if _, err := output.file.Write(encoded); err != nil || !needsSync {
		return err
	}
	return output.file.Sync()
}

func (f *spoolFile) countAppended(records []nodeapi.HistoryRecord) {
	if f.recordCount += len(records); len(f.unsynced) == 0 {
		f.unsyncedAt = time.Now()
	}
	for _, record := range records {
		if record.Kind != nodeapi.RecordRun {
			f.unsynced = append(f.unsynced, record.RecordID)
		}
	}
}

func (f *spoolFile) rewrite(path string, data []byte, recordCount int) (err error) {
	f.close()
	if err = durable.WriteFile(path, data, fileMode); err == nil {
		f.recordCount = recordCount
		f.file, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND, fileMode)
	}
	return err
}

func (f *spoolFile) close() {
	if f.file != nil {
		_ = f.file.Close() // Each write has reported its own error.
	}
	*f = spoolFile{}
}
