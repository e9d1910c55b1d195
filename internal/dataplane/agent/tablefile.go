package agent

import (
	"encoding/json"
	"fmt"
	"hash/crc32"

	"github.com/fxamacker/cbor/v2"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

const (
	// TableFileName is the file in the data directory that holds the node's sealed tables.
	TableFileName    = "tables.cbor"
	tableFileVersion = 2
	// Format version 1 held the node's own table in the clear. A node reads it until it has saved sealed tables.
	unsealedFileName    = "table.json"
	unsealedFileVersion = 1
)

// tableFile is the stored form of a node's tables.
type tableFile[Encoded ~[]byte] struct {
	Version int `json:"version"`
	// Checksum is the CRC-32 of Snapshot.
	Checksum uint32  `json:"checksum"`
	Snapshot Encoded `json:"snapshot"`
}

func encodeTableFile(tables []nodeapi.SealedTable) ([]byte, error) {
	encoded, err := cbor.Marshal(tables)
	if err != nil {
		return nil, err
	}
	return cbor.Marshal(tableFile[[]byte]{tableFileVersion, crc32.ChecksumIEEE(encoded), encoded})
}

// DecodeTableFile returns the tables in the content of TableFileName. The node's own table is the first.
func DecodeTableFile(data []byte) (tables []nodeapi.SealedTable, err error) {
	err = decodeFile[[]byte](data, cbor.Unmarshal, tableFileVersion, &tables)
	return tables, err
}

func decodeUnsealedFile(data []byte) (*nodeapi.Update, error) {
	snapshot := &nodeapi.Update{Snapshot: true}
	return snapshot, decodeFile[json.RawMessage](data, json.Unmarshal, unsealedFileVersion, snapshot)
}

func decodeFile[Encoded ~[]byte](data []byte, unmarshal func([]byte, any) error, version int, snapshot any) error {
	var file tableFile[Encoded]
	if err := unmarshal(data, &file); err != nil {
		return err
	}
	if file.Version != version {
		return fmt.Errorf("format version is %d, this node supports %d", file.Version, version)
	}
	if checksum := crc32.ChecksumIEEE(file.Snapshot); checksum != file.Checksum {
		return fmt.Errorf("checksum is %d, expected %d", checksum, file.Checksum)
	}
	return unmarshal(file.Snapshot, snapshot)
}
