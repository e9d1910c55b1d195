package replica

import "time"

const (
	// contactTimeout is the silence after which another replica counts as unreachable.
	contactTimeout = time.Second
	// maxApplyLag is how far a follower's state may be behind the leader's and still count as current.
	maxApplyLag = 5 * time.Second
)

// leaderContact is what one message from a leader has revealed.
type leaderContact struct {
	receivedAt        time.Time
	term, commitIndex uint64
}

// catchUpTracker measures the age of a follower's state. Heartbeats alone do not show
// it, because they also reach a follower that cannot store or apply the log.
type catchUpTracker struct {
	lastContactAt time.Time
	// target is a contact whose commit index the follower has yet to apply. It is zero if there is none.
	target leaderContact
	// caughtUpAt is the last time at which a leader is known to have committed no more than this replica has applied.
	caughtUpAt time.Time
}

func (t *catchUpTracker) recordContact(contact leaderContact, applied *logSummary) {
	t.recordProgress(applied)
	if t.lastContactAt = contact.receivedAt; t.target.receivedAt.IsZero() {
		t.target = contact
	}
}

// recordProgress also requires an entry of the leader's term, because a new leader's commit index is too low until then.
func (t *catchUpTracker) recordProgress(applied *logSummary) {
	if !t.target.receivedAt.IsZero() && applied.Index >= t.target.commitIndex && applied.Term >= t.target.term {
		t.caughtUpAt, t.target = t.target.receivedAt, leaderContact{}
	}
}

func (t *catchUpTracker) isCurrent(now time.Time, silenceAllowance time.Duration) bool {
	return now.Sub(t.lastContactAt) < contactTimeout+silenceAllowance && now.Sub(t.caughtUpAt) < maxApplyLag
}
