package replica

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/api"
)

// maxRoleAge is far below every timeout that depends on a Role.
const maxRoleAge = 5 * time.Millisecond

// Role is what a heartbeat of a watch, or a request that may have to be forwarded, needs to know of the replica. It is immutable.
type Role struct {
	// IsCurrent, HasCaughtUp and Members are the results of the Replica's methods.
	IsCurrent, HasCaughtUp bool
	Members                []api.TopologyManager
	// Leader is the result of GetLeader, or zero. ForwardingAddress is the result of GetForwardingAddress for it.
	Leader            api.TopologyManager
	ForwardingAddress string
	// UpPeers holds the other members that are up.
	UpPeers []api.TopologyManager

	readAt time.Time
}

// roleCache lets one caller at a time wait for the mutex of Raft.
type roleCache struct {
	mutex  sync.Mutex
	latest atomic.Pointer[Role]
}

// GetRecentRole returns a Role that is at most maxRoleAge older than the call. Thousands of
// goroutines may call it at once, and Raft does not queue behind them for its mutex (I18).
func (r *Replica) GetRecentRole() *Role {
	oldestAt := time.Now().Add(-maxRoleAge)
	if role := r.role.latest.Load(); role != nil && role.readAt.After(oldestAt) {
		return role
	}
	r.role.mutex.Lock()
	defer r.role.mutex.Unlock()
	if role := r.role.latest.Load(); role != nil && role.readAt.After(oldestAt) {
		return role
	}
	role := &Role{readAt: time.Now(), IsCurrent: r.IsCurrent(), HasCaughtUp: r.HasCaughtUp(), Members: r.ListMembers()}
	if leader, found := r.GetLeader(); found {
		role.Leader, role.ForwardingAddress = leader, r.GetForwardingAddress(leader)
	}
	statuses := r.GetStatus().Members
	for _, member := range role.Members {
		isUp := func(status api.ManagerStatus) bool { return status.ID == member.ID && status.State == api.ManagerUp }
		if member.ID != r.node.config.ID && slices.ContainsFunc(statuses, isUp) {
			role.UpPeers = append(role.UpPeers, member)
		}
	}
	r.role.latest.Store(role)
	return role
}
