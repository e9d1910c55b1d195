package history

import (
	"cmp"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/palomar-broadcast/treecast/internal/control/archive"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// unstoredDiffs holds the changes of one stream that follow its newest stored version, oldest first.
type unstoredDiffs struct {
	diffs []*state.AppliedDiff
	// storedAt is the At of that version, or zero if it is older than all of diffs.
	storedAt int64
}

// FindStoredDiffs returns the set of those diffs that no future leader needs, because this replica has their versions.
func FindStoredDiffs(store LocalStore, diffs []*state.AppliedDiff) (map[*state.AppliedDiff]bool, error) {
	streams, err := findUnstoredDiffs(store.ScanLocally, store.GetHorizon(), diffs)
	if err != nil {
		return nil, err
	}
	isStored := make(map[*state.AppliedDiff]bool, len(diffs))
	for _, diff := range diffs {
		isStored[diff] = true
	}
	for _, stream := range streams {
		for _, diff := range stream.diffs {
			delete(isStored, diff)
		}
	}
	return isStored, nil
}

// findUnstoredDiffs returns the diffs after horizon whose versions scan lacks, by the key prefix of their stream's versions.
func findUnstoredDiffs(scan func([]archive.Range) ([][]archive.Entry, error), horizon int64, diffs []*state.AppliedDiff) (map[string]unstoredDiffs, error) {
	streams := map[string]unstoredDiffs{}
	var ranges []archive.Range
	for _, diff := range diffs {
		if at := convertToNanoseconds(diff.Time); at > horizon && changesVersion(diff) {
			prefix := formatDiffPrefix(diff)
			if streams[prefix].diffs == nil {
				ranges = append(ranges, archive.Range{Prefix: prefix, Start: prefix + formatNumbers(uint64(at))})
			}
			streams[prefix] = unstoredDiffs{diffs: append(streams[prefix].diffs, diff)}
		}
	}
	if len(ranges) == 0 {
		return streams, nil
	}
	results, err := scan(ranges)
	if err != nil {
		return nil, err
	}
	for index, entries := range results {
		prefix := ranges[index].Prefix
		for _, newest := range decodeEntries[version](entries[max(0, len(entries)-1):]) {
			streams[prefix] = unstoredDiffs{selectDiffsAfter(newest, streams[prefix].diffs), newest.At}
		}
	}
	return streams, nil
}

func formatDiffPrefix(diff *state.AppliedDiff) string {
	if diff.Encoded != nil {
		return formatStreamKey(versionPrefix, diff.Encoded.ID, diff.Encoded.Number)
	}
	stream := cmp.Or(diff.Next, diff.Previous)
	return formatStreamKey(versionPrefix, stream.ID, stream.Number)
}

// EncodeDiffVersion returns what the history needs of diff, or nil if diff changes no version.
func EncodeDiffVersion(diff *state.AppliedDiff) *state.EncodedVersion {
	if diff.Encoded != nil || !changesVersion(diff) {
		return diff.Encoded
	}
	v := buildDiffVersion(diff, 0)
	return &state.EncodedVersion{ID: v.ID, Number: v.Number, Data: v.appendTo(nil)[0].Data}
}

// selectDiffsAfter returns the diffs that follow stored. A diff's Time precedes its commit,
// so the last one before stored.At may still follow it. Only their contents tell.
func selectDiffsAfter(stored version, diffs []*state.AppliedDiff) []*state.AppliedDiff {
	for index, diff := range slices.Backward(diffs) {
		if convertToNanoseconds(diff.Time) > stored.At {
			continue
		}
		isSameData := func(a, b archive.Entry) bool { return slices.Equal(a.Data, b.Data) }
		if slices.EqualFunc(buildDiffVersion(diff, stored.At).appendTo(nil), stored.appendTo(nil), isSameData) {
			return diffs[index+1:]
		}
		return diffs[index:]
	}
	return diffs
}

func hasVersion(stream *state.Stream) bool {
	return stream != nil && stream.Phase != state.PhaseDeferred
}

func changesVersion(diff *state.AppliedDiff) bool {
	if diff.Encoded != nil {
		return true
	}
	if !hasVersion(diff.Previous) || !hasVersion(diff.Next) {
		return hasVersion(diff.Previous) != hasVersion(diff.Next)
	}
	return !catalogEntry{graph: diff.PreviousGraph, stream: diff.Previous}.hasSameVersion(catalogEntry{graph: diff.NextGraph, stream: diff.Next})
}

func buildDiffVersion(diff *state.AppliedDiff, at int64) version {
	if diff.Encoded != nil {
		var v version
		_ = cbor.Unmarshal(diff.Encoded.Data, &v) // It is the result of EncodeDiffVersion, and the snapshot has a checksum.
		v.At = at
		return v
	}
	if !hasVersion(diff.Next) {
		return version{ID: diff.Previous.ID, Number: diff.Previous.Number, At: at}
	}
	v := newVersion(diff.NextGraph, diff.Next)
	v.At = at
	return v
}

// listVersions returns a version for each diff whose time is known, and its renewals until now.
func (u unstoredDiffs) listVersions(now int64) (versions []version) {
	at := u.storedAt
	for index, diff := range u.diffs {
		if !diff.HasEvent {
			continue
		}
		at = max(at+1, convertToNanoseconds(diff.Time))
		v, end := buildDiffVersion(diff, at), now
		if index+1 < len(u.diffs) {
			end = convertToNanoseconds(u.diffs[index+1].Time)
		}
		if end <= at || len(v.Hops) == 0 {
			end = at + 1
		}
		versions = append(versions, v.repeatUntil(end)...)
	}
	return versions
}

// repeatUntil returns v once for each versionLifetime from v.At until end.
func (v version) repeatUntil(end int64) (versions []version) {
	for ; v.At < end; v.At += int64(versionLifetime) {
		versions = append(versions, v)
	}
	return versions
}
