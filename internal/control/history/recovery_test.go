package history

import (
	"slices"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestResumeIsBackfilledUnlessItIsStored(t *testing.T) {
	for name, convertDiff := range map[string]func(*state.AppliedDiff){
		"from the log": func(*state.AppliedDiff) {},
		"from a snapshot": func(diff *state.AppliedDiff) {
			*diff = state.AppliedDiff{Time: diff.Time, HasEvent: diff.HasEvent, Encoded: EncodeDiffVersion(diff)}
		},
	} {
		t.Run(name, func(t *testing.T) { checkResumeBackfill(t, convertDiff) })
	}
}

func checkResumeBackfill(t *testing.T, convertDiff func(*state.AppliedDiff)) {
	t.Helper()
	// The version of second 21 was stored between the decision of the resume and its commit.
	for _, storedSecond := range []float64{11, 21} {
		f := newFixture(t)
		create := admission.CreateStream{ID: "match", Spec: api.StreamSpec{Source: "studio", Receivers: []string{"east"}, RateMbps: 1, AllowExposed: true}}
		must.Get(admission.Execute(admission.Input{State: f.state}, create))
		graph, resumed := f.state.Graph(), f.state.FindStream("match")
		suspended := new(*resumed)
		suspended.SuspendedReceivers = []string{"east"}
		diffs := []*state.AppliedDiff{
			{Previous: resumed, Next: suspended, PreviousGraph: graph, NextGraph: graph, Time: f.getTime(10), HasEvent: true},
			{Previous: suspended, Next: resumed, PreviousGraph: graph, NextGraph: graph, Time: f.getTime(20), HasEvent: true},
		}
		storedAt := f.getTime(storedSecond).UnixNano()
		f.entries = buildDiffVersion(diffs[0], storedAt).appendTo(nil)
		for _, diff := range diffs {
			convertDiff(diff)
		}
		for _, expectedTimes := range [][]int64{{max(storedAt+1, f.getTime(20).UnixNano())}, nil} {
			f.commit()
			if isStored := must.Get(FindStoredDiffs(f, diffs)); !isStored[diffs[0]] || isStored[diffs[1]] != (expectedTimes == nil) {
				t.Errorf("stored at %v s: FindStoredDiffs returned %v with %d unstored versions", storedSecond, isStored, len(expectedTimes))
			}
			f.entries = must.Get(BackfillVersions(t.Context(), f, f.state, diffs, f.getTime(100)))
			isResumedAt := func(v version, at int64) bool { return v.At == at && v.SuspendedSites == nil }
			if versions := decodeEntries[version](f.entries); !slices.EqualFunc(versions, expectedTimes, isResumedAt) {
				t.Errorf("stored at %v s: the versions are %+v, expected resumes at %v", storedSecond, versions, expectedTimes)
			}
		}
	}
}
