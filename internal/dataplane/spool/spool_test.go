package spool

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/testwait"
)

// testManager stores uploads unless it is down.
type testManager struct {
	isDown  bool
	records sync.Map
}

func (m *testManager) upload(_ context.Context, records []nodeapi.HistoryRecord) (response nodeapi.HistoryResponse, err error) {
	if m.isDown {
		return response, errors.New("no manager answers")
	}
	for _, record := range records {
		m.records.Store(record, nil)
	}
	return response, nil
}

func (m *testManager) waitForRecord(t *testing.T, record nodeapi.HistoryRecord) {
	t.Helper()
	testwait.PollUntil(t, 10*time.Second, time.Millisecond, fmt.Sprintf("the manager has %+v", record), func() bool {
		_, isStored := m.records.Load(record)
		return isStored
	})
}

func startSpool(t *testing.T, path string, manager *testManager) (s *Spool, stop func()) {
	s = New(Options{Path: path, Upload: manager.upload, Logger: slog.New(slog.DiscardHandler)})
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { s.Run(ctx) })
	t.Cleanup(running.Wait)
	return s, func() { cancel(); running.Wait() }
}

func newIncident(sequence, revision uint64) nodeapi.HistoryRecord {
	id := nodeapi.RecordID{Boot: 7, Sequence: sequence}
	return nodeapi.HistoryRecord{RecordID: id, Revision: revision, Kind: nodeapi.RecordReceiverIncident, StartAt: int64(sequence), EndAt: int64(sequence + 1)}
}

func TestRecordsOutlastARestartAndATornWrite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "spool")
	s, stop := startSpool(t, path, &testManager{isDown: true})
	s.Add([]nodeapi.HistoryRecord{newIncident(1, 1), newIncident(2, 1)})
	s.Add([]nodeapi.HistoryRecord{newIncident(1, 2)})
	stop()
	data := must.Get(os.ReadFile(path))
	if err := os.WriteFile(path, append(data, data[:5]...), fileMode); err != nil {
		t.Fatal(err)
	}
	manager := &testManager{}
	s, _ = startSpool(t, path, manager)
	manager.waitForRecord(t, newIncident(1, 2))
	manager.waitForRecord(t, newIncident(2, 1))
	testwait.PollUntil(t, 10*time.Second, time.Millisecond, "the spool is empty", func() bool { return s.CountRecords() == 0 })
}

func TestFlippedBitAltersNoRecord(t *testing.T) {
	records := []nodeapi.HistoryRecord{newIncident(1, 1), newIncident(2, 1), newIncident(3, 1)}
	data := must.Get(encodeRecords(records))
	for bit := range 8 * len(data) {
		corrupt := slices.Clone(data)
		corrupt[bit/8] ^= 1 << (bit % 8)
		if decoded, _ := decodeRecords(corrupt); !slices.Equal(decoded, records[:len(decoded)]) {
			t.Errorf("with bit %d flipped, the records are %+v", bit, decoded)
		}
	}
}

func TestRecordsWithoutChecksumsAreCompatible(t *testing.T) {
	var withoutChecksum nodeapi.HistoryRecord
	err := cbor.Unmarshal(must.Get(encodeRecords([]nodeapi.HistoryRecord{newIncident(1, 1)})), &withoutChecksum)
	if decoded := must.Get(decodeRecords(must.Get(cbor.Marshal(withoutChecksum)))); err != nil || decoded[0] != newIncident(1, 1) {
		t.Errorf("got %+v and %v after a rollback and an upgrade", decoded, err)
	}
}

func TestStalledDiskDelaysNeitherUploadsNorTheExit(t *testing.T) {
	path, manager := filepath.Join(t.TempDir(), "spool"), &testManager{}
	if err := syscall.Mkfifo(path, fileMode); err != nil { // Opening it blocks for ever.
		t.Fatal(err)
	}
	s, stop := startSpool(t, path, manager)
	s.Add([]nodeapi.HistoryRecord{newIncident(1, 1)})
	s.RequestUpload()
	manager.waitForRecord(t, newIncident(1, 1))
	stop()
}

func TestFullSpoolRecordsThePeriodThatItDrops(t *testing.T) {
	s := New(Options{Logger: slog.New(slog.DiscardHandler)})
	for sequence := range uint64(maxRecordCount + 50) {
		s.Add([]nodeapi.HistoryRecord{newIncident(sequence, 1)})
	}
	overflow := s.pending[s.overflow.RecordID]
	if s.CountRecords() != maxRecordCount+1 || overflow.StartAt != maxRecordCount || overflow.EndAt != maxRecordCount+50 {
		t.Errorf("got %d records and the overflow %+v", s.CountRecords(), overflow)
	}
}
