package cli

import (
	"encoding/json"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

func TestPlanCommand(t *testing.T) {
	t.Chdir(t.TempDir())
	createTextFile(t, "small.json", string(workload.SmallTopology))
	createTextFile(t, "peak.jsonl", string(workload.SmallPeak))
	createTextFile(t, "invalid.jsonl", `{"at_s":0,"op":"create","id":"s","source":"nyc-1","receivers":["lax-1"],"rate_mbps":1,"burst_ms":-1}`)
	const command = "plan --topology small.json --workload peak.jsonl"
	output := runCommandCases(t, []commandCase{
		{command, exitSuccess, "Admitted creates: 12"},
		{command + " --backbone-scale 0.2", exitSuccess, "Links worth upgrading:"},
		{command + " --method greedy", exitSuccess, "Lower bound:"},
		{command + " --method best", exitUsage, `method is "best"`},
		{command + " --backbone-scale 0", exitUsage, "--backbone-scale is 0"},
		{"plan --topology absent.json --workload peak.jsonl", exitUsage, "absent.json"},
		{"plan --topology small.json --workload invalid.jsonl", exitUsage, "invalid.jsonl: line 1:"},
		{command + " --json", exitSuccess, `"refused_demand_fraction": 0,`},
	})
	var report struct {
		OverheadFactor float64      `json:"overhead_factor"`
		Streams        []api.Stream `json:"streams"`
	}
	if err := json.Unmarshal([]byte(output), &report); err != nil {
		t.Fatal(err)
	}
	if report.OverheadFactor > 1.2 || len(report.Streams) != 12 || len(report.Streams[0].Plan.Backup) == 0 {
		t.Errorf("report is %+v", report)
	}
}
