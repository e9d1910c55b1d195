package admission_test

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/benchmark/control"
	"github.com/palomar-broadcast/treecast/test/harness"
)

func TestControlBenchmarkContinuesFromStateDirectory(t *testing.T) {
	var phases []string
	options := control.Options{
		Binary: harness.GetBinary(t), Seed: 1, RelayCount: 12, SiteCount: 20, StreamCount: 20, ManagerCoreCount: 2,
		ClientCount: 4, RequestRate: 2, Duration: time.Second, Timeout: time.Minute, StateDirectory: t.TempDir(),
		OnPhase: func(result control.PhaseResult) error {
			phases = append(phases, result.Phase)
			return nil
		},
	}
	for _, options.Phases = range [][]string{nil, {"restart"}} { // The restart checks that the 20 streams exist.
		if _, err := control.Run(t.Context(), options); err != nil {
			t.Fatal(err)
		}
	}
	if expected := []string{"create", "restart"}; !slices.Equal(phases, expected) {
		t.Errorf("the phases are %v, expected %v", phases, expected)
	}
}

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
	if check := failure.Recovery.RefusalCheck; check.ConfirmedCount != check.SampledCount {
		t.Errorf("the check of the refusals is %+v, expected that a full search confirms each", check)
	}
	for name, read := range failure.Reads {
		if read.Count == 0 || read.FailedCount > 0 {
			t.Errorf("the reads of %s are %+v, expected some without a failure", name, read)
		}
	}
}
