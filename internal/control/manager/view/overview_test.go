package view

import (
	"slices"
	"testing"
)

func TestSelectPageSearchesAllRows(t *testing.T) {
	onAir := []Condition{badgeOnAir.withReason("")}
	rows := []StreamRow{
		{ID: "s1", receivers: []string{"east"}, Conditions: []Condition{Badge{"output-failed", SeverityCritical}.withReason("connection refused")}},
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
