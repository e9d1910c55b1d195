package replica

import (
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// contactTimeout is the silence of the leader after which a follower's state no longer counts as current.
const contactTimeout = time.Second

// Status is a replica's own view of the cluster.
type Status struct {
	// IsLeader is true while WaitForLeadership would return at once.
	IsLeader bool
	Epoch    uint64
	Term     uint64
	// Applied is the position of the last command that the state machine applied.
	Applied nodeapi.Position
	// Witnesses holds the ids of the managers and relays that serve as witnesses.
	Witnesses []string
}

// GetStatus returns the replica's status without contacting another node.
func (r *Replica) GetStatus() Status {
	term := unpackTerm(r.raft.CurrentTerm())
	progress := r.applier.progress.Load()
	return Status{
		IsLeader:  r.findReadyLeadership() != nil,
		Epoch:     term.Epoch,
		Term:      term.Number,
		Applied:   progress.Position,
		Witnesses: listMemberIDs(progress.Witnesses.Members),
	}
}

// GetLeader returns the replica that this one believes to be the leader.
func (r *Replica) GetLeader() (api.TopologyManager, bool) {
	_, leaderID := r.raft.LeaderWithID()
	for _, server := range r.listServers() {
		if server.ID == leaderID {
			return decodeMember(server.Address), true
		}
	}
	return api.TopologyManager{}, false
}

// IsCurrent reports whether this replica is the leader, or is in contact with
// one and has caught up since it started. Only then may it answer from its state.
func (r *Replica) IsCurrent() bool {
	if r.findReadyLeadership() != nil {
		return true
	}
	leader, hasLeader := r.GetLeader()
	return r.Err() == nil && hasLeader && leader.ID != r.config.ID && time.Since(r.raft.LastContact()) < contactTimeout && r.HasCaughtUp()
}

// HasCaughtUp reports whether this process has led, or has applied what a leader had committed when it made contact.
func (r *Replica) HasCaughtUp() bool {
	catchUpIndex := r.catchUpIndex.Load()
	return catchUpIndex > 0 && r.applier.progress.Load().AppliedIndex >= catchUpIndex
}
