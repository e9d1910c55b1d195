package replica

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/durable"
	"github.com/palomar-broadcast/treecast/internal/witness"
)

// recoveryTerm is the term of an epoch's first snapshot. Its first leader has a higher one.
const recoveryTerm = 1

// epochQueryTimeout bounds the wait for a member that accepts connections but never responds.
const epochQueryTimeout = 30 * time.Second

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
	// AssumeStopped states that the unreachable nodes do not run. It prevents ErrUnreachableWitnesses.
	AssumeStopped bool
	// Prepare, if set, is called with the new epoch once StateMachine holds the recovered state.
	// Its changes to that state become part of the epoch, and an error leaves the storage unchanged.
	Prepare func(ctx context.Context, epoch uint64) error
}

// RecoveryResult describes a new epoch.
type RecoveryResult struct {
	Epoch uint64 `json:"epoch"`
	// RespondingRelayCount is the number of relays that have reserved the epoch.
	RespondingRelayCount int `json:"responding_relay_count"`
	// UnansweredRelays holds the ids of the others. If they run, they may still be witnesses of the previous epoch.
	UnansweredRelays []string `json:"unanswered_relays,omitempty"`
	// ArchiveDirectory holds the replica's previous storage.
	ArchiveDirectory string `json:"archive_directory"`
}

// RestoreBackup starts a new epoch with the state in backup. The present storage may be corrupt.
func (r Recovery) RestoreBackup(ctx context.Context, backup io.Reader) (RecoveryResult, error) {
	backedUp, err := readBackupSummary(backup, r.StateMachine)
	if err != nil {
		return RecoveryResult{}, err
	}
	position, previous := backedUp.Position, logSummary{}
	switch store, stored, err := openStorage(r.getStorageDirectory()); {
	case errors.Is(err, errStorageLocked):
		return RecoveryResult{}, err
	case err == nil:
		defer store.Close()
		position.Epoch = max(position.Epoch, stored.getLastPosition().Epoch)
		previous = summarizeStored(stored)
	}
	if previous.Position = position; len(previous.Members) == 0 {
		previous.Members = backedUp.Members
	}
	return r.writeEpoch(ctx, previous)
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
	previous := summarizeStored(stored)
	previous.Position = position
	return r.writeEpoch(ctx, previous)
}

// summarizeStored returns the summary of as much of the log as this program can read.
func summarizeStored(stored logUpdate) logSummary {
	summary, _, _ := readSnapshotHeader(bytes.NewReader(stored.snapshot.GetData()))
	for _, entry := range stored.entries {
		summary, _ = summary.addEntry(entry)
	}
	return summary
}

// ReadStoredState gives machine the state that RecoverLog would. It reads a copy, so it changes nothing and the replica may be running.
func ReadStoredState(dataDirectory string, machine StateMachine) error {
	directory, err := os.MkdirTemp("", "treecast-storage-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if err := os.CopyFS(directory, os.DirFS(filepath.Join(dataDirectory, storageDirectoryName))); err != nil {
		return fmt.Errorf("copy the storage in %s: %w", dataDirectory, err)
	}
	store, stored, err := openStorage(directory)
	if err != nil {
		return err
	}
	defer store.Close()
	return replayLog(stored, newApplier(machine))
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

// writeEpoch replaces the storage with a snapshot of the state machine, which is at previous.Position.
func (r Recovery) writeEpoch(ctx context.Context, previous logSummary) (RecoveryResult, error) {
	members, err := newMembership(r.Members)
	if err != nil {
		return RecoveryResult{}, err
	}
	if !slices.ContainsFunc(r.Members, func(member api.TopologyManager) bool { return member.ID == r.ID }) {
		return RecoveryResult{}, fmt.Errorf("%w: the managers of the new epoch do not include %s", ErrInvalidMembership, r.ID)
	}
	client := witness.NewClient("", nil, r.Dial, r.ClientTLS, nil)
	defer client.Close()
	if local := members[members.findIndex(r.ID)].getWitness(); client.CountResponding(ctx, []witness.Node{local}) > 0 {
		return RecoveryResult{}, fmt.Errorf("manager %s is running at %s; stop every manager first", r.ID, local.Address)
	}
	relays := r.listKnownRelays(previous)
	nodes := slices.Concat(relays, members.listVoters())
	for _, manager := range previous.Members.listVoters() {
		if members.findIndex(manager.ID) < 0 {
			nodes = append(nodes, manager)
		}
	}
	// The other nodes are asked too, because the same backup may have been restored before.
	lastEpoch := max(previous.Position.Epoch, client.FindHighestEpoch(ctx, nodes))
	result := RecoveryResult{Epoch: max(lastEpoch+1, r.MinEpoch)}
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
	if err := r.writeSnapshot(staging, nodeapi.Position{Epoch: result.Epoch, Term: recoveryTerm, Index: selectFirstIndex(previous.Position.Index)}, members); err != nil {
		return RecoveryResult{}, err
	}
	// The reservation stops the previous epoch for good, so it follows each step that may be refused.
	respondingIDs, err := r.reserveEpoch(ctx, client, previous.Members, nodes, result.Epoch)
	if err != nil {
		return RecoveryResult{}, err
	}
	for _, relay := range relays {
		if !slices.Contains(respondingIDs, relay.ID) {
			result.UnansweredRelays = append(result.UnansweredRelays, relay.ID)
		}
	}
	result.RespondingRelayCount = len(relays) - len(result.UnansweredRelays)
	// A crash between the renames leaves an empty disk, which is safe.
	if result.ArchiveDirectory, err = r.archiveStorage(); err != nil {
		return RecoveryResult{}, err
	}
	return result, durable.Rename(staging, r.getStorageDirectory())
}

func (r Recovery) archiveStorage() (archiveDirectory string, err error) {
	archiveDirectory = r.getStorageDirectory() + time.Now().UTC().Format(".replaced-20060102T150405.000Z")
	return archiveDirectory, os.Rename(r.getStorageDirectory(), archiveDirectory)
}

// DiscardStorageForNewEpoch follows ErrUnreadableStorage. It archives the storage, and returns true, if
// a member has a new epoch that has not started. That needs every replica, and replaces their logs anyway.
// A member that accepts connections is starting or overloaded, and may have that epoch, so its response is awaited.
func (r Recovery) DiscardStorageForNewEpoch(ctx context.Context) bool {
	members, err := newMembership(r.Members)
	dialer := recordingDialer{dial: Config{Dial: r.Dial}.applyDefaults().Dial}
	client := witness.NewClient("", nil, dialer.dialAddress, r.ClientTLS, nil)
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, epochQueryTimeout)
	defer cancel()
	for start := time.Now(); err == nil; err = ctxtime.Sleep(ctx, retryInterval) {
		isStartupOver := time.Since(start) >= networkTimeout // Members that start together may not be listening yet.
		positions := client.ListStoredPositions(ctx, members.listVoters())
		for _, stored := range positions {
			if stored.Epoch > 0 && stored.Term == recoveryTerm {
				_, err := r.archiveStorage()
				return err == nil
			}
		}
		if isStartupOver && len(positions) >= dialer.countListening() {
			break
		}
	}
	return false
}

// recordingDialer records the addresses whose last dial succeeded.
type recordingDialer struct {
	dial               witness.DialFunc
	listeningAddresses sync.Map
}

func (d *recordingDialer) dialAddress(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := d.dial(ctx, network, address)
	if err != nil {
		d.listeningAddresses.Delete(address)
		return nil, err
	}
	d.listeningAddresses.Store(address, nil)
	return connection, nil
}

func (d *recordingDialer) countListening() (addressCount int) {
	for range d.listeningAddresses.Range {
		addressCount++
	}
	return addressCount
}

// selectFirstIndex returns the time in Unix milliseconds, unless previousIndex has reached that. Two recoveries
// get the same epoch if no witness remembers the first. The later one then has the longer log, and replaces the other.
func selectFirstIndex(previousIndex uint64) uint64 {
	return max(previousIndex+1, uint64(min(max(time.Now().UnixMilli(), 0), counterMask/2)))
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
