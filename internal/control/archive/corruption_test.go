package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"reflect"
	"testing"

	"go.etcd.io/bbolt"

	"github.com/palomar-broadcast/treecast/internal/must"
)

func newEntries(count int) (entries []Entry) {
	for index := range count {
		entry := newEntry(fmt.Sprintf("key-%04d", index), 1)
		entry.Data = fmt.Appendf(nil, "value-%04d", index)
		entries = append(entries, entry)
	}
	return entries
}

// editFile restarts the replica with the file that edit returns.
func (r *testReplica) editFile(t *testing.T, edit func([]byte) []byte) {
	t.Helper()
	path := r.config.Database.bolt.Path()
	requireSuccess(t, errors.Join(r.config.Database.Close(), os.WriteFile(path, edit(must.Get(os.ReadFile(path))), fileMode)))
	database, err := OpenDatabase(path, testLimits, testLogger)
	requireSuccess(t, err)
	r.config.Database = database
	t.Cleanup(func() { _ = database.Close() })
}

func replaceText(old, replacement string) func([]byte) []byte {
	return func(data []byte) []byte { return bytes.ReplaceAll(data, []byte(old), []byte(replacement)) }
}

// expectRepair requires that the replica reads entries at once, and has them itself after a repair.
func (r *testReplica) expectRepair(t *testing.T, entries []Entry) {
	t.Helper()
	if !reflect.DeepEqual(must.Get(r.Scan(t.Context(), []Range{{Prefix: "key"}}))[0], entries) {
		t.Error("a read returns other entries than were stored")
	}
	r.repair(t.Context())
	if !reflect.DeepEqual(must.Get(r.config.Database.Scan([]Range{{}}))[0], entries) {
		t.Error("the repaired file has other entries than were stored")
	}
}

func TestCorruptionIsDetectedAndRepaired(t *testing.T) {
	pageSize := os.Getpagesize()
	for name, edit := range map[string]func([]byte) []byte{
		"bit of a value":      replaceText("value-0100", "value-0101"),
		"bit of a key":        replaceText("key-0100", "oey-0100"),
		"truncated to a page": func(data []byte) []byte { return data[:pageSize] },
		"truncated to a part": func(data []byte) []byte { return data[:len(data)/4] },
		"erased page": func(data []byte) []byte {
			clear(data[bytes.Index(data, []byte("value-0100"))/pageSize*pageSize:][:pageSize])
			return data
		},
	} {
		t.Run(name, func(t *testing.T) {
			replicas, entries := startReplicas(t), newEntries(1000)
			requireSuccess(t, replicas[0].config.Database.Put(t.Context(), entries))
			replicas[1].repair(t.Context())
			replicas[1].editFile(t, edit)
			replicas[1].expectRepair(t, entries)
		})
	}
}

func TestEntriesOfABuildWithoutChecksumsGetThem(t *testing.T) {
	replicas, entries := startReplicas(t), newEntries(200)
	replica := replicas[1]
	requireSuccess(t, replica.config.Database.Put(t.Context(), entries[:100]))
	requireSuccess(t, replica.config.Database.update(func(transaction *bbolt.Tx) (err error) {
		for _, entry := range entries[100:] {
			key, number := []byte(entry.Key), must.Get(transaction.Bucket(changesBucket).NextSequence())
			err = errors.Join(err, transaction.Bucket(entriesBucket).Put(key, append(encodeNumbers(entry.Revision, uint64(entry.EndAt), number), entry.Data...)),
				transaction.Bucket(changesBucket).Put(encodeNumbers(number), append(encodeNumbers(uint64(entry.EndAt)), key...)))
		}
		return err
	}))
	replica.editFile(t, bytes.Clone)
	replica.expectRepair(t, entries)

	replicas[0].repair(t.Context())
	replica.editFile(t, replaceText("value-0150", "value-0151"))
	replica.expectRepair(t, entries)
}

// A read would follow such a pointer until the memory is exhausted, so the file must be replaced when it is opened.
func TestCyclicPagePointerIsDetectedAtTheStart(t *testing.T) {
	for _, childIndex := range []int{0, 1} {
		replicas, entries := startReplicas(t), newEntries(1000)
		requireSuccess(t, replicas[0].config.Database.Put(t.Context(), entries))
		replicas[1].repair(t.Context())
		var rootID int
		requireSuccess(t, replicas[1].config.Database.view(func(transaction *bbolt.Tx) error {
			rootID = int(transaction.Bucket(changesBucket).Root())
			return nil
		}))
		replicas[1].editFile(t, func(data []byte) []byte {
			const firstPointerOffset, elementSize = 24, 16
			binary.NativeEndian.PutUint64(data[rootID*os.Getpagesize()+firstPointerOffset+childIndex*elementSize:], uint64(rootID))
			return data
		})
		_, err := os.Stat(replicas[1].config.Database.path + ".corrupt")
		requireSuccess(t, err)
		replicas[1].expectRepair(t, entries)
	}
}
