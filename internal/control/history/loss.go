package history

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/archive"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// lossTolerance covers the difference between two conversions of one instant to a node's wall clock.
const lossTolerance = second / 10

// LocalStore is a Store that can also read this replica alone.
type LocalStore interface {
	Store
	ScanLocally(ranges []archive.Range) ([][]archive.Entry, error)
}

// FindLostPeriods returns a nodeapi.RecordOverflow for each period whose records the managers once confirmed to nodeID and no
// longer have, as after a restore. A run among records, the node's upload, would otherwise prove that time to be free of incidents.
func FindLostPeriods(ctx context.Context, store LocalStore, nodeID string, records []nodeapi.HistoryRecord) (lost []nodeapi.HistoryRecord, err error) {
	// A stall splits a process into several runs, and the loss covers all of them.
	bootStarts := map[uint64]int64{}
	for _, run := range records {
		if run.Kind == nodeapi.RecordRun {
			bootStarts[run.Boot] = min(run.StartAt, cmp.Or(bootStarts[run.Boot], run.StartAt))
		}
	}
	for _, run := range records {
		if run.Kind != nodeapi.RecordRun || run.ConfirmedUntil == 0 {
			continue
		}
		prefix := runPrefix + nodeID + separator + formatNumbers(run.Boot)
		if local, err := store.ScanLocally([]archive.Range{{Prefix: prefix, MinEndAt: run.ConfirmedUntil - lossTolerance, Limit: 1}}); err == nil && len(local[0]) > 0 {
			continue
		}
		results, err := store.Scan(ctx, []archive.Range{{Prefix: prefix}})
		if err != nil {
			return nil, err
		}
		var storedUntil int64
		for _, stored := range decodeEntries[record](results[0]) {
			storedUntil = max(storedUntil, stored.EndAt)
		}
		if storedUntil < run.ConfirmedUntil-lossTolerance {
			// No log reaches a sequence number as high as a time in nanoseconds, and a repeated upload gives the same one.
			lost = append(lost, nodeapi.HistoryRecord{
				RecordID: nodeapi.RecordID{Boot: run.Boot, Sequence: uint64(run.ConfirmedUntil)}, Revision: 1, Kind: nodeapi.RecordOverflow,
				StartAt: cmp.Or(storedUntil, min(bootStarts[run.Boot], run.ConfirmedUntil)-lossTolerance), EndAt: run.ConfirmedUntil,
			})
		}
	}
	return lost, nil
}

func isLostPeriod(stored nodeapi.HistoryRecord) bool {
	return stored.Kind == nodeapi.RecordOverflow && stored.Sequence == uint64(stored.EndAt)
}

// FindLostSilences returns an incident for each silence at nodeID that was in progress when one of lostPeriods began.
// The store has such a silence only in its span, whose next revision omits it, and the node's own incident is lost.
func FindLostSilences(ctx context.Context, store Store, current *state.State, nodeID string, lostPeriods []nodeapi.HistoryRecord) ([]nodeapi.HistoryRecord, error) {
	var silences []nodeapi.HistoryRecord
	for _, lost := range lostPeriods {
		streams := slices.DeleteFunc(slices.Clone(current.ListStreams()), func(stream *state.Stream) bool { return stream.Phase == state.PhaseDeferred })
		ranges := make([]archive.Range, len(streams))
		for index, stream := range streams {
			prefix := formatStreamKey(streamRecordPrefix, stream.ID, stream.Number) + nodeID + separator + formatNumbers(lost.Boot)
			ranges[index] = archive.Range{Prefix: prefix, MinEndAt: lost.StartAt}
		}
		results, err := store.Scan(ctx, ranges)
		if err != nil {
			return nil, err
		}
		for index, stream := range streams {
			for _, span := range decodeEntries[record](results[index]) {
				if span.IsOpen && span.SilentSince != 0 && span.SilentSince < lost.StartAt {
					silences = append(silences, buildSilenceIncident(stream, span, lost.StartAt))
				}
			}
		}
	}
	return silences, nil
}

func buildSilenceIncident(stream *state.Stream, span record, endAt int64) nodeapi.HistoryRecord {
	silence := nodeapi.HistoryRecord{
		RecordID: nodeapi.RecordID{Boot: span.Boot, Sequence: uint64(span.SilentSince)}, Revision: 1, StreamID: stream.ID, StreamNumber: stream.Number,
		Kind: nodeapi.RecordReceiverIncident, StartAt: span.SilentSince, EndAt: endAt, // A report takes its cause from the source's records.
	}
	if span.Kind == nodeapi.RecordInputSpan {
		silence.Kind, silence.Cause = nodeapi.RecordInputIncident, api.CauseInputLost
	}
	return silence
}

// BackfillVersions returns the versions of diffs that an earlier leader has not stored, and versions for the
// past of each stream that has none in store. Time that a restore has lost is then unknown, and not absent.
func BackfillVersions(ctx context.Context, store Store, current *state.State, diffs []*state.AppliedDiff, now time.Time) (entries []archive.Entry, err error) {
	unstored, err := findUnstoredDiffs(func(ranges []archive.Range) ([][]archive.Entry, error) { return store.Scan(ctx, ranges) }, store.GetHorizon(), diffs)
	if err != nil {
		return nil, err
	}
	recoveredFrom := map[string]int64{}
	for prefix, stream := range unstored {
		for _, v := range stream.listVersions(now.UnixNano()) {
			entries, recoveredFrom[prefix] = v.appendTo(entries), cmp.Or(recoveredFrom[prefix], v.At)
		}
	}
	streams := slices.DeleteFunc(slices.Clone(current.ListStreams()), func(stream *state.Stream) bool { return stream.Spec.StartAt.After(now) })
	ranges := make([]archive.Range, len(streams))
	for index, stream := range streams {
		ranges[index] = archive.Range{Prefix: formatStreamKey(versionPrefix, stream.ID, stream.Number), Limit: 1}
	}
	results, err := store.Scan(ctx, ranges)
	if err != nil {
		return nil, err
	}
	// A stream whose creation has left the event log is older than the log's first event.
	createdAt, oldestAt := map[string]time.Time{}, time.Time{}
	for event := range current.IterateEvents() {
		if oldestAt = cmp.Or(oldestAt, event.Time); event.Kind == api.EventStreamCreated {
			createdAt[event.Subject] = event.Time
		}
	}
	for index, stream := range streams {
		if len(results[index]) > 0 {
			continue
		}
		past := newVersion(current.Graph(), stream)
		past.PreemptedBy, past.SuspendedSites = "", nil // The state does not tell when these began.
		past.At = max(convertToNanoseconds(cmp.Or(createdAt[stream.ID], oldestAt, now)), past.StartAt, store.GetHorizon())
		for _, v := range past.repeatUntil(cmp.Or(recoveredFrom[ranges[index].Prefix], now.UnixNano())) {
			entries = v.appendTo(entries)
		}
	}
	return entries, nil
}
