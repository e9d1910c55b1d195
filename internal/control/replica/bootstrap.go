package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/palomar-broadcast/treecast/api"
)

// Bootstrap is the input that creates a cluster.
type Bootstrap struct {
	Members []api.TopologyManager
	// Command, unless empty, is the first command that the state machine applies.
	Command []byte
}

// InitializeStorage prepares the data directory of a founding member. It leaves
// existing state unchanged. The first election needs all the members.
func InitializeStorage(dataDirectory, localID string, bootstrap *Bootstrap) error {
	if len(bootstrap.Members) == 0 {
		return fmt.Errorf("%w: no managers are listed", ErrInvalidMembership)
	}
	members, err := newMembership(bootstrap.Members)
	if err != nil {
		return err
	}
	store, stored, err := openStorage(filepath.Join(dataDirectory, storageDirectoryName))
	if err != nil {
		return err
	}
	// Only the first member writes entries. The others receive them by replication, so they cannot differ.
	if members[0].ID == localID && stored.hardState.GetTerm() == 0 {
		err = writeFirstEntries(store, members, bootstrap.Command)
	}
	return errors.Join(err, store.Close())
}

func writeFirstEntries(store *storage, members membership, command []byte) error {
	const term, membersIndex uint64 = 1, 1
	payload, err := json.Marshal(members)
	if err != nil {
		return fmt.Errorf("encode members: %w", err)
	}
	entries := []*raftpb.Entry{{Term: new(term), Index: new(membersIndex), Data: encodeEntryData(membersFormat, payload)}}
	if len(command) > 0 {
		entries = append(entries, &raftpb.Entry{Term: new(term), Index: new(membersIndex + 1), Data: encodeEntryData(commandFormat, command)})
	}
	// A membership takes effect once it is committed, and the first election needs one.
	return store.saveUpdates(logUpdate{hardState: &raftpb.HardState{Term: new(term), Commit: new(membersIndex)}, entries: entries})
}
