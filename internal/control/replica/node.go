package replica

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/witness"
)

const (
	heartbeatTickCount = 2
	// quorumTickCount is the period in which a majority must respond, or else the leader steps down.
	quorumTickCount = 20

	// These limit one message, and what one follower has not yet acknowledged.
	maxMessageBytes         = 1 << 20
	maxInflightBytes        = 16 << 20
	maxInflightMessageCount = 256
)

// node connects the Raft state machine to the disk, the network, the witnesses and the
// applier. Each input is an event that runs under mutex and never blocks: it only queues
// work for the goroutines that do, and they report back with further events.
type node struct {
	config       Config
	raftID       uint64
	lifetime     context.Context
	stop         context.CancelCauseFunc
	tasks        sync.WaitGroup
	applier      *applier
	localWitness *witness.Handler
	witnesses    *witness.Client
	// elected is broadcast when a leadership becomes ready.
	elected          condition
	clock            clock
	forwardedHandler atomic.Pointer[http.Handler]

	mutex    sync.Mutex
	raft     *raft.RawNode
	log      *memoryLog
	disk     disk
	peers    map[uint64]*peer
	election election
	catchUp  catchUpTracker
	lateness lateness
	// leadership is set exactly while Raft is in the leader state.
	leadership *leadership
}

// newNode restores the state machine from the stored snapshot. It starts no goroutine.
func newNode(config Config, store *storage, stored logUpdate) (*node, error) {
	n := &node{
		config:  config,
		raftID:  getRaftID(config.ID),
		applier: newApplier(config.StateMachine),
		log:     &memoryLog{MemoryStorage: raft.NewMemoryStorage(), snapshotNeeded: make(wakeup, 1)},
		disk:    disk{storage: store, writes: newQueue[diskWrite]()},
		clock:   clock{readHostClock: config.ReadHostClock},
		peers:   map[uint64]*peer{},
	}
	if err := n.log.applyUpdate(stored); err != nil {
		return nil, err
	}
	if stored.snapshot != nil {
		if err := n.applier.restoreSnapshot(bytes.NewReader(stored.snapshot.GetData())); err != nil {
			return nil, err
		}
	}
	if err := n.resetRaft(); err != nil {
		return nil, err
	}
	n.election.warnings.Interval = warningInterval
	n.lifetime, n.stop = context.WithCancelCause(context.Background())
	n.localWitness = witness.NewHandler(n.getLastPosition)
	n.witnesses = witness.NewClient(config.ID, n.localWitness, config.Dial, config.ClientTLS, config.VerifyPeer)
	n.witnesses.ExtendTimeouts(n.lateness.getTimeoutExtension)
	return n, nil
}

// start runs the node's goroutines. The first one that fails stops the replica.
func (n *node) start() {
	n.handleEvent(n.updateDialers)
	n.handleEvent(n.resetElectionTimer) // The first event has replayed the membership, on which the timer depends.
	runApplier := func() error { return n.applier.run(n.lifetime) }
	for _, task := range []func() error{n.serveRaftAddress, n.runTicker, n.runDiskWrites, n.runCompaction, n.runSnapshotBuilder, runApplier} {
		n.tasks.Go(func() { n.stop(task()) })
	}
}

// resetRaft creates the Raft state machine from the log, as a follower that knows no leader.
func (n *node) resetRaft() error {
	created, err := raft.NewRawNode(&raft.Config{
		ID:                        n.raftID,
		Storage:                   n.log,
		Applied:                   n.log.committed.Index,
		AsyncStorageWrites:        true,
		HeartbeatTick:             heartbeatTickCount,
		ElectionTick:              quorumTickCount,
		CheckQuorum:               true,
		PreVote:                   true,
		StepDownOnRemoval:         true,
		DisableProposalForwarding: true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxInflightBytes:          maxInflightBytes,
		MaxInflightMsgs:           maxInflightMessageCount,
		MaxCommittedSizePerReady:  math.MaxUint64,
		Logger:                    &raft.DefaultLogger{Logger: slog.NewLogLogger(n.config.Logger.Handler(), slog.LevelDebug)},
	})
	if err != nil {
		return fmt.Errorf("start Raft: %w", err)
	}
	n.raft = created
	return nil
}

// stepDown ends a leadership or a campaign. To Raft this is a restart, which is safe at any time.
func (n *node) stepDown(cause error) {
	n.endLeadership(cause)
	n.resetElectionTimer()
	if err := n.resetRaft(); err != nil {
		n.stop(err)
	}
}

// handleEvent runs event, unless the replica has stopped, and then everything that Raft asks for as a result.
func (n *node) handleEvent(event func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.lifetime.Err() == nil {
		event()
	}
	for n.lifetime.Err() == nil && n.raft.HasReady() {
		if err := n.handleReady(n.raft.Ready()); err != nil {
			n.stop(err)
		}
	}
}

func (n *node) handleReady(ready raft.Ready) (err error) {
	n.followRole(n.raft.BasicStatus())
	for _, message := range ready.Messages {
		switch message.GetTo() {
		case raft.LocalAppendThread:
			err = n.appendToLog(ready, message.GetResponses())
		case raft.LocalApplyThread:
			err = n.commitEntries(message.GetEntries(), message.GetResponses())
		default:
			n.sendMessage(message)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// appendToLog changes the log in memory at once, and releases responses when the disk has the change too.
func (n *node) appendToLog(ready raft.Ready, responses []*raftpb.Message) error {
	update := logUpdate{hardState: cmp.Or(ready.HardState, n.log.hardState), snapshot: ready.Snapshot, entries: ready.Entries}
	if err := n.log.applyUpdate(update); err != nil {
		return err
	}
	if update.snapshot != nil {
		n.applier.queueTask(applyTask{snapshot: update.snapshot})
		n.updateDialers()
	}
	var write diskWrite
	// A new commit index alone is not worth a sync. The next write includes it.
	if ready.MustSync || update.snapshot != nil {
		write.update = &update
	}
	for _, response := range responses {
		kind, isGrantedToPeer := response.GetType(), !response.GetReject() && response.GetTo() != n.raftID
		switch kind {
		case raftpb.MsgStorageAppendResp:
			n.stepRaft(response) // This lets Raft read the entries from n.log. It counts towards no majority.
		case raftpb.MsgPreVoteResp:
			if isGrantedToPeer {
				n.deferCampaign(response.GetTo())
			}
			n.sendMessage(response) // A pre-vote promises nothing, so it need not wait for the disk.
		default:
			if kind == raftpb.MsgVoteResp && isGrantedToPeer {
				n.election.recordVote(phaseIdle)
			}
			write.responses = append(write.responses, response)
		}
	}
	if write.update != nil || len(write.responses) > 0 {
		n.disk.queueWrite(write)
	}
	return nil
}

// commitEntries queues committed entries for the applier. A membership change takes effect at once.
func (n *node) commitEntries(entries []*raftpb.Entry, responses []*raftpb.Message) error {
	previousMembers := n.log.committed.Members
	for _, entry := range entries {
		summary, err := n.log.committed.addEntry(entry)
		if err != nil {
			return err
		}
		n.log.committed = summary
		task := applyTask{entry: entry}
		if n.leadership != nil {
			task.result = n.leadership.proposals[entry.GetIndex()]
			delete(n.leadership.proposals, entry.GetIndex())
		}
		n.applier.queueTask(task)
	}
	for _, response := range responses {
		n.stepRaft(response)
	}
	n.applyMembership(previousMembers)
	return nil
}

// receiveMessage passes a message from any replica, including this one, through the gates to Raft.
func (n *node) receiveMessage(message *raftpb.Message) {
	isGranted := !message.GetReject()
	switch kind := message.GetType(); {
	case n.disk.isStalled() && kind != raftpb.MsgHeartbeat:
		return // Heartbeats still tell this replica where to forward requests.
	case n.applier.isFull() && (kind == raftpb.MsgApp || kind == raftpb.MsgSnap):
		return // The leader repeats the message after a heartbeat.
	case kind == raftpb.MsgPreVoteResp && isGranted && n.election.phase != phasePreVoting,
		kind == raftpb.MsgVoteResp && isGranted && !n.election.hasClaimed(message.GetTerm()):
		return // The campaign that asked for this vote has ended.
	case kind == raftpb.MsgAppResp && isGranted && n.leadership != nil && !n.leadership.admitAcknowledgement(message):
		return
	}
	n.stepRaft(message)
}

func (n *node) stepRaft(message *raftpb.Message) {
	if err := n.raft.Step(message); err != nil {
		n.config.Logger.Debug("Raft ignored a message", "type", message.GetType(), "error", err)
	}
}

// sendMessage passes a message from Raft through the vote gate to its destination.
func (n *node) sendMessage(message *raftpb.Message) {
	isLocal := message.GetTo() == n.raftID
	isOwnCandidacy := message.GetType() == raftpb.MsgVote || (message.GetType() == raftpb.MsgVoteResp && isLocal)
	switch {
	case n.disk.isStalled():
	case isOwnCandidacy && !n.election.hasClaimed(message.GetTerm()):
		n.election.holdMessage(message)
	case isLocal:
		n.receiveMessage(message)
	default:
		n.sendToPeer(message)
	}
}

func (n *node) runTicker() error {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-n.lifetime.Done():
			return nil
		case dueAt := <-ticker.C:
			n.handleEvent(n.handleTick)
			n.config.yieldProcessor() // A timer's goroutine skips the queue in which that of a connection waits.
			n.handleEvent(func() { n.recordLateness(time.Since(dueAt)) })
		}
	}
}

// handleTick advances Raft's clock only on a leader. The other replicas use the election timer in its place.
func (n *node) handleTick() {
	n.checkDisk()
	if n.leadership != nil {
		n.raft.Tick()
	} else {
		n.advanceElectionTimer()
	}
}

func (n *node) getLastPosition() nodeapi.Position {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return unpackPosition(n.log.getLastEntry())
}
