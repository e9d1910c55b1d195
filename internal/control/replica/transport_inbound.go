package replica

import (
	"github.com/hashicorp/raft"
)

// Consumer returns the requests that forwardRequests has passed.
func (t *transport) Consumer() <-chan raft.RPC { return t.requests }

// SetHeartbeatHandler ignores Raft's handler, which changes the term and the
// state concurrently with Raft's main goroutine. handleHeartbeat replaces it.
func (t *transport) SetHeartbeatHandler(func(raft.RPC)) {}

// handleHeartbeat answers a heartbeat of the current term at once, so that a
// follower that waits for its disk does not cost the leader its lease.
func (t *transport) handleHeartbeat(call raft.RPC) {
	request, ok := call.Command.(*raft.AppendEntriesRequest)
	if !ok || request.Term != t.replica.raft.CurrentTerm() || t.replica.Err() != nil {
		t.forwardRequest(call)
		return
	}
	t.monitor.recordMessage(request.Term)
	call.Respond(&raft.AppendEntriesResponse{Term: request.Term, Success: true}, nil)
	select {
	case t.requests <- raft.RPC{Command: request, RespChan: make(chan raft.RPCResponse, 1)}:
	default: // Raft is busy, and the next heartbeat resets its timer.
	}
}

// forwardRequests passes the other replicas' requests to Raft until the replica stops.
func (t *transport) forwardRequests() {
	t.NetworkTransport.SetHeartbeatHandler(t.handleHeartbeat)
	for {
		select {
		case call := <-t.NetworkTransport.Consumer():
			t.forwardRequest(call)
		case <-t.replica.Done():
			return
		}
	}
}

func (t *transport) forwardRequest(call raft.RPC) {
	if err := t.replica.Err(); err != nil {
		call.Respond(nil, err)
		return
	}
	switch request := call.Command.(type) {
	case *raft.RequestPreVoteRequest:
		if request.Term == pollTerm {
			call.Respond(t.monitor.handlePoll(request), nil)
			return
		}
	case *raft.RequestVoteRequest:
		t.monitor.recordMessage(request.Term)
	case *raft.InstallSnapshotRequest:
		t.monitor.recordMessage(request.Term)
	case *raft.AppendEntriesRequest:
		t.monitor.recordMessage(request.Term)
		t.replica.catchUpIndex.CompareAndSwap(0, request.LeaderCommitIndex)
		// The library limits the commit index by the end of the local log, but
		// only the entries up to the end of this request are known to match.
		request.LeaderCommitIndex = min(request.LeaderCommitIndex, request.PrevLogEntry+uint64(len(request.Entries)))
	}
	select {
	case t.requests <- call:
	case <-t.replica.Done():
		call.Respond(nil, t.replica.Err())
	}
}
