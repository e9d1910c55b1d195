package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hashicorp/raft"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/witness"
)

// ErrInvalidMembership means that a membership change was refused and had no effect.
var ErrInvalidMembership = errors.New("invalid membership change")

const (
	// minVoterCount keeps every commit behind the commit gate, which a sole voter would not pass.
	minVoterCount = 2
	// memberSeparator joins a member's fields in a raft.ServerAddress, so that Raft replicates all of them.
	memberSeparator = " "
	// catchUpTimeout bounds the wait for a new member to store the log.
	catchUpTimeout = 5 * time.Minute
)

// encodeMember validates member, fills in its default Raft address and returns it as a voter.
func encodeMember(member api.TopologyManager) (raft.Server, error) {
	var err error
	if member.RaftAddress, err = config.GetRaftAddress(member); err != nil {
		return raft.Server{}, fmt.Errorf("%w: %w", ErrInvalidMembership, err)
	}
	address := raft.ServerAddress(strings.Join([]string{member.ID, member.RaftAddress, member.Address}, memberSeparator))
	if member.ID == "" || decodeMember(address) != member {
		return raft.Server{}, fmt.Errorf("%w: manager %q: id and addresses must be non-empty and without spaces", ErrInvalidMembership, member.ID)
	}
	return raft.Server{Suffrage: raft.Voter, ID: raft.ServerID(member.ID), Address: address}, nil
}

func decodeMember(address raft.ServerAddress) api.TopologyManager {
	id, addresses, _ := strings.Cut(string(address), memberSeparator)
	raftAddress, apiAddress, _ := strings.Cut(addresses, memberSeparator)
	return api.TopologyManager{ID: id, Address: apiAddress, RaftAddress: raftAddress}
}

func encodeMembers(members []api.TopologyManager) (raft.Configuration, error) {
	var configuration raft.Configuration
	for _, member := range members {
		server, err := encodeMember(member)
		if err != nil {
			return configuration, err
		}
		configuration.Servers = append(configuration.Servers, server)
	}
	return configuration, nil
}

func convertToWitness(server raft.Server) witness.Node {
	return witness.Node{ID: string(server.ID), Address: decodeMember(server.Address).RaftAddress}
}

// listServers returns the last membership in the log. The result must not be modified.
func (r *Replica) listServers() []raft.Server {
	return r.raft.GetConfiguration().Configuration().Servers
}

func (r *Replica) listVoters() []witness.Node {
	var voters []witness.Node
	for _, server := range r.listServers() {
		if server.Suffrage == raft.Voter {
			voters = append(voters, convertToWitness(server))
		}
	}
	return voters
}

// ListMembers returns the replicas, including one that AddMember has not yet
// made a voter. It is empty until a replica with an empty disk has received the log.
func (r *Replica) ListMembers() []api.TopologyManager {
	var members []api.TopologyManager
	for _, server := range r.listServers() {
		members = append(members, decodeMember(server.Address))
	}
	return members
}

// AddMember adds a running replica, or changes a member's addresses. The
// replica gets a vote only after it has stored the log. The call is idempotent.
func (r *Replica) AddMember(ctx context.Context, member api.TopologyManager) error {
	server, err := encodeMember(member)
	if err != nil {
		return err
	}
	return r.changeMembership(func(leader *leadership) error {
		if r.witnesses.CountResponding(ctx, []witness.Node{convertToWitness(server)}) == 0 {
			return fmt.Errorf("%w: manager %s does not respond at %s; start it first",
				ErrInvalidMembership, member.ID, convertToWitness(server).Address)
		}
		// AddNonvoter leaves the vote of an existing voter intact.
		requiredIndex := r.raft.LastIndex() + 1
		if err := leader.waitForCommit(ctx, func() raft.Future { return r.raft.AddNonvoter(server.ID, server.Address, 0, 0) }); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
		defer cancel()
		for leader.getMatchIndex(member.ID) < requiredIndex {
			if ctxtime.Sleep(ctx, retryInterval) != nil || leader.lifetime.Err() != nil {
				return fmt.Errorf("%w: manager %s has no vote yet, because it has not stored the log", ErrUnknownOutcome, member.ID)
			}
		}
		return leader.waitForCommit(ctx, func() raft.Future { return r.raft.AddVoter(server.ID, server.Address, 0, 0) })
	})
}

// RemoveMember removes the replica id, unless that would leave no responding
// majority. Removing an id that is not a member changes nothing.
func (r *Replica) RemoveMember(ctx context.Context, id string) error {
	return r.changeMembership(func(leader *leadership) error {
		remaining := slices.DeleteFunc(r.listVoters(), func(voter witness.Node) bool { return voter.ID == id })
		if len(remaining) < minVoterCount {
			return fmt.Errorf("%w: removing manager %s leaves %d voters, the minimum is %d", ErrInvalidMembership, id, len(remaining), minVoterCount)
		}
		if count := r.witnesses.CountResponding(ctx, remaining); 2*count <= len(remaining) {
			return fmt.Errorf("%w: removing manager %s leaves %d voters, of which only %d respond", ErrInvalidMembership, id, len(remaining), count)
		}
		return leader.waitForCommit(ctx, func() raft.Future { return r.raft.RemoveServer(raft.ServerID(id), 0, 0) })
	})
}

// changeMembership runs one change at a time, so that its checks still hold when it commits.
func (r *Replica) changeMembership(change func(*leadership) error) error {
	leader := r.findReadyLeadership()
	if leader == nil {
		return ErrNotLeader
	}
	if !r.membershipMutex.TryLock() {
		return fmt.Errorf("%w: another change is in progress", ErrInvalidMembership)
	}
	defer r.membershipMutex.Unlock()
	return change(leader)
}
