package api

import (
	"cmp"
	"strings"
)

// The operations that change many streams at once. Each is all or nothing, and needs cluster version 4.
var (
	RouteGetLineup     = Route{"GET", "/v1/lineup", RoleViewer}      // Lineup
	RouteApplyLineup   = Route{"POST", "/v1/lineup", RoleOperator}   // Lineup -> LineupDiff
	RouteUpdateStreams = Route{"PATCH", "/v1/streams", RoleOperator} // StreamPatch -> LineupDiff
)

// Query parameters of lineups.
const (
	// QueryPrune, when "true", deletes the streams that match QueryLabel and that the lineup omits.
	QueryPrune = "prune"
	// QueryExtendSeconds moves the end of each stream of an update by label.
	QueryExtendSeconds = "extend_s"
)

// Limits on a lineup.
const (
	// MaxLineupChangeCount bounds the streams that one request creates, updates and deletes. Unchanged ones do not count.
	MaxLineupChangeCount = 500
	MaxLineupBytes       = 16 << 20
)

// Lineup is a set of streams, as a file keeps them. In an export, each secret of a URL is REDACTED.
type Lineup struct {
	Streams []LineupStream `json:"streams" nullable:"false"`
}

// LineupStream is the specification of one stream with its id.
type LineupStream struct {
	ID string `json:"id"`
	StreamSpec
}

// LineupAction tells what a request does to one stream.
type LineupAction string

// Lineup actions.
const (
	LineupCreate LineupAction = "create"
	LineupUpdate LineupAction = "update"
	LineupDelete LineupAction = "delete"
)

// LineupDiff is the result, or the preview, of a request that changes many streams.
type LineupDiff struct {
	// Changes is in order of id.
	Changes []LineupChange `json:"changes"`
	// UnchangedCount counts the streams that the request names or selects, and leaves as they are.
	UnchangedCount int `json:"unchanged_count"`
	// Selection identifies the versions of the streams that the request met. See QuerySelection.
	Selection string `json:"selection"`
}

// LineupChange is the change of one stream.
type LineupChange struct {
	ID     string       `json:"id"`
	Action LineupAction `json:"action"`
	// Fields lists the differences of an update. It is empty in the answer to a repeated request.
	Fields []FieldChange `json:"fields,omitempty"`
}

// FieldChange is one difference between two specifications. A value is empty where the field is absent, and has no secret.
type FieldChange struct {
	// Name is a field of StreamSpec, "outputs.SITE", "labels.KEY", "suspended_receivers" or "suspended_selectors".
	Name   string `json:"name"`
	Before string `json:"before,omitempty"`
	After  string `json:"after,omitempty"`
	// Added and Removed replace Before and After for a list of sites.
	Added   []string `json:"added,omitempty"`
	Removed []string `json:"removed,omitempty"`
}

// Describe returns the difference as text, without the name.
func (c FieldChange) Describe() string {
	var sites []string
	for _, id := range c.Added {
		sites = append(sites, "+"+id)
	}
	for _, id := range c.Removed {
		sites = append(sites, "-"+id)
	}
	switch {
	case len(sites) > 0:
		return strings.Join(sites, " ")
	case c.Before == c.After && c.After != "":
		return c.After + " (another secret)"
	}
	return cmp.Or(c.Before, "none") + " -> " + cmp.Or(c.After, "none")
}
