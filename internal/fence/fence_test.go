package fence_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-broadcast/treecast/internal/fence"
	"github.com/palomar-broadcast/treecast/internal/must"
)

// fakeLeader is an http.RoundTripper that records the bodies of the attempts that it accepts.
type fakeLeader struct {
	clock fence.LeaderClock
	delay time.Duration
	// holdsNext makes the next attempt fail, and keeps its header in held.
	holdsNext bool
	held      http.Header
	accepted  []string
}

func (l *fakeLeader) RoundTrip(request *http.Request) (*http.Response, error) {
	httptrace.ContextClientTrace(request.Context()).GotConn(httptrace.GotConnInfo{})
	body := must.Get(io.ReadAll(request.Body))
	if l.holdsNext {
		l.holdsNext, l.held = false, request.Header
		return nil, errors.New("connection reset")
	}
	time.Sleep(l.delay)
	response := httptest.NewRecorder()
	l.clock.WriteTime(response.Header())
	if l.clock.CheckDeadline(request.Header) != nil {
		response.WriteHeader(http.StatusPreconditionRequired)
	} else {
		l.accepted = append(l.accepted, string(body))
	}
	return response.Result(), nil
}

func sendChange(t *testing.T, sender *fence.Sender, body string) error {
	response, err := sender.RoundTrip(must.Get(http.NewRequestWithContext(t.Context(), http.MethodPut, "/", strings.NewReader(body))))
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func TestSlowAttemptIsAcceptedOnce(t *testing.T) {
	for _, delay := range []time.Duration{0, 3 * time.Second, 24 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			leader := &fakeLeader{clock: fence.NewLeaderClock(), delay: delay}
			err := sendChange(t, &fence.Sender{Transport: leader, LeaderClock: &fence.ClockEstimate{}}, "change")
			if err != nil || !slices.Equal(leader.accepted, []string{"change"}) {
				t.Errorf("with a delay of %v, the accepted bodies are %q with error %v, expected one", delay, leader.accepted, err)
			}
		})
	}
}

func TestRetryFollowsExpiryOfUnansweredAttempt(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			leader := &fakeLeader{clock: fence.NewLeaderClock()}
			sender := &fence.Sender{Transport: leader, LeaderClock: &fence.ClockEstimate{}}
			firstErr := sendChange(t, sender, "first")
			leader.holdsNext = true
			if err := sendChange(t, sender, "second"); firstErr != nil || err == nil || leader.clock.CheckDeadline(leader.held) != nil {
				t.Fatalf("the errors are %v and %v, expected a success and a valid attempt without an answer", firstErr, err)
			}
			if changesLeader {
				leader.clock = fence.NewLeaderClock()
			}
			startedAt := time.Now()
			if err := sendChange(t, sender, "second"); err != nil || leader.clock.CheckDeadline(leader.held) == nil {
				t.Errorf("the retry ended with error %v, expected a success after the expiry of the held attempt", err)
			}
			if elapsed := time.Since(startedAt); changesLeader && elapsed > 0 {
				t.Errorf("the retry on a new leader took %v, expected no wait", elapsed)
			}
		})
	}
}
