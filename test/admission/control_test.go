package admission_test

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/benchmark/control"
	"github.com/palomar-broadcast/treecast/test/harness"
)

func TestControlBenchmarkSeesEachStreamGetItsBypass(t *testing.T) {
	results := map[string]control.PhaseResult{}
	summary, err := control.Run(t.Context(), control.Options{
		Binary: harness.GetBinary(t), Seed: 1, RelayCount: 12, SiteCount: 20, StreamCount: 20, ManagerCoreCount: 2,
		ClientCount: 4, RequestRate: 2, Duration: time.Second, Timeout: time.Minute, Phases: []string{"relay-death"},
		OnPhase: func(result control.PhaseResult) error {
			results[result.Phase] = result
			return nil
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	if creates := results["create"].Requests; creates.Count != 20 || creates.FailedCount > 0 {
		t.Errorf("the creates are %+v, expected 20 without a failure", creates)
	}
	failure := results["relay-death"]
	if failure.Recovery.AffectedCount == 0 || summary.UnprotectedCount > 0 || summary.ReprotectionSeconds <= 0 {
		t.Errorf("the recovery is %+v and the summary %+v, expected a bypass for each stream of the relay", failure.Recovery, summary)
	}
	for name, read := range failure.Reads {
		if read.Count == 0 || read.FailedCount > 0 {
			t.Errorf("the reads of %s are %+v, expected some without a failure", name, read)
		}
	}
}
