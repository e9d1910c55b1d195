package cli

import (
	"bytes"
	"encoding/csv"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestTextStaysTextInCSV(t *testing.T) {
	for text, isEscaped := range map[string]bool{
		"=1+1": true, "+a": true, "-a": true, "@SUM(A1)": true, "\ta": true, "'a": true, "007": true, "1e5": true, "3-1": true, "TRUE": true, "mar-1": true,
		" =a": true, //nolint:gocritic // A spreadsheet ignores the leading space.
		"":    false, "lax-1": false, "e1": false, "a,\"b\"\nc": false, "2027-03-06T15:42:00.000Z": false,
	} {
		var output bytes.Buffer
		if err := newCSVTable(&output, text, -1).flush(); err != nil {
			t.Fatal(err)
		}
		row := must.Get(csv.NewReader(&output).Read())
		if original, hasPrefix := strings.CutPrefix(row[0], "'"); original != text || hasPrefix != isEscaped || row[1] != "-1" {
			t.Errorf("text %q and the number -1 became %q", text, row)
		}
	}
}

func TestPastTimesCountBackFromNow(t *testing.T) {
	now := time.Date(2027, 3, 6, 16, 0, 0, 0, time.UTC)
	for text, expected := range map[string]string{
		"2h": "03-06 14:00", "-90m": "03-06 14:30", "5d": "03-01 16:00", "15:42": "03-06 15:42", "17:00": "03-05 17:00",
		"2027-03-01": "03-01 00:00", "2027-03-01 UTC": "03-01 00:00", "2027-03-01T10:00:00+01:00": "03-01 09:00", "yesterday": "",
	} {
		if actual, err := parsePastTime(text, now); (err != nil) != (expected == "") || (err == nil && actual.UTC().Format("01-02 15:04") != expected) {
			t.Errorf("%q is %v with error %v, expected %q", text, actual, err, expected)
		}
	}
}
