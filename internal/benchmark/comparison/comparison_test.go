package comparison

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/report"
)

func TestAveragePeriodsOmitsTheWarmUpAndTheEnd(t *testing.T) {
	timeline := []report.Period{
		{AtSeconds: 0.999, LinkGbps: 1, CPUCores: 9},
		{AtSeconds: 1.999, LinkGbps: 2, CPUCores: 1},
		{AtSeconds: 3.001, LinkGbps: 4, CPUCores: 2},
		{AtSeconds: 3.999, LinkGbps: 0, CPUCores: 9},
	}
	expected := Efficiency{Gbps: 3, CPUCores: 1.5, GbpsPerCore: 2}
	if actual := averagePeriods(timeline, 2*time.Second, 4*time.Second); actual != expected {
		t.Errorf("averagePeriods = %+v, expected %+v", actual, expected)
	}
}
