package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// runConnected runs test with an agent that has installed a snapshot at index 10.
func runConnected(t *testing.T, test func(*testing.T, *fixture, *openWatch)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.startAgent()
		watch := <-f.watches
		watch.sendUpdate(newSnapshot(10, nodeapi.Stream{Number: 1}, nodeapi.Stream{Number: 2}))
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
	for name, update := range map[string]nodeapi.Update{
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
		restored := newSnapshot(3)
		restored.Position.Epoch = 1
		watch.sendUpdate(restored)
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
		if count := len(f.listReports()); count != reportBurst+extraCount {
			t.Errorf("the node sent %d reports, expected %d", count, reportBurst+extraCount)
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

func TestHostNamesAreResolvedForTheNodeOnly(t *testing.T) {
	f := newFixture(t)
	agent, update := New(Options{Node: f}), newSnapshot(1)
	update.Links[0].Address = "localhost:7000"
	if err := agent.installUpdate(t.Context(), &update); err != nil {
		t.Fatal(err)
	}
	if installed, saved := f.applied[0].Links[0].Address, agent.table.links[0].Address; installed != "127.0.0.1:7000" || saved != "localhost:7000" {
		t.Fatalf("the node got %s and the table has %s, expected the address and the name", installed, saved)
	}

	agent.resolvedAddresses["localhost:7000"] = "127.0.0.2:7000"
	if err := agent.reinstallLinks(t.Context(), f.applied[0].Links); err != nil {
		t.Fatal(err)
	}
	if installed := f.applied[len(f.applied)-1].Links[0].Address; installed != "127.0.0.2:7000" {
		t.Errorf("after a DNS change the node has %s, expected 127.0.0.2:7000", installed)
	}
}
