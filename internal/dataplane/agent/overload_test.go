package agent

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// sendHeartbeats reports whether the watch stayed open for count heartbeats, each sent after interval.
func (w *openWatch) sendHeartbeats(count int, interval time.Duration) bool {
	for range count {
		time.Sleep(interval)
		if w.writeUpdate(newDelta(10, 10)) != nil {
			return false
		}
	}
	return true
}

func TestWatchSettlesOnOverloadedReplicasAndThenFailsOverPromptly(t *testing.T) {
	runConnected(t, func(t *testing.T, f *fixture, watch *openWatch) {
		const overloadedInterval, maxWatchCount = watchTimeout * 8 / 3, 7
		for watchCount := 1; !watch.sendHeartbeats(20, overloadedInterval); watchCount++ {
			if watchCount == maxWatchCount {
				t.Fatalf("%d watches timed out on replicas that send every %v", watchCount, overloadedInterval)
			}
			watch = <-f.watches
		}
		watch.sendHeartbeats(int(timeoutResetTime/nodeapi.HeartbeatInterval), nodeapi.HeartbeatInterval)
		silentSince := time.Now()
		if next := <-f.watches; next.host == watch.host || time.Since(silentSince) != watchTimeout {
			t.Errorf("watch on %s after %v, expected another replica after %v", next.host, time.Since(silentSince), watchTimeout)
		}
	})
}

func TestReplicasThatArePausedInTurnAreEachLeftPromptly(t *testing.T) {
	runConnected(t, func(t *testing.T, f *fixture, watch *openWatch) {
		for pauseCount := 1; pauseCount <= 12; pauseCount++ {
			watch.sendHeartbeats(2, nodeapi.HeartbeatInterval)
			pausedAt := time.Now()
			watch = <-f.watches
			if waitTime := time.Since(pausedAt); waitTime > watchTimeout+maxRetryDelay {
				t.Fatalf("the node left the replica %v after pause %d, expected about %v", waitTime, pauseCount, watchTimeout)
			}
		}
	})
}

func TestSlowSnapshotDoesNotTimeOut(t *testing.T) {
	runConnected(t, func(_ *testing.T, f *fixture, watch *openWatch) {
		for chunk := range slices.Chunk(encodeUpdate(newSnapshot(11)), 10) {
			time.Sleep(watchTimeout / 2)
			_, _ = watch.body.Write(chunk)
		}
		synctest.Wait()
		f.expectAppliedIndices(10, 11)
	})
}

func TestOnlyATableFromAManagerIsResumed(t *testing.T) {
	runConnected(t, func(t *testing.T, f *fixture, first *openWatch) {
		second := <-f.watches
		second.sendUpdate(newDelta(10, 11))
		f.expectAppliedIndices(10, 11)
		f.stop()
		f.isDown.Store(true)
		f.startAgent()
		f.isDown.Store(false)
		afterRestart := <-f.watches
		if first.request.Resume || !second.request.Resume || afterRestart.request.Resume {
			t.Errorf("requests are %+v, %+v and %+v, expected Resume in the second only", first.request, second.request, afterRestart.request)
		}
	})
}

func TestSlowReportEndsOnlyWithItsWatch(t *testing.T) {
	runConnected(t, func(t *testing.T, f *fixture, watch *openWatch) {
		f.reportDelay.Store(int64(8 * time.Second))
		watch.sendHeartbeats(int(10*time.Second/nodeapi.HeartbeatInterval), nodeapi.HeartbeatInterval)
		if count := len(f.listReports()); count != 1 {
			t.Fatalf("the slow manager accepted %d reports, expected 1", count)
		}
		f.reportDelay.Store(0)
		<-f.watches
		if count := len(f.listReports()); count != 2 {
			t.Errorf("the managers accepted %d reports, expected a second one as soon as the watch moved", count)
		}
	})
}
