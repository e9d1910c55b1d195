package replica

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/palomar-broadcast/treecast/internal/witness"
)

// peer is another replica. The node's mutex guards it.
type peer struct {
	// target is what keepConnected dials until stopDialing is called. Both are set only for a member.
	target      witness.Node
	stopDialing context.CancelFunc
	// dialed carries this replica's requests. accepted brought the peer's last request, and carries the responses.
	dialed, accepted *connection

	// The last frame had state, and came from source.
	state      senderState
	source     *connection
	receivedAt time.Time
}

func (n *node) getPeer(raftID uint64) *peer {
	if n.peers[raftID] == nil {
		n.peers[raftID] = &peer{}
	}
	return n.peers[raftID]
}

// updateDialers keeps a connection to each other member, so an election waits for no handshake.
func (n *node) updateDialers() {
	targets := map[uint64]witness.Node{}
	for _, replica := range n.log.committed.Members {
		targets[getRaftID(replica.ID)] = replica.getWitness()
	}
	delete(targets, n.raftID)
	for id, other := range n.peers {
		if other.stopDialing != nil && other.target != targets[id] {
			other.stopDialing()
			other.stopDialing, other.dialed = nil, nil
		}
	}
	var peerIDs []string
	for id, target := range targets {
		peerIDs = append(peerIDs, target.ID)
		if other := n.getPeer(id); other.stopDialing == nil {
			ctx, cancel := context.WithCancel(n.lifetime)
			other.target, other.stopDialing = target, cancel
			n.tasks.Go(func() { n.keepConnected(ctx, target) })
		}
	}
	n.clock.setPeers(peerIDs)
}

// attachConnection starts to send requests on dialed. Raft assumes that a follower keeps what
// it has acknowledged, but a new connection may lead to a new process with an empty or old
// disk. A leader therefore treats the follower as a newly added member, whose log it probes.
func (n *node) attachConnection(peerID string, dialed *connection) {
	if dialed.lifetime.Err() != nil {
		return // The peer has been removed, or has another address.
	}
	n.getPeer(getRaftID(peerID)).dialed = dialed
	if n.leadership != nil {
		n.leadership.gate.forgetReplica(getRaftID(peerID))
		// Between these calls the majority is smaller, but Raft knows of no acknowledgement beyond
		// the witnessed index, which a full majority has stored.
		follower := n.log.committed.Members[n.log.committed.Members.findIndex(peerID)]
		n.raft.ApplyConfChange(follower.buildRemoval())
		n.raft.ApplyConfChange(follower.buildAddition())
	}
}

// runConnection passes the frames from peerID to the node until source closes, and returns the cause.
func (n *node) runConnection(peerID string, source *connection) error {
	raftID, tlsState := getRaftID(peerID), source.secured.ConnectionState()
	return source.exchangeFrames(n.getSenderState, func(state senderState, message *raftpb.Message) error {
		if err := n.config.VerifyPeer(tlsState); err != nil {
			return err
		}
		if message != nil && (message.GetFrom() != raftID || message.GetTo() != n.raftID) {
			return fmt.Errorf("a Raft message is from %x to %x, must be from %x to %x", message.GetFrom(), message.GetTo(), raftID, n.raftID)
		}
		n.clock.addSample(peerID, state.Clock)
		n.handleEvent(func() {
			if source.lifetime.Err() == nil { // Otherwise a new connection may already have replaced source.
				n.handleFrame(n.getPeer(raftID), source, state, message)
			}
		})
		return nil
	})
}

func (n *node) handleFrame(sender *peer, source *connection, state senderState, message *raftpb.Message) {
	sender.state, sender.receivedAt = state, time.Now()
	sender.source = source
	if message == nil {
		return
	}
	kind := message.GetType()
	if !raft.IsResponseMsg(kind) {
		sender.accepted = source
	}
	if (kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat || kind == raftpb.MsgSnap) && message.GetTerm() >= n.log.hardState.GetTerm() {
		n.catchUp.recordContact(leaderContact{sender.receivedAt, message.GetTerm(), state.CommitIndex}, n.applier.applied.Load())
		n.election.lastLeaderID = message.GetFrom()
		n.resetElectionTimer()
	}
	n.receiveMessage(message)
}

func (n *node) sendToPeer(message *raftpb.Message) {
	receiver := n.getPeer(message.GetTo())
	if raft.IsResponseMsg(message.GetType()) {
		receiver.accepted.sendMessage(message)
		return
	}
	receiver.dialed.sendMessage(message)
	if message.GetType() == raftpb.MsgSnap {
		// Raft goes on to probe the follower. The probe arrives after the snapshot, so
		// its response shows whether the follower has installed it.
		n.raft.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
		n.config.Logger.Info("sending a snapshot", "manager", receiver.target.ID, "bytes", len(message.GetSnapshot().GetData()))
	}
}
