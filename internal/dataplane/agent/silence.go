package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

const (
	// watchTimeout is the silence after which the agent tries another replica. Answers wait for
	// the nodes (I10), so it is also how long a paused replica delays every request.
	watchTimeout = 4 * nodeapi.HeartbeatInterval
	// The timeout doubles, up to maxWatchTimeout, each time that as many watches have timed out as there are replicas.
	maxDoublingCount = 4
	maxWatchTimeout  = watchTimeout << maxDoublingCount
	// A watch whose first heartbeats are timely restores the initial timeout, because the earlier replicas have then
	// failed and this one is not overloaded. After a silence of watchTimeout it must be timely for timeoutResetTime.
	firstHeartbeatsTime = nodeapi.HeartbeatInterval
	timeoutResetTime    = 5 * time.Second
)

var errWatchTimeout = errors.New("no update or heartbeat")

// silenceTimer ends a watch whose replica sends nothing. One silent replica has probably failed.
// If all are silent they may be overloaded, and each new watch adds to their load.
// It is not safe for concurrent use.
type silenceTimer struct {
	replicaCount int
	timeoutCount int
	cancelWatch  context.CancelCauseFunc
	timer        *time.Timer
	waitingSince time.Time
	// resetAt is when the watch restores the initial timeout. It is zero until the replica has answered.
	resetAt time.Time
}

func (s *silenceTimer) startWatch(cancel context.CancelCauseFunc) {
	s.cancelWatch = cancel
	s.resetAt = time.Time{}
}

// startWait and endWait enclose each wait for the replica, so the node's own work never counts as silence.
func (s *silenceTimer) startWait() {
	timeout, cancel := watchTimeout<<min(s.timeoutCount/s.replicaCount, maxDoublingCount), s.cancelWatch
	s.waitingSince, s.timer = time.Now(), time.AfterFunc(timeout, func() { cancel(fmt.Errorf("%w for %v", errWatchTimeout, timeout)) })
}

func (s *silenceTimer) endWait() {
	switch now := time.Now(); {
	case !s.timer.Stop():
		s.timeoutCount++
	case now.Sub(s.waitingSince) >= watchTimeout:
		s.resetAt = now.Add(timeoutResetTime)
	case s.resetAt.IsZero():
		s.resetAt = now.Add(firstHeartbeatsTime)
	case !now.Before(s.resetAt):
		s.timeoutCount = 0
	}
}

// timedReader applies the timeout to each read, so a large snapshot may take longer while its bytes arrive.
type timedReader struct {
	body    io.Reader
	silence *silenceTimer
}

func (r timedReader) Read(buffer []byte) (int, error) {
	r.silence.startWait()
	defer r.silence.endWait()
	return r.body.Read(buffer)
}
