package report

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/history/historytest"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

// listShortStalls returns stalls of 15 ms, one in each 20 ms of the second from killedAt, which nodeIDs have in turn.
func listShortStalls(nodeIDs ...string) (stalls []history.Stall) {
	for index := range 50 {
		start := killedAt + time.Duration(index)*20*ms
		stalls = append(stalls, history.Stall{Node: nodeIDs[index%len(nodeIDs)], Interval: history.Interval{Start: start, End: start + 15*ms}})
	}
	return stalls
}

func TestLongGapIsTracedToOneNodeAndItsHost(t *testing.T) {
	kill := []history.Fault{historytest.NewFault(killedAt, workload.OpKill, "r1")}
	for name, test := range map[string]struct {
		faults               []history.Fault
		stalls               []history.Stall
		laterRelayID         string
		expectedCause        Cause
		expectedNodeID       string
		expectedStealPercent float64
	}{
		"overload of the detour":        {kill, listShortStalls("r2"), "r1", CauseOverload, "r2", 40},
		"failure without stalls":        {kill, nil, "r1", CauseFailure, "", 0},
		"overload of the primary path":  {nil, listShortStalls("r1"), "r1", CauseOverload, "r1", 10},
		"no node stalls for half":       {nil, listShortStalls("studio", "r1", "east"), "r1", CauseUnknown, "", 0},
		"overload of the next plan":     {nil, listShortStalls("r3"), "r3", CauseOverload, "r3", 40},
		"overload outside of the plans": {nil, listShortStalls("r3"), "r1", CauseUnknown, "", 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := historytest.RecordHistory(t, historytest.HoldMessages(killedAt, time.Second), test.faults...)
			h.Stalls = test.stalls
			later := h.Snapshots[0].Streams[0]
			later.Plan.Primary = map[string]string{test.laterRelayID: "studio", "east": test.laterRelayID}
			h.Snapshots = append(h.Snapshots, history.Snapshot{Interval: history.Interval{Start: 2 * killedAt, End: 2 * killedAt}, Streams: []api.Stream{later}})
			nodes := []history.NodeSample{{ID: "r1"}, {ID: "r2", HostIndex: 1}, {ID: "r3", HostIndex: 1}}
			h.Samples = []history.Sample{
				{At: killedAt, Nodes: nodes, Hosts: make([]history.HostSample, 2)},
				{At: killedAt + 2*time.Second, Nodes: nodes, Hosts: []history.HostSample{{BusySeconds: 2, StealSeconds: 0.2}, {BusySeconds: 2, StealSeconds: 0.8}}},
				{At: killedAt + 3*time.Second, Nodes: nodes, Hosts: []history.HostSample{{BusySeconds: 3, StealSeconds: 1.1}, {BusySeconds: 3, StealSeconds: 1.7}}},
			}
			origins := BuildReport(h).LongGapOrigins
			if len(origins) != 1 {
				t.Fatalf("the origins are %+v, expected one", origins)
			}
			origin := origins[0]
			if origin.Cause != test.expectedCause || origin.NodeID != test.expectedNodeID || origin.MaxStealPercent != test.expectedStealPercent {
				t.Errorf("the origin is %+v, expected %s of %q with %v%% steal", origin, test.expectedCause, test.expectedNodeID, test.expectedStealPercent)
			}
			if origin.Count != 1 || origin.StartSeconds != origin.WorstGap.AtSeconds || origin.EndSeconds < origin.StartSeconds+1 {
				t.Errorf("the origin is %+v, expected one gap of a second", origin)
			}
		})
	}
}

func TestShortGapAtAFailureIsNoOverload(t *testing.T) {
	h := historytest.RecordHistory(t, historytest.HoldMessages(killedAt, 200*ms), historytest.NewFault(killedAt, workload.OpKill, "r1"))
	h.Stalls = listShortStalls("r2")
	if r := BuildReport(h); r.WorstGaps[0].Cause != CauseFailure || len(r.LongGapOrigins) > 0 {
		t.Errorf("the gap is %+v with the origins %+v, expected a failure and no origin", r.WorstGaps[0], r.LongGapOrigins)
	}
}

func TestShortTransitsAreNoOverload(t *testing.T) {
	h := historytest.RecordHistory(t, historytest.HoldMessages(killedAt, time.Second))
	h.Topology.Relays[0].Address = "192.0.2.1:7000"
	for transitTime, expectedCause := range map[time.Duration]Cause{15 * ms: CauseUnknown, minCountedTransit: CauseOverload} {
		h.Stalls = listShortStalls("east")
		for index := range h.Stalls {
			h.Stalls[index].FromHost = "192.0.2.1"
			h.Stalls[index].End = h.Stalls[index].Start + transitTime
		}
		if gap := BuildReport(h).WorstGaps[0]; gap.Cause != expectedCause {
			t.Errorf("with transits of %v, the gap is %+v, expected the cause %s", transitTime, gap, expectedCause)
		}
	}
}
