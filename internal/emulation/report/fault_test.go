package report

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/history/historytest"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

const ms = time.Millisecond

func TestFailoverIsDividedAtTheFirstDetectionBehindTheFailure(t *testing.T) {
	h := recordFailover(t)
	h.LinkEvents = []history.LinkEvent{
		{At: killedAt + 100*ms, Node: "east", Peer: "r1", State: history.LinkDown},
		{At: killedAt + 7*ms, Node: "east", Peer: "r1", State: history.LinkBypassed},
		{At: killedAt + 2*ms, Node: "studio", Peer: "r1", State: history.LinkSuspected},
		{At: killedAt - 50*ms, Node: "east", Peer: "r1", State: history.LinkSuspected},
	}
	if failover := BuildReport(h).Faults[0].Failover; failover.DetectMs.Max != 7 || failover.SubscribeMs.Max != 113 {
		t.Errorf("the failover is %+v, expected 7 ms to detect and 113 ms to subscribe", failover)
	}
	h.Faults[0].Target = "r2"
	if failover := BuildReport(h).Faults[0].Failover; failover != (Failover{}) {
		t.Errorf("the failover is %+v, expected none for a relay on the backup path", failover)
	}
}

func TestEachFaultHasTheQuantilesOfItsOwnGaps(t *testing.T) {
	const secondAt = killedAt + time.Second
	h := historytest.RecordHistory(t, historytest.HoldMessages(killedAt, 200*ms),
		historytest.NewFault(killedAt, workload.OpPause, "r1"), historytest.NewFault(secondAt, workload.OpResume, "r1"))
	for index := range 99 {
		key := uint32(100 + index)
		h.Streams[0].Subscriptions = append(h.Streams[0].Subscriptions, &history.Subscription{Key: key, Site: "east", IsRemoved: true})
		gap := history.Interval{Start: killedAt, End: killedAt + time.Duration(index+1)*ms}
		h.LocalMaxGaps = append(h.LocalMaxGaps, history.LocalMaxGap{Subscription: key, Interval: gap})
	}
	faults := BuildReport(h).Faults
	for index, expected := range []Quantiles{{50, 90, 99, 210}, {10, 10, 10, 10}} {
		if actual := faults[index].GapQuantilesMs; actual != expected {
			t.Errorf("the gaps after %s are %v, expected %v", faults[index].Fault, actual, expected)
		}
	}
}

func TestReceiverThatNeverResumesHasTheWorstGap(t *testing.T) {
	kill := historytest.NewFault(killedAt, workload.OpKill, "r1")
	r := BuildReport(historytest.RecordHistory(t, historytest.DropMessages(killedAt, time.Hour), kill))
	if r.Faults[0].GapQuantilesMs.Max != 19990 || r.MaxConnectedGapMs != 19990 || r.ConnectedLostCount != 2000 {
		t.Errorf("gaps are %v, and %v ms with %d lost while connected, expected 19990 ms and 2000",
			r.Faults[0].GapQuantilesMs, r.MaxConnectedGapMs, r.ConnectedLostCount)
	}
}

func TestGapIsTracedOnlyToStallsOnItsPath(t *testing.T) {
	newStall := func(node string, offset, duration time.Duration) history.Stall {
		return history.Stall{Node: node, Interval: history.Interval{Start: killedAt + offset, End: killedAt + offset + duration}}
	}
	for _, test := range []struct {
		stalls            []history.Stall
		expectedCause     Cause
		expectedStalledMs float64
		expectedStalls    []Stall
	}{
		{[]history.Stall{newStall("r2", 0, 200*ms), newStall("r1", time.Second, 200*ms)}, CauseUnknown, 0, nil},
		{[]history.Stall{newStall("east", 0, 20*ms)}, CauseUnknown, 20, []Stall{{"east", 10, 20, ""}}},
		{
			[]history.Stall{newStall("studio", 0, 60*ms), newStall("r1", 50*ms, 100*ms)},
			CauseStall, 150, []Stall{{"r1", 10.05, 100, ""}, {"studio", 10, 60, ""}},
		},
	} {
		h := historytest.RecordHistory(t, historytest.HoldMessages(killedAt, 200*ms))
		h.Stalls = test.stalls
		gap := BuildReport(h).WorstGaps[0]
		if gap.Cause != test.expectedCause || gap.StalledMs != test.expectedStalledMs || !slices.Equal(gap.Stalls, test.expectedStalls) {
			t.Errorf("the gap is %+v, expected %+v", gap, test)
		}
	}
}

func TestLongGapsAreCountedByCause(t *testing.T) {
	const gapDuration = 400 * ms
	var shortStalls []history.Stall
	for start := killedAt; start < killedAt+gapDuration; start += 20 * ms {
		shortStalls = append(shortStalls, history.Stall{Node: "r1", Interval: history.Interval{Start: start, End: start + 15*ms}})
	}
	newTransit := func(fromHost string) []history.Stall {
		return []history.Stall{{Node: "east", FromHost: fromHost, Interval: history.Interval{Start: killedAt, End: killedAt + gapDuration}}}
	}
	for expected, stalls := range map[Cause][]history.Stall{
		CauseOverload: shortStalls, CauseStall: newTransit("192.0.2.1"), CauseUnknown: newTransit("192.0.2.2"),
	} {
		h := historytest.RecordHistory(t, historytest.HoldMessages(killedAt, gapDuration))
		for index := range h.Topology.Relays {
			h.Topology.Relays[index].Address = fmt.Sprintf("192.0.2.%d:7000", index+1) // Only r1 is on the path.
		}
		h.Stalls = stalls
		if counts := BuildReport(h).LongGapCounts; !maps.Equal(counts, map[Cause]int{expected: 1}) {
			t.Errorf("the long gaps are %v, expected one with the cause %s", counts, expected)
		}
	}
}

func TestOverloadNamesItsNodeAndIgnoresALaterFailure(t *testing.T) {
	kill := historytest.NewFault(killedAt+500*ms, workload.OpKill, "r1")
	h := historytest.RecordHistory(t, historytest.HoldMessages(killedAt, time.Second), kill)
	h.Stalls = []history.Stall{{Node: "studio", Interval: history.Interval{Start: killedAt, End: killedAt + 100*ms}}}
	for start := killedAt; start < killedAt+time.Second; start += 20 * ms {
		h.Stalls = append(h.Stalls, history.Stall{Node: "east", Interval: history.Interval{Start: start, End: start + 15*ms}})
	}
	if gap := BuildReport(h).WorstGaps[0]; gap.Cause != CauseOverload || gap.MostStalledNodeID != "east" || gap.Detour != nil {
		t.Errorf("the gap is %+v, expected an overload of east without a detour", gap)
	}
}

func TestTimeOfNodesAndHostsIsDividedByTheirCounters(t *testing.T) {
	h := recordFailover(t)
	const before, after = killedAt - 100*ms, killedAt + 900*ms
	h.Samples = []history.Sample{
		{At: before, Hosts: []history.HostSample{{CoreCount: 4}}, Nodes: []history.NodeSample{{ID: "r2", At: before}, {ID: "r3", At: before}, {ID: "east", At: before}}},
		{At: after, Hosts: []history.HostSample{{CoreCount: 4, BusySeconds: 3, IdleSeconds: 1, StealSeconds: 0.2, SentBytes: 1e6, SentPacketCount: 70}}, Nodes: []history.NodeSample{
			{ID: "r2", At: after, CPUTime: 600 * ms, SendTime: 200 * ms, RunQueueTime: 100 * ms},
			{ID: "r3", At: after},
			{ID: "east", At: after, CPUTime: 100 * ms, RunQueueTime: 2 * time.Second},
		}},
	}
	r := BuildReport(h)
	expected := NodeTime{Relays: TimeSplit{20, 10, 5, 65}, Gateways: TimeSplit{10, 0, 90, 0}, Busiest: TimeSplit{40, 20, 10, 30}, BusiestNodeID: "r2"}
	if r.NodeTime != expected || r.Faults[0].NodeTime != expected {
		t.Errorf("the nodes' time is %+v, and %+v at the fault, expected %+v", r.NodeTime, r.Faults[0].NodeTime, expected)
	}
	if expected := []Host{{CoreCount: 4, CPUPercent: 75, StealPercent: 5, MaxStealPercent: 5, MaxSentMbps: 8, MaxSentPacketRate: 70}}; !slices.Equal(r.Hosts, expected) {
		t.Errorf("hosts are %+v, expected %+v", r.Hosts, expected)
	}
}

func TestStallExplainsALinkThatGoesDownOnlyIfAStopCanOutlastTheTimeout(t *testing.T) {
	for stopMs, expectedCount := range map[float64]int{30: 2, 100: 1} {
		stall := historytest.NewFault(killedAt, workload.OpStall, "r1")
		stall.StopMs = stopMs
		h := historytest.RecordHistory(t, historytest.DeliverAll, stall, historytest.NewFault(2*killedAt, workload.OpResume, "r1"))
		h.LinkEvents = []history.LinkEvent{
			{At: killedAt + ms, Node: "east", Peer: "r1", State: history.LinkSuspected},
			{At: killedAt + time.Second, Node: "east", Peer: "r1", State: history.LinkDown},
			{At: 2*killedAt + 5*time.Second, Node: "east", Peer: "r1", State: history.LinkDown},
		}
		if r := BuildReport(h); r.FalseFailoverCount != expectedCount || r.FalseSuspicionCount != 0 {
			t.Errorf("stop_ms %v: %d false failovers and %d false suspicions, expected %d and 0",
				stopMs, r.FalseFailoverCount, r.FalseSuspicionCount, expectedCount)
		}
	}
}
