package view

import (
	"slices"
	"strings"
)

// maxPageReasonCount bounds the conditions with one verdict in a row of a StreamPage.
const maxPageReasonCount = 3

// StreamPage is a part of the streams that match a search. Its size does not depend on that of the cluster.
type StreamPage struct {
	Rows       []StreamRow `json:"rows"`
	MatchCount int         `json:"match_count"`
	// KindCounts and SeverityCounts count all streams: by the kind of each condition, and by the highest severity.
	KindCounts     map[string]int   `json:"kind_counts"`
	SeverityCounts map[Severity]int `json:"severity_counts"`
}

// SelectPage returns at most limit of the rows that match every word of search, from offset on.
func SelectPage(rows []StreamRow, search string, offset, limit int) StreamPage {
	page := StreamPage{Rows: []StreamRow{}, KindCounts: map[string]int{}, SeverityCounts: map[Severity]int{}}
	terms := splitSearch(search)
	for _, row := range rows {
		abridged, reasonCounts := row, map[string]int{}
		abridged.Conditions = nil
		for _, condition := range row.Conditions {
			if reasonCounts[condition.Kind]++; reasonCounts[condition.Kind] <= maxPageReasonCount {
				condition.Sites = condition.Sites[:min(len(condition.Sites), maxListedNodeCount)]
				abridged.Conditions = append(abridged.Conditions, condition)
			}
		}
		for kind := range reasonCounts {
			page.KindCounts[kind]++
		}
		page.SeverityCounts[row.Conditions[0].Severity]++
		if !row.matchesTerms(terms) {
			continue
		}
		if page.MatchCount++; page.MatchCount > offset && len(page.Rows) < limit {
			page.Rows = append(page.Rows, abridged)
		}
	}
	return page
}

// RedactReasons returns a copy of the row in which redact has replaced each reason.
func (r *StreamRow) RedactReasons(redact func(string) string) StreamRow {
	redacted := *r
	redacted.Conditions = slices.Clone(r.Conditions)
	for offset, condition := range r.Conditions {
		redacted.Conditions[offset].Reason = redact(condition.Reason)
	}
	return redacted
}

func splitSearch(search string) []string { return strings.Fields(strings.ToLower(search)) }

func (r *StreamRow) matchesTerms(terms []string) bool {
	return !slices.ContainsFunc(terms, func(term string) bool { return !r.matchesTerm(term) })
}

func (r *StreamRow) matchesTerm(term string) bool {
	containsTerm := func(text string) bool { return strings.Contains(strings.ToLower(text), term) }
	for key, value := range r.Labels {
		if containsTerm(key + "=" + value) {
			return true
		}
	}
	return containsTerm(r.ID) || containsTerm(r.Source) || slices.ContainsFunc(r.Conditions, func(condition Condition) bool {
		return containsTerm(condition.Kind) || containsTerm(condition.Reason) || string(condition.Severity) == term
	}) || slices.ContainsFunc(r.receivers, containsTerm)
}
