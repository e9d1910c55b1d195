// Package bundle carries the datagrams between the hosts of an emulated cluster with a fraction of their bytes.
// The sender collects them in bundles and replaces each probe's body by a reference to the table that it was
// copied from. The receiver restores the exact bytes, ahead of the emulated link.
//
//	bundle: format (1) | the sender's host clock at the send (8) | record...
//	record: that clock when the node sent the datagram, modulo 2^32 ns (4) | sequence count (2) | sequence...
//	sequence: literal size (2) | offset in the table (2) | size in the table (2) | literal
//
// A sequence stands for its literal, followed by that part of the table.
package bundle

import (
	"encoding/binary"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
)

const (
	// bundleFormat differs from the first byte of every datagram of a node.
	bundleFormat       = 0xb7
	headerSize         = 9
	recordHeaderSize   = 6
	sequenceHeaderSize = 6
	// maxExpandedSize bounds the sum of the datagrams of one bundle.
	maxExpandedSize = 1 << 20
)

// record is one datagram of a bundle.
type record struct {
	// age is the time for which the datagram waited in the bundle.
	age  time.Duration
	data []byte
}

// putHeader fills the first headerSize bytes of a bundle.
func putHeader(bundle []byte, sentAt time.Duration) {
	bundle[0] = bundleFormat
	binary.BigEndian.PutUint64(bundle[1:], uint64(sentAt))
}

// parseHeader reports false for a datagram that is not a bundle.
func parseHeader(datagram []byte) (sentAt time.Duration, isBundle bool) {
	if len(datagram) < headerSize || datagram[0] != bundleFormat {
		return 0, false
	}
	return time.Duration(binary.BigEndian.Uint64(datagram[1:])), true
}

// appendRecord appends the record of a datagram that the node sent at sentAt.
func (d *dictionary) appendRecord(buffer []byte, sentAt time.Duration, datagram []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(sentAt))
	countOffset := len(buffer)
	buffer = append(buffer, 0, 0)
	var sequenceCount uint16
	for len(datagram) > 0 {
		found := d.findMatch(datagram)
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(found.start))
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(found.tableOffset))
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(found.size))
		buffer = append(buffer, datagram[:found.start]...)
		datagram = datagram[found.start+found.size:]
		sequenceCount++
	}
	binary.BigEndian.PutUint16(buffer[countOffset:], sequenceCount)
	return buffer
}

// expandBundle appends the datagrams of a bundle to buffer, and calls visit for each. It stops at a malformed record.
func (d *dictionary) expandBundle(buffer, bundle []byte, visit func(record)) []byte {
	sentAt, _ := parseHeader(bundle)
	limit := len(buffer) + maxExpandedSize
	for rest := bundle[headerSize:]; len(rest) >= recordHeaderSize; {
		age := time.Duration(uint32(sentAt) - binary.BigEndian.Uint32(rest))
		sequenceCount := binary.BigEndian.Uint16(rest[4:])
		rest = rest[recordHeaderSize:]
		start := len(buffer)
		for range sequenceCount {
			var isValid bool
			buffer, rest, isValid = d.expandSequence(buffer, rest)
			if !isValid || len(buffer) > min(limit, start+udpbatch.MaxDatagramSize) {
				return buffer[:start]
			}
		}
		visit(record{age: age, data: buffer[start:len(buffer):len(buffer)]})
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
