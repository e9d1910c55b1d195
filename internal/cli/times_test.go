package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestParseTime(t *testing.T) {
	zone, err := time.LoadLocation("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	now := time.Date(2027, time.March, 5, 16, 0, 0, 0, zone)
	for text, expected := range map[string]string{
		"2027-03-06 15:00":                  "2027-03-06T15:00:00+01:00",
		"2027-07-06T15:00:30":               "2027-07-06T15:00:30+02:00",
		"2027-03-06 15:00 America/New_York": "2027-03-06T15:00:00-05:00",
		"2027-03-06T15:00:00Z":              "2027-03-06T15:00:00Z",
		"17:30":                             "2027-03-05T17:30:00+01:00",
		"15:00":                             "2027-03-06T15:00:00+01:00",
		"+90m":                              "2027-03-05T17:30:00+01:00",
		"2027-03-28 02:30":                  "occurs 0 times",
		"2027-10-31 02:30":                  "occurs 2 times",
		"15:00 Mars/Olympus":                "unknown time zone",
		"":                                  "must be",
	} {
		parsed, err := parseTime(text, now, now)
		if actual := fmt.Sprintln(parsed.Format(time.RFC3339), err); !strings.Contains(actual, expected) {
			t.Errorf("parseTime(%q) returned %s, expected %s", text, actual, expected)
		}
	}
}

func TestBareEndTakesTheZoneAndDateOfItsStart(t *testing.T) {
	now := time.Date(2027, time.March, 5, 16, 0, 0, 0, time.UTC)
	start := must.Get(parseTime("2027-03-06 20:00 America/New_York", now, now))
	if end := must.Get(parseTime("22:00", now, start)); end.Sub(start) != 2*time.Hour {
		t.Errorf("the booking from %v ends at %v, expected 2 hours later", start, end)
	}
	start = must.Get(parsePastTime("2027-03-02 15:40 Asia/Tokyo", now, time.Time{}))
	if end := must.Get(parsePastTime("15:45", now, start)); end.Sub(start) != 5*time.Minute {
		t.Errorf("the report from %v ends at %v, expected 5 minutes later", start, end)
	}
}

func TestLocalTimeIsRefusedWithAnUnsupportedTZ(t *testing.T) {
	now := time.Now()
	t.Log("the local zone is", now.Location()) // This loads it before TZ changes.
	t.Setenv("TZ", "JST-9")
	for text, isRefused := range map[string]bool{"15:00": true, "15:00 Asia/Tokyo": false, "+1h": false} {
		if _, err := parseTime(text, now, now); (err != nil) != isRefused {
			t.Errorf("parseTime(%q) returned the error %v", text, err)
		}
	}
}
