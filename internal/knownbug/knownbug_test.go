package knownbug

import (
	"errors"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestOnlyAMissingDeterministicSymptomFails(t *testing.T) {
	symptom := errors.New("message 7 is missing")
	for name, test := range map[string]struct {
		mark              func(testing.TB, string, error)
		symptom           error
		isFailureExpected bool
	}{
		"deterministic, present": {ExpectFailure, symptom, false},
		"deterministic, absent":  {ExpectFailure, nil, true},
		"intermittent, present":  {TolerateFailure, symptom, false},
		"intermittent, absent":   {TolerateFailure, nil, false},
	} {
		recorder := &failureRecorder{TB: t}
		test.mark(recorder, "example", test.symptom)
		if recorder.hasFailed != test.isFailureExpected {
			t.Errorf("%s: hasFailed is %t, expected %t", name, recorder.hasFailed, test.isFailureExpected)
		}
	}
}
