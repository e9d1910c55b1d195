package durable

import (
	"encoding/binary"
	"errors"
	"hash"
	"hash/crc32"
)

// ChecksumSize is the number of bytes that AppendChecksum appends.
const ChecksumSize = crc32.Size

// ErrChecksumMismatch means that stored data has changed.
var ErrChecksumMismatch = errors.New("checksum mismatch")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of the concatenation of parts.
func ComputeChecksum(parts ...[]byte) (checksum uint32) {
	for _, part := range parts {
		checksum = crc32.Update(checksum, checksumTable, part)
	}
	return checksum
}

// NewChecksum returns a hash whose Sum is what AppendChecksum appends.
func NewChecksum() hash.Hash { return crc32.New(checksumTable) }

// AppendChecksum appends the checksum of data to data.
func AppendChecksum(data []byte) []byte {
	return binary.BigEndian.AppendUint32(data, ComputeChecksum(data))
}

// VerifyChecksum returns record without the checksum at its end.
func VerifyChecksum(record []byte) ([]byte, error) {
	length := len(record) - ChecksumSize
	if length < 0 || binary.BigEndian.Uint32(record[length:]) != ComputeChecksum(record[:length]) {
		return nil, ErrChecksumMismatch
	}
	return record[:length], nil
}
