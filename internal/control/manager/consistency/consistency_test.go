package consistency

import (
	"testing"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

func TestOnlyAReplicaThatAMajorityContradictsStops(t *testing.T) {
	newSummary := func(index uint64, hash string) Summary {
		return Summary{Position: nodeapi.Position{Index: index}, Hash: hash}
	}
	checker, memberIDs := NewChecker("m1", nil), []string{"m1", "m2", "m3"}
	for _, step := range []struct {
		name                 string
		others               map[string]Summary
		expectsError         bool
		expectedWarningCount int
	}{
		{"all agree", map[string]Summary{"m2": newSummary(7, "a"), "m3": newSummary(7, "a")}, false, 0},
		{"other positions", map[string]Summary{"m2": newSummary(8, "b"), "m3": newSummary(8, "b")}, false, 0},
		{"one differs", map[string]Summary{"m2": newSummary(7, "b"), "m3": newSummary(7, "a")}, false, 1},
		{"it has stopped", map[string]Summary{"m3": newSummary(7, "a")}, false, 1},
		{"no majority", map[string]Summary{"m2": newSummary(7, "b"), "m3": newSummary(7, "c")}, false, 2},
		{"a majority differs", map[string]Summary{"m2": newSummary(7, "b"), "m3": newSummary(7, "b")}, true, 2},
		{"all agree again", map[string]Summary{"m2": newSummary(7, "a"), "m3": newSummary(7, "a")}, false, 0},
	} {
		err := checker.Compare(newSummary(7, "a"), step.others, len(memberIDs))
		if warnings := checker.ListWarnings(memberIDs); (err != nil) != step.expectsError || len(warnings) != step.expectedWarningCount {
			t.Errorf("%s: Compare returned %v, and the warnings are %q", step.name, err, warnings)
		}
	}
}
