// Package packaging_test checks the files that the packages ship, with the tools that read them.
package packaging_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

// runTool returns the output of a command. It skips the test if the command is not installed.
func runTool(t *testing.T, name string, arguments ...string) []byte {
	t.Helper()
	if _, err := exec.LookPath(name); err != nil {
		t.Skip(err)
	}
	output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %v: %v\n%s", name, arguments, err, output)
	}
	return output
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestAlertRules(t *testing.T) {
	runTool(t, "promtool", "check", "config", "--syntax-only", "prometheus/prometheus.yml")
	runTool(t, "promtool", "check", "rules", "prometheus/alerts.yml")
	runTool(t, "promtool", "test", "rules", "prometheus/alerts_test.yml")
}

func TestEachAlertHasRunbookAndTest(t *testing.T) {
	runbooks, tests := readFile(t, "../docs/operating/operations.md"), readFile(t, "prometheus/alerts_test.yml")
	names := regexp.MustCompile(`Treecast\w+`).FindAll(readFile(t, "prometheus/alerts.yml"), -1)
	if len(names) == 0 {
		t.Fatal("alerts.yml has no alert")
	}
	for _, name := range names {
		if !bytes.Contains(runbooks, append([]byte("### "), name...)) || !bytes.Contains(tests, name) {
			t.Errorf("alert %s needs a heading in docs/operating/operations.md and a case in alerts_test.yml", name)
		}
	}
}

func TestSystemdUnitHasSettingsThatTakeEffect(t *testing.T) {
	unit := readFile(t, "treecast@.service")
	for setting, reason := range map[string]string{
		"Slice=-.slice": "an instance is alone in its default slice, where CPUWeight has no effect",
		"LimitCORE=1":   "no other limit stops a core dump through a pipe",
	} {
		if !bytes.Contains(unit, []byte("\n"+setting+"\n")) {
			t.Errorf("the unit lacks %s: %s", setting, reason)
		}
	}
}

func TestSystemdUnit(t *testing.T) {
	// systemd-analyze requires the executable to exist.
	unit := bytes.ReplaceAll(readFile(t, "treecast@.service"), []byte("/usr/bin/treecast"), []byte("/bin/true"))
	path := filepath.Join(t.TempDir(), "treecast@relay.service")
	if err := os.WriteFile(path, unit, 0o644); err != nil {
		t.Fatal(err)
	}
	// A misspelled setting is only a warning, which names the unit.
	if output := runTool(t, "systemd-analyze", "verify", path); bytes.Contains(output, []byte("treecast@")) {
		t.Errorf("systemd-analyze reports:\n%s", output)
	}
}
