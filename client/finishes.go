package client

import (
	"context"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

const (
	verificationPollInterval = 100 * time.Millisecond
	// verificationTimeout outlasts an election of the leader.
	verificationTimeout = 10 * time.Second
)

// finishTracker relates the ends that a receiver has returned to those that the managers report.
type finishTracker struct {
	// known is the latest end that the receiver has accounted for, and laterCount how many it has returned since.
	known      api.Finish
	laterCount uint64
}

// isNew reports whether reported follows known.
func (t *finishTracker) isNew(reported api.Finish) bool {
	return reported.ID != 0 && reported.ID != t.known.ID
}

// isLatestReturned reports whether reported is the latest end that the receiver has returned.
func (t *finishTracker) isLatestReturned(reported api.Finish) bool {
	return t.isNew(reported) && t.laterCount > 0 && reported.Count == t.known.Count+t.laterCount
}

// accept makes reported the known end, if it is new.
func (t *finishTracker) accept(reported api.Finish) {
	if t.isNew(reported) {
		*t = finishTracker{known: reported}
	}
}

// reception is what a receiver has returned between two ends.
type reception struct {
	checksum api.Checksum
	// mayBeIncomplete is set by a discontinuity, and after an end that only the managers have reported.
	mayBeIncomplete bool
	// finishes is the receiver's state at the end of the reception, and includes that end.
	finishes finishTracker
}

// VerifyTransmission reports whether the messages between the latest io.EOF and the one before it, or OpenReceiver,
// are exactly those of one whole transmission. A discontinuity does not rule that out, because a gateway that
// restarts cannot tell whether it has missed any. After one, VerifyTransmission compares the messages' checksum with the
// source's. It returns false if the managers lack that for 3 s, or do not answer within 10 s.
func (r *Receiver) VerifyTransmission() bool {
	if r.ended == nil || !r.ended.mayBeIncomplete {
		return r.ended != nil
	}
	ctx, cancel := context.WithTimeout(r.ctx, verificationTimeout)
	defer cancel()
	for range finishPollInterval / verificationPollInterval {
		if reported := r.getNativeInput(ctx).LastFinish; r.ended.finishes.isLatestReturned(reported) {
			return reported.Checksum == r.ended.checksum
		}
		if ctxtime.Sleep(ctx, verificationPollInterval) != nil {
			break
		}
	}
	return false
}
