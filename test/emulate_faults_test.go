package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/test/harness"
)

func TestStallOfAllNodesIsMeasuredAndLosesNoFramedMessage(t *testing.T) {
	const events = `
{"at_s":0,"op":"create","id":"news","source":"studio","receivers":["east","west"],"rate_mbps":4,"message_bytes":1000,"frame_interval_ms":40}
{"at_s":1,"op":"kill","target":"r4"}
{"at_s":2,"op":"stall","target":"nodes","stop_ms":20,"run_ms":100}
{"at_s":4,"op":"resume","target":"nodes"}
`
	report := harness.Emulate(t, harness.MeshTopology, events, "--outside-streams", "0")
	if len(report.Faults) != 3 || report.ExemptLostCount != 0 {
		t.Fatalf("expected 3 faults and no loss: %+v", report)
	}
	if stall := report.Faults[1]; stall.MaxStallMs < 10 || stall.GapQuantilesMs.P50 < 40 {
		t.Errorf("the effect is %+v, expected a stall of at least 10 ms and gaps of at least one frame", stall)
	}
	if relays := report.NodeTime.Relays; relays.SendingPercent <= 0 || relays.ComputingPercent <= 0 || len(report.Hosts) != 1 {
		t.Errorf("the relays' time is %+v on the hosts %+v, expected CPU time and one host", relays, report.Hosts)
	}
}

func TestBlackholeKeepsItsLinksUpAndForwardsNothingUntilItResumes(t *testing.T) {
	const topology = `
relays: [{id: r1}]
sites: [{id: studio}, {id: east}]
links:
  - {a: studio, b: r1, capacity_mbps: 100, delay_ms: 1}
  - {a: east, b: r1, capacity_mbps: 100, delay_ms: 1}
`
	const events = `
{"at_s":0,"op":"create","id":"news","source":"studio","receivers":["east"],"rate_mbps":2,"allow_exposed":true}
{"at_s":3,"op":"blackhole","target":"busiest-relay"}
{"at_s":4.5,"op":"resume","target":"last"}
`
	directory := t.TempDir()
	result := harness.RunCommand(t, append(harness.FormatEmulateArguments(t, topology, events), "--dir", directory)...)
	report := harness.DecodeReport(t, result, 0)
	if gapMs := report.Faults[0].GapQuantilesMs.Max; gapMs < 1000 || report.MaxConnectedGapMs >= 1000 {
		t.Errorf("the gap is %v ms, and %v ms with a path, expected over and under 1,000 ms", gapMs, report.MaxConnectedGapMs)
	}
	log, err := os.ReadFile(filepath.Join(directory, "nodes", "r1", "log"))
	if count := strings.Count(string(log), "link is up"); err != nil || count != 2 {
		t.Errorf("the relay's two links came up %d times, error %v:\n%s", count, err, log)
	}
}
