package archive

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/must"
)

var (
	testLimits = Limits{Retention: time.Hour, MaxSize: 1 << 20}
	testLogger = slog.New(slog.DiscardHandler)
)

type testReplica struct {
	*Archive
	url    string
	isDown atomic.Bool
}

func openTestDatabase(t *testing.T) *Database {
	database := must.Get(OpenDatabase(filepath.Join(t.TempDir(), "history.db"), testLimits, testLogger))
	t.Cleanup(func() { _ = database.Close() })
	return database
}

// startReplicas returns three replicas that neither repair nor expire by themselves.
func startReplicas(t *testing.T) []*testReplica {
	replicas := []*testReplica{{}, {}, {}}
	for _, replica := range replicas {
		replica.Archive = New(Config{Database: openTestDatabase(t), Client: &http.Client{}, Logger: testLogger, ListPeers: func() (peers []Peer) {
			for index, other := range replicas {
				if other != replica {
					peers = append(peers, Peer{ID: strconv.Itoa(index), URL: other.url, IsUnreachable: other.isDown.Load()})
				}
			}
			return peers
		}})
		server := httptest.NewServer(replica)
		t.Cleanup(server.Close)
		replica.url = server.URL
	}
	return replicas
}

func newEntry(key string, revision uint64) Entry {
	return Entry{Key: key, Revision: revision, EndAt: time.Now().UnixNano(), Data: fmt.Append(nil, key, revision)}
}

func expectData(t *testing.T, results [][]Entry, expected string) {
	t.Helper()
	var values []string
	for _, entry := range results[0] {
		values = append(values, string(entry.Data))
	}
	if actual := strings.Join(values, " "); actual != expected {
		t.Errorf("got entries %q, expected %q", actual, expected)
	}
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestWriteNeedsTwoReplicasAndReadsMergeThem(t *testing.T) {
	replicas := startReplicas(t)
	replicas[2].isDown.Store(true)
	requireSuccess(t, replicas[0].replicate(t.Context(), []Entry{newEntry("a", 2), newEntry("a", 1), newEntry("b", 1)}))
	replicas[0].isDown.Store(true)
	replicas[1].isDown.Store(true)
	if replicas[2].replicate(t.Context(), []Entry{newEntry("a", 1), newEntry("b", 3), newEntry("c", 1)}) == nil {
		t.Error("a write to one replica of three succeeded")
	}
	replicas[1].isDown.Store(false)
	expectData(t, must.Get(replicas[2].Scan(t.Context(), []Range{{}})), "a2 b3 c1")
}

func TestStalledDiskDelaysNoWrite(t *testing.T) {
	replicas := startReplicas(t)
	stall := must.Get(replicas[0].config.Database.bolt.Begin(true))
	defer func() { requireSuccess(t, stall.Rollback()) }()
	for _, key := range []string{"a", "b"} {
		requireSuccess(t, replicas[0].replicate(t.Context(), []Entry{newEntry(key, 1)}))
	}
	expectData(t, must.Get(replicas[0].Scan(t.Context(), []Range{{}})), "a1 b1")
}

func TestRepairCopiesEverythingToAndFromANewDisk(t *testing.T) {
	replicas := startReplicas(t)
	var entries []Entry
	for index := range repairPageSize + 1 {
		entries = append(entries, newEntry(strconv.Itoa(index), 1))
	}
	pullFromFirst := func(expectedCount int) {
		t.Helper()
		requireSuccess(t, replicas[1].pullChanges(t.Context(), replicas[1].config.ListPeers()[0]))
		if count := len(must.Get(replicas[1].config.Database.Scan([]Range{{}}))[0]); count != expectedCount {
			t.Errorf("got %d entries, expected %d", count, expectedCount)
		}
	}
	requireSuccess(t, replicas[0].config.Database.Put(t.Context(), entries))
	pullFromFirst(len(entries))
	replicas[0].url = replicas[2].url // The same peer now has an empty disk.
	requireSuccess(t, replicas[2].config.Database.Put(t.Context(), []Entry{newEntry("new", 1)}))
	pullFromFirst(len(entries) + 1)
}

func TestPullOmitsOnlyTheBatchesThatTheReplicaHas(t *testing.T) {
	replicas := startReplicas(t)
	source, puller := replicas[0].config.Database, replicas[1].config.Database
	replicas[2].isDown.Store(true)
	for _, key := range []string{"a", "b", "c", "d"} {
		replicas[1].isDown.Store(key == "b")
		replicas[2].isDown.Store(key != "b")
		requireSuccess(t, replicas[0].replicate(t.Context(), []Entry{newEntry(key, 1), newEntry("z", 1)}))
	}
	requireSuccess(t, source.Put(t.Context(), []Entry{newEntry("c", 2)}))
	listMissing := func() [][]Entry {
		entries, _, err := source.listChanges(changeCursor{}, puller.batches.listIDs())
		requireSuccess(t, err)
		return [][]Entry{entries}
	}
	expectData(t, listMissing(), "b1 c2")
	requireSuccess(t, replicas[1].pullChanges(t.Context(), replicas[1].config.ListPeers()[0]))
	expectData(t, must.Get(puller.Scan([]Range{{}})), "a1 b1 c2 d1 z1")
	requireSuccess(t, puller.discardFile())
	expectData(t, listMissing(), "a1 z1 b1 d1 c2")
}

func TestLimitsDeleteTheOldestEntries(t *testing.T) {
	database, now := openTestDatabase(t), time.Now()
	var entries []Entry
	for age := range 4000 {
		entries = append(entries, Entry{Key: fmt.Sprintf("%04d", age), EndAt: now.Add(-time.Duration(age) * time.Minute).UnixNano(), Data: make([]byte, 500)})
	}
	database.limits.Retention = 100 * time.Hour
	requireSuccess(t, database.Put(t.Context(), entries))
	database.limits.Retention = 50 * time.Hour
	must.Get(database.deleteExpired(t.Context()))
	if count := len(must.Get(database.Scan([]Range{{}}))[0]); count != 3000 {
		t.Errorf("%d entries remain after the expiry, expected 3000", count)
	}
	if oldestAt := database.GetTruncation(); !oldestAt.IsZero() {
		t.Errorf("the history is truncated at %v before any eviction", oldestAt)
	}
	requireSuccess(t, database.evictOldest(t.Context()))
	if oldestAt := database.GetTruncation(); oldestAt.UnixNano() != database.GetHorizon() {
		t.Errorf("the history is truncated at %v, expected its horizon", oldestAt)
	}
	requireSuccess(t, database.Put(t.Context(), entries)) // A peer must not bring them back.
	kept := must.Get(database.Scan([]Range{{}}))[0]
	if size := must.Get(database.MeasureSize()); size > testLimits.MaxSize || len(kept) < 500 || kept[len(kept)-1].Key != entries[len(kept)-1].Key {
		t.Errorf("%d entries remain in %d bytes, expected the newest that fit %d bytes", len(kept), size, testLimits.MaxSize)
	}
}

func TestCorruptFileIsReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.db")
	requireSuccess(t, os.WriteFile(path, bytes.Repeat([]byte{1}, 1<<16), fileMode))
	requireSuccess(t, must.Get(OpenDatabase(path, testLimits, testLogger)).Close())
	must.Get(os.Stat(path + ".corrupt"))
}
