package nodeapi

import "time"

const (
	// MaxClockError is how far a node's copy of the managers' time may be from the leader's clock.
	MaxClockError = 2 * time.Second
	// SetupTime is how long before Stream.StartAt the nodes subscribe to a booking and open its endpoints.
	SetupTime = 15 * time.Second
)
