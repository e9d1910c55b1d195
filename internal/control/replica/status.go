package replica

import (
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// Status is a replica's own view of the cluster.
type Status struct {
	// IsLeader is true while WaitForLeadership would return at once.
	IsLeader bool
	// IsDiskStalled is true while a write has taken so long that the replica neither leads nor votes.
	IsDiskStalled bool
	Epoch         uint64
	Term          uint64
	// Applied is the position of the last command that the state machine applied.
	Applied nodeapi.Position
	// Witnesses holds the ids of the managers and relays that serve as witnesses.
	Witnesses []string
	// Members holds what each member has last reported to this replica.
	Members []api.ManagerStatus
}

// GetStatus returns the replica's status without contacting another node.
func (r *Replica) GetStatus() Status {
	n := r.node
	n.mutex.Lock()
	defer n.mutex.Unlock()
	term, applied := unpackTerm(n.log.hardState.GetTerm()), n.applier.applied.Load()
	status := Status{
		IsLeader:      n.isReadyLeader(),
		IsDiskStalled: n.disk.isStalled(),
		Epoch:         term.Epoch,
		Term:          term.Number,
		Applied:       applied.Position,
		Witnesses:     listMemberIDs(applied.Witnesses.Members),
	}
	for _, replica := range n.log.committed.Members {
		status.Members = append(status.Members, n.describeMember(replica.ID))
	}
	return status
}

// GetLeader returns the replica that this one believes to be the leader.
func (r *Replica) GetLeader() (api.TopologyManager, bool) {
	r.node.mutex.Lock()
	defer r.node.mutex.Unlock()
	leaderID := r.node.raft.BasicStatus().Lead
	for _, replica := range r.node.log.committed.Members {
		if getRaftID(replica.ID) == leaderID {
			return replica.TopologyManager, true
		}
	}
	return api.TopologyManager{}, false
}

// IsCurrent reports whether this replica is a leader in contact with a majority, or is in contact with a leader and
// keeps up with it. Only then may it answer from its state. A stalled disk makes it false.
func (r *Replica) IsCurrent() bool { return r.node.getSenderState().IsCurrent }

// HasCaughtUp reports whether this process has led, or has applied what a leader had committed when it made contact.
func (r *Replica) HasCaughtUp() bool {
	r.node.mutex.Lock()
	defer r.node.mutex.Unlock()
	r.node.catchUp.recordProgress(r.node.applier.applied.Load())
	return !r.node.catchUp.caughtUpAt.IsZero()
}

func (n *node) getSenderState() senderState {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.buildSenderState()
}

func (n *node) buildSenderState() senderState {
	applied := n.applier.applied.Load()
	n.catchUp.recordProgress(applied)
	isCurrentFollower := n.lifetime.Err() == nil && !n.disk.isStalled() && n.catchUp.isCurrent(time.Now(), n.getSilenceAllowance(n.peers[n.election.lastLeaderID]))
	return senderState{
		CommitIndex:   n.log.committed.Index,
		AppliedIndex:  applied.Position.Index,
		IsCurrent:     (n.isReadyLeader() && n.hasContactWithMajority()) || isCurrentFollower,
		IsDiskStalled: n.disk.isStalled(),
		Clock:         n.clock.read().Sample(),
		Lateness:      n.lateness.sum,

		AwaitsWitnessChange:     len(applied.Witnesses.Members) > 0 && !n.localWitness.IsMember(applied.Witnesses),
		ServesForwardedRequests: n.forwardedHandler.Load() != nil,
	}
}

func (n *node) isReadyLeader() bool {
	return n.leadership != nil && n.leadership.isReady && n.lifetime.Err() == nil
}

// hasContactWithMajority turns false after contactTimeout. Raft takes up to twice as long to depose
// a leader that is cut off, and its successor's answers wait for the nodes that still watch it.
func (n *node) hasContactWithMajority() bool {
	voterIDs, contactCount := n.log.committed.Members.buildConfState().GetVoters(), 0
	for _, id := range voterIDs {
		if id == n.raftID || n.hasContact(n.getPeer(id)) {
			contactCount++
		}
	}
	return 2*contactCount > len(voterIDs)
}

// describeMember shows a learner, and a process that is no witness yet, as behind, because neither can replace a voter that fails.
func (n *node) describeMember(id string) api.ManagerStatus {
	status, members := n.describeProcess(id), n.log.committed.Members
	index := members.findIndex(id)
	isLearner := index >= 0 && members[index].IsLearner
	if status.State == api.ManagerUp && (isLearner || n.getMemberState(id).AwaitsWitnessChange) {
		status.State = api.ManagerBehind
	}
	return status
}

func (n *node) getMemberState(id string) senderState {
	if id == n.config.ID {
		return n.buildSenderState()
	}
	return n.getPeer(getRaftID(id)).state
}

func (n *node) describeProcess(id string) api.ManagerStatus {
	state := n.getMemberState(id)
	isReachable := id == n.config.ID || n.hasContact(n.getPeer(getRaftID(id)))
	status := api.ManagerStatus{ID: id, State: api.ManagerUp, AppliedIndex: state.AppliedIndex}
	switch {
	case !isReachable:
		status.State = api.ManagerUnreachable
	case state.IsDiskStalled:
		status.State = api.ManagerDiskStalled
	case !state.IsCurrent:
		status.State = api.ManagerBehind
	}
	return status
}
