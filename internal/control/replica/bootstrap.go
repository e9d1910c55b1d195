package replica

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/hashicorp/raft"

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
	store, err := openStorage(filepath.Join(dataDirectory, storageDirectoryName), func(error) {})
	if err != nil {
		return err
	}
	return errors.Join(bootstrapStorage(store, localID, bootstrap), store.Close())
}

// bootstrapStorage writes the first log entries of a new cluster on its first
// member. The other members receive them by replication, so they cannot differ.
func bootstrapStorage(store *storage, localID string, bootstrap *Bootstrap) error {
	if len(bootstrap.Members) == 0 {
		return fmt.Errorf("%w: no managers are listed", ErrInvalidMembership)
	}
	members, err := encodeMembers(bootstrap.Members)
	if err != nil || bootstrap.Members[0].ID != localID {
		return err
	}
	if hasState, err := raft.HasExistingState(store, store, store); err != nil || hasState {
		return err
	}
	// raft.BootstrapCluster could not store the command in the same transaction.
	const term = 1
	entries := []*raft.Log{{Index: 1, Term: term, Type: raft.LogConfiguration, Data: raft.EncodeConfiguration(members)}}
	if len(bootstrap.Command) > 0 {
		entries = append(entries, &raft.Log{
			Index: 2, Term: term, Type: raft.LogCommand, Data: bootstrap.Command, Extensions: encodeEntryHeader(term, commandFormat),
		})
	}
	return store.StoreLogs(entries)
}

// raiseStoredTerm makes Raft's term at least that of the last entry, which a bootstrap or a restore wrote.
func raiseStoredTerm(store *storage) error {
	last := store.getLastPosition()
	lastTerm := packCounter(last.Epoch, last.Term)
	if term, err := store.GetUint64([]byte(currentTermKey)); err == nil && term >= lastTerm {
		return nil
	}
	return store.SetUint64([]byte(currentTermKey), lastTerm)
}
