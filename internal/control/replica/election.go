package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/witness"
)

// Raft's own timer waits for a random time of one to two timeouts. This one gives the
// voters consecutive turns, so the first campaign starts after exactly one timeout.
// It affects only when an election starts, not its safety.
const (
	// warmUpTickCount is the leader's silence after which a follower connects to the witnesses.
	warmUpTickCount = 6
	// leaseTickCount is the silence after which a follower may vote for another replica.
	leaseTickCount = 10
	// silenceTickCount is the silence after which the first follower campaigns. Each other one waits turnTickCount longer.
	silenceTickCount = 12
	turnTickCount    = 2
	// deferTickCount is the time that a replica leaves to a candidate that it supports. It is less
	// than retryTickCount, so that a candidate which cannot win does not block the others.
	deferTickCount = 8
	// A campaign is repeated after retryTickCount plus a random part of jitterTickCount.
	retryTickCount  = 10
	jitterTickCount = 4
	// maxDoublingCount lets the wait for votes grow to the duration of two writes that have almost stalled.
	maxDoublingCount = 3

	warningInterval = 10 * time.Second
)

// campaignPhase is a step on the way to leadership. The first two raise no term, so a
// replica that cannot win does not disturb the others.
type campaignPhase int

const (
	phaseIdle      campaignPhase = iota
	phaseChecking                // The witnesses are asked whether a claim would succeed.
	phasePreVoting               // The voters are asked whether they would vote.
	phaseClaiming                // The term is claimed on the witnesses.
	phaseVoting                  // The voters are asked for their votes.
)

// election is the timer and the campaign of a replica that does not lead. The node's mutex guards it.
type election struct {
	// silentTicks counts up from the last message of lastLeaderID, and remainingTicks down to the next campaign.
	silentTicks, remainingTicks int
	lastLeaderID                uint64
	// excusedTicks counts the first ticks of that silence, which the lateness of either replica explains.
	excusedTicks int
	// voteCount is the number of terms in which this replica has voted since it last had a leader.
	voteCount int

	phase campaignPhase
	// claim is that of the last term in which this replica was a candidate.
	claim claim
	// heldMessages is the vote gate: the vote requests, and the candidate's own vote, wait here for the claim.
	heldMessages []*raftpb.Message
	warnings     rate.Sometimes
}

// claim holds the parameters with which a candidate claims a term on the witnesses.
type claim struct {
	term   uint64
	last   nodeapi.Position
	quorum witness.Quorum
}

func (e *election) hasClaimed(term uint64) bool {
	return e.phase == phaseVoting && e.claim.term == term
}

// holdMessage drops a message of a campaign that has ended.
func (e *election) holdMessage(message *raftpb.Message) {
	if e.phase == phaseClaiming && e.claim.term == message.GetTerm() {
		e.heldMessages = append(e.heldMessages, message)
	}
}

// enterPhase gives phase a full timeout, after which the campaign starts again.
func (e *election) enterPhase(phase campaignPhase) {
	e.phase, e.heldMessages = phase, nil
	e.remainingTicks = retryTickCount + rand.IntN(jitterTickCount)
}

// recordVote enters phase after this replica has voted, for itself or for another. Votes must
// reach the disks, so the timeout doubles with each term that has elected no leader.
func (e *election) recordVote(phase campaignPhase) {
	e.enterPhase(phase)
	e.remainingTicks <<= min(e.voteCount, maxDoublingCount)
	e.voteCount++
}

// resetElectionTimer ends any campaign. The voters take turns in the order of their Raft ids, with the last leader at the end.
func (n *node) resetElectionTimer() {
	e := &n.election
	e.phase, e.heldMessages, e.voteCount = phaseIdle, nil, 0
	e.silentTicks, e.remainingTicks = 0, silenceTickCount
	e.excusedTicks = 0
	for _, id := range n.log.committed.Members.buildConfState().GetVoters() {
		if id != e.lastLeaderID && (id < n.raftID || n.raftID == e.lastLeaderID) {
			e.remainingTicks += turnTickCount
		}
	}
}

// deferCampaign is called when this replica grants a pre-vote to candidateID. If two replicas
// request pre-votes at once and support each other, only the lower id continues.
func (n *node) deferCampaign(candidateID uint64) {
	e := &n.election
	e.remainingTicks = max(e.remainingTicks, deferTickCount)
	if e.phase == phaseChecking || (e.phase == phasePreVoting && candidateID < n.raftID) {
		e.phase = phaseIdle
	}
}

func (n *node) advanceElectionTimer() {
	e := &n.election
	if e.silentTicks == 0 && e.excusedTicks < int(n.getSilenceAllowance(n.peers[e.lastLeaderID])/tickInterval) {
		e.excusedTicks++
		return
	}
	if e.silentTicks++; e.silentTicks == leaseTickCount {
		_ = n.raft.ForgetLeader() // Raft returns no error for a local request.
	}
	if !n.log.committed.Members.isVoter(n.config.ID) || n.disk.isStalled() {
		return
	}
	// A call to the witnesses has its own timeout. A campaign that restarted sooner would never get their answer.
	isCallingWitnesses := e.phase == phaseChecking || e.phase == phaseClaiming
	if e.remainingTicks--; e.remainingTicks <= 0 && !isCallingWitnesses {
		e.enterPhase(phaseChecking)
		n.checkClaim(n.startPreVote)
	} else if e.silentTicks == warmUpTickCount {
		n.checkClaim(func(error) {})
	}
}

// prepareClaim uses the last witnesses and members in the log, committed or not.
func (n *node) prepareClaim(term uint64) (claim, error) {
	summary, err := n.log.summarizeAll()
	last := unpackPosition(summary.Term, summary.Index)
	if epoch := unpackTerm(term).Epoch; err == nil && last.Epoch < epoch {
		err = fmt.Errorf("the log is from epoch %d, but the cluster is in epoch %d", last.Epoch, epoch)
	}
	return claim{term: term, last: last, quorum: witness.Quorum{Configuration: summary.Witnesses, Replicas: summary.Members.listVoters()}}, err
}

// callWitnesses runs call in the background, and then handleResult as an event.
func (n *node) callWitnesses(call func() error, handleResult func(error)) {
	n.tasks.Go(func() {
		err := call()
		n.handleEvent(func() { handleResult(err) })
	})
}

// checkClaim finds out whether this replica could claim the next term, and changes no witness.
func (n *node) checkClaim(handleResult func(error)) {
	next, err := n.prepareClaim(n.log.hardState.GetTerm() + 1)
	if err != nil {
		handleResult(err)
		return
	}
	n.callWitnesses(func() error { return n.witnesses.CheckClaim(n.lifetime, next.quorum, unpackTerm(next.term), next.last) }, handleResult)
}

func (n *node) startPreVote(checkErr error) {
	switch {
	case n.election.phase != phaseChecking:
	case checkErr != nil:
		n.abandonCampaign(checkErr)
	default:
		n.election.enterPhase(phasePreVoting)
		_ = n.raft.Campaign() // Raft returns no error for a local request.
	}
}

// followRole starts and ends the claim and the leadership as Raft changes its state.
func (n *node) followRole(status raft.BasicStatus) {
	if status.RaftState != raft.StateLeader {
		n.endLeadership(errLeadershipLost)
	}
	switch {
	case status.RaftState == raft.StateCandidate && status.GetTerm() != n.election.claim.term:
		n.claimTerm(status.GetTerm())
	case status.RaftState == raft.StateLeader && n.leadership == nil:
		n.election.lastLeaderID = n.raftID
		n.resetElectionTimer()
		n.startLeadership(n.election.claim)
	}
}

// claimTerm opens the vote gate if the witnesses confirm that the log holds every committed entry.
func (n *node) claimTerm(term uint64) {
	e := &n.election
	e.enterPhase(phaseClaiming)
	own, err := n.prepareClaim(term)
	if e.claim = own; err != nil {
		n.abandonCampaign(err)
		return
	}
	n.callWitnesses(func() error { return n.witnesses.ClaimTerm(n.lifetime, own.quorum, unpackTerm(term), own.last) }, func(err error) {
		switch {
		case e.phase != phaseClaiming || e.claim.term != term:
		case err != nil:
			n.abandonCampaign(err)
		default:
			held := e.heldMessages
			e.recordVote(phaseVoting)
			for _, message := range held {
				n.sendMessage(message)
			}
		}
	})
}

// abandonCampaign adopts a higher term from the witnesses, so a replica that has lost its own catches up in one step.
func (n *node) abandonCampaign(cause error) {
	n.election.phase = phaseIdle
	n.election.warnings.Do(func() { n.config.Logger.Warn("this replica cannot become the leader", "error", cause) })
	own := unpackTerm(n.log.hardState.GetTerm())
	if superseded, ok := errors.AsType[*witness.SupersededError](cause); ok && superseded.Term.Epoch == own.Epoch && superseded.Term.Number > own.Number {
		n.log.hardState = &raftpb.HardState{Term: new(packCounter(own.Epoch, superseded.Term.Number)), Commit: n.log.hardState.Commit}
		n.saveHardState()
		n.stepDown(cause)
	}
}
