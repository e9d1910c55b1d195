package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/witness"
)

// saveTimeout is how long a leader tries to reach the witnesses before it steps
// down in favour of a replica that may reach them.
const saveTimeout = 1500 * time.Millisecond

var errLeadershipLost = errors.New("a majority of the replicas no longer follows this one")

// leadership is one term in which this replica leads. It saves the commit position on the
// witnesses in rounds. One round serves all the entries and reads that wait when it starts.
type leadership struct {
	node     *node
	term     uint64
	lifetime context.Context
	cancel   context.CancelCauseFunc
	roundDue wakeup

	// witnessMutex serializes the changes of the witnesses, and guards releasedRelays. It is taken before the node's mutex.
	witnessMutex   channelMutex
	releasedRelays map[string]bool

	// The node's mutex guards the other fields.

	// quorum has the last witnesses and voters in the log, committed or not.
	quorum witness.Quorum
	gate   commitGate
	// proposals maps the index of each uncommitted entry to the channel for its result.
	proposals map[uint64]chan<- applyResult
	// nextRoundDone is closed when the next round to start has succeeded. It is nil if no read waits for that.
	nextRoundDone chan struct{}
	// membershipIndex is that of the last membership change in this term.
	membershipIndex uint64
	// isReady is set once all entries of earlier terms are applied.
	isReady bool
}

func (n *node) startLeadership(won claim) {
	l := &leadership{
		node:      n,
		term:      won.term,
		roundDue:  make(wakeup, 1),
		quorum:    won.quorum,
		gate:      commitGate{firstIndex: packCounter(won.last.Epoch, won.last.Index) + 1, storedIndices: map[uint64]uint64{}},
		proposals: map[uint64]chan<- applyResult{},

		witnessMutex:   make(channelMutex, 1),
		releasedRelays: map[string]bool{},
	}
	l.lifetime, l.cancel = context.WithCancelCause(n.lifetime)
	n.leadership = l
	n.config.Logger.Info("leadership started", "term", unpackTerm(l.term).Number)
	for _, task := range []func() error{l.runRounds, l.maintainWitnesses} {
		n.tasks.Go(func() {
			cause := task()
			l.handleEvent(func() { n.stepDown(cause) })
		})
	}
}

// endLeadership does nothing unless this replica leads.
func (n *node) endLeadership(cause error) {
	l := n.leadership
	if l == nil {
		return
	}
	n.leadership = nil
	l.cancel(cause)
	for _, result := range l.proposals {
		result <- applyResult{err: newUnknownOutcome(cause)}
	}
	n.config.Logger.Info("leadership ended", "term", unpackTerm(l.term).Number, "cause", cause)
}

// handleEvent runs event on the node, and reports whether it did. It does not once the leadership has ended.
func (l *leadership) handleEvent(event func()) (isLeader bool) {
	l.node.handleEvent(func() {
		if isLeader = l.node.leadership == l; isLeader {
			event()
		}
	})
	return isLeader
}

// admitAcknowledgement reports whether acknowledgement passes the commit gate now. Raft counts none from another term.
func (l *leadership) admitAcknowledgement(acknowledgement *raftpb.Message) bool {
	isAdmitted := acknowledgement.GetTerm() != l.term || l.gate.admit(acknowledgement)
	if !isAdmitted {
		l.roundDue.signal()
	}
	return isAdmitted
}

// confirmTerm blocks until a round that started after this call has succeeded.
func (l *leadership) confirmTerm(ctx context.Context) error {
	var roundDone chan struct{}
	l.handleEvent(func() {
		if l.nextRoundDone == nil {
			l.nextRoundDone = make(chan struct{})
		}
		roundDone = l.nextRoundDone
		l.roundDue.signal()
	})
	select {
	case <-roundDone:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-l.lifetime.Done():
		return context.Cause(l.lifetime)
	}
}

// runRounds runs rounds on demand until the leadership ends or a round fails.
func (l *leadership) runRounds() error {
	for {
		select {
		case <-l.lifetime.Done():
			return context.Cause(l.lifetime)
		case <-l.roundDue:
			if err := l.runRound(); err != nil {
				return fmt.Errorf("save the commit position: %w", err)
			}
		}
	}
}

func (l *leadership) runRound() error {
	var (
		quorum    witness.Quorum
		index     uint64
		roundDone chan struct{}
		isNeeded  bool
	)
	l.handleEvent(func() {
		quorum, index = l.quorum, l.gate.findIndexToWitness(l.node.log.committed.Members.buildConfState().GetVoters())
		roundDone, l.nextRoundDone = l.nextRoundDone, nil
		isNeeded = roundDone != nil || index > l.gate.witnessedIndex
	})
	if !isNeeded {
		return nil
	}
	startedAt := time.Now()
	if err := l.saveIndex(quorum, index); err != nil {
		return err
	}
	l.handleEvent(func() {
		l.node.lateness.addRound(time.Now(), time.Since(startedAt))
		for _, acknowledgement := range l.gate.release(index) {
			l.node.stepRaft(acknowledgement)
		}
	})
	if roundDone != nil {
		close(roundDone)
	}
	return nil
}

func (l *leadership) saveIndex(quorum witness.Quorum, index uint64) error {
	var position nodeapi.Position
	if index > 0 {
		position = unpackPosition(l.term, index)
	}
	startedAt := time.Now()
	for attemptCount := 1; ; attemptCount++ {
		err := l.node.witnesses.SavePosition(l.lifetime, quorum, unpackTerm(l.term), position)
		// A pause of this process ends the first attempt, however well the witnesses answer.
		isOverdue := attemptCount > 1 && time.Since(startedAt) >= saveTimeout+l.node.lateness.getTimeoutExtension()
		if !errors.Is(err, witness.ErrNoQuorum) || isOverdue || ctxtime.Sleep(l.lifetime, retryInterval) != nil {
			return err
		}
	}
}
