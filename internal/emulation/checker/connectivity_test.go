package checker

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/history/historytest"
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
