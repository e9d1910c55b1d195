package forwarding

import (
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// tableShare is the part of a link's control share that Table frames get on a
	// full link. On the thinnest links, hellos need the remainder.
	tableShare = 0.5
	// maxTableDebtSeconds bounds how long Table frames wait after other control frames have used their share.
	maxTableDebtSeconds = 0.25
	// The queue takes frames while it holds less than the idle link sends in
	// tableQueueSeconds, which is longer than the time between two Steps.
	tableQueueSeconds  = 0.005
	maxTableQueueBytes = 64 << 10
)

// TableHandler is the local end of the table exchange. It has one channel to each
// peer, which loses and reorders frames but does not duplicate them. The engine calls
// it from Apply, Receive and Step, and it must not call the engine from there.
type TableHandler interface {
	// HandleTableChannel reports that the first link to a peer came up, or that the last went down.
	HandleTableChannel(now monotime.Time, peerID string, isOpen bool)
	// ReceiveTable passes the body of a Table frame, which is valid only during the call.
	ReceiveTable(now monotime.Time, peerID string, body []byte)
	// HandleUnknownDetour reports that a neighbour needs a detour on a generation, or the start of a take, that the table lacks.
	HandleUnknownDetour()
	// IsRevoked reports whether a node may not open a channel over a link that the table lacks.
	IsRevoked(peerID string) bool
}

// SetTableHandler connects the table exchange. Call it before the first Receive.
func (e *Engine) SetTableHandler(handler TableHandler) { e.tableHandler = handler }

// GetTableFrameSize returns the size of the largest body that SendTable now takes. It is
// zero while the channel is closed, and while its queue is full, which a Step can change.
func (e *Engine) GetTableFrameSize(peerID string) int {
	if queue := e.findTableQueue(peerID); queue != nil && len(queue.frames) <= queue.limit {
		return queue.maxBodySize
	}
	return 0
}

// SendTable queues a copy of body for the next Step. It reports false, and queues
// nothing, if body is empty or larger than GetTableFrameSize.
func (e *Engine) SendTable(now monotime.Time, peerID string, body []byte) bool {
	if len(body) == 0 || len(body) > e.GetTableFrameSize(peerID) {
		return false
	}
	queue := e.findTableQueue(peerID)
	queue.frames = wire.Table(body).Append(queue.frames)
	queue.peer.scheduler.Activate(now, &queue.idleFlow)
	return true
}

// findTableQueue returns the queue of a link to peerID that is up, or nil.
func (e *Engine) findTableQueue(peerID string) *tableQueue {
	for _, peers := range [...][]*peer{e.peers, e.sessions.unlisted} {
		for _, peer := range peers {
			if peer.tables.isOpen && peer.id == peerID {
				return &peer.tables
			}
		}
	}
	return nil
}

// tableQueue holds the Table frames for one link. They leave in two ways: at a guaranteed
// rate within the control share, and on idle capacity. Both yield to other control
// frames, and neither spends the credit that lets a failover's subscriptions leave at once.
type tableQueue struct {
	peer                     *peer
	isOpen                   bool
	frames                   []byte
	limit, maxBodySize       int
	guarantee                scheduler.Bucket
	guaranteedFlow, idleFlow scheduler.Flow
}

func (q *tableQueue) configure(peer *peer, controlBps int64) {
	entry := &peer.entry
	q.peer, q.idleFlow.Sender, q.guaranteedFlow.Sender = peer, q, guaranteedTableSender{q}
	q.limit = min(int(float64(entry.CapacityBps)/8*tableQueueSeconds), maxTableQueueBytes)
	q.maxBodySize = wire.MaxTableSize(entry.MTU)
	q.guarantee.Rate = tableShare * float64(controlBps) / 8
	peer.scheduler.Configure(&q.guaranteedFlow, scheduler.Control, controlBps)
	peer.scheduler.Configure(&q.idleFlow, scheduler.Opportunistic, controlBps)
}

func (q *tableQueue) handleHealthChange(now monotime.Time, health link.Health) {
	isOpen := health != link.Down && q.peer.ownsLink()
	if isOpen == q.isOpen {
		return
	}
	engine := q.peer.engine
	q.isOpen, q.frames = false, q.frames[:0]
	hasOtherLink := engine.findTableQueue(q.peer.id) != nil
	if q.isOpen = isOpen; engine.tableHandler != nil && !hasOtherLink {
		engine.tableHandler.HandleTableChannel(now, q.peer.id, isOpen)
	}
}

func (q *tableQueue) receive(now monotime.Time, body wire.Table) {
	if handler := q.peer.engine.tableHandler; handler != nil {
		handler.ReceiveTable(now, q.peer.id, body)
	}
}

// chargeControl counts size bytes of other control frames against the guarantee,
// so that both together stay within the control share.
func (q *tableQueue) chargeControl(now monotime.Time, size int) {
	q.guarantee.Refill(now, q.getCredit())
	q.guarantee.Tokens = max(q.guarantee.Tokens-float64(size), -q.guarantee.Rate*maxTableDebtSeconds)
}

func (q *tableQueue) getCredit() float64 { return q.guarantee.Rate * tableQueueSeconds }

func (q *tableQueue) canSend() bool { return len(q.frames) > 0 && !q.peer.control.hasBacklog() }

// activateGuarantee precedes each run of the scheduler.
func (q *tableQueue) activateGuarantee(now monotime.Time) {
	if len(q.frames) == 0 {
		return
	}
	if q.guarantee.Refill(now, q.getCredit()); q.guarantee.Tokens > 0 {
		q.peer.scheduler.Activate(now, &q.guaranteedFlow)
	}
	q.peer.scheduler.Activate(now, &q.idleFlow)
}

// getDeadline returns when the guarantee allows the next frame, if a frame waits for that.
func (q *tableQueue) getDeadline() monotime.Time {
	if len(q.frames) == 0 || q.guarantee.Tokens > 0 {
		return monotime.Never
	}
	return q.guarantee.GetReadyTime()
}

// guaranteedTableSender sends the frames of a tableQueue that its guarantee allows.
type guaranteedTableSender struct{ *tableQueue }

// SendNext implements scheduler.Sender.
func (s guaranteedTableSender) SendNext(now monotime.Time) (size int, hasBacklog bool) {
	size, hasBacklog = s.tableQueue.SendNext(now)
	s.guarantee.Tokens -= float64(size)
	return size, hasBacklog && s.guarantee.Tokens > 0
}

// Prefetch implements scheduler.Sender.
func (*tableQueue) Prefetch(int) {}

// SendNext implements scheduler.Sender.
func (q *tableQueue) SendNext(now monotime.Time) (size int, hasBacklog bool) {
	if !q.canSend() {
		return 0, false
	}
	_, frame, rest, _ := wire.SplitFrame(q.frames) // SendTable encoded them
	q.frames = rest
	return q.peer.session.Send(now, frame), len(rest) > 0
}
