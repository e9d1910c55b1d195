// Package knownbug marks the test of an open bug as expected to fail.
//
// A test passes only the bug's own symptom to a marker. It reports every other failure through testing.TB as usual.
// journalName is the name of the bug's file in journal/, without the extension.
package knownbug

import "testing"

// ExpectFailure marks a deterministic bug. It fails t if symptom is nil, so a fix must remove the marker.
func ExpectFailure(t testing.TB, journalName string, symptom error) {
	t.Helper()
	if symptom == nil {
		t.Errorf("the bug in journal/%s.md did not occur: remove this marker and its row in docs/known-issues.md", journalName)
	}
	TolerateFailure(t, journalName, symptom)
}

// TolerateFailure marks an intermittent bug. It logs symptom, which may be nil.
func TolerateFailure(t testing.TB, journalName string, symptom error) {
	t.Helper()
	if symptom != nil {
		t.Logf("expected failure (journal/%s.md): %v", journalName, symptom)
	}
}
