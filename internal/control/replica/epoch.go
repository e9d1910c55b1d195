package replica

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/witness"
)

// Recovery starts a new cluster epoch on one stopped replica. The epoch outranks
// every earlier mark and position. Once all of Members run, that replica becomes
// the leader and replaces the state of the others.
type Recovery struct {
	ID            string
	DataDirectory string
	// Members are the replicas of the new epoch. They must include ID.
	Members []api.TopologyManager
	// StateMachine must be empty. It holds the recovered state afterwards.
	StateMachine StateMachine
	// ClientTLS and Dial are as in Config.
	ClientTLS func(peerID string) *tls.Config
	Dial      witness.DialFunc
	// MinEpoch is a lower bound on the new epoch, for when no node that knows the last one responds.
	MinEpoch uint64
}

// RecoveryResult describes a new epoch.
type RecoveryResult struct {
	Epoch uint64 `json:"epoch"`
	// RespondingRelayCount is the number of relays that reported their epoch.
	RespondingRelayCount int `json:"responding_relay_count"`
	// ArchiveDirectory holds the replica's previous storage.
	ArchiveDirectory string `json:"archive_directory"`
}

// RestoreBackup starts a new epoch with the state in backup. The present storage may be corrupt.
func (r Recovery) RestoreBackup(ctx context.Context, backup io.Reader) (RecoveryResult, error) {
	position, err := ReadBackup(backup, r.StateMachine)
	if err != nil {
		return RecoveryResult{}, err
	}
	switch store, err := openStorage(r.getStorageDirectory(), func(error) {}); {
	case errors.Is(err, errStorageLocked):
		return RecoveryResult{}, err
	case err == nil:
		defer store.Close()
		position.Epoch = max(position.Epoch, store.getLastPosition().Epoch)
	}
	return r.writeEpoch(ctx, position)
}

// RecoverLog starts a new epoch with the replica's own snapshot and whole log,
// including entries that were never committed.
func (r Recovery) RecoverLog(ctx context.Context) (RecoveryResult, error) {
	store, err := openStorage(r.getStorageDirectory(), func(error) {})
	if err != nil {
		return RecoveryResult{}, err
	}
	defer store.Close()
	position := store.getLastPosition()
	if position.Index == 0 {
		return RecoveryResult{}, fmt.Errorf("storage in %s is empty: use another manager's, or a backup", store.directory)
	}
	if err := replayStorage(store, newApplier(r.StateMachine, func(error) {})); err != nil {
		return RecoveryResult{}, err
	}
	return r.writeEpoch(ctx, position)
}

func (r Recovery) getStorageDirectory() string {
	return filepath.Join(r.DataDirectory, storageDirectoryName)
}

func replayStorage(store *storage, target *applier) error {
	snapshots, err := store.List()
	if err != nil {
		return fmt.Errorf("list snapshots: %w", err)
	}
	if len(snapshots) > 0 {
		_, reader, err := store.Open(snapshots[0].ID)
		if err != nil {
			return fmt.Errorf("open snapshot %s: %w", snapshots[0].ID, err)
		}
		if err := errors.Join(target.Restore(reader), reader.Close()); err != nil {
			return err
		}
	}
	last := store.getLastPosition()
	for index := store.getSnapshotIndex() + 1; index <= packCounter(last.Epoch, last.Index) && target.err == nil; index++ {
		var entry raft.Log
		if err := store.GetLog(index, &entry); err != nil {
			return err
		}
		if entry.Type == raft.LogCommand {
			target.Apply(&entry)
		}
	}
	return target.err
}

// writeEpoch replaces the storage with a snapshot of the state machine, which is at position previous.
func (r Recovery) writeEpoch(ctx context.Context, previous nodeapi.Position) (RecoveryResult, error) {
	members, err := encodeMembers(r.Members)
	if err != nil {
		return RecoveryResult{}, err
	}
	if !slices.ContainsFunc(r.Members, func(member api.TopologyManager) bool { return member.ID == r.ID }) {
		return RecoveryResult{}, fmt.Errorf("%w: the managers of the new epoch do not include %s", ErrInvalidMembership, r.ID)
	}
	result := r.selectEpoch(ctx, previous.Epoch, members)
	if err := ctx.Err(); err != nil {
		return RecoveryResult{}, err
	}
	if result.Epoch > maxEpoch {
		return RecoveryResult{}, fmt.Errorf("epoch is %d, must be at most %d", result.Epoch, maxEpoch)
	}
	staging, err := os.MkdirTemp(r.DataDirectory, storageDirectoryName+".new-")
	if err != nil {
		return RecoveryResult{}, err
	}
	defer os.RemoveAll(staging)
	if err := r.writeSnapshot(staging, nodeapi.Position{Epoch: result.Epoch, Term: 1, Index: previous.Index + 1}, members); err != nil {
		return RecoveryResult{}, err
	}
	// A crash between the renames leaves an empty disk, which is safe.
	result.ArchiveDirectory = r.getStorageDirectory() + time.Now().UTC().Format(".replaced-20060102T150405.000Z")
	if err := os.Rename(r.getStorageDirectory(), result.ArchiveDirectory); err != nil {
		return RecoveryResult{}, err
	}
	if err := os.Rename(staging, r.getStorageDirectory()); err != nil {
		return RecoveryResult{}, err
	}
	return result, syncDirectory(r.DataDirectory)
}

// selectEpoch asks the other nodes too, because the same backup may have been restored before.
func (r Recovery) selectEpoch(ctx context.Context, knownEpoch uint64, members raft.Configuration) RecoveryResult {
	client := witness.NewClient("", nil, r.Dial, r.ClientTLS)
	defer client.Close()
	var managers []witness.Node
	for _, server := range members.Servers {
		managers = append(managers, convertToWitness(server))
	}
	managerEpoch, _ := client.FindHighestEpoch(ctx, managers)
	relayEpoch, relayCount := client.FindHighestEpoch(ctx, listRelayWitnesses(r.StateMachine))
	return RecoveryResult{Epoch: max(max(knownEpoch, managerEpoch, relayEpoch)+1, r.MinEpoch), RespondingRelayCount: relayCount}
}

func (r Recovery) writeSnapshot(directory string, position nodeapi.Position, members raft.Configuration) (err error) {
	writeState, err := r.StateMachine.Snapshot()
	if err != nil {
		return fmt.Errorf("capture state: %w", err)
	}
	store, err := openStorage(directory, func(error) {})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	term, index := packCounter(position.Epoch, position.Term), packCounter(position.Epoch, position.Index)
	_, addressEncoder := raft.NewInmemTransport("")
	sink, err := store.Create(raft.SnapshotVersionMax, index, term, members, index, addressEncoder)
	if err != nil {
		return err
	}
	captured := snapshot{header: snapshotHeader{Position: position, AppliedIndex: index}, writeState: writeState}
	if err := captured.encode(sink); err != nil {
		return errors.Join(err, sink.Cancel())
	}
	return sink.Close()
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
