package checker

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/history/historytest"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

const (
	ms       = time.Millisecond
	defectAt = 15 * time.Second
)

// requireViolations compares the distinct promises and kinds of result's violations with expected.
func requireViolations(t *testing.T, result Result, expected string) {
	t.Helper()
	var names []string
	for _, violation := range result.Violations {
		names = append(names, strings.TrimSpace(violation.Promise+" "+string(violation.Kind)))
	}
	slices.Sort(names)
	if actual := strings.Join(slices.Compact(names), ", "); actual != expected {
		t.Errorf("violations are %q, expected %q: %+v", actual, expected, result.Violations)
	}
}

// alterMessage returns a path that applies alter to the message that is sent at defectAt.
func alterMessage(alter func(message []byte) (delays []time.Duration)) historytest.Path {
	return func(sentAt time.Duration, message []byte) []time.Duration {
		if sentAt != defectAt {
			return historytest.DeliverAll(sentAt, nil)
		}
		var arrivals []time.Duration
		for _, delay := range alter(message) {
			arrivals = append(arrivals, sentAt+historytest.PathDelay+delay)
		}
		return arrivals
	}
}

func deliverAt98Percent(sentAt time.Duration, _ []byte) []time.Duration {
	return historytest.DeliverAll(sentAt*100/98, nil)
}

func killAt(at time.Duration, targets ...string) []history.Fault {
	var faults []history.Fault
	for _, target := range targets {
		faults = append(faults, historytest.NewFault(at, workload.OpKill, target))
	}
	return faults
}

func TestEachDefectIsReportedAndCounted(t *testing.T) {
	for _, test := range []struct {
		name     string
		path     historytest.Path
		faults   []history.Fault
		expected string
		// expectedCounts holds the numbers of lost, duplicated and reordered messages.
		expectedCounts [3]uint64
	}{
		{name: "none", path: historytest.DeliverAll},
		{name: "gap of 300 ms", path: historytest.HoldMessages(defectAt, 290*ms), faults: killAt(defectAt, "r1")},
		{name: "gap of 301 ms", path: historytest.HoldMessages(defectAt, 291*ms), faults: killAt(defectAt, "r1"), expected: "P3 long-gap"},
		{name: "gap without a fault", path: historytest.HoldMessages(defectAt, 291*ms), expected: "P2 long-gap"},
		{name: "gap without a quorum", path: historytest.HoldMessages(defectAt, 291*ms), faults: killAt(time.Second, "m1", "m2"), expected: "P4 long-gap"},
		{name: "late start", path: historytest.HoldMessages(0, 400*ms), expected: "P2 long-gap"},
		{name: "starved", path: deliverAt98Percent, expected: "P2 starved"},
		{name: "lost", path: historytest.DropMessages(defectAt, ms), expected: "P3 lost, P3 unannounced-loss", expectedCounts: [3]uint64{1, 0, 0}},
		{name: "first lost", path: historytest.DropMessages(0, ms), expected: "P3 lost", expectedCounts: [3]uint64{1, 0, 0}},
		{name: "last lost", path: historytest.DropMessages(historytest.RunDuration-historytest.Spacing, ms), expected: "P3 lost", expectedCounts: [3]uint64{1, 0, 0}},
		{
			name: "duplicated", path: alterMessage(func([]byte) []time.Duration { return []time.Duration{0, 35 * ms} }),
			expected: "P3 duplicated", expectedCounts: [3]uint64{0, 1, 0},
		},
		{
			name: "reordered", path: alterMessage(func([]byte) []time.Duration { return []time.Duration{35 * ms} }),
			expected: "P3 reordered, P3 unannounced-loss", expectedCounts: [3]uint64{0, 0, 1},
		},
		{
			name: "corrupted", path: alterMessage(func(message []byte) []time.Duration { message[1000]++; return []time.Duration{0} }),
			expected: "P3 corrupted, P3 lost, P3 unannounced-loss", expectedCounts: [3]uint64{1, 0, 0},
		},
		{
			name: "never resumes", path: historytest.DropMessages(defectAt, time.Hour), faults: killAt(defectAt, "r1"),
			expected: "P3 lost, P3 never-resumed", expectedCounts: [3]uint64{1500, 0, 0},
		},
		{name: "never starts", path: historytest.DropMessages(0, time.Hour), expected: "P2 never-started, P3 lost", expectedCounts: [3]uint64{3000, 0, 0}},
	} {
		t.Run(test.name, func(t *testing.T) {
			result := CheckPromises(historytest.RecordHistory(t, test.path, test.faults...))
			requireViolations(t, result, test.expected)
			if counts := [3]uint64{result.ReliableLostCount, result.DuplicateCount, result.ReorderedCount}; counts != test.expectedCounts {
				t.Errorf("counts are %v, expected %v", counts, test.expectedCounts)
			}
		})
	}
}

func TestExemptionsApplyOnlyUnderTheirConditions(t *testing.T) {
	const interrupted = "P3 long-gap, P3 starved"
	hold, drop := historytest.HoldMessages(defectAt, 800*ms), historytest.DropMessages(defectAt, 50*ms)
	cutBackup := historytest.NewFault(defectAt, workload.OpCut, "r2:east")
	restartAt := func(at time.Duration, target string) history.Fault {
		return historytest.NewFault(at, workload.OpRestart, target)
	}
	slowRelay := historytest.NewFault(5*time.Second, workload.OpSlow, "r1")
	slowRelay.StopMs, slowRelay.RunMs = 40, 40
	emptyRestart := restartAt(5*time.Second, "east")
	emptyRestart.Disk = workload.DiskEmpty
	dropSteadily := func(sentAt time.Duration, _ []byte) []time.Duration {
		return historytest.DropMessages(max(defectAt, sentAt.Truncate(time.Second)), ms)(sentAt, nil)
	}
	setBursts := func(burstMs float64) func(*history.History) {
		return func(h *history.History) {
			h.Streams[0].Spec.BurstMs, h.Streams[0].Bursts = &burstMs, []history.Interval{h.Run}
		}
	}
	setBestEffort := func(h *history.History) { h.Streams[0].Spec.Mode = api.ModeBestEffort }
	listExposed := func(h *history.History) { h.Snapshots[0].Streams[0].ExposedFailures = []string{"r1", "east:r2"} }
	for _, test := range []struct {
		name     string
		path     historytest.Path
		faults   []history.Fault
		modify   func(*history.History)
		expected string
	}{
		{"best-effort loss in a switchover", drop, killAt(defectAt, "r1"), setBestEffort, ""},
		{"best-effort loss after a switchover", drop, killAt(5*time.Second, "r1"), setBestEffort, "P2 lost"},
		{"best-effort loss in another stream's switchover", drop, killAt(defectAt, "r3"), setBestEffort, "P2 lost"},
		{"best-effort loss in the late switchover from a slow relay", drop, []history.Fault{slowRelay}, setBestEffort, ""},
		{"steady best-effort loss behind a slow relay", dropSteadily, []history.Fault{slowRelay}, setBestEffort, "P3 lost"},
		{"gap behind a slow relay", hold, []history.Fault{slowRelay}, nil, interrupted},
		{"backlog within the burst", deliverAt98Percent, nil, setBursts(1000), ""},
		{"backlog beyond the burst", deliverAt98Percent, nil, setBursts(100), "P2 starved"},
		{"empty disk without a quorum", hold, append(killAt(time.Second, "m1", "m2"), emptyRestart), nil, "P4 long-gap, P4 starved"},
		{"two failures in the plan", hold, killAt(defectAt, "r1", "r2"), nil, ""},
		{"one of two failures in the plan", hold, killAt(defectAt, "r1", "r3"), nil, interrupted},
		{"second failure after 5 s", hold, append(killAt(10*time.Second, "r1"), cutBackup), nil, ""},
		{"second failure after 10 s", hold, append(killAt(5*time.Second, "r1"), cutBackup), nil, interrupted},
		{"second failure that is listed as exposed", hold, append(killAt(5*time.Second, "r1"), cutBackup), listExposed, ""},
		{"second failure without a quorum", hold, append(killAt(5*time.Second, "m1", "m2", "r1"), cutBackup), nil, ""},
		{"second failure after a repair", hold, append(killAt(10*time.Second, "r1"), restartAt(11*time.Second, "r1"), cutBackup), nil, interrupted},
		{"exposure that the request did not allow", hold, killAt(defectAt, "r1"), listExposed, interrupted},
		{"allowed exposure", hold, killAt(defectAt, "r1"), func(h *history.History) { listExposed(h); h.Streams[0].Spec.AllowExposed = true }, ""},
		{"protection none", hold, killAt(defectAt, "r1"), func(h *history.History) { listExposed(h); h.Streams[0].Spec.Protection = api.ProtectionNone }, ""},
		{"gateway restart", hold, []history.Fault{restartAt(defectAt, "east")}, nil, ""},
		{"no delivery after a gateway restart", historytest.DropMessages(defectAt, time.Hour), []history.Fault{restartAt(defectAt, "studio")}, nil, "P2 never-resumed, P3 lost"},
		{"backlog of a sender above its rate", deliverAt98Percent, nil, func(h *history.History) { h.Streams[0].Overloads = []history.Interval{h.Run} }, ""},
		{"messages in flight at a removal", historytest.DropMessages(defectAt-50*ms, time.Hour), nil, func(h *history.History) {
			h.Streams[0].Subscriptions[0].Active.End, h.Streams[0].Subscriptions[0].IsRemoved = defectAt, true
		}, ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := historytest.RecordHistory(t, test.path, test.faults...)
			if test.modify != nil {
				test.modify(h)
			}
			requireViolations(t, CheckPromises(h), test.expected)
		})
	}
}

func TestCPULossMayDelayMessagesButNotLoseThem(t *testing.T) {
	const lossAt = 5 * time.Second
	loss := history.Fault{At: lossAt, Op: workload.OpCPULoss, Fault: workload.Fault{CPUPercent: 50, DurationMs: 1000}}
	drainBacklogIn := func(duration time.Duration) historytest.Path {
		return func(sentAt time.Duration, _ []byte) []time.Duration {
			if sentAt >= lossAt {
				sentAt += max(0, time.Second-time.Duration(float64(sentAt-lossAt)/duration.Seconds()))
			}
			return historytest.DeliverAll(sentAt, nil)
		}
	}
	for _, test := range []struct {
		name     string
		path     historytest.Path
		expected string
	}{
		{"gap that ends within 1 s after it", historytest.HoldMessages(lossAt, 1900*ms), ""},
		{"gap that ends later", historytest.HoldMessages(lossAt, 2100*ms), "P2 long-gap"},
		{"new gap after that second", historytest.HoldMessages(lossAt+2*time.Second, 400*ms), "P2 long-gap"},
		{"loss", historytest.DropMessages(lossAt, ms), "P3 lost, P3 unannounced-loss"},
		{"backlog that drains within 20 s", drainBacklogIn(20 * time.Second), ""},
		{"backlog that stays", drainBacklogIn(time.Minute), "P2 starved"},
	} {
		t.Run(test.name, func(t *testing.T) {
			requireViolations(t, CheckPromises(historytest.RecordHistory(t, test.path, loss)), test.expected)
		})
	}
}

func TestFailureOfAPairedGatewayDoesNotExemptItsPartner(t *testing.T) {
	for gatewayID, expectedCount := range map[string]uint64{"east": 0, "east-b": 1} {
		h := historytest.RecordHistory(t, historytest.DropMessages(defectAt, ms), killAt(defectAt, gatewayID)...)
		h.Topology.Sites[1] = api.TopologyNode{ID: "east-site", Gateways: []api.TopologyNode{{ID: "east"}, {ID: "east-b"}}}
		h.Topology.Links = append(h.Topology.Links, api.TopologyLink{A: "east", B: "east-b", CapacityMbps: 10})
		if result := CheckPromises(h); result.ReliableLostCount != expectedCount {
			t.Errorf("after the failure of %s, %d lost messages count as violations, expected %d", gatewayID, result.ReliableLostCount, expectedCount)
		}
	}
}
