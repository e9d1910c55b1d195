// Package recording turns what a node observes into the records of the delivery history.
//
// A Log belongs to the node's event loop. An Input or a Receiver sees each message of one stream, and
// changes a record only when something goes wrong. The package does no I/O and reads no clock.
package recording

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Log collects the records of one process. A nil Log discards the records of inputs and receivers.
type Log struct {
	boot, lastSequence uint64
	// changed holds the entries that the next TakeRecords returns.
	changed     []*entry
	openEntries map[*entry]struct{}
	refreshedAt monotime.Time
	run         *entry
	// stalledAt is the start of the stall that preceded run, or zero.
	stalledAt  monotime.Time
	linkFaults map[linkFaultKey]*entry
}

// entry is a record whose times are still values of monotime.Time.
type entry struct {
	nodeapi.HistoryRecord
	isChanged bool
}

// NewLog returns the log of a process that starts now. boot must be random.
func NewLog(now monotime.Time, boot uint64) *Log {
	log := &Log{boot: boot, openEntries: map[*entry]struct{}{}, refreshedAt: now, linkFaults: map[linkFaultKey]*entry{}}
	log.run = log.addEntry(nodeapi.HistoryRecord{Kind: nodeapi.RecordRun}, now)
	return log
}

func (l *Log) addEntry(record nodeapi.HistoryRecord, start monotime.Time) *entry {
	added := &entry{HistoryRecord: record}
	added.StartAt, added.EndAt = int64(start), int64(start)
	if l != nil {
		l.lastSequence++
		if added.RecordID = (nodeapi.RecordID{Boot: l.boot, Sequence: l.lastSequence}); added.IsOpen {
			l.openEntries[added] = struct{}{}
		}
	}
	l.markChanged(added)
	return added
}

func (l *Log) markChanged(changed *entry) {
	if l != nil && !changed.isChanged {
		changed.isChanged, l.changed = true, append(l.changed, changed)
	}
}

func (l *Log) closeEntry(open *entry, end monotime.Time) {
	if open.IsOpen, open.EndAt = false, int64(end); l != nil {
		delete(l.openEntries, open)
	}
	l.markChanged(open)
}

// RecordStall notes that the event loop did not run from start to end.
func (l *Log) RecordStall(start, end monotime.Time) {
	l.closeEntry(l.run, start)
	l.run, l.stalledAt = l.addEntry(nodeapi.HistoryRecord{Kind: nodeapi.RecordRun}, end), start
}

func (l *Log) hasStalledDuring(incident *entry) bool {
	return l != nil && l.stalledAt != 0 && int64(l.stalledAt) <= incident.EndAt && incident.StartAt <= l.run.StartAt
}

// HasOpenRecords reports whether the node monitors a stream or has a faulty link.
func (l *Log) HasOpenRecords() bool { return len(l.openEntries) > 0 }

// TakeRecords returns the records that have changed since the previous call, followed by the current run.
// wallTime is the wall clock's reading at now.
func (l *Log) TakeRecords(now monotime.Time, wallTime time.Time) []nodeapi.HistoryRecord {
	if now.Sub(l.refreshedAt) >= nodeapi.RecordRefreshInterval {
		l.refreshedAt = now
		for open := range l.openEntries {
			l.markChanged(open)
		}
	}
	l.run.EndAt = int64(now)
	entries := append(slices.DeleteFunc(l.changed, func(changed *entry) bool { return changed == l.run }), l.run)
	records := make([]nodeapi.HistoryRecord, len(entries))
	for index, changed := range entries {
		if changed.Revision++; changed.IsOpen {
			changed.EndAt = int64(now)
		}
		record := &records[index]
		*record, changed.isChanged = changed.HistoryRecord, false
		for _, field := range [...]*int64{&record.StartAt, &record.EndAt, &record.OnAirAt, &record.SilentSince, &record.MarkAt} {
			if *field != 0 {
				*field += wallTime.UnixNano() - int64(now)
			}
		}
	}
	l.changed = entries[:0]
	return records
}
