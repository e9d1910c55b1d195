package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/hashicorp/raft"
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// computeChecksum covers what bbolt does not: it checksums only its meta pages.
func computeChecksum(entry *raft.Log) uint32 {
	header := binary.BigEndian.AppendUint64([]byte{byte(entry.Type)}, entry.Term)
	header = binary.BigEndian.AppendUint64(header, entry.Index)
	header = append(header, entry.Extensions...)
	return crc32.Update(crc32.Checksum(header, checksumTable), checksumTable, entry.Data)
}

func (s *storage) FirstIndex() (uint64, error) { return s.database.FirstIndex() }

func (s *storage) LastIndex() (uint64, error) { return s.database.LastIndex() }

// IsMonotonic makes Raft delete the whole log when it installs a snapshot.
// Otherwise it keeps obsolete entries before a gap, and may later replicate them.
func (s *storage) IsMonotonic() bool { return true }

func (s *storage) StoreLog(entry *raft.Log) error { return s.StoreLogs([]*raft.Log{entry}) }

// StoreLogs writes and syncs entries, each with its checksum appended to Extensions.
func (s *storage) StoreLogs(entries []*raft.Log) error {
	records := make([]*raft.Log, len(entries))
	for index, entry := range entries {
		record := *entry
		record.Extensions = binary.BigEndian.AppendUint32(slices.Clone(entry.Extensions), computeChecksum(entry))
		records[index] = &record
	}
	if err := s.runOperation("append to the log", func() error { return s.database.StoreLogs(records) }); err != nil {
		return err
	}
	last := entries[len(entries)-1]
	s.setPosition(&s.lastEntry, last.Term, last.Index)
	return nil
}

// GetLog returns raft.ErrLogNotFound unwrapped, because Raft compares it with ==.
func (s *storage) GetLog(index uint64, entry *raft.Log) error {
	isMissing := false
	err := s.runOperation("read the log", func() error {
		err := s.readEntry(index, entry)
		if isMissing = errors.Is(err, raft.ErrLogNotFound); isMissing {
			return nil
		}
		return err
	})
	if isMissing {
		return raft.ErrLogNotFound
	}
	return err
}

func (s *storage) readEntry(index uint64, entry *raft.Log) error {
	if err := s.database.GetLog(index, entry); err != nil {
		return fmt.Errorf("log entry %d is corrupt: %w", index&counterMask, err)
	}
	if length := len(entry.Extensions) - crc32.Size; length >= 0 {
		checksum := binary.BigEndian.Uint32(entry.Extensions[length:])
		entry.Extensions = entry.Extensions[:length]
		if entry.Index == index && checksum == computeChecksum(entry) {
			return nil
		}
	}
	return fmt.Errorf("log entry %d is corrupt: checksum mismatch", index&counterMask)
}

func (s *storage) DeleteRange(firstIndex, lastIndex uint64) error {
	return s.runOperation("delete log entries", func() error { return s.database.DeleteRange(firstIndex, lastIndex) })
}

// verifyLog checks that the log continues the snapshot and that every entry is intact.
func (s *storage) verifyLog() error {
	firstIndex, firstErr := s.FirstIndex()
	lastIndex, lastErr := s.LastIndex()
	if err := errors.Join(firstErr, lastErr); err != nil || lastIndex == 0 {
		return err
	}
	snapshotIndex := s.getSnapshotIndex()
	if lastIndex < snapshotIndex {
		// The process ended between installing a snapshot and deleting the log.
		return s.database.DeleteRange(firstIndex, lastIndex)
	}
	for index := min(firstIndex, snapshotIndex+1); index <= lastIndex; index++ {
		var entry raft.Log
		if err := s.readEntry(index, &entry); err != nil {
			return err
		}
		s.setPosition(&s.lastEntry, entry.Term, entry.Index)
	}
	return nil
}
