package api

// EndpointState tells whether messages pass through an input or a receiver.
type EndpointState string

// Endpoint states.
const (
	EndpointWaiting EndpointState = "waiting" // no message yet
	EndpointOnAir   EndpointState = "on-air"
	EndpointLost    EndpointState = "lost"   // messages have stopped
	EndpointFailed  EndpointState = "failed" // Error gives the cause
)

// InputStatus is what the source gateway measures for one stream.
type InputStatus struct {
	State EndpointState `json:"state"`
	Error string        `json:"error,omitempty"`
	// OfferedBps is the sender's payload rate, before the policer.
	OfferedBps       int64  `json:"offered_bps"`
	PolicerDropCount uint64 `json:"policer_drop_count"`
}

// ReceiverStatus is what a receiving gateway measures for one stream.
type ReceiverStatus struct {
	State   EndpointState `json:"state"`
	Error   string        `json:"error,omitempty"`
	RateBps int64         `json:"rate_bps"`
	// Path is "primary", "backup", "both" or "none".
	Path               string  `json:"path"`
	RepairCount        uint64  `json:"repair_count"`
	DiscontinuityCount uint64  `json:"discontinuity_count"`
	MaxGapMs           float64 `json:"max_gap_ms"`
}
