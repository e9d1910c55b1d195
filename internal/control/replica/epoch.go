package replica

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/durable"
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
	// Prepare, if set, is called with the new epoch once StateMachine holds the recovered state.
	// Its changes to that state become part of the epoch, and an error leaves the storage unchanged.
	Prepare func(ctx context.Context, epoch uint64) error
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
	switch store, stored, err := openStorage(r.getStorageDirectory()); {
	case errors.Is(err, errStorageLocked):
		return RecoveryResult{}, err
	case err == nil:
		defer store.Close()
		position.Epoch = max(position.Epoch, stored.getLastPosition().Epoch)
	}
	return r.writeEpoch(ctx, position)
}

// RecoverLog starts a new epoch with the replica's own snapshot and whole log,
// including entries that were never committed.
func (r Recovery) RecoverLog(ctx context.Context) (RecoveryResult, error) {
	store, stored, err := openStorage(r.getStorageDirectory())
	if err != nil {
		return RecoveryResult{}, err
	}
	defer store.Close()
	position := stored.getLastPosition()
	if position.Index == 0 {
		return RecoveryResult{}, fmt.Errorf("storage in %s is empty: use another manager's, or a backup", store.directory)
	}
	if err := replayLog(stored, newApplier(r.StateMachine)); err != nil {
		return RecoveryResult{}, err
	}
	return r.writeEpoch(ctx, position)
}

func (r Recovery) getStorageDirectory() string {
	return filepath.Join(r.DataDirectory, storageDirectoryName)
}

func replayLog(stored logUpdate, target *applier) error {
	if stored.snapshot != nil {
		if err := target.restoreSnapshot(bytes.NewReader(stored.snapshot.GetData())); err != nil {
			return err
		}
	}
	for _, entry := range stored.entries {
		if _, err := target.applyEntry(entry); err != nil {
			return err
		}
	}
	return nil
}

// writeEpoch replaces the storage with a snapshot of the state machine, which is at position previous.
func (r Recovery) writeEpoch(ctx context.Context, previous nodeapi.Position) (RecoveryResult, error) {
	members, err := newMembership(r.Members)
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
	if r.Prepare != nil {
		if err := r.Prepare(ctx, result.Epoch); err != nil {
			return RecoveryResult{}, err
		}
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
	return result, durable.Rename(staging, r.getStorageDirectory())
}

// selectEpoch asks the other nodes too, because the same backup may have been restored before.
func (r Recovery) selectEpoch(ctx context.Context, knownEpoch uint64, members membership) RecoveryResult {
	client := witness.NewClient("", nil, r.Dial, r.ClientTLS, nil)
	defer client.Close()
	managerEpoch, _ := client.FindHighestEpoch(ctx, members.listVoters())
	relayEpoch, relayCount := client.FindHighestEpoch(ctx, listRelayWitnesses(r.StateMachine))
	return RecoveryResult{Epoch: max(max(knownEpoch, managerEpoch, relayEpoch)+1, r.MinEpoch), RespondingRelayCount: relayCount}
}

func (r Recovery) writeSnapshot(directory string, position nodeapi.Position, members membership) error {
	writeState, err := r.StateMachine.Snapshot()
	if err != nil {
		return fmt.Errorf("capture state: %w", err)
	}
	term, index := packCounter(position.Epoch, position.Term), packCounter(position.Epoch, position.Index)
	captured := capturedState{summary: logSummary{Term: term, Index: index, Position: position, Members: members}, writeState: writeState}
	snapshot, err := captured.buildSnapshot()
	if err != nil {
		return err
	}
	store, _, err := openStorage(directory)
	if err != nil {
		return err
	}
	return errors.Join(store.saveSnapshot(snapshot), store.Close())
}
