package cli

import (
	"bytes"
	"encoding/csv"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestTextStaysTextInCSV(t *testing.T) {
	for text, isEscaped := range map[string]bool{
		"=1+1": true, "+a": true, "-a": true, "@SUM(A1)": true, "\ta": true, "'a": true, "007": true, "1e5": true, "3-1": true, "TRUE": true, "mar-1": true,
		"5PM": true, "10:30 am": true, "5p": true, "1-March": true, "sept-11": true, "may 5": true, "$5": true, "(5)": true,
		"4k-feed": false, "match-1": false, "pm": false, "p1": false,
		" =a": true, // A spreadsheet ignores the leading space.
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

func TestCSVOfAMonthHasEachStreamsOwnTimesAndTheTotals(t *testing.T) {
	startAt := time.Date(2027, 3, 6, 15, 42, 0, 0, time.UTC)
	match := api.StreamHistory{
		ID: "match", Labels: map[string]string{"customer": "league"}, From: startAt.AddDate(0, 0, -29), To: startAt.AddDate(0, 0, 1),
		StartAt: startAt, EndAt: startAt.Add(30 * time.Second),
		Receivers: map[string]api.ReceiverHistory{"east": {OnAirSeconds: 30, ErroredSeconds: 15, Availability: 0.5}, "west": {OnAirSeconds: 30, Availability: 1}},
	}
	news := api.StreamHistory{ID: "news", Receivers: map[string]api.ReceiverHistory{"east": {OnAirSeconds: 60, UnknownSeconds: 10}}}
	var output strings.Builder
	if err := writeStreamReportCSV(&output, api.NewStreamHistoryList([]api.StreamHistory{match, news})); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{
		"\r\nreceiver,match,east,2027-03-06T15:42:00.000Z,30000,0.5,30,15,0,,,,,,,,,customer=league,,2027-03-06 15:42:00,,\r\n",
		"\r\nsite,,east,,,0.75,90,15,10,", "\r\nlabel,,,,,0.75,60,15,0,,,,,,,,,customer=league,", ",120,15,10,,,,,,,,,,,,,\r\n",
	} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("the CSV lacks %q:\n%s", expected, output.String())
		}
	}
}
