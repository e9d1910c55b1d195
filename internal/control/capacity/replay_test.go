package capacity

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

// In ladderLinks, every stream from S to R needs the 50 Mbit/s link b:d if a fails. T is single-homed.
const ladderLinks = "S:a,999 S:b,999 a:b,999 a:c,200 b:d,50 c:d,999 R:c,999 R:d,999 T:a,999"

func newCreate(id string, rateMbps float64, receiver string) admission.Request {
	return admission.CreateStream{ID: id, Spec: api.StreamSpec{Source: "S", Receivers: []string{receiver}, RateMbps: rateMbps}}
}

func replayChanges(t *testing.T, links string, scale float64, changes ...admission.Request) (Report, error) {
	t.Helper()
	var requests []Request
	for offset, change := range changes {
		requests = append(requests, Request{Line: offset + 1, Change: change})
	}
	return Replay(t.Context(), topologytest.BuildTopology(t, links), requests, Options{BackboneScale: scale})
}

func isClose(actual, expected float64) bool { return math.Abs(actual-expected) < 1e-6 }

func TestReplayCountsRequestsAndNamesTheBlockingLink(t *testing.T) {
	report, err := replayChanges(t, ladderLinks, 1,
		newCreate("first", 30, "R"), newCreate("first", 30, "R"), newCreate("blocked", 20, "R"), newCreate("exposed", 50, "T"),
		admission.UpdateStream{ID: "blocked", Patch: api.StreamPatch{RateMbps: new(1.0)}}, admission.DeleteStream{ID: "blocked"},
		admission.UpdateStream{ID: "first", Patch: api.StreamPatch{AddReceivers: []string{"T"}}})
	if err != nil {
		t.Fatal(err)
	}
	counts := []int{report.AdmittedCount, report.RefusedCount, report.RefusedUpdateCount, len(report.Refusals), len(report.Streams)}
	if !slices.Equal(counts, []int{1, 2, 1, 3, 1}) || !isClose(report.RefusedDemandFraction, 0.7) {
		t.Errorf("counts are %v and the refused demand is %v", counts, report.RefusedDemandFraction)
	}
	if len(report.Upgrades) != 1 || report.Upgrades[0].Link != "b:d" || !isClose(report.Upgrades[0].AdditionalMbps, 20*plan.OverheadFactor) {
		t.Errorf("upgrades are %+v", report.Upgrades)
	}
}

func TestLowerBoundIsTightOnALadder(t *testing.T) {
	changes := []admission.Request{
		newCreate("early", 40, "R"), admission.DeleteStream{ID: "early"}, newCreate("first", 35, "R"), newCreate("second", 25, "R"),
	}
	report, err := replayChanges(t, ladderLinks, 0.5, changes...)
	if err != nil {
		t.Fatal(err)
	}
	bound := report.LowerBound
	if !isClose(bound.BackboneScale, 60*plan.OverheadFactor/50) || !isClose(bound.BackboneScaleWithRefusals, 59*plan.OverheadFactor/50) {
		t.Errorf("bound is %+v", bound)
	}
	for factor, expected := range map[float64]int{0.999: 1, 1.001: 0} {
		if report, _ := replayChanges(t, ladderLinks, factor*bound.BackboneScale, changes...); report.RefusedCount != expected {
			t.Errorf("%d requests are refused at %v times the bound, expected %d", report.RefusedCount, factor, expected)
		}
	}
}

func TestLowerBoundIgnoresFailuresThatAStreamIsExposedTo(t *testing.T) {
	// Only the failure of a, which cuts off the source, would force the stream onto b:c alone.
	create := admission.CreateStream{ID: "exposed", Spec: api.StreamSpec{Source: "S", Receivers: []string{"R"}, RateMbps: 50, AllowExposed: true}}
	report, err := replayChanges(t, "S:a a:b a:c a:d c:d b:c,1 R:c R:d", 1, create)
	if err != nil || report.AdmittedCount != 1 || report.LowerBound.BackboneScale > 1 {
		t.Errorf("admitted %d with bound %+v and error %v", report.AdmittedCount, report.LowerBound, err)
	}
}

func TestReplayStopsAtAnInvalidRequest(t *testing.T) {
	for _, invalid := range []admission.Request{newCreate("first", 2, "R"), newCreate("second", -1, "R")} {
		_, err := replayChanges(t, ladderLinks, 1, newCreate("first", 1, "R"), invalid)
		if !api.IsProblem(err, api.ProblemInvalid) || !strings.HasPrefix(fmt.Sprint(err), "line 2: ") {
			t.Errorf("error for %+v is %v", invalid, err)
		}
	}
}

func TestLowerBoundCoversARiskGroup(t *testing.T) {
	network := topologytest.BuildTopology(t, "S:a S:b a:b c:d R:c R:d a:c@duct b:d@duct north=a:c,10 south=b:d,10")
	create := admission.CreateStream{ID: "match", Spec: api.StreamSpec{Source: "S", Receivers: []string{"R"}, RateMbps: 5}}
	bound := must.Get(Replay(t.Context(), network, []Request{{Change: create}}, Options{BackboneScale: 1})).LowerBound
	if expected := 5 * plan.OverheadFactor / 20; bound.Failure != "duct" || math.Abs(bound.BackboneScale-expected) > 1e-9 {
		t.Errorf("bound is %+v, expected scale %v under the duct", bound, expected)
	}
}
