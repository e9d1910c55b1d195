package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/arcload"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/history/historytest"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

func cutAt(at time.Duration, impairment workload.Impairment, targets ...string) (faults []history.Fault) {
	for _, target := range targets {
		fault := historytest.NewFault(at, workload.OpCut, target)
		fault.Impairment = impairment
		faults = append(faults, fault)
	}
	return faults
}

// setLoad gives the arc from r2 to r1 a load in each second of the run.
func setLoad(load arcload.Load) func(*history.History) {
	return func(h *history.History) {
		for at := time.Second / 2; at < h.Run.End; at += time.Second {
			node := history.NodeSample{ID: "r2", Loads: map[string]*arcload.Load{"r1": &load}, StreamNumbers: map[string]uint32{"news": 1}}
			h.Samples = append(h.Samples, history.Sample{At: at, Nodes: []history.NodeSample{node}})
		}
	}
}

func TestP5ExcusesOnlyAReceiverWithoutAPathThatFits(t *testing.T) {
	const room = 8_500_000 // the most that leaves 1.3 Mbit/s of the link's 9.8
	hold, drop := historytest.HoldMessages(defectAt, 4*time.Second), historytest.DropMessages(defectAt, 50*ms)
	stop := historytest.DropMessages(defectAt, time.Hour)
	setClaim := func(claim arcload.Claim) func(*history.History) {
		claim.RateBps = room + 1
		return setLoad(arcload.Load{Claims: []arcload.Claim{claim}})
	}
	addFaults := func(faults ...history.Fault) func(*history.History) {
		return func(h *history.History) { h.Faults = append(h.Faults, faults...) }
	}
	cutUntil := func(linkID string, end time.Duration) func(*history.History) {
		return addFaults(historytest.NewFault(defectAt, workload.OpCut, linkID), historytest.NewFault(end, workload.OpHeal, linkID))
	}
	cutOffUntil := func(end time.Duration) func(*history.History) {
		return func(h *history.History) {
			cutUntil("r1:east", end)(h)
			addFaults(cutAt(defectAt, workload.Impairment{}, "r3:east")...)(h)
		}
	}
	for _, test := range []struct {
		name               string
		path               historytest.Path
		modify             func(*history.History)
		expected           string
		expectedShortCount int
	}{
		{"gap of 1 s", historytest.HoldMessages(defectAt, 990*ms), nil, "", 0},
		{"gap of 1.05 s", historytest.HoldMessages(defectAt, 1040*ms), nil, "P5 not-restored", 0},
		{"loss", drop, nil, "P3 unannounced-loss, P5 lost", 0},
		{"best-effort loss", drop, func(h *history.History) { h.Streams[0].Spec.Mode = api.ModeBestEffort }, "", 0},
		{"never resumes", stop, nil, "P5 lost, P5 not-restored", 0},
		{"without managers", hold, addFaults(killAt(defectAt, "m1", "m2", "m3")...), "P5 not-restored", 0},
		{"no path", stop, addFaults(cutAt(defectAt, workload.Impairment{}, "r1:r2")...), "", 0},
		{"only a lossy path", stop, addFaults(cutAt(defectAt, workload.Impairment{LossPercent: 30}, "r1:r2")...), "", 0},
		{"a path with jitter", hold, addFaults(cutAt(defectAt, workload.Impairment{JitterMs: 5}, "r1:r2")...), "P5 not-restored", 0},
		{"path that returns 0.9 s earlier", hold, cutUntil("r1:r2", defectAt+3100*ms), "", 0},
		{"path that returns 1.1 s earlier", hold, cutUntil("r1:r2", defectAt+2900*ms), "P5 not-restored", 0},
		{"gateway's only link that returns 0.9 s earlier", hold, cutOffUntil(defectAt + 3100*ms), "", 0},
		{"gateway's only link that returns 1.1 s earlier", hold, cutOffUntil(defectAt + 2900*ms), "P5 not-restored", 0},
		{"link without standby feeds", stop, func(h *history.History) { h.Topology.Links[6].StandbyFeeds = new(false) }, "", 0},
		{"guarantees that leave room", hold, setLoad(arcload.Load{PrimaryBps: room}), "P5 not-restored", 0},
		{"guarantees that leave none", stop, setLoad(arcload.Load{PrimaryBps: room + 1}), "", 1},
		{"restoration of equal priority", stop, setClaim(arcload.Claim{Stream: 2}), "", 1},
		{"restoration of lower priority", hold, setClaim(arcload.Claim{Stream: 2, Priority: -1}), "P5 not-restored", 0},
		{"detour of lower priority", stop, setClaim(arcload.Claim{Stream: 2, Priority: -1, IsPlanned: true}), "", 1},
		{"own restoration", hold, setClaim(arcload.Claim{Stream: 1}), "P5 not-restored", 0},
		{"shortage that ends", hold, func(h *history.History) {
			setLoad(arcload.Load{PrimaryBps: room + 1})(h)
			for _, sample := range h.Samples[17:] {
				clear(sample.Nodes[0].Loads)
			}
		}, "P5 not-restored", 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			// Only the path through r2 and r1 remains.
			h := historytest.RecordHistory(t, test.path, cutAt(defectAt, workload.Impairment{}, "studio:r1", "r2:east")...)
			h.Topology.Links = append(h.Topology.Links, api.TopologyLink{A: "r1", B: "r2", CapacityMbps: 10})
			if test.modify != nil {
				test.modify(h)
			}
			result := CheckPromises(h)
			requireViolations(t, result, test.expected)
			if result.ShortOfCapacityCount != test.expectedShortCount {
				t.Errorf("ShortOfCapacityCount is %d, expected %d", result.ShortOfCapacityCount, test.expectedShortCount)
			}
			if status := result.Promises[4].Status; test.name == "gap of 1 s" && status != Held {
				t.Errorf("P5 is %s, expected %s", status, Held)
			}
		})
	}
}

func TestLossOfEveryBackboneLinkOfARelayIsOneFailure(t *testing.T) {
	const interrupted = "P3 long-gap, P3 starved"
	cutSlowly := func(dueAt time.Duration) []history.Fault {
		faults := cutAt(defectAt, workload.Impairment{}, "r1:r2", "r1:r3", "r1:east", "r1:studio")
		for index := range faults {
			faults[index].At += time.Duration(index) * 70 * ms
			faults[index].DueAt = dueAt
		}
		return faults
	}
	for _, test := range []struct {
		name     string
		faults   []history.Fault
		expected string
	}{
		{"cut", cutAt(defectAt, workload.Impairment{}, "r1:r2", "r1:r3", "r1:east", "r1:studio"), interrupted},
		{"small packets only", cutAt(defectAt, workload.Impairment{MTU: 300}, "r1:r2", "r1:r3", "r1:east", "r1:studio"), interrupted},
		{"due together, and applied slowly", cutSlowly(defectAt), interrupted},
		{"one after another", cutSlowly(0), ""},
		{"a backbone link remains", cutAt(defectAt, workload.Impairment{}, "r1:r2", "r1:east", "r1:studio"), ""},
		{"and another relay", slices.Concat(cutAt(defectAt, workload.Impairment{}, "r1:r2", "r1:r3", "r1:east"), killAt(defectAt, "r2")), ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := historytest.RecordHistory(t, historytest.HoldMessages(defectAt, 800*ms), test.faults...)
			for _, relayID := range []string{"r2", "r3"} {
				h.Topology.Links = append(h.Topology.Links, api.TopologyLink{A: "r1", B: relayID, CapacityMbps: 10})
			}
			requireViolations(t, CheckPromises(h), test.expected)
		})
	}
}
