package checker

import (
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/history/historytest"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

func TestReservationsAreRecomputedFromPlans(t *testing.T) {
	// Each link has 9.8 Mbit/s beside its control share, and "news" reserves 1.3 through r1, with r2 as its backup.
	const remainingBps, wholeBps = 8_500_000, 9_800_000
	for _, test := range []struct {
		name, primary, backup string
		reservedBps           int64
		protection            api.Protection
		expected              string
	}{
		{"primaries fill a link", "r1", "r3", remainingBps, api.ProtectionShared, ""},
		{"primaries exceed a link", "r1", "r3", remainingBps + 1, api.ProtectionShared, "P1 overbooked"},
		{"a primary and a detour exceed a link", "r2", "r3", remainingBps + 1, api.ProtectionShared, "P1 overbooked"},
		{"detours for different failures share a link", "r3", "r2", wholeBps, api.ProtectionShared, ""},
		{"a hitless backup shares nothing", "r3", "r2", remainingBps + 1, api.ProtectionHitless, "P1 overbooked"},
		{"reservation below the rate", "r1", "r2", 999_999, api.ProtectionShared, "P1 invalid-plan"},
		{"unknown link", "r1", "r9", remainingBps, api.ProtectionShared, "P1 invalid-plan"},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := historytest.RecordHistory(t, historytest.DeliverAll)
			addOtherStream(h, test.primary, test.backup, test.reservedBps, test.protection)
			requireViolations(t, CheckPromises(h), test.expected)
		})
	}
}

func TestReservationsAreCheckedForEachCircuitAndRiskGroup(t *testing.T) {
	// "news" has its primary through r1 and "other" through r3. Both have their backup through r2, which only one fits.
	joinPrimaries := func(h *history.History) {
		h.Topology.Relays[0].RiskGroups, h.Topology.Relays[2].RiskGroups = []string{"hall"}, []string{"hall"}
	}
	useParallelLinks := func(h *history.History, reverseMbps float64) {
		joinPrimaries(h)
		h.Topology.Links = append(h.Topology.Links,
			api.TopologyLink{ID: "in", A: "studio", B: "r2", CapacityMbps: 10},
			api.TopologyLink{ID: "out", A: "east", B: "r2", CapacityMbps: 10, ReverseCapacityMbps: &reverseMbps})
		h.Snapshots[0].Streams[1].Plan.BackupLinks = map[string]string{"r2": "in", "east": "out"}
	}
	for _, test := range []struct {
		name     string
		modify   func(*history.History)
		expected string
	}{
		{"one group starts both detours", joinPrimaries, "P1 overbooked"},
		{"each detour has its own circuits", func(h *history.History) { useParallelLinks(h, 10) }, ""},
		{"a circuit is thin in reverse", func(h *history.History) { useParallelLinks(h, 9) }, "P1 overbooked"},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := historytest.RecordHistory(t, historytest.DeliverAll)
			addOtherStream(h, "r3", "r2", 9_000_000, api.ProtectionShared)
			test.modify(h)
			requireViolations(t, CheckPromises(h), test.expected)
		})
	}
}

// addOtherStream lists a stream from studio to east through the given relays.
func addOtherStream(h *history.History, primary, backup string, reservedBps int64, protection api.Protection) {
	h.Snapshots[0].Streams = append(h.Snapshots[0].Streams, api.Stream{
		ID: "other", StreamSpec: api.StreamSpec{RateMbps: 1, Protection: protection}, ReservedBps: reservedBps,
		Plan: api.Plan{
			Primary:    map[string]string{primary: "studio", "east": primary},
			Backup:     map[string]string{backup: "studio", "east": backup},
			DetourHops: map[string]int{"east": 2},
		},
	})
}

func TestResponsesMustMatchListingsAndQuorum(t *testing.T) {
	leaveUnanswered := func(h *history.History) { h.Requests[0].Outcome, h.Requests[0].End = history.Unanswered, h.Run.End }
	for _, test := range []struct {
		name     string
		modify   func(*history.History)
		expected string
	}{
		{"acknowledged stream is missing", func(h *history.History) { h.Snapshots[0].Streams = nil }, "P1 wrong-state"},
		{"stale listing lags", func(h *history.History) { h.Snapshots[0].Streams, h.Snapshots[0].IsStale = nil, true }, ""},
		{"listing during the request", func(h *history.History) { h.Snapshots[0].Streams, h.Requests[0].End = nil, 2*time.Second }, ""},
		{"refused stream exists", func(h *history.History) { h.Requests[0].Outcome = history.Refused }, "P1 wrong-state"},
		{"deleted stream exists", func(h *history.History) { h.Requests[0].Op = workload.OpDelete }, "P1 wrong-state"},
		{"update is lost", func(h *history.History) { h.Requests[0].RateMbps = 2 }, "P1 wrong-state"},
		{"acknowledgement with a quorum", func(h *history.History) { h.Faults = killAt(0, "m1") }, ""},
		{"acknowledgement without a quorum", func(h *history.History) { h.Faults = killAt(0, "m1", "m2") }, "P4 admitted-in-error"},
		{"no response with a quorum", leaveUnanswered, "P4 unanswered"},
		{"no response without a quorum", func(h *history.History) { leaveUnanswered(h); h.Faults = killAt(0, "m1", "m2") }, ""},
		{"never active", func(h *history.History) { h.Streams[0].Subscriptions[0].Active.Start = history.Never }, "P2 never-started"},
		{"policed within the rate", func(h *history.History) { h.Transmissions[0].CompliantDropCount = 1 }, "P2 policed"},
		{"message of another stream", func(h *history.History) { h.Receptions[0].ForeignCount = 1 }, "P3 misdelivered"},
		{"delivery after a removal", func(h *history.History) { h.Streams[0].Subscriptions[0].RemovedAt = defectAt }, "P1 not-removed"},
		{"fault that was not applied", func(h *history.History) { h.UnappliedFaults = []history.UnappliedFault{{Line: 2}} }, "fault-not-applied"},
		{"crash", func(h *history.History) { h.Exits = []history.Exit{{Node: "r3"}} }, "unexpected-exit"},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := historytest.RecordHistory(t, historytest.DeliverAll)
			test.modify(h)
			requireViolations(t, CheckPromises(h), test.expected)
		})
	}
}

func TestEachPromiseIsHeldBrokenOrNotExercised(t *testing.T) {
	setFaults := func(faults ...history.Fault) func(*history.History) {
		return func(h *history.History) { h.Faults = faults }
	}
	overloads := []history.Interval{{Start: time.Second, End: defectAt}}
	for _, test := range []struct {
		name   string
		modify func(*history.History)
		// expected leaves out the promises that were not exercised.
		expected string
	}{
		{"no fault", setFaults(), ""},
		{"manager failure before a listing", setFaults(killAt(500*ms, "m1")...), "P1 held"},
		{"manager failure after the last listing", setFaults(killAt(defectAt, "m1")...), ""},
		{"overload of another stream", func(h *history.History) { h.Streams = append(h.Streams, &history.Stream{Key: 9, Overloads: overloads}) }, "P2 held"},
		{"overload of the only stream", func(h *history.History) { h.Streams[0].Overloads = overloads }, ""},
		{"failure on the primary tree", setFaults(killAt(defectAt, "r1")...), "P3 held"},
		{"failure on the backup tree", setFaults(killAt(defectAt, "r2")...), ""},
		{"two failures at once", setFaults(killAt(defectAt, "r1", "r2")...), ""},
		{"failure after the stream", setFaults(killAt(time.Hour, "r1")...), ""},
		{"loss of the quorum", setFaults(killAt(defectAt, "m1", "m2")...), "P4 held"},
		{"violation", func(h *history.History) { h.Transmissions[0].CompliantDropCount = 1 }, "P2 broken"},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := historytest.RecordHistory(t, historytest.DeliverAll)
			test.modify(h)
			var exercised []string
			for _, verdict := range CheckPromises(h).Promises {
				if verdict.Status != NotExercised {
					exercised = append(exercised, verdict.Promise+" "+string(verdict.Status))
				}
			}
			if actual := strings.Join(exercised, ", "); actual != test.expected {
				t.Errorf("exercised promises are %q, expected %q", actual, test.expected)
			}
		})
	}
}
