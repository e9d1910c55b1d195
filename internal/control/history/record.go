// Package history stores the nodes' records, the streams' versions and the events in the archive, and builds reports from them.
//
// A receiving gateway records each interruption as its outputs saw it. A report joins those records
// with the source's, which tell whether the encoder was at fault, and with those of the links on the
// receiver's path. Time between two runs of a gateway is an outage, and other time without a record is unknown.
package history

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/archive"
)

// The prefixes of the archive's keys. Each comment gives the remaining parts.
const (
	runPrefix          = "n" // node, record id
	linkPrefix         = "l" // peer, reporting node, record id
	streamRecordPrefix = "r" // stream id, stream number, gateway, record id
	versionPrefix      = "s" // stream id, stream number, time
	eventPrefix        = "e" // time, sequence number
	subjectPrefix      = "t" // subject, time, sequence number
	linkListPrefix     = "g" // time
	quorumKey          = "q" // none

	// separator ends each id in a key.
	separator = "\x00"
)

const (
	// maxTextSize bounds each string that a node can store.
	maxTextSize = 512
	// openRecordAge is how far the EndAt of a record that is still open may lie in the past.
	openRecordAge = int64(2 * nodeapi.RecordRefreshInterval)
)

// Store is the part of archive.Archive that reports need.
type Store interface {
	Scan(ctx context.Context, ranges []archive.Range) ([][]archive.Entry, error)
	GetHorizon() int64
}

// record is a node's record as the archive holds it.
type record struct {
	Node string `cbor:"0,keyasint"`
	nodeapi.HistoryRecord
	// ReceivedAt is the managers' time of the upload. It is set for an open record and for a result of FindLostPeriods.
	// It is encoded last, so of two uploads of one revision the archive keeps the later.
	ReceivedAt int64 `cbor:"99,keyasint,omitempty"`
}

// EncodeRecords returns the archive's entries for an upload of nodeID. It omits an
// invalid record, because a refusal would keep the node from uploading the others.
func EncodeRecords(now time.Time, nodeID string, records []nodeapi.HistoryRecord) []archive.Entry {
	entries := make([]archive.Entry, 0, len(records))
	for _, uploaded := range records {
		if ids := uploaded.StreamID + uploaded.Link; len(ids) > maxTextSize || strings.Contains(ids, separator) {
			continue
		}
		var key string
		switch uploaded.Kind {
		case nodeapi.RecordRun, nodeapi.RecordOverflow:
			key = runPrefix
		case nodeapi.RecordLinkDown, nodeapi.RecordLinkDegraded:
			peer, _ := nodeapi.SplitLinkKey(uploaded.Link)
			key = linkPrefix + peer + separator
		default:
			key = formatStreamKey(streamRecordPrefix, uploaded.StreamID, uploaded.StreamNumber)
		}
		key += nodeID + separator + formatNumbers(uploaded.Boot) + string(binary.AppendUvarint(nil, uploaded.Sequence))
		entry := archive.Entry{Key: key, Revision: uploaded.Revision, EndAt: min(uploaded.EndAt, now.UnixNano()+openRecordAge)}
		if uploaded.IsOpen { // It must not be evicted before its next revision.
			entry.EndAt += openRecordAge
		}
		uploaded.StreamID, uploaded.StreamNumber, uploaded.ConfirmedUntil = "", 0, 0
		uploaded.Detail = strings.ToValidUTF8(uploaded.Detail[:min(len(uploaded.Detail), maxTextSize)], "")
		stored := record{Node: nodeID, HistoryRecord: uploaded}
		if uploaded.IsOpen || isLostPeriod(uploaded) {
			stored.ReceivedAt = now.UnixNano()
		}
		entries = appendEntry(entries, entry, stored)
	}
	return entries
}

func appendEntry(entries []archive.Entry, entry archive.Entry, value any) []archive.Entry {
	entry.Data, _ = cbor.Marshal(value) // It fails only for a type that this package does not store.
	return append(entries, entry)
}

// decodeEntries omits an entry that does not decode, so that one corrupt value does not hide the others.
func decodeEntries[Value any](entries []archive.Entry) []Value {
	values, count := make([]Value, len(entries)), 0
	for _, entry := range entries {
		if cbor.Unmarshal(entry.Data, &values[count]) == nil {
			count++
		} else {
			clear(values[count : count+1])
		}
	}
	return values[:count]
}

// decodeRecords returns the records of entries by node, each list in order of StartAt.
func decodeRecords(entries []archive.Entry) map[string][]*record {
	records, decoded := map[string][]*record{}, decodeEntries[record](entries)
	for index := range decoded {
		records[decoded[index].Node] = append(records[decoded[index].Node], &decoded[index])
	}
	for _, list := range records {
		slices.SortFunc(list, func(a, b *record) int { return cmp.Compare(a.StartAt, b.StartAt) })
	}
	return records
}

func formatStreamKey(prefix, id string, number uint32) string {
	return prefix + id + separator + string(binary.BigEndian.AppendUint32(nil, number))
}

// formatNumbers returns a part of a key that sorts like numbers.
func formatNumbers(numbers ...uint64) string {
	encoded, _ := binary.Append(nil, binary.BigEndian, numbers) // It fails only for a type without a fixed size.
	return string(encoded)
}

// convertToNanoseconds saturates, because a request may name any year.
func convertToNanoseconds(t time.Time) int64 { return max(0, int64(t.Sub(time.Unix(0, 0)))) }

func convertToTime(nanoseconds int64) time.Time {
	return time.Unix(0, nanoseconds).UTC().Truncate(time.Millisecond)
}
