package replica

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc64"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/hashicorp/go-msgpack/v2/codec"
	"go.etcd.io/bbolt"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/durable"
)

// Storage version 1 has the layout of hashicorp/raft with its bbolt and file stores.
const (
	version1SnapshotDirectory = "snapshots"
	version1EntryBucket       = "logs"

	version1CommandType    = 0
	version1MembershipType = 5
	version1VoterSuffrage  = 0
)

type version1Entry struct {
	Index, Term uint64
	Type        uint8
	Data        []byte
	// Extensions ends with a checksum. In a command, the proposer's term and the format of Data precede that.
	Extensions []byte
}

type version1Membership struct {
	Servers []struct {
		Suffrage int
		// Address is the id, the Raft address and the API address, separated by spaces.
		Address string
	}
}

type version1SnapshotMetadata struct {
	ID            string
	Index, Term   uint64
	Configuration version1Membership
	CRC           []byte
}

// migrateVersion1 converts the storage and keeps the term and index of every entry, so
// each replica can migrate on its own. One transaction converts the database and raises
// its version. Until that commits, the files of version 1 are complete and unchanged.
func (s *storage) migrateVersion1() error {
	snapshot, err := readVersion1Snapshot(filepath.Join(s.directory, version1SnapshotDirectory))
	if err != nil {
		return fmt.Errorf("migrate the snapshot: %w", err)
	}
	if snapshot != nil {
		if err := s.saveSnapshot(snapshot); err != nil {
			return err
		}
	}
	return s.database.Update(func(transaction *bbolt.Tx) error {
		stored, err := readVersion1Database(transaction)
		if err != nil {
			return err
		}
		stored.snapshot = snapshot
		if err := stored.alignWithSnapshot(); err != nil {
			return err
		}
		err = errors.Join(transaction.DeleteBucket([]byte(version1EntryBucket)), transaction.DeleteBucket(stateBucket), createBuckets(transaction))
		if err != nil {
			return err
		}
		return writeUpdate(transaction, stored)
	})
}

func readVersion1Database(transaction *bbolt.Tx) (logUpdate, error) {
	state := transaction.Bucket(stateBucket)
	term := decodeUint64(state.Get([]byte("CurrentTerm")))
	stored := logUpdate{hardState: &raftpb.HardState{Term: new(term)}}
	if candidateID := state.Get([]byte("LastVoteCand")); candidateID != nil && decodeUint64(state.Get([]byte("LastVoteTerm"))) == term {
		stored.hardState.Vote = new(getRaftID(string(candidateID)))
	}
	var membershipIndex uint64
	err := transaction.Bucket([]byte(version1EntryBucket)).ForEach(func(key, record []byte) error {
		entry, err := convertVersion1Entry(record)
		if err != nil {
			return fmt.Errorf("log entry %d is corrupt: %w", decodeUint64(key)&counterMask, err)
		}
		stored.entries = append(stored.entries, entry)
		// Version 1 stores no commit index. The founding membership counts as committed,
		// and a leader appended each later one only after it had committed the previous one.
		if format, _ := decodeEntryData(entry.GetData()); format == membersFormat {
			stored.hardState.Commit, membershipIndex = new(max(membershipIndex, 1)), entry.GetIndex()
		}
		return nil
	})
	return stored, err
}

func convertVersion1Entry(record []byte) (*raftpb.Entry, error) {
	var old version1Entry
	if err := codec.NewDecoderBytes(record, &codec.MsgpackHandle{}).Decode(&old); err != nil {
		return nil, err
	}
	if len(old.Extensions) < durable.ChecksumSize {
		return nil, durable.ErrChecksumMismatch
	}
	header := old.Extensions[:len(old.Extensions)-durable.ChecksumSize]
	content := slices.Concat([]byte{old.Type}, encodeUint64(old.Term), encodeUint64(old.Index), header, old.Data)
	if durable.ComputeChecksum(content) != binary.BigEndian.Uint32(old.Extensions[len(header):]) {
		return nil, durable.ErrChecksumMismatch
	}
	entry := &raftpb.Entry{Term: new(old.Term), Index: new(old.Index)}
	switch old.Type {
	case version1CommandType:
		// A command that was appended in another term than its proposer's had no effect.
		if format, hasEffect := bytes.CutPrefix(header, encodeUint64(old.Term)); hasEffect {
			entry.Data = encodeEntryData(string(format), old.Data)
		}
	case version1MembershipType:
		var members version1Membership
		if err := codec.NewDecoderBytes(old.Data, &codec.MsgpackHandle{}).Decode(&members); err != nil {
			return nil, err
		}
		payload, err := json.Marshal(members.convert())
		if err != nil {
			return nil, err
		}
		entry.Data = encodeEntryData(membersFormat, payload)
	}
	return entry, nil
}

func (m version1Membership) convert() (members membership) {
	for _, server := range m.Servers {
		id, addresses, _ := strings.Cut(server.Address, " ")
		raftAddress, apiAddress, _ := strings.Cut(addresses, " ")
		manager := api.TopologyManager{ID: id, Address: apiAddress, RaftAddress: raftAddress}
		members = append(members, member{TopologyManager: manager, IsLearner: server.Suffrage != version1VoterSuffrage})
	}
	return members
}

// readVersion1Snapshot converts the latest complete snapshot in directory. It returns nil if there is none.
func readVersion1Snapshot(directory string) (*raftpb.Snapshot, error) {
	metadata, err := findVersion1Snapshot(directory)
	if err != nil || metadata.Index == 0 {
		return nil, err
	}
	data, err := os.ReadFile(filepath.Join(directory, metadata.ID, "state.bin"))
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(metadata.CRC, encodeUint64(crc64.Checksum(data, crc64.MakeTable(crc64.ECMA)))) {
		return nil, fmt.Errorf("snapshot %s is corrupt: %w", metadata.ID, durable.ErrChecksumMismatch)
	}
	summary, state, err := readSnapshotHeader(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	summary.Term, summary.Index, summary.Members = metadata.Term, metadata.Index, metadata.Configuration.convert()
	copyState := func(writer io.Writer) error {
		_, err := io.Copy(writer, state)
		return err
	}
	return capturedState{summary: summary, writeState: copyState}.buildSnapshot()
}

func findVersion1Snapshot(directory string) (latest version1SnapshotMetadata, err error) {
	snapshots, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return latest, err
	}
	for _, snapshot := range snapshots {
		if !snapshot.IsDir() || strings.HasSuffix(snapshot.Name(), ".tmp") {
			continue
		}
		var metadata version1SnapshotMetadata
		data, err := os.ReadFile(filepath.Join(directory, snapshot.Name(), "meta.json"))
		if err == nil {
			err = json.Unmarshal(data, &metadata)
		}
		if err != nil {
			return latest, fmt.Errorf("snapshot %s is corrupt: %w", snapshot.Name(), err)
		}
		if metadata.Index > latest.Index {
			latest = metadata
		}
	}
	return latest, nil
}
