package nodeapi

import "time"

// Take lends the outputs of the Output that lists it to another stream, the taker. It needs ClusterVersion4.
type Take struct {
	// Stream is the number of the taker.
	Stream uint32 `json:"stream" cbor:"1,keyasint"`
	// StartAt and EndAt are in the managers' time. A zero EndAt leaves the take open.
	StartAt time.Time `json:"start_at" cbor:"2,keyasint"`
	EndAt   time.Time `json:"end_at,omitzero" cbor:"3,keyasint,omitzero"`
	// HasStarted makes the take independent of whether the node's clock has reached StartAt.
	HasStarted bool `json:"started,omitempty" cbor:"4,keyasint,omitempty"`
}

// IsDue reports whether the take lasts at managerTime, which is zero if it is unknown.
func (t Take) IsDue(managerTime time.Time) bool {
	return (t.HasStarted || !managerTime.Before(t.StartAt)) && (t.EndAt.IsZero() || managerTime.Before(t.EndAt))
}

// MaxCutDelay is the longest interval between two random-access points at which a take or its return waits for the next one.
const MaxCutDelay = 2500 * time.Millisecond

// LoanPhase tells a taker's gateway what to do with an output that a Take lends to it.
type LoanPhase uint8

// Loan phases.
const (
	// LoanNone is that of a stream's own output.
	LoanNone LoanPhase = iota
	// LoanStarting gets the messages from the stream's next cut on.
	LoanStarting
	// LoanReturning ends at the cut of the next stream.
	LoanReturning
)
