// Package probe generates evenly paced traffic and bursts, and verifies every byte of it.
// The same senders and receivers run inside a gateway, behind its driver
// interface, and outside it, on UDP sockets.
package probe

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

// A message is a header and a body:
//
//	epoch (4) | stream key and overload flag (4) | sequence (8) | send time (8) | checksum (8) | body
//
// The checksum covers the header and the message's size. It
// also selects the body, a window into a fixed random table, so generation is
// one copy and verification is one comparison.
const (
	// MessageSize is the size of seven MPEG-TS packets.
	MessageSize = 1316
	// MinMessageSize and MaxMessageSize bound Rate.MessageBytes.
	MinMessageSize = workload.MinMessageBytes
	MaxMessageSize = workload.MaxMessageBytes

	streamOffset   = 4
	sequenceOffset = 8
	sentAtOffset   = 16
	checksumOffset = 24
	headerSize     = 32

	overloadFlag = 1
	// windowCount keeps the table within a first-level cache.
	windowCount = 8192
)

var bodyTable = func() (table [windowCount + MaxMessageSize]byte) {
	_, _ = rand.NewChaCha8([32]byte{}).Read(table[:]) // It cannot fail.
	return table
}()

// GetBodyTable returns the table of which the body of each message is a part. The caller must not modify it.
func GetBodyTable() []byte { return bodyTable[:] }

type header struct {
	stream     uint32
	position   history.Position
	sentAt     time.Duration
	isOverload bool
}

// encodeMessage fills message, which has from headerSize to MaxMessageSize bytes.
func encodeMessage(message []byte, fields header) {
	streamAndFlag := fields.stream << 1
	if fields.isOverload {
		streamAndFlag |= overloadFlag
	}
	binary.LittleEndian.PutUint32(message, fields.position.Epoch)
	binary.LittleEndian.PutUint32(message[streamOffset:], streamAndFlag)
	binary.LittleEndian.PutUint64(message[sequenceOffset:], fields.position.Sequence)
	binary.LittleEndian.PutUint64(message[sentAtOffset:], uint64(fields.sentAt))
	checksum := computeChecksum(message)
	binary.LittleEndian.PutUint64(message[checksumOffset:], checksum)
	copy(message[headerSize:], selectBody(checksum, len(message)))
}

// decodeMessage reports false unless message is exactly what encodeMessage wrote. It fills fields in place,
// because a copy of a struct that was just written field by field stalls the processor.
func decodeMessage(message []byte, fields *header) bool {
	if len(message) < headerSize || len(message) > MaxMessageSize {
		return false
	}
	streamAndFlag := binary.LittleEndian.Uint32(message[streamOffset:])
	fields.stream = streamAndFlag >> 1
	fields.isOverload = streamAndFlag&overloadFlag != 0
	fields.position.Epoch = binary.LittleEndian.Uint32(message)
	fields.position.Sequence = binary.LittleEndian.Uint64(message[sequenceOffset:])
	fields.sentAt = time.Duration(binary.LittleEndian.Uint64(message[sentAtOffset:]))
	checksum := binary.LittleEndian.Uint64(message[checksumOffset:])
	return checksum == computeChecksum(message) && bytes.Equal(message[headerSize:], selectBody(checksum, len(message)))
}

func computeChecksum(message []byte) uint64 {
	const oddMultiplier = 0x9E3779B97F4A7C15
	checksum := uint64(len(message)) * oddMultiplier
	for offset := 0; offset < checksumOffset; offset += 8 {
		checksum = (checksum ^ binary.LittleEndian.Uint64(message[offset:])) * oddMultiplier
		checksum ^= checksum >> 32
	}
	return checksum
}

func selectBody(checksum uint64, messageSize int) []byte {
	return bodyTable[checksum%windowCount:][:messageSize-headerSize]
}
