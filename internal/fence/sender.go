package fence

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

const (
	// initialLifetime is how long an attempt may take to reach the leader. It doubles whenever one took longer.
	initialLifetime = time.Second
	// maxAttemptCount lets the lifetime exceed the time that a manager allows for sending a request.
	maxAttemptCount = 7
	// maxSampleAge and maxClockDrift allow for two clocks whose rates differ by 0.1%.
	maxSampleAge  = time.Minute
	maxClockDrift = maxSampleAge / 1000
)

// ClockEstimate is a lower bound of the leader's time. The zero value is ready for concurrent use.
type ClockEstimate struct {
	mutex      sync.Mutex
	sample     timestamp
	receivedAt time.Time
}

// AddSample records the time in the header of a response, and reports whether it has one.
func (e *ClockEstimate) AddSample(header http.Header) bool {
	sample := parseTimestamp(header.Get(TimeHeader))
	if sample.clockID == "" {
		return false
	}
	now := time.Now()
	if current := e.estimateTime(now); sample.clockID != current.clockID || sample.elapsed >= current.elapsed {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.sample, e.receivedAt = sample, now
	}
	return true
}

// estimateTime returns the zero value without a recent sample.
func (e *ClockEstimate) estimateTime(now time.Time) timestamp {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if age := now.Sub(e.receivedAt); age < maxSampleAge {
		return e.sample.addDuration(age)
	}
	return timestamp{}
}

// Sender is the http.RoundTripper for the attempts of one change. It is not safe for concurrent use.
type Sender struct {
	Transport   http.RoundTripper
	LeaderClock *ClockEstimate

	// The leader with pendingClockID may accept an unanswered attempt until pendingUntil.
	pendingClockID string
	pendingUntil   time.Time
}

// RoundTrip sends request with a deadline, and again while the leader rejects it as expired. That needs
// request.GetBody if it has a body. An error that is an *api.Problem means that this call had no effect.
func (s *Sender) RoundTrip(request *http.Request) (*http.Response, error) {
	lifetime := initialLifetime
	for range maxAttemptCount {
		now := time.Now()
		deadline := s.LeaderClock.estimateTime(now).addDuration(lifetime)
		if s.hasPendingAttempt() {
			deadline = timestamp{} // The rejection shows whether the leader has changed, which saves the wait.
		}
		response, err := s.sendAttempt(request, deadline, now.Add(lifetime+maxClockDrift))
		if err != nil || response.StatusCode != http.StatusPreconditionRequired {
			return response, err
		}
		_ = response.Body.Close() // The header holds all that the next attempt needs.
		if (request.Body != nil && request.GetBody == nil) || s.WaitForExpiry(request.Context()) != nil {
			break
		}
		if parseTimestamp(response.Header.Get(TimeHeader)).clockID == deadline.clockID {
			lifetime *= 2
		}
	}
	return nil, api.NewProblem(api.ProblemNoQuorum, "the request had no effect and is safe to retry: no attempt reached the leader within %v", lifetime)
}

func (s *Sender) sendAttempt(request *http.Request, deadline timestamp, expiresAt time.Time) (response *http.Response, err error) {
	var mayBeSent atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { mayBeSent.Store(true) }}
	attempt := request.Clone(httptrace.WithClientTrace(request.Context(), trace))
	attempt.Header.Set(DeadlineHeader, deadline.String())
	if request.Body != nil && request.GetBody != nil {
		if attempt.Body, err = request.GetBody(); err != nil {
			return nil, err
		}
	}
	response, err = s.Transport.RoundTrip(attempt)
	isAnsweredByLeader := err == nil && s.LeaderClock.AddSample(response.Header)
	if !isAnsweredByLeader && mayBeSent.Load() && deadline.clockID != "" {
		s.pendingClockID, s.pendingUntil = deadline.clockID, expiresAt
	}
	return response, err
}

func (s *Sender) hasPendingAttempt() bool {
	now := time.Now()
	clockID := s.LeaderClock.estimateTime(now).clockID
	return now.Before(s.pendingUntil) && (clockID == s.pendingClockID || clockID == "")
}

// WaitForExpiry returns nil once no leader accepts an attempt that s has sent, or an error if ctx ends first.
func (s *Sender) WaitForExpiry(ctx context.Context) error {
	if !s.hasPendingAttempt() {
		return nil
	}
	return ctxtime.Sleep(ctx, time.Until(s.pendingUntil))
}
