package archive

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestRemovalNeedsNoPathBetweenFollowers(t *testing.T) {
	replicas := startReplicas(t)
	requireSuccess(t, replicas[2].config.Database.Put(t.Context(), []Entry{newEntry("c", 1)}))
	listPeers := replicas[1].config.ListPeers
	replicas[1].config.ListPeers = func() []Peer {
		return slices.DeleteFunc(listPeers(), func(peer Peer) bool { return peer.ID == "2" })
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	requireSuccess(t, replicas[0].ReplicateBeforeRemoval(ctx, "0", "2"))
	expectData(t, must.Get(replicas[1].ScanLocally([]Range{{}})), "c1")
}
