package replica

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/witness"
)

// The data of a log entry is the name of its format, a newline and the payload.
// The entry with which Raft starts a term has no data.
const (
	commandFormat   = "command/1"
	witnessesFormat = "witnesses/1"
	membersFormat   = "members/1"
)

const (
	snapshotVersion        = 1
	maxSnapshotHeaderBytes = 64 << 10
)

func encodeEntryData(format string, payload []byte) []byte {
	return slices.Concat([]byte(format+"\n"), payload)
}

func decodeEntryData(data []byte) (format string, payload []byte) {
	name, payload, _ := bytes.Cut(data, []byte("\n"))
	return string(name), payload
}

// logSummary is what the replica itself derives from the log up to one entry.
type logSummary struct {
	// Term and Index are those of that entry, as Raft counts them.
	Term  uint64 `json:"applied_term"`
	Index uint64 `json:"applied_index"`
	// Position is that of the last command for the state machine.
	Position  nodeapi.Position      `json:"position"`
	Witnesses witness.Configuration `json:"witnesses"`
	Members   membership            `json:"members"`
}

// addEntry returns the summary of the log that continues with entry.
func (s logSummary) addEntry(entry *raftpb.Entry) (logSummary, error) {
	s.Term, s.Index = entry.GetTerm(), entry.GetIndex()
	var err error
	switch format, payload := decodeEntryData(entry.GetData()); {
	case len(entry.GetData()) == 0:
	case format == commandFormat:
		s.Position = unpackPosition(s.Term, s.Index)
	case format == witnessesFormat:
		s.Witnesses = witness.Configuration{} // Unmarshal would overwrite the slices of the previous summary.
		err = json.Unmarshal(payload, &s.Witnesses)
	case format == membersFormat:
		s.Members = nil
		err = json.Unmarshal(payload, &s.Members)
	default:
		err = fmt.Errorf("entry format is %.40q, this program supports %q", format, []string{commandFormat, witnessesFormat, membersFormat})
	}
	if err != nil {
		return s, fmt.Errorf("decode log entry %d: %w", s.Index&counterMask, err)
	}
	return s, nil
}

// snapshotHeader is the first line of a snapshot. The state machine's bytes follow it.
type snapshotHeader struct {
	Version int `json:"version"`
	logSummary
}

// readSnapshotHeader returns the summary in the header and a reader of the state machine's bytes.
func readSnapshotHeader(source io.Reader) (logSummary, io.Reader, error) {
	reader := bufio.NewReaderSize(source, maxSnapshotHeaderBytes)
	line, err := reader.ReadSlice('\n')
	if err != nil {
		return logSummary{}, nil, fmt.Errorf("read snapshot header: %w", err)
	}
	var header snapshotHeader
	if err := json.Unmarshal(line, &header); err != nil {
		return logSummary{}, nil, fmt.Errorf("decode snapshot header: %w", err)
	}
	if header.Version != snapshotVersion {
		return logSummary{}, nil, fmt.Errorf("snapshot format version is %d, this program supports %d", header.Version, snapshotVersion)
	}
	return header.logSummary, reader, nil
}

// capturedState is the state at one log entry, ready to be written as a snapshot.
type capturedState struct {
	summary    logSummary
	writeState func(io.Writer) error
}

func (s capturedState) encode(writer io.Writer) error {
	if err := json.NewEncoder(writer).Encode(snapshotHeader{snapshotVersion, s.summary}); err != nil {
		return fmt.Errorf("write snapshot header: %w", err)
	}
	return s.writeState(writer)
}

func (s capturedState) buildSnapshot() (*raftpb.Snapshot, error) {
	var data bytes.Buffer
	if err := s.encode(&data); err != nil {
		return nil, fmt.Errorf("encode snapshot: %w", err)
	}
	return s.summary.wrapSnapshot(data.Bytes()), nil
}

// wrapSnapshot adds Raft's metadata to data, which is an encoded snapshot with s in its header.
func (s logSummary) wrapSnapshot(data []byte) *raftpb.Snapshot {
	metadata := &raftpb.SnapshotMetadata{Term: new(s.Term), Index: new(s.Index), ConfState: s.Members.buildConfState()}
	return &raftpb.Snapshot{Metadata: metadata, Data: data}
}
