package checker

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/history/historytest"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

func TestConnectedFiguresCoverExactlyTheReceiversWithAPath(t *testing.T) {
	for _, test := range []struct {
		targets           []string
		expectedLostCount uint64
		expectedGap       time.Duration
	}{
		{[]string{"r1"}, 200, 2010 * ms},
		{[]string{"r1", "r2"}, 200, 2010 * ms}, // No promise applies, but r3 has a path.
		{[]string{"r1", "r2", "r3"}, 0, historytest.Spacing},
		{[]string{"studio"}, 0, historytest.Spacing},
		{[]string{"east"}, 0, historytest.Spacing},
	} {
		path := historytest.DropMessages(defectAt, 2*time.Second)
		result := CheckPromises(historytest.RecordHistory(t, path, killAt(defectAt, test.targets...)...))
		if result.ConnectedLostCount != test.expectedLostCount || result.MaxConnectedGap != test.expectedGap {
			t.Errorf("%d messages lost and a gap of %v, expected %+v", result.ConnectedLostCount, result.MaxConnectedGap, test)
		}
	}
}

func TestBlackholeIsOneFailureAndAStallExcusesNothing(t *testing.T) {
	stall := historytest.NewFault(time.Second, workload.OpStall, workload.TargetNodes)
	stall.StopMs = 30
	blackhole := historytest.NewFault(defectAt, workload.OpBlackhole, "r1")
	for expected, faults := range map[string][]history.Fault{
		"P2 long-gap, P3 lost, P3 unannounced-loss": {stall},
		"P3 long-gap, P3 lost, P3 unannounced-loss": {stall, blackhole},
	} {
		result := CheckPromises(historytest.RecordHistory(t, historytest.DropMessages(defectAt, time.Second), faults...))
		requireViolations(t, result, expected)
	}
}
