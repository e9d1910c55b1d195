package spool

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/durable"
)

// storedRecord is one element of the file, which is a CBOR sequence (RFC 8742).
type storedRecord struct {
	// HasChecksum starts the encoded record, so that a corrupt length cannot hide Checksum.
	HasChecksum bool `cbor:"-2,keyasint"`
	nodeapi.HistoryRecord
	// Checksum ends the encoded record, and covers its other bytes. The build 79b422b neither writes nor reads it.
	Checksum []byte `cbor:"-1,keyasint"`
}

func encodeRecords(records []nodeapi.HistoryRecord) (data []byte, _ error) {
	for _, record := range records {
		encoded, err := cbor.Marshal(storedRecord{true, record, make([]byte, durable.ChecksumSize)})
		if err != nil {
			return nil, err
		}
		data = append(data, durable.AppendChecksum(encoded[:len(encoded)-durable.ChecksumSize])...)
	}
	return data, nil
}

// decodeRecords returns the records before the first one that is truncated or corrupt.
// It omits the later ones, because a run without one of its incidents would count as time without a fault.
func decodeRecords(data []byte) (records []nodeapi.HistoryRecord, _ error) {
	for len(data) > 0 {
		var stored storedRecord
		rest, err := cbor.UnmarshalFirst(data, &stored)
		if err == nil && (stored.HasChecksum || stored.Checksum != nil || stored.Revision == 0) {
			_, err = durable.VerifyChecksum(data[:len(data)-len(rest)])
		}
		if err != nil {
			return records, err
		}
		records, data = append(records, stored.HistoryRecord), rest
	}
	return records, nil
}
