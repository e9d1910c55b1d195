// Package bundle carries the datagrams between the hosts of an emulated cluster with a fraction of their bytes.
// The sender collects them in bundles and replaces each probe's body by a reference to the table that it was
// copied from. The receiver restores the exact bytes, ahead of the emulated link.
//
//	bundle: format (1) | zero (1) | a session index of the lane (2) | the sender's host clock at the send (8) | record...
//	record: that clock when the node sent its datagrams, modulo 2^32 ns (4) | size of each (2) | sequence count (2) | sequence...
//	sequence: literal size (2) | offset in the table (2) | size in the table (2) | literal
//
// A sequence stands for its literal, followed by that part of the table.
// The session index has the same position as in a datagram, so the kernel passes a bundle to the shard of its lane.
package bundle

import (
	"encoding/binary"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
)

const (
	// bundleFormat differs from the first byte of every datagram of a node.
	bundleFormat       = 0xb7
	clockOffset        = wire.SessionIndexOffset + 2
	headerSize         = clockOffset + 8
	recordHeaderSize   = 8
	sequenceHeaderSize = 6
	// maxExpandedSize bounds the sum of the datagrams of one bundle.
	maxExpandedSize = 1 << 20
)

// record is consecutive datagrams of one size.
type record struct {
	// age is the time for which they waited in the bundle.
	age          time.Duration
	datagramSize int
	data         []byte
}

// putHeader fills the first headerSize bytes of a bundle.
func putHeader(bundle []byte, lane uint8, sentAt time.Duration) {
	bundle[0] = bundleFormat
	binary.BigEndian.PutUint16(bundle[wire.SessionIndexOffset:], wire.BuildSessionIndex(lane, 0))
	binary.BigEndian.PutUint64(bundle[clockOffset:], uint64(sentAt))
}

// parseHeader reports false for a datagram that is not a bundle.
func parseHeader(datagram []byte) (sentAt time.Duration, isBundle bool) {
	if len(datagram) < headerSize || datagram[0] != bundleFormat {
		return 0, false
	}
	return time.Duration(binary.BigEndian.Uint64(datagram[clockOffset:])), true
}

// recordBuilder encodes one record at a time.
type recordBuilder struct {
	dictionary                                *dictionary
	encoded                                   []byte
	datagramSize, expandedSize, sequenceCount int
}

// canAppend reports whether the record can take a datagram of size bytes, and then surely has at most maxSize bytes.
func (b *recordBuilder) canAppend(size, maxSize int) bool {
	// Each sequence but the last saves more than its header.
	return size == b.datagramSize && b.expandedSize+size <= udpbatch.MaxDatagramSize &&
		len(b.encoded)+sequenceHeaderSize+size <= maxSize
}

// appendDatagram requires an empty record, or canAppend.
func (b *recordBuilder) appendDatagram(datagram []byte) {
	encoded := b.encoded
	if b.expandedSize == 0 {
		encoded = append(encoded[:0], make([]byte, recordHeaderSize)...)
	}
	b.datagramSize = len(datagram)
	b.expandedSize += len(datagram)
	for len(datagram) > 0 {
		found := b.dictionary.findMatch(datagram)
		encoded = binary.BigEndian.AppendUint16(encoded, uint16(found.start))
		encoded = binary.BigEndian.AppendUint16(encoded, uint16(found.tableOffset))
		encoded = binary.BigEndian.AppendUint16(encoded, uint16(found.size))
		encoded = append(encoded, datagram[:found.start]...)
		datagram = datagram[found.start+found.size:]
		b.sequenceCount++
	}
	b.encoded = encoded
}

// finish returns the record of datagrams that the node sent at sentAt. It is valid until reset.
func (b *recordBuilder) finish(sentAt time.Duration) []byte {
	binary.BigEndian.PutUint32(b.encoded, uint32(sentAt))
	binary.BigEndian.PutUint16(b.encoded[4:], uint16(b.datagramSize))
	binary.BigEndian.PutUint16(b.encoded[6:], uint16(b.sequenceCount))
	return b.encoded
}

func (b *recordBuilder) reset() { *b = recordBuilder{dictionary: b.dictionary, encoded: b.encoded[:0]} }

// expandBundle appends the datagrams of a bundle to buffer, and calls visit for each record.
// It stops at a malformed one.
func (d *dictionary) expandBundle(buffer, bundle []byte, visit func(record)) []byte {
	sentAt, _ := parseHeader(bundle)
	limit := len(buffer) + maxExpandedSize
	for rest := bundle[headerSize:]; len(rest) >= recordHeaderSize; {
		age := time.Duration(uint32(sentAt) - binary.BigEndian.Uint32(rest))
		datagramSize := int(binary.BigEndian.Uint16(rest[4:]))
		sequenceCount := binary.BigEndian.Uint16(rest[6:])
		if datagramSize == 0 {
			break
		}
		rest = rest[recordHeaderSize:]
		start := len(buffer)
		for range sequenceCount {
			var isValid bool
			buffer, rest, isValid = d.expandSequence(buffer, rest)
			if !isValid || len(buffer) > min(limit, start+udpbatch.MaxDatagramSize) {
				return buffer[:start]
			}
		}
		visit(record{age: age, datagramSize: datagramSize, data: buffer[start:len(buffer):len(buffer)]})
	}
	return buffer
}

func (d *dictionary) expandSequence(buffer, encoded []byte) (expanded, rest []byte, isValid bool) {
	if len(encoded) < sequenceHeaderSize {
		return buffer, nil, false
	}
	literalEnd := sequenceHeaderSize + int(binary.BigEndian.Uint16(encoded))
	tableOffset := int(binary.BigEndian.Uint16(encoded[2:]))
	tableEnd := tableOffset + int(binary.BigEndian.Uint16(encoded[4:]))
	if literalEnd > len(encoded) || tableEnd > len(d.table) {
		return buffer, nil, false
	}
	buffer = append(buffer, encoded[sequenceHeaderSize:literalEnd]...)
	return append(buffer, d.table[tableOffset:tableEnd]...), encoded[literalEnd:], true
}
