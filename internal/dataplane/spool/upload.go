package spool

import (
	"context"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

const (
	maxUploadRecordCount = 4096
	minUploadInterval    = 200 * time.Millisecond
	uploadRetryDelay     = time.Second
	uploadTimeout        = 10 * time.Second
)

func (s *Spool) uploadRecords(ctx context.Context) {
	for {
		select {
		case <-s.uploadRequests:
		case <-ctx.Done():
			return
		}
		delay := minUploadInterval
		if err := s.uploadPending(ctx); err != nil {
			s.options.Logger.Debug("history upload failed", "error", err)
			delay = uploadRetryDelay
			s.RequestUpload()
		}
		_ = ctxtime.Sleep(ctx, delay) // The loop checks ctx.
	}
}

// uploadPending uploads the records that are pending now, and releases each one that has not changed since.
func (s *Spool) uploadPending(ctx context.Context) error {
	s.mutex.Lock()
	records := listRunsLast(s.pending)
	s.mutex.Unlock()
	for batch := range slices.Chunk(records, maxUploadRecordCount) {
		ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
		err := s.options.Upload(ctx, batch)
		if cancel(); err != nil {
			return err
		}
		s.mutex.Lock()
		for _, record := range batch {
			if s.pending[record.RecordID].Revision == record.Revision {
				delete(s.pending, record.RecordID)
				delete(s.unsaved, record.RecordID)
			}
		}
		s.mutex.Unlock()
	}
	return nil
}
