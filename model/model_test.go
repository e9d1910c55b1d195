// Package model checks witness.pml with the Spin model checker. It needs spin and gcc.
package model

import (
	"flag"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var isLong = flag.Bool("long", false, "also check the large bounds, which takes minutes and up to 6 GiB each")

var stateCountPattern = regexp.MustCompile(`\S+ states, stored`)

// runSpin verifies the model with the space-separated macro definitions, and returns the verifier's report.
func runSpin(t *testing.T, definitions string) string {
	t.Helper()
	for _, program := range []string{"spin", "gcc"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not installed", program)
		}
	}
	model, err := filepath.Abs("witness.pml")
	if err != nil {
		t.Fatal(err)
	}
	var options []string
	for definition := range strings.FieldsSeq(definitions) {
		options = append(options, "-D"+definition)
	}
	optimization, hashBits := "-O0", "-w22"
	if *isLong {
		optimization, hashBits = "-O2", "-w27"
	}
	directory := t.TempDir()
	var output []byte
	for _, arguments := range [][]string{
		append(append([]string{"spin"}, options...), "-a", model),
		append([]string{"gcc", optimization, "-w", "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=8192", "-o", "pan", "pan.c"}, options...),
		{"./pan", "-n", hashBits},
	} {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir = directory
		if output, err = command.CombinedOutput(); err != nil {
			t.Fatalf("%q: %v\n%s", arguments, err, output)
		}
	}
	return string(output)
}

func TestProtocolIsSafe(t *testing.T) {
	tests := []struct {
		name, definitions string
		isLong            bool
	}{
		{"change", "WITH_SUBSTITUTION=0 MAX_RESTART_COUNT=0", false},
		{"restarts", "WITH_SUBSTITUTION=0 MAX_LOG_LENGTH=1", false},
		{"substitution", "WITH_CHANGE=0 MAX_LOG_LENGTH=1 MAX_RESTART_COUNT=0", false},
		{"change with two restarts", "WITH_SUBSTITUTION=0", true},
		{"change with three entries", "WITH_SUBSTITUTION=0 MAX_LOG_LENGTH=3 MAX_RESTART_COUNT=0", true},
		{"three campaigns", "WITH_SUBSTITUTION=0 MAX_LOG_LENGTH=1 MAX_RESTART_COUNT=1 MAX_TERM=3 MAX_CAMPAIGN_COUNT=3", true},
		{"substitution with three restarts", "WITH_CHANGE=0 MAX_LOG_LENGTH=1 MAX_RESTART_COUNT=3", true},
		{"substitution during a change", "MAX_LOG_LENGTH=1", true},
		{"sample of everything", "BITSTATE T_RAND P_RAND MAX_LOG_LENGTH=3 MAX_RESTART_COUNT=3 MAX_TERM=3 MAX_CAMPAIGN_COUNT=3", true},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			if test.isLong && !*isLong {
				t.Skip("set -long to run this case")
			}
			t.Parallel()
			report := runSpin(t, test.definitions)
			if !strings.Contains(report, "errors: 0") || strings.Contains(report, "not completed") || strings.Contains(report, "depth too small") {
				t.Fatal(report)
			}
			t.Log(stateCountPattern.FindString(report))
		})
	}
}

// Each variant removes one rule. Its counterexample shows that the rule is needed and that the checker can fail.
func TestBrokenVariantsAreUnsafe(t *testing.T) {
	for _, variant := range []string{
		"BREAK_VOTE_GATE WITH_SUBSTITUTION=0",
		"BREAK_COMMIT_GATE WITH_SUBSTITUTION=0",
		"BREAK_UNIQUE_CLAIM WITH_SUBSTITUTION=0",
		"BREAK_INCARNATIONS WITH_SUBSTITUTION=0",
		"BREAK_JOINT_CONSENSUS WITH_SUBSTITUTION=0",
		"BREAK_OWN_WITNESS WITH_CHANGE=0 MAX_RESTART_COUNT=1",
		"BREAK_ALL_REPLICAS WITH_CHANGE=0 MAX_RESTART_COUNT=1",
		"BREAK_MEMBER_NODES WITH_CHANGE=0 MAX_RESTART_COUNT=1",
		"BREAK_SECOND_ACCEPTANCE WITH_CHANGE=0 MAX_RESTART_COUNT=1",
		"BREAK_CONFIRMATION WITH_CHANGE=0",
	} {
		t.Run(strings.Fields(variant)[0], func(t *testing.T) {
			t.Parallel()
			if report := runSpin(t, variant+" RAFT_MAJORITIES MAX_LOG_LENGTH=1"); !strings.Contains(report, "assertion violated") {
				t.Fatalf("the checker found no counterexample:\n%s", report)
			}
		})
	}
}
