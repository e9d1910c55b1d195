package archive

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestPeerIsPendingUntilItIsCopied(t *testing.T) {
	replicas := startReplicas(t)
	expectPending := func(expected ...string) {
		t.Helper()
		if actual := replicas[0].ListPendingPeers(); !slices.Equal(actual, expected) {
			t.Errorf("the pending peers are %v, expected %v", actual, expected)
		}
	}
	expectPending("1", "2")
	replicas[2].isDown.Store(true)
	replicas[0].repair(t.Context())
	expectPending()
	replicas[2].isDown.Store(false)
	expectPending("2")
	replicas[0].repair(t.Context())
	expectPending()
}

func TestRemovalLeavesTwoCopies(t *testing.T) {
	replicas := startReplicas(t)
	for index, key := range []string{"a", "b", "c"} {
		requireSuccess(t, replicas[index].config.Database.Put(t.Context(), []Entry{newEntry(key, 1)}))
	}
	stall := must.Get(replicas[0].config.Database.bolt.Begin(true))
	ctx, cancel := context.WithTimeout(t.Context(), catchUpInterval)
	defer cancel()
	if replicas[0].ReplicateBeforeRemoval(ctx, "0", "2") == nil {
		t.Error("a removal was allowed while one of the two remaining replicas could not write")
	}
	requireSuccess(t, stall.Rollback())
	requireSuccess(t, replicas[0].ReplicateBeforeRemoval(t.Context(), "0", "2"))
	for _, replica := range replicas[:2] {
		expectData(t, must.Get(replica.ScanLocally([]Range{{}})), "a1 b1 c1")
	}
}

func TestOnlyAnEmptyReplicaInheritsTheHorizon(t *testing.T) {
	replicas := startReplicas(t)
	replicas[1].repair(t.Context())
	horizon := time.Now().Add(-time.Minute).UnixNano()
	replicas[2].config.Database.sizeHorizon.Store(horizon)
	replicas[0].repair(t.Context())
	replicas[1].repair(t.Context())
	if actual := replicas[1].GetHorizon(); actual >= horizon {
		t.Errorf("the horizon of the replica with all entries is %d, expected less than %d", actual, horizon)
	}
	database := replicas[0].config.Database
	requireSuccess(t, database.Close())
	reopened := must.Get(OpenDatabase(database.path, testLimits, testLogger))
	for _, archive := range []*Archive{replicas[0].Archive, New(Config{Database: reopened})} {
		if actual := archive.GetHorizon(); actual != horizon {
			t.Errorf("the horizon of the empty replica is %d, expected %d", actual, horizon)
		}
	}
	requireSuccess(t, reopened.Close())
}
