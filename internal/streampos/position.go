// Package streampos names the messages of a stream. Every receiving gateway gives a message
// the same position, so one gateway of a pair can continue where the other has stopped.
package streampos

import (
	"encoding/binary"
	"slices"
)

const (
	// Size is the encoded size of a Position in bytes.
	Size = 12

	// recordBitCount holds the number of records in the largest packet.
	recordBitCount = 12
	recordMask     = 1<<recordBitCount - 1
	// maxEpochCount is more than the number of epochs that one buffer can span.
	maxEpochCount = 32
)

// Position identifies a record of a stream, or the start of a packet. The zero value means none.
type Position struct {
	// Epoch identifies one run of the stream's source. Offset rises within it, but not by steps of one.
	Epoch  uint32
	Offset uint64
}

// New returns the position that precedes the records of the packet with the given sequence.
func New(epoch uint32, sequence uint64) Position {
	return Position{Epoch: epoch, Offset: sequence << recordBitCount}
}

// GetSequence returns the sequence of the position's packet.
func (p Position) GetSequence() uint64 { return p.Offset >> recordBitCount }

// SelectRecord returns the position of a record of the same packet. Records count from 1.
func (p Position) SelectRecord(number int) Position {
	return Position{Epoch: p.Epoch, Offset: p.Offset&^recordMask | uint64(number)}
}

// IsRecord reports whether p identifies a record.
func (p Position) IsRecord() bool { return p.Offset&recordMask != 0 }

// Append appends Size bytes to buffer.
func (p Position) Append(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(buffer, p.Epoch), p.Offset)
}

// Parse decodes the first Size bytes of data.
func Parse(data []byte) Position {
	return Position{Epoch: binary.BigEndian.Uint32(data), Offset: binary.BigEndian.Uint64(data[4:])}
}

// Timeline orders positions across epochs, by the order in which it has seen those. The zero value is empty.
type Timeline struct {
	epochs []uint32
}

// Clone returns a copy that shares no memory with t.
func (t *Timeline) Clone() Timeline { return Timeline{epochs: slices.Clone(t.epochs)} }

// Add makes the epoch of position the newest.
func (t *Timeline) Add(position Position) {
	if last := len(t.epochs) - 1; position.Epoch == 0 || (last >= 0 && t.epochs[last] == position.Epoch) {
		return
	}
	others := slices.DeleteFunc(t.epochs, func(epoch uint32) bool { return epoch == position.Epoch })
	t.epochs = append(slices.Delete(others, 0, max(0, len(others)-maxEpochCount)), position.Epoch)
}

// Covers reports whether position is known to be at or before end.
func (t *Timeline) Covers(end, position Position) bool {
	if position.Epoch == end.Epoch {
		return position.Offset <= end.Offset
	}
	index := slices.Index(t.epochs, position.Epoch)
	return position.Epoch == 0 || (index >= 0 && index < slices.Index(t.epochs, end.Epoch))
}
