package manager

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/history"
	"github.com/palomar-broadcast/treecast/internal/control/manager/leader"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

const (
	quorumSampleInterval = 500 * time.Millisecond
	// maxElectionTime is the longest time without a leader that counts as an election, and not as a lost quorum.
	maxElectionTime = 3 * time.Second
)

// trackQuorum writes two events after each time without a quorum, until ctx ends. No event can be committed at its start, so each
// replica remembers when it last had a leader, and a leader also stores that in the history for a successor that has restarted.
func (m *manager) trackQuorum(ctx context.Context) {
	var writes sync.WaitGroup
	defer writes.Wait()
	var previousSession *leader.Session
	// The replica's latest time without a leader lasted from lostAt, which is zero if it began with that, until restoredAt.
	var currentAt, lostAt, restoredAt time.Time
	for wasCurrent := false; ctxtime.Sleep(ctx, quorumSampleInterval) == nil; {
		now, session, isCurrent := m.replica.GetTime(), m.session.Load(), m.replica.IsCurrent()
		if isCurrent && (!wasCurrent || now.Sub(currentAt) > maxElectionTime) {
			lostAt, restoredAt = currentAt, now
		}
		if wasCurrent = isCurrent; !isCurrent {
			continue
		}
		if currentAt = now; session == nil {
			continue
		}
		isNewLeader := session != previousSession && now.Sub(restoredAt) < maxElectionTime
		if previousSession = session; isNewLeader {
			m.recordQuorumLoss(ctx, session, lostAt, restoredAt)
		}
		writes.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, quorumSampleInterval)
			defer cancel()
			_ = m.archive.Put(ctx, history.EncodeQuorumTime(now)) // A history that cannot be written has its own alarm.
		})
	}
}

func (m *manager) recordQuorumLoss(ctx context.Context, session *leader.Session, lostAt, restoredAt time.Time) {
	lostAt = slices.MaxFunc([]time.Time{lostAt, history.ReadQuorumTime(ctx, m.archive)}, time.Time.Compare)
	duration := restoredAt.Sub(lostAt)
	if lostAt.IsZero() || duration <= maxElectionTime {
		return
	}
	session.SubmitPeriodicRequest(ctx, admission.CommandFunc(func(admission.Input) *state.Command {
		return &state.Command{Events: []api.Event{
			{Time: lostAt.UTC(), Kind: api.EventQuorumLost, Subject: m.Node.ID, Message: "the managers had no leader from this time, so no change was possible"},
			{Time: restoredAt.UTC(), Kind: api.EventQuorumRestored, Subject: m.Node.ID, Message: fmt.Sprintf("it leads after %v without a quorum", duration.Round(time.Second))},
		}}
	}))
}
