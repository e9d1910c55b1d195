package harness

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/emulation/checker"
	"github.com/palomar-broadcast/treecast/internal/emulation/report"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
)

// DecodeReportToleratingSaturation is DecodeReport with the expected status 0, and with the marker of one open bug.
// The returned report omits that bug's symptoms.
func DecodeReportToleratingSaturation(t testing.TB, result Result) report.Report {
	t.Helper()
	expectedStatus := 0
	decoded := DecodeReport(t, result, result.ExitStatus)
	hasViolations := len(decoded.Violations) > 0
	symptom := removeSaturationSymptoms(&decoded)
	if knownbug.TolerateFailure(t, "late-delivery-on-a-saturated-host", symptom); symptom != nil && hasViolations {
		expectedStatus = 1
	}
	DecodeReport(t, result, expectedStatus)
	return decoded
}

// removeSaturationSymptoms removes and describes late delivery and false failovers.
// It does nothing unless the run reports a saturated host and has no other violation.
func removeSaturationSymptoms(run *report.Report) error {
	isOtherViolation := func(violation checker.Violation) bool {
		return violation.Kind != checker.Starved && violation.Kind != checker.LongGap
	}
	if !run.IsHostSaturated || len(run.Violations)+run.FalseFailoverCount == 0 || slices.ContainsFunc(run.Violations, isOtherViolation) {
		return nil
	}
	symptom := fmt.Errorf("%d late deliveries, %d false failovers and a longest gap of %v ms", len(run.Violations), run.FalseFailoverCount, run.MaxGapMs)
	run.Violations, run.FalseFailoverCount = nil, 0
	run.Promises = slices.DeleteFunc(run.Promises, func(verdict checker.PromiseVerdict) bool { return verdict.Status == checker.Broken })
	return symptom
}
