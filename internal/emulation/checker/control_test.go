package checker

import (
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
			h.Snapshots[0].Streams = append(h.Snapshots[0].Streams, api.Stream{
				ID: "other", StreamSpec: api.StreamSpec{RateMbps: 1, Protection: test.protection}, ReservedBps: test.reservedBps,
				Plan: api.Plan{
					Primary:    map[string]string{test.primary: "studio", "east": test.primary},
					Backup:     map[string]string{test.backup: "studio", "east": test.backup},
					DetourHops: map[string]int{"east": 2},
				},
			})
			requireViolations(t, CheckPromises(h), test.expected)
		})
	}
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
		{"crash", func(h *history.History) { h.Exits = []history.Exit{{Node: "r3"}} }, "unexpected-exit"},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := historytest.RecordHistory(t, historytest.DeliverAll)
			test.modify(h)
			requireViolations(t, CheckPromises(h), test.expected)
		})
	}
}
