package archive

import (
	"encoding/binary"
	"errors"

	"go.etcd.io/bbolt"

	"github.com/palomar-broadcast/treecast/internal/durable"
)

// A stored value consists of its Revision, its EndAt, its change number and its Data. The low bits of the change
// number are a checksum of the key and the rest of the value. Change numbers only have to rise, so a build
// without checksums uses the same file after a rollback.
const (
	numberSize   = 8
	headerSize   = 3 * numberSize
	checksumSize = 3
	checksumMask = 1<<(8*checksumSize) - 1
)

func computeChecksum(key, value []byte) uint64 {
	return uint64(durable.ComputeChecksum(key, value[:headerSize-checksumSize], value[headerSize:])) & checksumMask
}

func getChangeNumber(value []byte) uint64 { return decodeNumber(value, 2) }

// storeEntry stores entry with the next change number. previous is the value that it replaces, or nil.
func storeEntry(transaction *bbolt.Tx, entry Entry, previous []byte) (err error) {
	key, changes := []byte(entry.Key), transaction.Bucket(changesBucket)
	changes.FillPercent = 1 // Its keys only rise.
	number := (changes.Sequence() | checksumMask) + 1
	value := append(encodeNumbers(entry.Revision, uint64(entry.EndAt), number), entry.Data...)
	number |= computeChecksum(key, value)
	binary.BigEndian.PutUint64(value[2*numberSize:], number)
	if previous != nil {
		err = changes.Delete(encodeNumbers(getChangeNumber(previous)))
	}
	return errors.Join(err, changes.SetSequence(number), transaction.Bucket(metadataBucket).SetSequence(number),
		transaction.Bucket(entriesBucket).Put(key, value), changes.Put(encodeNumbers(number), append(encodeNumbers(uint64(entry.EndAt)), key...)))
}

// verifyValue returns the stored value of key, or nil if it is corrupt. The next repair then deletes it.
func (d *Database) verifyValue(key, value []byte) []byte {
	if value == nil || d.isIntact(key, value) {
		return value
	}
	d.corruptKeys.Store(string(key), nil)
	return nil
}

func (d *Database) isIntact(key, value []byte) bool {
	return len(value) >= headerSize &&
		(getChangeNumber(value) <= d.lastUncheckedNumber || getChangeNumber(value)&checksumMask == computeChecksum(key, value))
}

// decodeEntry returns an entry that shares its Data with value.
func decodeEntry(key string, value []byte) Entry {
	return Entry{Key: key, Revision: decodeNumber(value, 0), EndAt: int64(decodeNumber(value, 1)), Data: value[headerSize:]}
}

func encodeNumbers(numbers ...uint64) (encoded []byte) {
	for _, number := range numbers {
		encoded = binary.BigEndian.AppendUint64(encoded, number)
	}
	return encoded
}

// decodeNumber returns zero for a missing value.
func decodeNumber(encoded []byte, index int) uint64 {
	if encoded == nil {
		return 0
	}
	return binary.BigEndian.Uint64(encoded[index*numberSize:])
}
