package replica

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/hashicorp/raft"

	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/witness"
)

// transport adds the witness protocol to Raft without changing the library.
// The vote gate holds a candidate's requests until it has claimed its term, and
// the commit gate holds a follower's response until the entries are witnessed.
type transport struct {
	*raft.NetworkTransport
	replica  *Replica
	monitor  *failoverMonitor
	requests chan raft.RPC
}

// Raft disables pre-votes, with only a warning, if the transport lacks this interface.
var _ raft.WithPreVote = (*transport)(nil)

// RequestPreVote keeps a candidate whose claim would fail from raising any term.
func (t *transport) RequestPreVote(id raft.ServerID, target raft.ServerAddress,
	request *raft.RequestPreVoteRequest, response *raft.RequestPreVoteResponse,
) error {
	if err := t.replica.checkClaim(request.Term, unpackPosition(request.LastLogTerm, request.LastLogIndex)); err != nil {
		response.Term = t.handleFailedClaim(request.Term, err)
		return nil
	}
	return t.retryStaleConnections(func() error { return t.NetworkTransport.RequestPreVote(id, target, request, response) })
}

// RequestVote is the vote gate: no replica is asked to vote for a log that does not reach the mark.
func (t *transport) RequestVote(id raft.ServerID, target raft.ServerAddress,
	request *raft.RequestVoteRequest, response *raft.RequestVoteResponse,
) error {
	if _, err := t.replica.claimTerm(request.Term, unpackPosition(request.LastLogTerm, request.LastLogIndex)); err != nil {
		response.Term = t.handleFailedClaim(request.Term, err)
		return nil
	}
	return t.retryStaleConnections(func() error { return t.NetworkTransport.RequestVote(id, target, request, response) })
}

// retryStaleConnections repeats an idempotent request. Each pooled connection to
// a peer that has restarted fails once, which would otherwise cost an election.
func (t *transport) retryStaleConnections(send func() error) error {
	err := send()
	for retryCount := 0; err != nil && retryCount < pooledConnectionCount && t.replica.Err() == nil; retryCount++ {
		err = send()
	}
	return err
}

// handleFailedClaim returns the term for the denial that Raft gets. Raft adopts
// the witnesses' term, so a replica that lost its own catches up in one step.
func (t *transport) handleFailedClaim(term uint64, err error) uint64 {
	t.replica.warnings.Warn("this replica cannot become the leader", "error", err)
	if superseded, ok := errors.AsType[*witness.SupersededError](err); ok && superseded.Term.Epoch == unpackTerm(term).Epoch {
		return packCounter(superseded.Term.Epoch, superseded.Term.Number)
	}
	return term
}

// AppendEntriesPipeline is disabled so that every response passes the commit gate.
func (t *transport) AppendEntriesPipeline(raft.ServerID, raft.ServerAddress) (raft.AppendPipeline, error) {
	return nil, raft.ErrPipelineReplicationNotSupported
}

// AppendEntries is the commit gate. Raft commits only entries that a follower
// has confirmed, so its commit index never passes the witnessed position.
func (t *transport) AppendEntries(id raft.ServerID, target raft.ServerAddress,
	request *raft.AppendEntriesRequest, response *raft.AppendEntriesResponse,
) error {
	leader := t.replica.findLeadership(request.Term)
	if leader == nil {
		// The library has no call to step down, but does so on a higher term in a response.
		*response = raft.AppendEntriesResponse{Term: request.Term + 1}
		return nil
	}
	if isHeartbeat(request) {
		return t.NetworkTransport.AppendEntries(id, target, request, response)
	}
	if err := t.appendWithRetries(leader.lifetime, id, target, request, response); err != nil {
		return err
	}
	lastTerm, lastIndex := request.PrevLogTerm, request.PrevLogEntry
	if count := len(request.Entries); count > 0 {
		lastTerm, lastIndex = request.Entries[count-1].Term, request.Entries[count-1].Index
	}
	if !response.Success || lastTerm != request.Term {
		return nil // Raft commits entries of earlier terms only together with one of its own.
	}
	leader.recordMatch(string(id), lastIndex)
	if len(request.Entries) == 0 {
		return nil // Raft derives no commit from such a response.
	}
	return leader.waitUntilWitnessed(lastIndex)
}

// appendWithRetries hides network errors from Raft, whose backoff grows to 10 s.
// A follower that returns would otherwise not count towards a quorum for that long.
func (t *transport) appendWithRetries(ctx context.Context, id raft.ServerID, target raft.ServerAddress,
	request *raft.AppendEntriesRequest, response *raft.AppendEntriesResponse,
) error {
	hasTarget := func(server raft.Server) bool { return server.Address == target }
	for {
		err := t.NetworkTransport.AppendEntries(id, target, request, response)
		if err == nil || ctxtime.Sleep(ctx, retryInterval) != nil || !slices.ContainsFunc(t.replica.listServers(), hasTarget) {
			return err
		}
	}
}

// InstallSnapshot needs no commit gate, because a snapshot holds only committed entries.
func (t *transport) InstallSnapshot(id raft.ServerID, target raft.ServerAddress,
	request *raft.InstallSnapshotRequest, response *raft.InstallSnapshotResponse, data io.Reader,
) error {
	if t.replica.findLeadership(request.Term) == nil {
		response.Term = request.Term + 1
		return nil
	}
	return t.NetworkTransport.InstallSnapshot(id, target, request, response, data)
}

func isHeartbeat(request *raft.AppendEntriesRequest) bool {
	return request.PrevLogEntry == 0 && len(request.Entries) == 0 && request.LeaderCommitIndex == 0
}
