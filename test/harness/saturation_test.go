package harness

import (
	"testing"

	"github.com/palomar-broadcast/treecast/internal/emulation/checker"
	"github.com/palomar-broadcast/treecast/internal/emulation/report"
)

func TestOnlyLatenessOnASaturatedHostIsTolerated(t *testing.T) {
	for _, kind := range []checker.Kind{checker.Starved, checker.Lost, checker.Duplicated, checker.Reordered, checker.NeverResumed} {
		for _, isSaturated := range []bool{false, true} {
			run := report.Report{Load: report.Load{IsHostSaturated: isSaturated}, Violations: []checker.Violation{{Kind: checker.LongGap}, {Kind: kind}}}
			isTolerated := removeSaturationSymptoms(&run) != nil
			if expected := isSaturated && kind == checker.Starved; isTolerated != expected || (len(run.Violations) == 0) != expected {
				t.Errorf("kind %s, isSaturated %t: isTolerated is %t, and %d violations remain", kind, isSaturated, isTolerated, len(run.Violations))
			}
		}
	}
}
