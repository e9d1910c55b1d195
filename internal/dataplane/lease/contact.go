package lease

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// An echo is overdue after its link's round trip plus echoMargin, and at least plan.MinEchoTimeout.
	// With heartbeatInterval, that bounds what a takeover repeats.
	echoMargin = 8 * time.Millisecond

	maxPendingCount = int(RejoinTimeout / heartbeatInterval)
)

// echo is a request that a gateway routes to a neighbour and back to itself, like the Echo packet of RFC 5880.
// The neighbour forwards it like any other routed frame, so only the sender reads it.
type echo struct {
	// Run identifies the session.
	Run       uint32
	SentAt    monotime.Time
	TimeoutMs uint16
	// IsDirect is set if the neighbour is the partner.
	IsDirect bool
}

func (e echo) encode(buffer []byte) []byte {
	buffer, _ = binary.Append(buffer, binary.BigEndian, e) // it fails only for a type without a fixed size
	return buffer
}

func parseEcho(data []byte) (parsed echo, isValid bool) {
	_, err := binary.Decode(data, binary.BigEndian, &parsed)
	return parsed, err == nil
}

// contactMonitor tells whether a gateway's heartbeats reach a neighbour. It uses only the times at which requests were
// sent, so datagrams that still arrive, from a link that works in one direction or has a long queue, are no contact.
type contactMonitor struct {
	// latest is the newest echo that has returned in time, and pending holds the times of the requests after it.
	latest  echo
	pending []monotime.Time
	// roundTrip is how long latest has taken.
	roundTrip time.Duration
}

func (c *contactMonitor) recordRequest(now monotime.Time) {
	if len(c.pending) < maxPendingCount {
		c.pending = append(c.pending, now)
	}
}

// acceptEcho reports whether received gives contact. One that is late because this gateway itself was late does.
func (c *contactMonitor) acceptEcho(now monotime.Time, received echo) bool {
	answeredCount, _ := slices.BinarySearch(c.pending, received.SentAt+1)
	next := contactMonitor{latest: received, pending: c.pending[answeredCount:]}
	isNewer := received.SentAt > c.latest.SentAt || (received.SentAt == c.latest.SentAt && received.IsDirect)
	if !isNewer || !next.hasContact(now) {
		return false
	}
	c.latest, c.pending, c.roundTrip = received, slices.Delete(c.pending, 0, answeredCount), now.Sub(received.SentAt)
	return true
}

// getWaitTime returns the age of the oldest request without an echo.
func (c *contactMonitor) getWaitTime(now monotime.Time) time.Duration {
	if len(c.pending) == 0 {
		return 0
	}
	return now.Sub(c.pending[0])
}

func (c *contactMonitor) hasContact(now monotime.Time) bool {
	return c.getWaitTime(now) < time.Duration(c.latest.TimeoutMs)*time.Millisecond
}

// hasDirectContact turns false one heartbeat before the contact ends, so that a nearby relay can answer in time.
func (c *contactMonitor) hasDirectContact(now monotime.Time) bool {
	return c.latest.IsDirect && c.hasContact(now.Add(heartbeatInterval))
}
