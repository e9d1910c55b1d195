package report

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/history/historytest"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

const killedAt = 10 * time.Second

// recordFailover returns a run in which delivery stops for 100 ms, and the backlog
// then drains at 10% over the rate, on a path that is 30 ms longer.
func recordFailover(t *testing.T) *history.History {
	t.Helper()
	return historytest.RecordHistory(t, func(sentAt time.Duration, _ []byte) []time.Duration {
		if sentAt >= killedAt {
			sentAt += max(30*time.Millisecond, 100*time.Millisecond-(sentAt-killedAt)/10)
		}
		return historytest.DeliverAll(sentAt, nil)
	}, historytest.NewFault(killedAt, workload.OpKill, "r1"))
}

func TestReportNamesTheWorstGapAndTheRecovery(t *testing.T) {
	r := BuildReport(recordFailover(t))
	expectedGaps := []Gap{{
		DurationMs: 110, Stream: "news", Receiver: "east", AtSeconds: 10.01, Fault: "kill r1", Cause: CauseFailure,
		Path: []string{"studio", "r1", "east"}, Detour: []string{"studio", "r2", "east"},
	}}
	if !reflect.DeepEqual(r.WorstGaps, expectedGaps) {
		t.Errorf("worst gaps are %+v, expected %+v", r.WorstGaps, expectedGaps)
	}
	// The message that is sent after 500 ms is the first within 20 ms of the new level. It arrives 70 ms later.
	// The latency makes its last fall of 10 ms with the message that is sent after 700 ms, and arrives 50 ms later.
	expected := []FaultEffect{{
		AtSeconds: 10, Fault: "kill r1", MaxGapMs: 110, RecoveryMs: 600,
		Failover:   Failover{AffectedReceiverCount: 1, ReplayMs: Quantiles{630, 630, 630, 630}},
		GapSummary: GapSummary{Quantiles{110, 110, 110, 110}, expectedGaps},
	}}
	if !reflect.DeepEqual(r.Faults, expected) {
		t.Errorf("faults are %+v, expected %+v", r.Faults, expected)
	}
	if r.MaxGapMs != 110 || r.MaxGapWithoutFaultMs != 10 || r.MaxLatencyMs != 120 || r.VerifiedMessageCount != 3000 {
		t.Errorf("unexpected delivery figures %+v", r.Delivery)
	}
}

func TestOnlyLinksWithoutAFaultAreFalseFailovers(t *testing.T) {
	h := recordFailover(t)
	h.LinkEvents = []history.LinkEvent{
		{At: killedAt - time.Second, Node: "east", Peer: "r1", State: history.LinkSuspected},
		{At: killedAt + time.Second, Node: "east", Peer: "r1", State: history.LinkDown},
		{At: killedAt + time.Second, Node: "east", Peer: "r2", State: history.LinkDown},
	}
	if r := BuildReport(h); r.FalseFailoverCount != 1 || r.FalseSuspicionCount != 1 {
		t.Errorf("%d false failovers and %d false suspicions, expected 1 and 1", r.FalseFailoverCount, r.FalseSuspicionCount)
	}
}

func TestLoadIsAveragedAtPeakAndSummedAcrossRestarts(t *testing.T) {
	h := recordFailover(t)
	for index, node := range []history.NodeSample{
		{},
		{CPUTime: time.Second, LinkDropCount: 2},
		{CPUTime: 1250 * time.Millisecond, SentPayloadBytes: 250e6, LinkDropCount: 3},
		{StartedAt: 2500 * time.Millisecond, LinkDropCount: 1, SocketOverflowCount: 1},
	} {
		node.ID, node.At = "r2", time.Duration(index)*time.Second
		h.Samples = append(h.Samples, history.Sample{At: node.At, DemandBps: []float64{0, 9, 9, 1}[index], Nodes: []history.NodeSample{node}})
	}
	expected := Load{LinkDropCount: 4, DeliveredGbps: 0.001053, LinkGbps: 2, CPUCores: 0.25, SocketOverflowCount: 1, IsHostSaturated: true}
	r := BuildReport(h)
	if period := r.Timeline[1]; len(r.Timeline) != 3 || r.Timeline[0].CPUCores != 1 || period.AtSeconds != 1 || period.LinkGbps != 2 || period.MaxGapMs != 10 {
		t.Errorf("unexpected timeline %+v", r.Timeline)
	}
	if r.Load != expected || len(r.Warnings) != 1 {
		t.Errorf("load is %+v with warnings %q, expected %+v and one warning", r.Load, r.Warnings, expected)
	}
}

func TestAdmissionPercentileIsTheNearestRank(t *testing.T) {
	h := &history.History{}
	for rank := range 200 {
		h.Requests = append(h.Requests, history.Request{Op: workload.OpCreate, Outcome: history.Acknowledged, Interval: history.Interval{End: time.Duration(rank+1) * time.Millisecond}})
	}
	if r := BuildReport(h); r.AdmittedCount != 200 || r.AdmissionP99Ms != 198 {
		t.Errorf("%d admitted with a percentile of %v ms, expected 200 and 198", r.AdmittedCount, r.AdmissionP99Ms)
	}
}

func TestEmptyRunHasEveryDocumentedField(t *testing.T) {
	encoded, err := json.Marshal(BuildReport(&history.History{}))
	for field := range strings.FieldsSeq(`rate_scale admitted_count refused_count admission_p99_ms max_gap_ms max_gap_without_fault_ms
		max_latency_ms reliable_lost_count duplicate_count reordered_count false_failover_count link_drop_count delivered_gbps link_gbps cpu_cores`) {
		if !strings.Contains(string(encoded), `"`+field+`":0,`) || !strings.Contains(string(encoded), `"violations":[]`) {
			t.Errorf("%s or violations is missing from %s, error %v", field, encoded, err)
		}
	}
}

func TestPageKeepsUserTextAsTextAndHasFiniteCoordinates(t *testing.T) {
	failover := recordFailover(t)
	failover.Streams[0].ID, failover.Warnings = "<script>", []string{"<script>"}
	for _, h := range []*history.History{failover, {Warnings: failover.Warnings}} {
		path := filepath.Join(t.TempDir(), "run.html")
		if err := WritePage(path, BuildReport(h), h); err != nil {
			t.Fatal(err)
		}
		data, err := os.ReadFile(path)
		if err != nil || !strings.Contains(string(data), "&lt;script&gt;") {
			t.Errorf("the page lacks the escaped text, error %v", err)
		}
		for _, forbidden := range []string{"<script", "NaN", "Inf", "ZgotmplZ", "http:", "https:"} {
			if strings.Contains(string(data), forbidden) {
				t.Errorf("the page contains %q", forbidden)
			}
		}
	}
}

func TestSharesOfDuplicatesAndRepairsLeaveOutTheFeeds(t *testing.T) {
	h := recordFailover(t)
	h.Samples = []history.Sample{{Nodes: []history.NodeSample{{}}}, {At: time.Second, Nodes: []history.NodeSample{{
		At: time.Second, SentPayloadBytes: 130e6, SentFeedBytes: 40e6, ResentBytes: 10e6, DuplicateBytes: 25e6, PlannedFeedCount: 4, FlowingFeedCount: 3,
	}}}}
	expected := RedundancyShares{MaxDuplicateShare: 0.25, MaxRepairShare: 0.1, FlowingFeedShare: 0.75}
	if r := BuildReport(h); r.RedundancyShares != expected || r.Timeline[0].DuplicateGbps != 0.2 {
		t.Errorf("shares are %+v from %+v, expected %+v", r.RedundancyShares, r.Timeline, expected)
	}
}

func TestSummaryTellsWhyNoPromiseApplied(t *testing.T) {
	h := historytest.RecordHistory(t, historytest.DropMessages(killedAt, 50*time.Millisecond), historytest.NewFault(killedAt, workload.OpRestart, "studio"))
	expected := SummaryRow{"Lost", "0 reliable, 0 best-effort, 5 while no promise applied (5 because the source's gateway had failed)"}
	if rows := BuildReport(h).ListSummaryRows(); !slices.Contains(rows, expected) {
		t.Errorf("summary is %q, expected the row %q", rows, expected)
	}
}
