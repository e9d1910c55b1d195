package bundle

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/palomar-broadcast/treecast/internal/emulation/probe"
)

const (
	// A match is found by a word of keySize bytes, at every searchStride bytes of a datagram.
	keySize      = 8
	searchStride = 32
	// The search skips up to maxSkipSize bytes, which are mostly headers. A match extends backwards into them.
	maxSkipSize = 128
	// maxPaddingSize is the longest run of zeros with which a link pads a packet.
	maxPaddingSize = 255
	indexBits      = 14
)

// dictionary finds the parts of a datagram that are also in the probes' table, or are zeros. It knows nothing of the
// layout of a datagram or a message, so it serves every message size, and packed or fragmented messages.
type dictionary struct {
	table []byte
	// offsets holds, by the hash of a word, an offset in table. A collision only postpones a match to a later word.
	offsets [1 << indexBits]uint16
}

// match is size bytes from start in a datagram that equal those from tableOffset in the table.
type match struct{ start, tableOffset, size int }

var getDictionary = sync.OnceValue(func() *dictionary {
	bodies := probe.GetBodyTable()
	d := &dictionary{table: slices.Concat(bodies, make([]byte, maxSkipSize+maxPaddingSize))}
	for offset := range len(bodies) - keySize + 1 {
		d.offsets[hashWord(readWord(d.table, offset))] = uint16(offset)
	}
	d.offsets[hashWord(0)] = uint16(len(bodies) + maxSkipSize)
	return d
})

func readWord(data []byte, offset int) uint64 { return binary.LittleEndian.Uint64(data[offset:]) }

// hashWord needs no mixing, because the table is random.
func hashWord(word uint64) uint64 { return word % (1 << indexBits) }

// findMatch returns the first match that it finds in data, or an empty one at the end of data.
func (d *dictionary) findMatch(data []byte) match {
	for start := min(maxSkipSize, len(data)/2); start+keySize <= len(data); start += searchStride {
		word := readWord(data, start)
		offset := int(d.offsets[hashWord(word)])
		if readWord(d.table, offset) != word {
			continue
		}
		earlierSize := countCommonSuffix(data[:start], d.table[:offset])
		size := earlierSize + countCommonPrefix(data[start:], d.table[offset:])
		return match{start: start - earlierSize, tableOffset: offset - earlierSize, size: size}
	}
	return match{start: len(data)}
}

func countCommonPrefix(a, b []byte) (count int) {
	const blockSize = 128 // bytes.Equal compares with vector instructions.
	limit := min(len(a), len(b))
	// Most bodies reach the tags at the end of their datagram.
	const tagsSize = 32
	if limit > tagsSize && bytes.Equal(a[:limit-tagsSize], b[:limit-tagsSize]) {
		count = limit - tagsSize
	}
	for count+blockSize <= limit && bytes.Equal(a[count:count+blockSize], b[count:count+blockSize]) {
		count += blockSize
	}
	for ; count+keySize <= limit; count += keySize {
		if difference := readWord(a, count) ^ readWord(b, count); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	return count
}

func countCommonSuffix(a, b []byte) (count int) {
	for limit := min(len(a), len(b)); count+keySize <= limit; count += keySize {
		if difference := readWord(a, len(a)-count-keySize) ^ readWord(b, len(b)-count-keySize); difference != 0 {
			return count + bits.LeadingZeros64(difference)/8
		}
	}
	return count
}
