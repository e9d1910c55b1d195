package replica

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/hashicorp/raft"
	"golang.org/x/sys/unix"
)

// fillDisk redirects this process's descriptor of a replica's database to /dev/full, where writes fail with ENOSPC.
func (c *testCluster) fillDisk(id string) {
	c.t.Helper()
	database, err := os.Stat(filepath.Join(c.replicas[id].storage.directory, databaseFileName))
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
		requireErrorText(t, c.replicas[followerIDs[0]].Err(), "write CurrentTerm")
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
		name, pattern string
		damage        func([]byte) []byte
		expected      string
	}{
		{"changed log entry", databaseFileName, replaceText("last command"), "checksum mismatch"},
		{"overwritten pages", databaseFileName, overwritePages, "is corrupt"},
		{"truncated database", databaseFileName, func(data []byte) []byte { return data[:metaPageBytes] }, "storage in"},
		{"zeroed database", databaseFileName, func(data []byte) []byte { return make([]byte, len(data)) }, "invalid database"},
		{"changed snapshot", "snapshots/*/state.bin", replaceText("filler"), "CRC mismatch"},
		{"unreadable snapshot metadata", "snapshots/*/meta.json", func([]byte) []byte { return nil }, "log entry 1 is corrupt"},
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
			paths, err := filepath.Glob(filepath.Join(c.getDataDirectory(id), storageDirectoryName, test.pattern))
			c.require(err)
			data, err := os.ReadFile(paths[0])
			c.require(err)
			c.require(os.WriteFile(paths[0], test.damage(data), 0o600))
			if err := c.openReplica(id); err == nil || !strings.Contains(err.Error(), test.expected) {
				t.Fatalf("%s: Open = %v, expected an error with %q", test.name, err, test.expected)
			}
		}
		c.eraseDisk(id)
		c.startReplicas(id)
		c.waitForConvergence()
	})
}

func TestUnknownStorageVersionIsRefused(t *testing.T) {
	directory := t.TempDir()
	store, err := openStorage(directory, func(error) {})
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(store.SetUint64([]byte(storageVersionKey), 99), store.Close()); err != nil {
		t.Fatal(err)
	}
	_, err = openStorage(directory, func(error) {})
	requireErrorText(t, err, "storage format version is 99")
}

func TestUnknownSnapshotVersionIsRefused(t *testing.T) {
	err := newApplier(&listMachine{}, func(error) {}).Restore(io.NopCloser(strings.NewReader(`{"version":99}` + "\n[]")))
	requireErrorText(t, err, "snapshot format version is 99")
}

func TestApplierSkipsObsoleteEntriesAndStopsAtUnknownOnes(t *testing.T) {
	const term = 5
	tests := []struct {
		name             string
		header           []byte
		data             string
		expectedError    string
		expectedCommands []string
	}{
		{"obsolete proposal", encodeEntryHeader(term-1, commandFormat), "obsolete", "", []string{"next"}},
		{"unknown format", encodeEntryHeader(term, "command/99"), "", `entry format is "command/99"`, nil},
		{"missing header", nil, "", `entry format is ""`, nil},
		{"state machine error", encodeEntryHeader(term, commandFormat), unsupportedCommand, "command version is 99", nil},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			var machine listMachine
			var stopCause error
			target := newApplier(&machine, func(err error) { stopCause = err })
			target.Apply(&raft.Log{Term: term, Index: 1, Extensions: test.header, Data: []byte(test.data)})
			target.Apply(&raft.Log{Term: term, Index: 2, Extensions: encodeEntryHeader(term, commandFormat), Data: []byte("next")})
			if stopCause != nil || test.expectedError != "" {
				requireErrorText(t, stopCause, "apply log entry 1: "+test.expectedError)
			}
			if commands := machine.listCommands(); !slices.Equal(commands, test.expectedCommands) {
				t.Errorf("commands = %q, expected %q", commands, test.expectedCommands)
			}
		})
	}
}

func FuzzApplierDecoders(f *testing.F) {
	f.Add(encodeEntryHeader(1, witnessesFormat), []byte(`{"members":[{"id":"r1"}]}`))
	f.Add([]byte{}, []byte(`{"version":1}`+"\n[]"))
	f.Fuzz(func(t *testing.T, header, data []byte) {
		var stopCause error
		stop := func(err error) { stopCause = err }
		if err := newApplier(&listMachine{}, stop).Restore(io.NopCloser(bytes.NewReader(data))); !errors.Is(stopCause, err) {
			t.Errorf("Restore = %v, but the stop cause is %v", err, stopCause)
		}
		stopCause = nil
		result, _ := newApplier(&listMachine{}, stop).Apply(&raft.Log{Term: 1, Extensions: header, Data: data}).(applyResult)
		if errors.Is(result.err, ErrUnknownOutcome) != (stopCause != nil) {
			t.Errorf("Apply = %v, but the stop cause is %v", result.err, stopCause)
		}
	})
}
