package watch

import (
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/store"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// watchFixture is one watch of the source of every stream.
type watchFixture struct {
	test       *testing.T
	store      *store.Store
	hub        *Hub
	spec       api.StreamSpec
	isIsolated atomic.Bool
	updates    chan nodeapi.Update
}

func startWatch(t *testing.T) *watchFixture {
	network, err := topology.Parse("small", workload.SmallTopology)
	if err != nil {
		t.Fatal(err)
	}
	f := &watchFixture{test: t, store: store.New(), updates: make(chan nodeapi.Update)}
	f.spec = api.StreamSpec{Source: network.Sites[0].ID, Receivers: []string{network.Sites[1].ID}, RateMbps: 1}
	f.commitRequest(admission.Bootstrap{Topology: network})
	f.hub = NewHub(f.store, func() bool { return !f.isIsolated.Load() })
	go f.hub.Run(t.Context())
	synctest.Wait()
	go func() {
		_ = f.hub.ServeWatch(t.Context(), f.spec.Source, nodeapi.WatchRequest{}, func(update nodeapi.Update) error {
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
		start := time.Now()
		snapshot, delta := <-f.updates, <-f.updates
		if !snapshot.Snapshot || delta.Previous != snapshot.Position || len(delta.Streams) != 2 || len(delta.RemovedStreams) != 0 {
			t.Errorf("updates are %+v and %+v, expected a snapshot and a delta with two streams", snapshot, delta)
		}
		if delay := time.Since(start); delay > 0 {
			t.Errorf("the delta waited for %v", delay)
		}
	})
}

func TestHeartbeatsStopWithoutLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWatch(t)
		<-f.updates
		for _, isIsolated := range []bool{false, true, false} {
			f.isIsolated.Store(isIsolated)
			hasHeartbeat := false
			select {
			case <-f.updates:
				hasHeartbeat = true
			case <-time.After(nodeapi.HeartbeatInterval):
			}
			if hasHeartbeat == isIsolated {
				t.Errorf("hasHeartbeat is %v while isIsolated is %v", hasHeartbeat, isIsolated)
			}
		}
	})
}

func TestResumedWatchStartsWithADelta(t *testing.T) {
	for _, test := range []struct {
		name                    string
		resume, expectsSnapshot bool
		absence                 time.Duration
		expectedStreamCount     int
	}{
		{"recent position", true, false, 3 * checkpointInterval, 1},
		{"without resume", false, true, 3 * checkpointInterval, 2},
		{"position before the history", true, true, (maxCheckpointCount + 1) * checkpointInterval, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := startWatch(t)
			f.commitRequest(admission.CreateStream{ID: "installed", Spec: f.spec})
			request := nodeapi.WatchRequest{Position: f.store.Load().Position(), Resume: test.resume}
			time.Sleep(checkpointInterval * 3 / 2)
			f.commitRequest(admission.CreateStream{ID: "missed", Spec: f.spec})
			time.Sleep(test.absence)
			var first nodeapi.Update
			_ = f.hub.ServeWatch(t.Context(), f.spec.Source, request, func(update nodeapi.Update) error {
				first = update
				return io.EOF
			})
			if first.Snapshot != test.expectsSnapshot || len(first.Streams) != test.expectedStreamCount {
				t.Errorf("the first update is %+v in case %+v", first, test)
			}
		})
	}
}
