package view

import (
	"slices"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
)

func TestReceiverIsOnAirOnlyWithWorkingOutputs(t *testing.T) {
	udp, idleSRT := api.OutputStatus{URL: "udp://192.0.2.1:6000"}, api.OutputStatus{URL: "srt://:6000"}
	standby := api.OutputStatus{URL: idleSRT.URL, IsStandby: true}
	for name, c := range map[string]struct {
		outputs  []api.OutputStatus
		expected Verdict
	}{
		"UDP":                       {[]api.OutputStatus{udp}, verdictOnAir},
		"native receiver":           {[]api.OutputStatus{{URL: "native", ConnectionCount: 1}}, verdictOnAir},
		"native receiver that left": {[]api.OutputStatus{{URL: "native", DropCount: 1}}, verdictNoOutput},
		"one of two has an error":   {[]api.OutputStatus{udp, {URL: udp.URL, Error: "refused"}}, verdictOutputFailed},
		"one of two has no peer":    {[]api.OutputStatus{idleSRT, udp}, verdictNotConnected},
		"standby":                   {[]api.OutputStatus{standby}, verdictStandby},
		"own output and standby":    {[]api.OutputStatus{udp, standby}, verdictOnAir},
	} {
		if actual := assessReceiverStatus(&api.ReceiverStatus{State: api.EndpointOnAir, Outputs: c.outputs}); actual.Verdict != c.expected {
			t.Errorf("%s: the verdict is %v, expected %v", name, actual.Verdict, c.expected)
		}
	}
}

func TestSelectPageSearchesAllRows(t *testing.T) {
	onAir := []Condition{verdictOnAir.withReason("")}
	rows := []StreamRow{
		{ID: "s1", receivers: []string{"east"}, Conditions: []Condition{verdictOutputFailed.withReason("connection refused")}},
		{ID: "s2", receivers: []string{"east"}, Labels: map[string]string{"event": "Final"}, Conditions: onAir},
		{ID: "s3", receivers: []string{"west"}, Conditions: onAir},
	}
	for _, c := range []struct {
		search             string
		offset, matchCount int
		expectedIDs        []string
	}{
		{"", 0, 3, []string{"s1", "s2"}},
		{"", 2, 3, []string{"s3"}},
		{"EAST on-air", 0, 1, []string{"s2"}},
		{"event=final", 0, 1, []string{"s2"}},
		{"critical refused", 0, 1, []string{"s1"}},
		{"west refused", 0, 0, nil},
	} {
		page := SelectPage(rows, c.search, c.offset, 2)
		hasID := func(row StreamRow, id string) bool { return row.ID == id }
		if !slices.EqualFunc(page.Rows, c.expectedIDs, hasID) || page.MatchCount != c.matchCount || page.KindCounts["on-air"] != 2 {
			t.Errorf("search %q at offset %d: the page is %+v, expected %v of %d matches", c.search, c.offset, page, c.expectedIDs, c.matchCount)
		}
	}
}
