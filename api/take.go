package api

import "time"

// The operations that switch the outputs of sites between streams. A take needs cluster version 4.
var (
	RouteTakeStream    = Route{"POST", "/v1/streams/{id}/take", RoleOperator}    // TakeSpec -> TakeResult
	RouteReleaseStream = Route{"POST", "/v1/streams/{id}/release", RoleOperator} // ReleaseSpec -> TakeResult
	RouteListOutputs   = Route{"GET", "/v1/outputs", RoleViewer}                 // OutputList
)

// The subject of a take's events is the taker.
const (
	EventTakeBooked     EventKind = "stream-take-booked"
	EventStreamTaken    EventKind = "stream-taken"
	EventStreamReleased EventKind = "stream-released"
)

// TakeSpec is the body of a request to switch the outputs that another stream has at some sites to this one, the taker.
type TakeSpec struct {
	// Receivers holds sites and "KEY=VALUE" selectors. The sites need not receive the taker.
	Receivers []string `json:"receivers"`
	// From is the stream that has the outputs. It is needed only for a site at which several streams have some.
	From string `json:"from,omitempty"`
	// A zero or past StartAt means at once. Without EndAt the take lasts until its release, or the end of either stream.
	StartAt time.Time `json:"start_at,omitzero" required:"false"`
	EndAt   time.Time `json:"end_at,omitzero" required:"false"`
}

// ReleaseSpec is the body of a request to end a stream's takes, and to cancel those that are booked.
type ReleaseSpec struct {
	// Receivers is as in TakeSpec. If it is empty, it stands for every site.
	Receivers []string `json:"receivers,omitempty"`
}

// Take is one period in which the outputs that the stream From has at Site carry the stream Stream.
type Take struct {
	Site    string    `json:"site"`
	Stream  string    `json:"stream"`
	From    string    `json:"from"`
	StartAt time.Time `json:"start_at"`
	EndAt   time.Time `json:"end_at,omitzero" required:"false"`
	// StartPauseMs and ReturnPauseMs are how long the outputs pause at each end, because the two streams differ in latency and path delay.
	StartPauseMs  float64 `json:"start_pause_ms"`
	ReturnPauseMs float64 `json:"return_pause_ms"`
}

// TakeResult is the answer to a take or a release.
type TakeResult struct {
	// Takes holds the stream's current and booked takes at the requested sites, or those that a release has ended. It is in order of site.
	Takes []Take `json:"takes" nullable:"false"`
	// SkippedSites lists the sites of a selector that have no outputs to take.
	SkippedSites []string `json:"skipped_sites,omitempty"`
}

// GetLongestPauses returns the highest StartPauseMs and ReturnPauseMs.
func (r TakeResult) GetLongestPauses() (startMs, returnMs float64) {
	for _, take := range r.Takes {
		startMs = max(startMs, take.StartPauseMs)
		returnMs = max(returnMs, take.ReturnPauseMs)
	}
	return startMs, returnMs
}

// Output is one output address of a site, and its schedule.
type Output struct {
	Site string `json:"site"`
	// Gateway is set for an output of one gateway of a pair.
	Gateway string `json:"gateway,omitempty"`
	URL     string `json:"url"`
	// Stream has the output in its specification. Carries is the stream that is scheduled on it now, or empty if none is.
	Stream  string `json:"stream"`
	Carries string `json:"carries,omitempty"`
	// IsSuspended is set if Carries is suspended at the site.
	IsSuspended bool `json:"suspended,omitempty"`
	// Next holds the scheduled changes of Carries, in order of time.
	Next []OutputChange `json:"next,omitempty"`
}

// OutputChange is a time from which an output carries another stream. Stream is empty if it then carries none.
type OutputChange struct {
	At     time.Time `json:"at"`
	Stream string    `json:"stream,omitempty"`
}

// OutputList is the response that lists outputs, ordered by site.
type OutputList struct {
	Outputs []Output `json:"outputs" nullable:"false"`
}
