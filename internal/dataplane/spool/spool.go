// Package spool holds a node's history records until the managers have stored them.
//
// The records wait in memory. One goroutine uploads them, and another copies them to a file
// for the next process. Neither waits for the other, so a stalled disk delays nothing.
package spool

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

const (
	// maxRecordCount bounds the spool. A gateway with 100 streams fills it after about 1,000 outages without a manager.
	maxRecordCount = 100_000
	// exitTimeout bounds how long a stalled disk delays the end of the process.
	exitTimeout = time.Second
)

// Options describes a Spool. Every field but Path is required.
type Options struct {
	// Path names the file. If it is empty, no record is saved or loaded.
	Path string
	// Upload succeeds once the managers have stored records.
	Upload func(ctx context.Context, records []nodeapi.HistoryRecord) (nodeapi.HistoryResponse, error)
	Logger *slog.Logger
}

// Spool is safe for concurrent use.
type Spool struct {
	options                      Options
	saveRequests, uploadRequests chan struct{}

	mutex sync.Mutex
	// pending holds the records that the managers lack, and unsaved those of them that the file lacks.
	pending, unsaved map[nodeapi.RecordID]nodeapi.HistoryRecord
	// confirmedOpen holds the open records that the managers have, in case they lose them. confirmedRun is the latest run that they have.
	confirmedOpen map[nodeapi.RecordID]nodeapi.HistoryRecord
	confirmedRun  nodeapi.HistoryRecord
	// overflow is set while the spool drops new records.
	overflow *nodeapi.HistoryRecord
}

// New returns an empty Spool.
func New(options Options) *Spool {
	return &Spool{
		options: options, saveRequests: make(chan struct{}, 1), uploadRequests: make(chan struct{}, 1),
		pending: map[nodeapi.RecordID]nodeapi.HistoryRecord{}, unsaved: map[nodeapi.RecordID]nodeapi.HistoryRecord{},
		confirmedOpen: map[nodeapi.RecordID]nodeapi.HistoryRecord{},
	}
}

// Run loads the records of earlier processes, and then saves and uploads records until ctx ends.
func (s *Spool) Run(ctx context.Context) {
	if s.options.Path == "" {
		s.uploadRecords(ctx)
		return
	}
	saved := make(chan struct{})
	go func() {
		defer close(saved)
		s.saveRecords(ctx)
	}()
	s.uploadRecords(ctx)
	select {
	case <-saved:
	case <-time.After(exitTimeout):
	}
}

// Add takes the result of recording.Log.TakeRecords. It does not block.
func (s *Spool) Add(records []nodeapi.HistoryRecord) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.pending) < maxRecordCount/2 {
		s.overflow = nil
	}
	for _, record := range records {
		if _, isPending := s.pending[record.RecordID]; record.Kind != nodeapi.RecordRun && !isPending && s.mustDrop(record) {
			s.overflow.EndAt = max(s.overflow.EndAt, record.EndAt)
			s.overflow.Revision++
			record = *s.overflow
		}
		if record.Kind == nodeapi.RecordRun && record.Boot == s.confirmedRun.Boot {
			record.ConfirmedUntil = s.confirmedRun.EndAt
		}
		s.pending[record.RecordID], s.unsaved[record.RecordID] = record, record
	}
	sendSignal(s.saveRequests)
}

// mustDrop reports whether record began after the spool became full. An older record is kept, because it may close an open one.
func (s *Spool) mustDrop(record nodeapi.HistoryRecord) bool {
	// The sequence number of an overflow is that of its first dropped record, with a bit that no log reaches.
	const overflowBit = 1 << 62
	if s.overflow == nil && len(s.pending) >= maxRecordCount && record.Revision == 1 {
		id := nodeapi.RecordID{Boot: record.Boot, Sequence: record.Sequence | overflowBit}
		s.overflow = &nodeapi.HistoryRecord{RecordID: id, Kind: nodeapi.RecordOverflow, StartAt: record.StartAt}
		s.options.Logger.Warn("the history spool is full, so the time until the next upload will be unknown", "record_count", len(s.pending))
	}
	return s.overflow != nil && record.Sequence >= s.overflow.Sequence&^overflowBit
}

// RequestUpload causes an upload soon. It does not block.
func (s *Spool) RequestUpload() { sendSignal(s.uploadRequests) }

// CountRecords returns the number of records that the managers have not confirmed.
func (s *Spool) CountRecords() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.pending)
}

// listRunsLast orders records so that no prefix of the result has a run without that run's incidents.
// The runs are in order of time, because the managers date a loss of records from the first one that they get.
func listRunsLast(records map[nodeapi.RecordID]nodeapi.HistoryRecord) []nodeapi.HistoryRecord {
	var others, runs []nodeapi.HistoryRecord
	for _, record := range records {
		if record.Kind == nodeapi.RecordRun {
			runs = append(runs, record)
		} else {
			others = append(others, record)
		}
	}
	slices.SortFunc(runs, func(a, b nodeapi.HistoryRecord) int { return cmp.Compare(a.StartAt, b.StartAt) })
	return append(others, runs...)
}

func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}
