package replica

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/must"
)

// version1Clusters names the directories of testdata/version1.zip. Release c0872c7 wrote
// them with testCluster. Each has the stopped replicas' disks, a backup and expected.json.
var version1Clusters = []string{
	"young",     // No replica has a snapshot, and m3 lacks the last command.
	"compacted", // After a snapshot come an obsolete proposal, the addition of m4 and the removal of m3.
	"restored",  // Only m2 is in epoch 1, and it has not run since the restore.
}

// loadVersion1Cluster replaces the cluster with a stored one, whose replicas are not yet started.
// It returns the position of that cluster's last command.
func (c *testCluster) loadVersion1Cluster(name string) nodeapi.Position {
	c.stopAll()
	c.startRelays(c.listRelayIDs()...)
	archive := must.Get(zip.OpenReader("testdata/version1.zip"))
	defer archive.Close()
	c.directory = c.t.TempDir()
	c.require(os.CopyFS(c.directory, must.Get(fs.Sub(archive, name))))
	var expected struct {
		Members  []api.TopologyManager
		Commands []string
		Position nodeapi.Position
	}
	c.require(json.Unmarshal(must.Get(os.ReadFile(filepath.Join(c.directory, "expected.json"))), &expected))
	c.members, c.acknowledged = expected.Members, expected.Commands
	return expected.Position
}

// requireMigratedState runs the members twice, so that it also reads what the migration has written.
func (c *testCluster) requireMigratedState(position nodeapi.Position) {
	c.t.Helper()
	for range 2 {
		for _, member := range c.members {
			c.startReplicas(member.ID)
		}
		c.waitForConvergence()
		for id, running := range c.replicas {
			if members, applied := running.ListMembers(), running.GetStatus().Applied; !slices.Equal(members, c.members) || applied != position {
				c.t.Fatalf("%s has members %v at %+v, expected %v at %+v", id, members, applied, c.members, position)
			}
		}
		position = c.commit("after the migration")
		for _, member := range c.members {
			c.stopReplicas(member.ID)
		}
	}
}

func TestVersion1StorageIsMigrated(t *testing.T) {
	for _, name := range version1Clusters {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, 1, 4, func(_ *testing.T, c *testCluster) { c.requireMigratedState(c.loadVersion1Cluster(name)) })
		})
	}
}

func TestMigrationResumesAfterACrash(t *testing.T) {
	runClusterTest(t, 1, 4, func(t *testing.T, c *testCluster) {
		position := c.loadVersion1Cluster("compacted")
		// m1 crashes after it has written the new snapshot, and m2 after it has converted the database too.
		for id, unchangedNames := range map[string][]string{"m1": {version1SnapshotDirectory, databaseFileName}, "m2": {version1SnapshotDirectory}} {
			directory, original := filepath.Join(c.getDataDirectory(id), storageDirectoryName), t.TempDir()
			c.require(os.CopyFS(original, os.DirFS(directory)))
			store, _ := openTestStorage(t, directory)
			c.require(store.Close())
			for _, name := range unchangedNames {
				c.require(os.Rename(filepath.Join(original, name), filepath.Join(directory, name)))
			}
		}
		c.requireMigratedState(position)
		if _, err := os.Stat(filepath.Join(c.getDataDirectory("m2"), storageDirectoryName, version1SnapshotDirectory)); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("Stat of the old snapshots = %v, expected them to be deleted", err)
		}
	})
}

func TestDamagedVersion1StorageIsNotMigrated(t *testing.T) {
	runClusterTest(t, 1, 4, func(t *testing.T, c *testCluster) {
		c.loadVersion1Cluster("compacted")
		for id, pattern := range map[string]string{"m1": databaseFileName, "m2": "snapshots/*/state.bin"} {
			path := must.Get(filepath.Glob(filepath.Join(c.getDataDirectory(id), storageDirectoryName, pattern)))[0]
			damaged := bytes.ReplaceAll(must.Get(os.ReadFile(path)), []byte("filler"), []byte("FILLER"))
			c.require(os.WriteFile(path, damaged, 0o600))
			requireErrorText(t, c.openReplica(id), "checksum mismatch")
			if !bytes.Equal(must.Get(os.ReadFile(path)), damaged) {
				t.Errorf("the failed migration changed %s", path)
			}
		}
	})
}

func TestVersion1BackupIsRestored(t *testing.T) {
	runClusterTest(t, 1, 4, func(t *testing.T, c *testCluster) {
		c.loadVersion1Cluster("compacted")
		backup := must.Get(os.ReadFile(filepath.Join(c.directory, "backup")))
		_, err := c.buildRecovery("m1").RestoreBackup(t.Context(), bytes.NewReader(backup))
		c.require(err)
		c.requireMigratedState(nodeapi.Position{Epoch: 1, Term: 1, Index: uint64(time.Now().UnixMilli())})
	})
}
