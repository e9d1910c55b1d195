package replica

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"go.etcd.io/bbolt"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/must"
)

// fillDisk redirects this process's descriptor of a replica's database to /dev/full, where writes fail with ENOSPC.
func (c *testCluster) fillDisk(id string) {
	c.t.Helper()
	database, err := os.Stat(filepath.Join(c.getDataDirectory(id), storageDirectoryName, databaseFileName))
	c.require(err)
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	c.require(err)
	defer full.Close()
	paths, err := filepath.Glob("/proc/self/fd/*")
	c.require(err)
	for _, path := range paths {
		if target, err := os.Stat(path); err == nil && os.SameFile(target, database) {
			descriptor, err := strconv.Atoi(filepath.Base(path))
			c.require(err)
			c.require(unix.Dup2(int(full.Fd()), descriptor))
			return
		}
	}
	c.t.Fatalf("the database of %s is not open", id)
}

func TestFullDiskStopsTheReplicaWithoutAnAcknowledgement(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			runClusterTest(t, 3, 4, func(t *testing.T, c *testCluster) {
				leaderID, followerIDs := c.waitForLeader()
				failingID := map[string]string{"leader": leaderID, "follower": followerIDs[0]}[role]
				c.stopReplicas(followerIDs[1])
				c.fillDisk(failingID)
				if _, _, err := c.replicas[leaderID].Propose(t.Context(), []byte("not stored")); err == nil {
					t.Fatal("Propose succeeded with a full disk")
				}
				requireErrorText(t, c.replicas[failingID].Err(), "no space left on device")
			})
		})
	}
}

func TestFullDiskDuringAnElectionStopsTheReplica(t *testing.T) {
	runClusterTest(t, 3, 4, func(t *testing.T, c *testCluster) {
		leaderID, followerIDs := c.waitForLeader()
		c.fillDisk(followerIDs[0])
		c.stopReplicas(leaderID)
		c.requireNoLeader()
		requireErrorText(t, c.replicas[followerIDs[0]].Err(), "no space left on device")
	})
}

func TestDamagedStorageIsRefusedAndRebuiltOnceErased(t *testing.T) {
	replaceText := func(text string) func([]byte) []byte {
		return func(data []byte) []byte { return bytes.ReplaceAll(data, []byte(text), []byte(strings.ToUpper(text))) }
	}
	metaPageBytes := 2 * os.Getpagesize()
	overwritePages := func(data []byte) []byte {
		return slices.Concat(data[:metaPageBytes], bytes.Repeat([]byte{0xa5}, len(data)-metaPageBytes))
	}
	tests := []struct {
		name, fileName string
		damage         func([]byte) []byte
		expected       string
	}{
		{"changed log entry", databaseFileName, replaceText("last command"), "checksum mismatch"},
		{"overwritten pages", databaseFileName, overwritePages, "is corrupt"},
		{"truncated database", databaseFileName, func(data []byte) []byte { return data[:metaPageBytes] }, "storage in"},
		{"zeroed database", databaseFileName, func(data []byte) []byte { return make([]byte, len(data)) }, "invalid database"},
		{"changed snapshot", snapshotFileName, replaceText("filler"), "checksum mismatch"},
		{"empty snapshot", snapshotFileName, func([]byte) []byte { return nil }, "the snapshot is corrupt"},
	}
	runClusterTest(t, 3, 0, func(t *testing.T, c *testCluster) {
		c.commitUntilCompacted()
		c.commit("last command")
		c.waitForConvergence()
		_, followerIDs := c.waitForLeader()
		id := followerIDs[0]
		c.stopReplicas(id)
		rollBack := c.saveDisk(id)
		for _, test := range tests {
			rollBack()
			path := filepath.Join(c.getDataDirectory(id), storageDirectoryName, test.fileName)
			data, err := os.ReadFile(path)
			c.require(err)
			c.require(os.WriteFile(path, test.damage(data), 0o600))
			if err := c.openReplica(id); err == nil || !strings.Contains(err.Error(), test.expected) {
				t.Fatalf("%s: Open = %v, expected an error with %q", test.name, err, test.expected)
			}
		}
		rollBack()
		c.require(os.Remove(filepath.Join(c.getDataDirectory(id), storageDirectoryName, snapshotFileName)))
		requireErrorText(t, c.openReplica(id), "log entry 1 is missing")
		c.eraseDisk(id)
		c.startReplicas(id)
		c.waitForConvergence()
	})
}

func openTestStorage(t *testing.T, directory string) (*storage, logUpdate) {
	t.Helper()
	store, stored, err := openStorage(directory)
	if err != nil {
		t.Fatal(err)
	}
	return store, stored
}

func TestUnknownStorageVersionIsRefused(t *testing.T) {
	directory := t.TempDir()
	store, _ := openTestStorage(t, directory)
	raiseVersion := func(transaction *bbolt.Tx) error {
		return transaction.Bucket(stateBucket).Put(versionKey, encodeUint64(99))
	}
	if err := errors.Join(store.database.Update(raiseVersion), store.Close()); err != nil {
		t.Fatal(err)
	}
	_, _, err := openStorage(directory)
	requireErrorText(t, err, "storage format version is 99")
}

func makeEntry(term, index uint64, data []byte) *raftpb.Entry {
	return &raftpb.Entry{Term: &term, Index: &index, Data: data}
}

func TestLogContinuesAfterACrashThatSavedOnlyTheSnapshot(t *testing.T) {
	tests := []struct {
		name               string
		snapshot           logSummary
		expectedEntryCount int
	}{
		{"the log contains the snapshot", logSummary{Term: 1, Index: 2}, 1},
		{"the log conflicts with the snapshot", logSummary{Term: 2, Index: 2}, 0},
		{"the log ends before the snapshot", logSummary{Term: 2, Index: 9}, 0},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			directory := t.TempDir()
			store, stored := openTestStorage(t, directory)
			stored.entries = []*raftpb.Entry{makeEntry(1, 1, nil), makeEntry(1, 2, nil), makeEntry(1, 3, nil)}
			snapshot := must.Get(capturedState{test.snapshot, must.Get(new(listMachine).Snapshot())}.buildSnapshot())
			err := errors.Join(store.saveUpdates(stored), store.saveSnapshot(snapshot), store.Close())
			for appendedCount := range 2 {
				store, stored = openTestStorage(t, directory)
				if expected := test.expectedEntryCount + appendedCount; len(stored.entries) != expected || stored.hardState.GetTerm() != test.snapshot.Term {
					t.Errorf("the storage has %v and %v, expected %d entries and term %d", stored.entries, stored.hardState, expected, test.snapshot.Term)
				}
				term, index := stored.getLastEntry()
				next := logUpdate{hardState: stored.hardState, entries: []*raftpb.Entry{makeEntry(term, index+1, nil)}}
				err = errors.Join(err, store.saveUpdates(next), store.Close())
			}
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestUnknownSnapshotVersionIsRefused(t *testing.T) {
	err := newApplier(&listMachine{}).restoreSnapshot(strings.NewReader(`{"version":99}` + "\n[]"))
	requireErrorText(t, err, "snapshot format version is 99")
}

func TestApplierStopsAtAnEntryThatItDoesNotUnderstand(t *testing.T) {
	tests := []struct{ format, payload, expectedError string }{
		{"command/99", "", `log entry 1: entry format is "command/99"`},
		{"", "", `log entry 1: entry format is ""`},
		{commandFormat, unsupportedCommand, "log entry 1: command version is 99"},
	}
	for _, test := range tests {
		var machine listMachine
		target := newApplier(&machine)
		_, firstErr := target.applyEntry(makeEntry(1, 1, encodeEntryData(test.format, []byte(test.payload))))
		_, nextErr := target.applyEntry(makeEntry(1, 2, encodeEntryData(commandFormat, []byte("next"))))
		_, captureErr := target.captureState()
		for _, err := range []error{firstErr, nextErr, captureErr} {
			requireErrorText(t, err, test.expectedError)
		}
		if commands := machine.listCommands(); len(commands) > 0 {
			t.Errorf("commands = %q after %q, expected none", commands, test.expectedError)
		}
	}
}

func TestReplicaStopsAtACommandThatItDoesNotUnderstand(t *testing.T) {
	runClusterTest(t, 3, 0, func(t *testing.T, c *testCluster) {
		leaderID, _ := c.waitForLeader()
		leader := c.replicas[leaderID]
		if _, _, err := leader.Propose(t.Context(), []byte(unsupportedCommand)); !errors.Is(err, ErrUnknownOutcome) || leader.IsCurrent() {
			t.Errorf("Propose = %v and IsCurrent = %v, expected ErrUnknownOutcome and false", err, leader.IsCurrent())
		}
		requireErrorText(t, leader.Err(), "command version is 99")
	})
}

func FuzzStoredFormats(f *testing.F) {
	f.Add(encodeEntryData(witnessesFormat, []byte(`{"members":[{"id":"r1"}]}`)))
	f.Add(encodeEntryData(membersFormat, []byte(`[{"id":"m1"}]`)))
	f.Add([]byte(`{"version":1}` + "\n[]"))
	f.Fuzz(func(t *testing.T, data []byte) {
		restoring, applying := newApplier(&listMachine{}), newApplier(&listMachine{})
		_, applyErr := applying.applyEntry(makeEntry(1, 1, data))
		for target, err := range map[*applier]error{restoring: restoring.restoreSnapshot(bytes.NewReader(data)), applying: applyErr} {
			if _, nextErr := target.applyEntry(makeEntry(1, 2, nil)); !errors.Is(nextErr, err) {
				t.Errorf("the input ended with %v, but the next entry with %v", err, nextErr)
			}
		}
	})
}
