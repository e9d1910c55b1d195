package replica

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/witness"
)

// Silence is counted in ticks, so a stall of this process or of its whole host counts only once.
const (
	tickInterval = 50 * time.Millisecond
	// warmUpTickCount is the silence after which a follower connects to the witnesses.
	warmUpTickCount = 6
	// silenceTickCount is the silence after which a follower treats the leader as failed.
	silenceTickCount = 12
	// campaignTickCount is the time that a campaign gets before this replica starts another.
	campaignTickCount = 12
	// pollTimeout is how long a poll waits for a majority.
	pollTimeout = 300 * time.Millisecond
	// pollTerm marks a pre-vote request as a poll. Raft's own have a positive term.
	pollTerm = 0
)

// failoverMonitor starts an election as soon as a majority no longer receives from the
// leader, and on one replica only: the one with the longest log. Raft's random
// timers, which remain as the fallback, take up to five times their timeout and
// split votes. The monitor affects only when an election starts, not its safety.
type failoverMonitor struct {
	transport *transport
	replica   *Replica
	// silentTicks counts up from the last message of a leader or a candidate.
	silentTicks atomic.Int64
	// deferredTicks counts down to when this replica may campaign again.
	deferredTicks atomic.Int64
}

// recordMessage notes a request from the leader or the candidate of term.
func (m *failoverMonitor) recordMessage(term uint64) {
	if term >= m.replica.raft.CurrentTerm() {
		m.silentTicks.Store(0)
	}
}

func (m *failoverMonitor) isLeaderSilent() bool { return m.silentTicks.Load() >= silenceTickCount }

func (m *failoverMonitor) mayCampaign() bool {
	return m.isLeaderSilent() && m.deferredTicks.Load() <= 0
}

// run blocks until the replica stops.
func (m *failoverMonitor) run() {
	var isBusy atomic.Bool
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-m.replica.Done():
			return
		case <-ticker.C:
		}
		if m.replica.raft.State() == raft.Leader {
			m.silentTicks.Store(0)
		}
		m.deferredTicks.Add(-1)
		switch silentTicks := m.silentTicks.Add(1); {
		case silentTicks < warmUpTickCount || !m.isVoter():
		case silentTicks == warmUpTickCount:
			m.replica.tasks.Go(func() { _ = m.checkClaim() })
		case m.mayCampaign() && isBusy.CompareAndSwap(false, true):
			m.replica.tasks.Go(func() {
				defer isBusy.Store(false)
				m.startElection()
			})
		}
	}
}

func (m *failoverMonitor) isVoter() bool {
	return slices.ContainsFunc(m.replica.listVoters(), func(voter witness.Node) bool { return voter.ID == m.replica.config.ID })
}

func (m *failoverMonitor) checkClaim() error {
	return m.replica.checkClaim(m.replica.raft.CurrentTerm()+1, m.replica.storage.getLastPosition())
}

func (m *failoverMonitor) startElection() {
	if !m.pollVoters() {
		return
	}
	isEligible := m.checkClaim() == nil && m.mayCampaign()
	m.deferredTicks.Store(campaignTickCount)
	if isEligible && m.replica.raft.State() != raft.Leader {
		// Raft then skips its pre-vote, and the voters disregard the leader that they remember.
		request := &raft.TimeoutNowRequest{RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}}
		m.transport.forwardRequest(raft.RPC{Command: request, RespChan: make(chan raft.RPCResponse, 1)})
	}
}

// pollVoters reports whether a majority, this replica included, supports its campaign.
func (m *failoverMonitor) pollVoters() bool {
	ctx, cancel := context.WithTimeout(m.replica.lifetime, pollTimeout)
	defer cancel()
	peers := slices.DeleteFunc(slices.Clone(m.replica.listServers()), func(server raft.Server) bool {
		return server.Suffrage != raft.Voter || string(server.ID) == m.replica.config.ID
	})
	grants := make(chan struct{}, len(peers))
	for _, peer := range peers {
		go func() {
			for !m.pollVoter(peer) {
				if ctxtime.Sleep(ctx, tickInterval) != nil {
					return
				}
			}
			grants <- struct{}{}
		}()
	}
	for range (len(peers) + 1) / 2 {
		select {
		case <-grants:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (m *failoverMonitor) pollVoter(peer raft.Server) bool {
	last := m.replica.storage.getLastPosition()
	request := raft.RequestPreVoteRequest{
		RPCHeader:    raft.RPCHeader{ID: []byte(m.replica.config.ID)},
		Term:         pollTerm,
		LastLogTerm:  packCounter(last.Epoch, last.Term),
		LastLogIndex: packCounter(last.Epoch, last.Index),
	}
	var response raft.RequestPreVoteResponse
	return m.transport.NetworkTransport.RequestPreVote(peer.ID, peer.Address, &request, &response) == nil && response.Granted
}

// handlePoll supports a replica that has a longer log, or an equal log and a lower id.
func (m *failoverMonitor) handlePoll(request *raft.RequestPreVoteRequest) *raft.RequestPreVoteResponse {
	isBetter := cmp.Or(
		unpackPosition(request.LastLogTerm, request.LastLogIndex).Compare(m.replica.storage.getLastPosition()),
		cmp.Compare(m.replica.config.ID, string(request.ID)),
	) > 0
	isGranted := isBetter && m.isLeaderSilent()
	if isGranted {
		m.deferredTicks.Store(campaignTickCount)
	}
	return &raft.RequestPreVoteResponse{Granted: isGranted}
}
