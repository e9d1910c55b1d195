package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/witness"
)

// member is one replica. A learner receives the log and has no vote.
type member struct {
	api.TopologyManager
	IsLearner bool `json:"is_learner,omitempty"`
}

// membership lists the replicas. A log entry holds the whole list, which takes effect
// when the entry is committed. It must not be modified.
type membership []member

// getRaftID derives the number by which Raft knows a manager, so a replica with an empty disk knows its own.
func getRaftID(managerID string) uint64 {
	digest := sha256.Sum256([]byte(managerID))
	return binary.BigEndian.Uint64(digest[:])
}

// newMember validates manager, fills in its default Raft address and returns it as a voter.
func newMember(manager api.TopologyManager) (member, error) {
	var err error
	if manager.RaftAddress, err = config.GetRaftAddress(manager); err != nil {
		return member{}, fmt.Errorf("%w: %w", ErrInvalidMembership, err)
	}
	if manager.ID == "" || strings.Contains(manager.ID+manager.Address+manager.RaftAddress, " ") {
		return member{}, fmt.Errorf("%w: manager %q: id and addresses must be non-empty and without spaces", ErrInvalidMembership, manager.ID)
	}
	return member{TopologyManager: manager}, nil
}

func newMembership(managers []api.TopologyManager) (members membership, err error) {
	for _, manager := range managers {
		voter, err := newMember(manager)
		if err != nil {
			return nil, err
		}
		if members.findIndex(manager.ID) >= 0 {
			return nil, fmt.Errorf("%w: manager %q is listed twice", ErrInvalidMembership, manager.ID)
		}
		members = append(members, voter)
	}
	return members, nil
}

func (m member) getWitness() witness.Node { return witness.Node{ID: m.ID, Address: m.RaftAddress} }

func (m member) buildAddition() *raftpb.ConfChange {
	if m.IsLearner {
		return &raftpb.ConfChange{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: new(getRaftID(m.ID))}
	}
	return &raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(getRaftID(m.ID))}
}

func (m member) buildRemoval() *raftpb.ConfChange {
	return &raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(getRaftID(m.ID))}
}

// findIndex returns -1 if id is not a member.
func (m membership) findIndex(id string) int {
	return slices.IndexFunc(m, func(candidate member) bool { return candidate.ID == id })
}

func (m membership) isVoter(id string) bool {
	index := m.findIndex(id)
	return index >= 0 && !m[index].IsLearner
}

// putMember returns a copy in which changed is added, or replaces the member with its id.
func (m membership) putMember(changed member) membership {
	if index := m.findIndex(changed.ID); index >= 0 {
		return slices.Replace(slices.Clone(m), index, index+1, changed)
	}
	return append(slices.Clone(m), changed)
}

func (m membership) listVoters() (voters []witness.Node) {
	for _, replica := range m {
		if !replica.IsLearner {
			voters = append(voters, replica.getWitness())
		}
	}
	return voters
}

func (m membership) buildConfState() *raftpb.ConfState {
	state := raftpb.EnsureConfState(nil)
	for _, replica := range m {
		if replica.IsLearner {
			state.Learners = append(state.Learners, getRaftID(replica.ID))
		} else {
			state.Voters = append(state.Voters, getRaftID(replica.ID))
		}
	}
	return state
}

// applyMembership tells Raft how the committed membership differs from previous.
func (n *node) applyMembership(previous membership) {
	members := n.log.committed.Members
	if slices.Equal(members, previous) {
		return
	}
	// Raft needs a voter after each step, so voters are added first and removals come last.
	for _, isLearner := range []bool{false, true} {
		for _, added := range members {
			if added.IsLearner == isLearner && !slices.Contains(previous, added) {
				n.raft.ApplyConfChange(added.buildAddition())
			}
		}
	}
	for _, removed := range previous {
		if members.findIndex(removed.ID) < 0 {
			n.raft.ApplyConfChange(removed.buildRemoval())
		}
	}
	n.updateDialers()
	n.saveHardState() // With the commit index, a restart uses this membership from the start.
	if n.leadership != nil {
		n.leadership.roundDue.signal() // The change may have completed a majority.
	}
}
