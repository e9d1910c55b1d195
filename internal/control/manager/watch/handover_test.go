package watch

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/store"
	"github.com/palomar-broadcast/treecast/internal/emulation/generate"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/sealedtable/sealedtabletest"
)

func TestLeaderOfALargeNetworkEndsOneWatchOfEachNode(t *testing.T) {
	for _, test := range []struct{ siteCount, followerCount, expectedEndCount int }{
		{minHandoverNodeCount, 2, 1}, {minHandoverNodeCount, 1, 0}, {100, 2, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := must.Get(generate.BuildTopology(generate.TopologyOptions{
				Seed: 1, Shape: generate.ShapeMesh, RelayCount: 20, LinkCount: 60, SiteCount: test.siteCount, HomeCounts: []int{2},
				Traffic: generate.Traffic{StreamCount: 10, MinReceiverCount: 1, MaxReceiverCount: 2},
			}))
			f := &watchFixture{test: t, store: store.New()}
			f.commitRequest(admission.Bootstrap{Topology: network})
			hub := NewHub(f.store, sealedtabletest.Credentials{ID: "manager-1"}, func() bool { return true })
			go hub.Run(t.Context())
			go hub.HandOverWatches(t.Context(), func() int { return test.followerCount })
			var endCount atomic.Int64
			go func() {
				discardUpdate := func(*nodeapi.WatchUpdate) error { return nil }
				for errors.Is(hub.ServeWatch(t.Context(), network.Sites[0].ID, nodeapi.WatchRequest{PublicKey: nodeKey}, discardUpdate), errHandover) {
					endCount.Add(1)
				}
			}()
			time.Sleep(5 * time.Second)
			if int(endCount.Load()) != test.expectedEndCount || hub.CountWatches() != 1 {
				t.Errorf("%+v: %d watches have ended and %d are open, expected one open", test, endCount.Load(), hub.CountWatches())
			}
		})
	}
}
