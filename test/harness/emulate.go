package harness

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/emulation/report"
)

// FormatEmulateArguments writes the texts of a topology and a workload to files,
// and returns the arguments that play them with a JSON report.
func FormatEmulateArguments(t testing.TB, topology, workload string) []string {
	t.Helper()
	return []string{
		"emulate", "--json",
		"--topology", WriteFile(t, "topology.yaml", []byte(topology)),
		"--workload", WriteFile(t, "workload.jsonl", []byte(workload)),
	}
}

// Emulate runs "treecast emulate" with flags on the texts of a topology and a
// workload. It fails the test if a promise is broken.
func Emulate(t testing.TB, topology, workload string, flags ...string) report.Report {
	t.Helper()
	directory := t.TempDir()
	t.Cleanup(func() { logNodesOnFailure(t, directory) })
	result := RunCommand(t, slices.Concat(FormatEmulateArguments(t, topology, workload), flags, []string{"--dir", directory})...)
	return DecodeReport(t, result, 0)
}

// DecodeReport returns the JSON report of a command that must have expectedStatus.
func DecodeReport(t testing.TB, result Result, expectedStatus int) report.Report {
	t.Helper()
	var decoded report.Report
	if err := json.Unmarshal([]byte(result.Stdout), &decoded); err != nil || result.ExitStatus != expectedStatus {
		t.Fatalf("exit status is %d, expected %d with a report:\n%s%s", result.ExitStatus, expectedStatus, result.Stderr, result.Stdout)
	}
	return decoded
}
