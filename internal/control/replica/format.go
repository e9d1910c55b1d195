package replica

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"

	"github.com/hashicorp/raft"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/witness"
)

// The formats of the data in a raft.LogCommand entry.
const (
	commandFormat   = "command/1"
	witnessesFormat = "witnesses/1"
)

const (
	snapshotVersion        = 1
	maxSnapshotHeaderBytes = 64 << 10
)

// encodeEntryHeader returns the Extensions field of an entry that the leader of term proposes.
func encodeEntryHeader(term uint64, format string) []byte {
	return append(binary.BigEndian.AppendUint64(nil, term), format...)
}

// decodeEntryHeader returns the format of entry's data. A proposal can wait in
// Raft's queue while its replica loses one term and wins another. It is then
// obsolete, because it was derived from an earlier state, and has no effect.
func decodeEntryHeader(entry *raft.Log) (format string, isObsolete bool) {
	const termBytes = 8
	if len(entry.Extensions) < termBytes {
		return "", false
	}
	return string(entry.Extensions[termBytes:]), binary.BigEndian.Uint64(entry.Extensions) != entry.Term
}

func decodeWitnesses(entry *raft.Log) (witness.Configuration, error) {
	var configuration witness.Configuration
	if err := json.Unmarshal(entry.Data, &configuration); err != nil {
		return configuration, fmt.Errorf("decode witness configuration: %w", err)
	}
	return configuration, nil
}

// snapshotHeader is the first line of a snapshot. The state machine's bytes follow it.
type snapshotHeader struct {
	Version int `json:"version"`
	// Position is that of the last command that the state machine applied.
	Position  nodeapi.Position      `json:"position"`
	Witnesses witness.Configuration `json:"witnesses"`
	// AppliedIndex is the Raft index of the last applied entry of any kind.
	AppliedIndex uint64 `json:"applied_index"`
}

// readSnapshotHeader returns the header and a reader of the state machine's bytes.
func readSnapshotHeader(source io.Reader) (snapshotHeader, io.Reader, error) {
	var header snapshotHeader
	reader := bufio.NewReaderSize(source, maxSnapshotHeaderBytes)
	line, err := reader.ReadSlice('\n')
	if err != nil {
		return header, nil, fmt.Errorf("read snapshot header: %w", err)
	}
	if err := json.Unmarshal(line, &header); err != nil {
		return header, nil, fmt.Errorf("decode snapshot header: %w", err)
	}
	if header.Version != snapshotVersion {
		return header, nil, fmt.Errorf("snapshot format version is %d, this program supports %d", header.Version, snapshotVersion)
	}
	return header, reader, nil
}

// snapshot is a captured state. It implements raft.FSMSnapshot.
type snapshot struct {
	header     snapshotHeader
	writeState func(io.Writer) error
}

func (s *snapshot) encode(writer io.Writer) error {
	s.header.Version = snapshotVersion
	if err := json.NewEncoder(writer).Encode(s.header); err != nil {
		return fmt.Errorf("write snapshot header: %w", err)
	}
	return s.writeState(writer)
}

// Persist writes the snapshot. Raft closes or cancels sink afterwards.
func (s *snapshot) Persist(sink raft.SnapshotSink) error { return s.encode(sink) }

func (s *snapshot) Release() {}
