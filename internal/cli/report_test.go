package cli

import (
	"testing"
	"time"
)

func TestPastTimesCountBackFromNow(t *testing.T) {
	now := time.Date(2027, 3, 6, 16, 0, 0, 0, time.UTC)
	for text, expected := range map[string]string{
		"2h": "03-06 14:00", "-90m": "03-06 14:30", "5d": "03-01 16:00", "15:42": "03-06 15:42", "17:00": "03-05 17:00",
		"2027-03-01": "03-01 00:00", "2027-03-01 UTC": "03-01 00:00", "2027-03-01T10:00:00+01:00": "03-01 09:00", "yesterday": "",
	} {
		if actual, err := parsePastTime(text, now, time.Time{}); (err != nil) != (expected == "") || (err == nil && actual.UTC().Format("01-02 15:04") != expected) {
			t.Errorf("%q is %v with error %v, expected %q", text, actual, err, expected)
		}
	}
}
