package archive

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"strings"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/bbolt"
)

// Range selects the entries whose keys start with Prefix. Each other field applies unless it is zero.
type Range struct {
	Prefix string
	// Start is the lowest key.
	Start              string
	MinEndAt, MaxEndAt int64
	// Limit is the most entries that one replica returns.
	Limit int
}

// Scan returns the entries of each range, in order of their keys.
func (d *Database) Scan(ranges []Range) ([][]Entry, error) {
	results := make([][]Entry, len(ranges))
	return results, d.view(func(transaction *bbolt.Tx) error {
		cursor := transaction.Bucket(entriesBucket).Cursor()
		for index, selected := range ranges {
			results[index] = d.collectEntries(cursor, selected)
		}
		return nil
	})
}

func (d *Database) collectEntries(cursor *bbolt.Cursor, r Range) (entries []Entry) {
	prefix, limit := []byte(r.Prefix), cmp.Or(r.Limit, math.MaxInt)
	for key, value := cursor.Seek([]byte(max(r.Prefix, r.Start))); key != nil && len(entries) < limit; key, value = cursor.Next() {
		if d.verifyValue(key, value) == nil {
			continue // The key may be corrupt, so it does not end the range.
		}
		if !bytes.HasPrefix(key, prefix) {
			break
		}
		if entry := decodeEntry("", value); entry.EndAt >= r.MinEndAt && entry.EndAt <= cmp.Or(r.MaxEndAt, math.MaxInt64) {
			entries = append(entries, decodeEntry(string(key), bytes.Clone(value)))
		}
	}
	return entries
}

// computeDigest lets two replicas find that they have the same entries without sending them.
func computeDigest(entries []Entry) uint64 {
	digest := xxhash.New()
	var encoded []byte
	for _, entry := range entries {
		encoded = binary.BigEndian.AppendUint64(append(encoded[:0], entry.Key...), entry.Revision)
		_, _ = digest.Write(encoded) // It cannot fail.
	}
	return digest.Sum64()
}

// mergeEntries returns the union of two results of one range.
func mergeEntries(first, second []Entry) []Entry {
	if len(second) == 0 {
		return first
	}
	merged := make([]Entry, 0, max(len(first), len(second)))
	for len(first) > 0 && len(second) > 0 {
		switch order := strings.Compare(first[0].Key, second[0].Key); {
		case order < 0:
			merged, first = append(merged, first[0]), first[1:]
		case order > 0:
			merged, second = append(merged, second[0]), second[1:]
		case second[0].supersedes(first[0]):
			first = first[1:]
		default:
			second = second[1:]
		}
	}
	return append(append(merged, first...), second...)
}
