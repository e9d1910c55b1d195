package driver

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// A sender times out after pauseFactor times its longest pause, within these limits.
const (
	minSenderTimeout = 300 * time.Millisecond
	maxSenderTimeout = time.Second
	pauseFactor      = 4
)

// SenderActivity decides when a silent sender has timed out, so that another may take
// over its input. The zero value has already timed out.
type SenderActivity struct {
	lastArrival  monotime.Time
	longestPause time.Duration
}

// Record notes the arrival of one of the sender's messages.
func (a *SenderActivity) Record(arrival monotime.Time) {
	if pause := arrival.Sub(a.lastArrival); pause < maxSenderTimeout {
		a.longestPause = max(a.longestPause, pause)
	}
	a.lastArrival = max(a.lastArrival, arrival)
}

// GetDeadline returns when the sender times out unless another message arrives.
func (a *SenderActivity) GetDeadline() monotime.Time {
	return a.lastArrival.Add(min(max(pauseFactor*a.longestPause, minSenderTimeout), maxSenderTimeout))
}
