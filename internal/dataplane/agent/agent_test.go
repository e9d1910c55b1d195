package agent

import (
	"context"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/tablesync"
)

// runConnected runs test with an agent that has installed a snapshot at index 10.
func runConnected(t *testing.T, test func(*testing.T, *fixture, *openWatch)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.startAgent()
		watch := <-f.watches
		watch.sendUpdate(newSnapshot(10))
		f.mutex.Lock()
		f.reports = nil
		f.mutex.Unlock()
		test(t, f, watch)
	})
}

func TestHeartbeatsKeepTheWatchOpen(t *testing.T) {
	runConnected(t, func(t *testing.T, f *fixture, watch *openWatch) {
		for range 20 {
			time.Sleep(nodeapi.HeartbeatInterval)
			watch.sendUpdate(newDelta(10, 10))
		}
		watch.sendUpdate(newDelta(10, 12))
		f.expectAppliedIndices(10, 12)
		if !f.agent.IsConnected() {
			t.Error("IsConnected = false on an open watch")
		}
	})
}

func TestInvalidUpdateOpensAWatchOnAnotherReplica(t *testing.T) {
	for name, update := range map[string]*nodeapi.WatchUpdate{
		"delta after a missing one": newDelta(11, 12),
		"older snapshot":            newSnapshot(9),
	} {
		t.Run(name, func(t *testing.T) {
			runConnected(t, func(t *testing.T, f *fixture, first *openWatch) {
				sentAt := time.Now()
				first.sendUpdate(update)
				second := <-f.watches
				if second.host == first.host || second.request.Position != newPosition(10) || time.Since(sentAt) > 0 {
					t.Errorf("watch on %s from %+v after %v, expected another replica at once", second.host, second.request.Position, time.Since(sentAt))
				}
				f.expectAppliedIndices(10)
			})
		})
	}
}

func TestNewEpochReplacesALaterIndex(t *testing.T) {
	runConnected(t, func(_ *testing.T, f *fixture, watch *openWatch) {
		watch.sendUpdate(sealSnapshot(nodeapi.Position{Epoch: 1, Index: 3}, "127.0.0.1:7000"))
		f.expectAppliedIndices(10, 3)
	})
}

func TestSilentReplicaIsReplaced(t *testing.T) {
	runConnected(t, func(t *testing.T, f *fixture, first *openWatch) {
		receivedAt := time.Now()
		if second := <-f.watches; second.host == first.host || time.Since(receivedAt) != watchTimeout || f.agent.IsConnected() {
			t.Errorf("watch on %s after %v, expected another replica after %v", second.host, time.Since(receivedAt), watchTimeout)
		}
	})
}

func TestReportsFollowChangesAndTheMeasurementInterval(t *testing.T) {
	runConnected(t, func(t *testing.T, f *fixture, _ *openWatch) {
		f.changes <- struct{}{}
		if reports := f.listReports(); len(reports) != 1 || reports[0].Measurements != nil {
			t.Fatalf("reports after a change = %+v, expected one without measurements", reports)
		}
		time.Sleep(measurementInterval)
		if reports := f.listReports(); len(reports) != 2 || reports[1].Measurements == nil {
			t.Fatalf("reports after %v = %+v, expected a second one with measurements", measurementInterval, reports)
		}
	})
}

func TestBurstOfChangesSharesReports(t *testing.T) {
	runConnected(t, func(t *testing.T, f *fixture, _ *openWatch) {
		const extraCount = 2
		for end := time.Now().Add(extraCount*sustainedReportInterval + time.Millisecond); time.Now().Before(end); time.Sleep(time.Millisecond) {
			if len(f.changes) == 0 {
				f.changes <- struct{}{}
			}
		}
		// The report of the first snapshot counts too.
		if count := 1 + len(f.listReports()); count != reportBurst+extraCount {
			t.Errorf("the node sent %d reports, expected %d", count, reportBurst+extraCount)
		}
	})
}

func TestEachInstalledUpdateIsReportedAtOnce(t *testing.T) {
	runConnected(t, func(t *testing.T, f *fixture, watch *openWatch) {
		for index := range uint64(3 * reportBurst) {
			trySend(f.changes)
			delta := newDelta(10+index, 11+index)
			delta.Tables[0].Removed = []uint32{99}
			watch.sendUpdate(delta)
			if reports := f.listReports(); reports[len(reports)-1].NeighborCopies != newPosition(11+index) {
				t.Fatalf("the update at %d has no report", 11+index)
			}
		}
	})
}

func TestMerePositionWaitsForThePeriodicReport(t *testing.T) {
	runConnected(t, func(t *testing.T, f *fixture, watch *openWatch) {
		watch.sendUpdate(newDelta(10, 11))
		if reports := f.listReports(); len(reports) > 0 {
			t.Fatalf("the reports are %+v, expected none", reports)
		}
		time.Sleep(measurementInterval / 2)
		watch.sendUpdate(newDelta(11, 11))
		time.Sleep(measurementInterval / 2)
		if reports := f.listReports(); len(reports) != 1 || reports[0].NeighborCopies != newPosition(11) {
			t.Errorf("the reports are %+v, expected one with index 11", reports)
		}
	})
}

func TestRejectedReportIsSentAgain(t *testing.T) {
	runConnected(t, func(t *testing.T, f *fixture, _ *openWatch) {
		f.isRejectingReports.Store(true)
		f.changes <- struct{}{}
		synctest.Wait()
		f.isRejectingReports.Store(false)
		time.Sleep(reportRetryDelay)
		if count := len(f.listReports()); count != 1 {
			t.Errorf("the manager accepted %d reports, expected 1", count)
		}
	})
}

func TestLeaderAnswersTheQueryAfterAnInterruption(t *testing.T) {
	runConnected(t, func(t *testing.T, f *fixture, _ *openWatch) {
		f.isRejectingReports.Store(true)
		f.events <- []tablesync.Event{{Kind: tablesync.Interrupted}}
		synctest.Wait()
		withoutLeader := f.answeredQuery.Load()
		f.isRejectingReports.Store(false)
		time.Sleep(reportRetryDelay)
		if synctest.Wait(); withoutLeader != 1 || f.answeredQuery.Load() != 2 {
			t.Errorf("the answered query is %d without a leader and %d with one, expected 1 and 2", withoutLeader, f.answeredQuery.Load())
		}
	})
}

func TestHostNamesAreResolvedWithoutDelayingAnUpdate(t *testing.T) {
	runConnected(t, func(t *testing.T, f *fixture, watch *openWatch) {
		answers := make(chan string)
		f.agent.lookupHost = func(ctx context.Context, _, _ string) ([]netip.Addr, error) {
			select {
			case address := <-answers:
				return []netip.Addr{netip.IPv6Loopback(), netip.MustParseAddr(address)}, nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		expectAddress := func(expected string) {
			t.Helper()
			synctest.Wait()
			applied := f.listApplied()
			if last := applied[len(applied)-1]; last.Position != newPosition(11) || last.Links[0].Address != expected {
				t.Fatalf("the node's last update is %+v, expected index 11 and the address %s", last, expected)
			}
		}

		watch.sendUpdate(sealSnapshot(newPosition(11), "relay.example:7000"))
		expectAddress("127.0.0.1:7000")
		answers <- "127.0.0.2"
		expectAddress("127.0.0.2:7000")
		time.Sleep(2 * resolveInterval)
		expectAddress("127.0.0.2:7000")
		answers <- "127.0.0.3"
		expectAddress("127.0.0.3:7000")
	})
}
