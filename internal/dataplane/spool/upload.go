package spool

import (
	"context"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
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
		response, err := s.options.Upload(ctx, batch)
		if cancel(); err == nil {
			s.confirmRecords(batch)
		}
		// An upload that has failed may have been stored, and its response may have told of a loss.
		if err != nil || response.HasLostRecords {
			s.requeueOpenRecords()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Spool) confirmRecords(records []nodeapi.HistoryRecord) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, record := range records {
		if s.pending[record.RecordID].Revision == record.Revision {
			delete(s.pending, record.RecordID)
			delete(s.unsaved, record.RecordID)
		}
		if delete(s.confirmedOpen, record.RecordID); record.IsOpen {
			s.confirmedOpen[record.RecordID] = record
		}
		if record.Kind == nodeapi.RecordRun && record.EndAt > s.confirmedRun.EndAt {
			s.confirmedRun = record
		}
	}
}

func (s *Spool) requeueOpenRecords() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, record := range s.confirmedOpen {
		if _, isPending := s.pending[id]; !isPending {
			s.pending[id] = record
		}
	}
	s.RequestUpload()
}
