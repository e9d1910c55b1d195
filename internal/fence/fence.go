// Package fence keeps an abandoned attempt of a change from taking effect later. Closing a
// connection does not recall what the kernel or a follower still holds.
//
// The leader states its time in each response. An attempt carries a deadline in that time, and the
// leader rejects it after the deadline. The sender neither repeats nor gives up an unanswered attempt
// before then. A time is valid only within one leadership, so no two hosts' clocks need to agree.
//
// For a client that sends no deadline, the first replica confirms that the client still has the connection open.
package fence

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
)

const (
	// TimeHeader holds the leader's time in a response.
	TimeHeader = "Treecast-Leader-Time"
	// DeadlineHeader holds the leader's time at which an attempt expires.
	DeadlineHeader = "Treecast-Deadline"
)

// timestamp is a time of one LeaderClock. The zero value has expired on every clock.
type timestamp struct {
	clockID string
	elapsed time.Duration
}

func (t timestamp) String() string { return fmt.Sprintf("%s:%d", t.clockID, t.elapsed.Milliseconds()) }

func (t timestamp) addDuration(duration time.Duration) timestamp {
	return timestamp{t.clockID, t.elapsed + duration}
}

// parseTimestamp returns the zero value if text is not a result of timestamp.String.
func parseTimestamp(text string) timestamp {
	clockID, number, _ := strings.Cut(text, ":")
	elapsedMs, err := strconv.ParseInt(number, 10, 64)
	if err != nil {
		return timestamp{}
	}
	return timestamp{clockID, time.Duration(elapsedMs) * time.Millisecond}
}

// LeaderClock is the monotonic clock of one leadership.
type LeaderClock struct {
	id        string
	startedAt time.Time
}

// NewLeaderClock returns a clock on which the deadlines of all other clocks have expired.
func NewLeaderClock() LeaderClock { return LeaderClock{id: rand.Text(), startedAt: time.Now()} }

// WriteTime sets TimeHeader in the header of a response.
func (c LeaderClock) WriteTime(header http.Header) {
	header.Set(TimeHeader, timestamp{c.id, time.Since(c.startedAt)}.String())
}

// HasDeadline reports whether the sender of a request with this header fences its own attempts.
func HasDeadline(header http.Header) bool { return len(header.Values(DeadlineHeader)) > 0 }

// CheckDeadline returns api.ProblemAttemptExpired if the header of a request has a deadline that has expired.
func (c LeaderClock) CheckDeadline(header http.Header) error {
	deadline := parseTimestamp(header.Get(DeadlineHeader))
	if !HasDeadline(header) || (deadline.clockID == c.id && time.Since(c.startedAt) < deadline.elapsed) {
		return nil
	}
	return api.NewProblem(api.ProblemAttemptExpired, "the attempt had no effect: header %s is %.80q, must be later than the response's %s",
		DeadlineHeader, header.Get(DeadlineHeader), TimeHeader)
}
