package watch

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"reflect"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/store"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/control/tablefeed"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/sealedtable"
	"github.com/palomar-broadcast/treecast/internal/sealedtable/sealedtabletest"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

var nodeKey = must.Get(sealedtable.ComputePublicKey(sealedtabletest.Credentials{ID: "source"}))

// watchFixture is one watch of the source of every stream.
type watchFixture struct {
	test       *testing.T
	store      *store.Store
	hub        *Hub
	spec       api.StreamSpec
	isIsolated atomic.Bool
	updates    chan *nodeapi.WatchUpdate
}

func startWatch(t *testing.T) *watchFixture {
	network, err := topology.Parse("small", workload.SmallTopology)
	if err != nil {
		t.Fatal(err)
	}
	f := &watchFixture{test: t, store: store.New(), updates: make(chan *nodeapi.WatchUpdate)}
	f.spec = api.StreamSpec{Source: network.Sites[0].ID, Receivers: []string{network.Sites[1].ID}, RateMbps: 1}
	f.commitRequest(admission.Bootstrap{Topology: network})
	f.hub = NewHub(f.store, sealedtabletest.Credentials{ID: "manager-1"}, func() bool { return !f.isIsolated.Load() })
	go f.hub.Run(t.Context())
	synctest.Wait()
	go func() {
		defer close(f.updates)
		_ = f.hub.ServeWatch(t.Context(), f.spec.Source, nodeapi.WatchRequest{PublicKey: nodeKey}, func(update *nodeapi.WatchUpdate) error {
			select {
			case f.updates <- update:
			case <-t.Context().Done():
			}
			return nil
		})
	}()
	synctest.Wait()
	return f
}

func (f *watchFixture) commitRequest(request admission.Request) {
	decision, err := admission.Decide(admission.Input{State: f.store.Load()}, request)
	if err != nil {
		f.test.Fatal(err)
	}
	entry, _ := state.EncodeCommands([]*state.Command{decision.Command})
	if _, err := f.store.Apply(nodeapi.Position{Index: f.store.Load().Position().Index + 1}, entry); err != nil {
		f.test.Fatal(err)
	}
}

func TestSlowNodeGetsOneDeltaForManyCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWatch(t)
		for _, id := range []string{"a", "b", "c"} {
			f.commitRequest(admission.CreateStream{ID: id, Spec: f.spec})
		}
		f.commitRequest(admission.DeleteStream{ID: "b"})
		time.Sleep(maxWakeupDelay)
		start := time.Now()
		snapshot, delta := <-f.updates, <-f.updates
		if snapshot.Tables[0].IsDelta || delta.Previous != snapshot.Position || len(delta.Tables[0].Records) != 3 || len(delta.Tables[0].Removed) != 0 {
			t.Errorf("updates are %+v and %+v, expected a snapshot and a delta with three streams, the deleted one included", snapshot, delta)
		}
		if delay := time.Since(start); delay > 0 {
			t.Errorf("the delta waited for %v", delay)
		}
	})
}

func TestWatchEndsInPlaceOfAHeartbeatWithoutLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWatch(t)
		<-f.updates
		for _, isIsolated := range []bool{false, false, true} {
			f.isIsolated.Store(isIsolated)
			start := time.Now()
			if _, hasHeartbeat := <-f.updates; hasHeartbeat == isIsolated || time.Since(start) > nodeapi.HeartbeatInterval {
				t.Errorf("hasHeartbeat is %v after %v while isIsolated is %v", hasHeartbeat, time.Since(start), isIsolated)
			}
		}
	})
}

func TestResumedWatchStartsWithADelta(t *testing.T) {
	for _, test := range []struct {
		name                    string
		resume, expectsSnapshot bool
		absence                 time.Duration
		// laterEntryCount entries push the position out of the store's recent states.
		expectedStreamCount, laterEntryCount int
	}{
		{"recent position", true, false, 3 * checkpointInterval, 1, 300},
		{"position among the last entries", true, false, (maxCheckpointCount + 1) * checkpointInterval, 1, 0},
		{"without resume", false, true, 3 * checkpointInterval, 2, 0},
		{"position before the history", true, true, (maxCheckpointCount + 1) * checkpointInterval, 2, 300},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := startWatch(t)
			f.commitRequest(admission.CreateStream{ID: "installed", Spec: f.spec})
			request := nodeapi.WatchRequest{Position: f.store.Load().Position(), Resume: test.resume, PublicKey: nodeKey}
			time.Sleep(checkpointInterval * 3 / 2)
			f.commitRequest(admission.CreateStream{ID: "missed", Spec: f.spec})
			for range test.laterEntryCount {
				f.commitRequest(admission.RecordEvent{})
			}
			time.Sleep(test.absence)
			var first *nodeapi.WatchUpdate
			_ = f.hub.ServeWatch(t.Context(), f.spec.Source, request, func(update *nodeapi.WatchUpdate) error {
				first = update
				return io.EOF
			})
			// The first update of a watch also has the record with the settings.
			if own := first.Tables[0]; own.IsDelta == test.expectsSnapshot || len(own.Records)-1 != test.expectedStreamCount {
				t.Errorf("the first update is %+v in case %+v", first, test)
			}
		})
	}
}

func TestBatchDoesNotChangeAnyUpdate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWatch(t)
		graph, wide := f.store.Load().Graph(), f.spec
		nodeIDs := []string{"unknown-node"}
		for node := range topology.NodeIndex(graph.NodeCount()) {
			id := graph.NodeID(node)
			f.commitRequest(admission.RegisterNodeKey{NodeID: id, PublicKey: nodeKey})
			if nodeIDs = append(nodeIDs, id); !graph.IsRelay(node) && id != wide.Source && id != wide.Receivers[0] {
				wide.Receivers = append(wide.Receivers, id)
			}
		}
		states := []*state.State{f.store.Load()}
		for _, request := range []admission.Request{
			admission.CreateStream{ID: "narrow", Spec: f.spec}, admission.CreateStream{ID: "wide", Spec: wide}, admission.DeleteStream{ID: "narrow"},
		} {
			f.commitRequest(request)
			states = append(states, f.store.Load())
		}
		for _, id := range nodeIDs {
			newFeed := func() *tablefeed.Feed { return tablefeed.New(f.hub.identity, rand.NewChaCha8([32]byte{}), id, nodeKey) }
			for name, test := range map[string]struct {
				watcherID    string
				stateIndices []int
			}{
				"every batch":             {id, []int{0, 1, 2, 3}},
				"a skipped batch":         {id, []int{0, 2, 3}},
				"another watcher's batch": {wide.Source, []int{0, 1, 2, 3}},
			} {
				batched, direct := newFeed(), newFeed()
				for _, index := range test.stateIndices {
					batch := tablefeed.NewBatch(states[max(0, index-1)], states[index], []string{test.watcherID}, store.RunInParallel)
					actual, expected := must.Get(batched.BuildBatchUpdate(batch)), must.Get(direct.BuildUpdate(batch.State))
					if !reflect.DeepEqual(actual, expected) {
						t.Fatalf("%s: update %d of %s is %+v, expected %+v", name, index, id, actual, expected)
					}
				}
			}
		}
	})
}

// occupyBuilders takes every builder until the function that it returns is called.
func (f *watchFixture) occupyBuilders() (release func()) {
	released := make(chan struct{})
	for range runtime.GOMAXPROCS(0) {
		f.hub.builds <- func() { <-released }
	}
	return func() { close(released) }
}

func TestWatchKeepsItsHeartbeatWhileEveryBuilderIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWatch(t)
		snapshot, release := <-f.updates, f.occupyBuilders()
		f.commitRequest(admission.CreateStream{ID: "a", Spec: f.spec})
		for range 20 {
			start := time.Now()
			if heartbeat := <-f.updates; len(heartbeat.Tables) > 0 || heartbeat.Position != snapshot.Position || time.Since(start) > nodeapi.HeartbeatInterval {
				t.Fatalf("after %v, the update is %+v, expected a heartbeat at %+v", time.Since(start), heartbeat, snapshot.Position)
			}
		}
		release()
		if delta := <-f.updates; delta.Previous != snapshot.Position || len(delta.Tables[0].Records) != 1 {
			t.Errorf("the update is %+v, expected a delta with one stream", delta)
		}
	})
}

func TestNewWatchWaitsForABuilderUntilItsNodeLeaves(t *testing.T) {
	for acceptsPending, expectedCount := range map[bool]int{true: 4, false: 0} {
		synctest.Test(t, func(t *testing.T) {
			f := startWatch(t)
			release, pendingCount := f.occupyBuilders(), 0
			ctx, cancel := context.WithTimeout(t.Context(), 4*nodeapi.HeartbeatInterval)
			defer cancel()
			request := nodeapi.WatchRequest{PublicKey: nodeKey, AcceptsPending: acceptsPending}
			err := f.hub.ServeWatch(ctx, f.spec.Source, request, func(update *nodeapi.WatchUpdate) error {
				if !update.IsPending {
					t.Errorf("the update is %+v although no builder is free", update)
				}
				pendingCount++
				return nil
			})
			if !errors.Is(err, context.DeadlineExceeded) || pendingCount != expectedCount {
				t.Errorf("the watch ended with %v after %d heartbeats, expected the deadline after %d", err, pendingCount, expectedCount)
			}
			release()
		})
	}
}
