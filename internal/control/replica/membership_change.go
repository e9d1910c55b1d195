package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/witness"
)

// ErrInvalidMembership means that a membership change was refused and had no effect.
var ErrInvalidMembership = errors.New("invalid membership change")

var errChangeInProgress = fmt.Errorf("%w: another change is in progress", ErrInvalidMembership)

const (
	// minVoterCount keeps a second copy of every committed entry.
	minVoterCount = 2
	// catchUpTimeout bounds the wait for a new member to store the log.
	catchUpTimeout = 5 * time.Minute
)

// ListMembers returns the replicas, including one that AddMember has not yet
// made a voter. It is empty until a replica with an empty disk has received the log.
func (r *Replica) ListMembers() (managers []api.TopologyManager) {
	r.node.mutex.Lock()
	defer r.node.mutex.Unlock()
	for _, replica := range r.node.log.committed.Members {
		managers = append(managers, replica.TopologyManager)
	}
	return managers
}

// AddMember adds a running replica, or changes a member's addresses. The
// replica gets a vote only after it has stored the log. The call is idempotent.
func (r *Replica) AddMember(ctx context.Context, manager api.TopologyManager) error {
	voter, err := newMember(manager)
	if err != nil {
		return err
	}
	return r.runRequestedChange(func(leader *leadership, members membership) error {
		if r.node.witnesses.CountResponding(ctx, []witness.Node{voter.getWitness()}) == 0 {
			return fmt.Errorf("%w: manager %s does not respond at %s; start it first", ErrInvalidMembership, voter.ID, voter.RaftAddress)
		}
		if !members.isVoter(voter.ID) {
			if err := leader.commitMembership(ctx, members.putMember(member{TopologyManager: voter.TopologyManager, IsLearner: true})); err != nil {
				return err
			}
			if err := leader.waitForLearner(ctx, voter.ID); err != nil {
				return err
			}
		}
		return leader.commitMembership(ctx, members.putMember(voter))
	})
}

// RemoveMember removes the replica id, unless that would leave no responding
// majority. Removing an id that is not a member changes nothing.
func (r *Replica) RemoveMember(ctx context.Context, id string) error {
	return r.runRequestedChange(func(leader *leadership, members membership) error {
		remaining := slices.DeleteFunc(slices.Clone(members), func(replica member) bool { return replica.ID == id })
		voters := remaining.listVoters()
		if len(voters) < minVoterCount {
			return fmt.Errorf("%w: removing manager %s leaves %d voters, the minimum is %d", ErrInvalidMembership, id, len(voters), minVoterCount)
		}
		if count := r.node.witnesses.CountResponding(ctx, voters); 2*count <= len(voters) {
			return fmt.Errorf("%w: removing manager %s leaves %d voters, of which only %d respond", ErrInvalidMembership, id, len(voters), count)
		}
		return leader.commitMembership(ctx, remaining)
	})
}

// PromoteLearner completes an interrupted AddMember whose replica has caught up since, and returns that replica.
func (r *Replica) PromoteLearner(ctx context.Context) (promoted api.TopologyManager, isPromoted bool) {
	leader := r.findReadyLeadership()
	if leader == nil || !r.promotionMutex.TryLock() {
		return promoted, false
	}
	defer r.promotionMutex.Unlock()
	leader.handleEvent(func() {
		for _, replica := range r.node.log.committed.Members {
			hasStoredLog := leader.gate.storedIndices[getRaftID(replica.ID)] >= max(leader.gate.firstIndex, leader.membershipIndex)
			if replica.IsLearner && hasStoredLog && r.node.describeProcess(replica.ID).State == api.ManagerUp {
				promoted = replica.TopologyManager
			}
		}
	})
	return promoted, promoted.ID != "" && r.changeMembership(func(leader *leadership, members membership) error {
		if members.findIndex(promoted.ID) < 0 {
			return ErrInvalidMembership // Another leader has removed it in the meantime.
		}
		return leader.commitMembership(ctx, members.putMember(member{TopologyManager: promoted}))
	}) == nil
}

func (r *Replica) runRequestedChange(change func(*leadership, membership) error) error {
	r.promotionMutex.RLock()
	defer r.promotionMutex.RUnlock()
	return r.changeMembership(change)
}

// changeMembership runs one change at a time, and only after the previous one is committed.
// Its checks then still hold when it commits, and the old and the new majorities intersect.
func (r *Replica) changeMembership(change func(*leadership, membership) error) error {
	leader := r.findReadyLeadership()
	if leader == nil {
		return ErrNotLeader
	}
	if !r.membershipMutex.TryLock() {
		return errChangeInProgress
	}
	defer r.membershipMutex.Unlock()
	var committed logSummary
	var previousIndex uint64
	if !leader.handleEvent(func() { committed, previousIndex = r.node.log.committed, leader.membershipIndex }) {
		return ErrNotLeader
	}
	if previousIndex > committed.Index {
		return errChangeInProgress // Its caller has stopped waiting.
	}
	if err := change(leader, committed.Members); err != nil {
		return err
	}
	// The new members tolerate a failure only once they are the witnesses. A leader that has removed itself leaves that to the next.
	if err := leader.updateWitnesses(); err != nil && slices.ContainsFunc(r.ListMembers(), r.isLocalMember) {
		return newUnknownOutcome(err)
	}
	return nil
}

func (r *Replica) isLocalMember(manager api.TopologyManager) bool {
	return manager.ID == r.node.config.ID
}

func (l *leadership) commitMembership(ctx context.Context, members membership) error {
	payload, err := json.Marshal(members)
	if err != nil {
		return fmt.Errorf("encode members: %w", err)
	}
	onAppend := func(index uint64) { l.membershipIndex, l.quorum.Replicas = index, members.listVoters() }
	return l.commitEntry(ctx, encodeEntryData(membersFormat, payload), onAppend).err
}

// waitForLearner blocks until the learner id has stored the log up to its own addition.
func (l *leadership) waitForLearner(ctx context.Context, id string) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	for hasStoredLog := false; !hasStoredLog; {
		checkLearner := func() { hasStoredLog = l.gate.storedIndices[getRaftID(id)] >= l.membershipIndex }
		if ctxtime.Sleep(ctx, retryInterval) != nil || !l.handleEvent(checkLearner) {
			return fmt.Errorf("%w: manager %s has no vote yet, because it has not stored the log", ErrUnknownOutcome, id)
		}
	}
	return nil
}
