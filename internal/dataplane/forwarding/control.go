package forwarding

import (
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// maxNoticeQueueBytes holds a frame for each of 1,000 streams. More would be out of date when it leaves.
const maxNoticeQueueBytes = 32 << 10

// maxControlQueueBytes holds a subscription for each of 7,000 streams. Every
// control frame is repeated until it has had its effect, so a drop only delays.
const maxControlQueueBytes = 256 << 10

// controlQueue batches the control frames for one peer into datagrams.
type controlQueue struct {
	peer         *peer
	flow         scheduler.Flow
	datagramSize int
	rateBps      int64
	// subscriptions, and the Routed frames among them, go ahead of repairs, so that loss cannot delay a failover.
	subscriptions, repairs []byte
	// notices holds what starved nodes tell and ask. It goes last, because that may be a false alarm.
	notices []byte
}

// enqueue copies frame, unless the link is down or the queue is full.
func (q *controlQueue) enqueue(now monotime.Time, frame []byte) {
	if q.peer.health == link.Down {
		return
	}
	queue, maxBytes := q.selectQueue(wire.FrameType(frame[0]))
	if len(*queue) >= maxBytes {
		q.peer.engine.counters.ControlDropCount++
		return
	}
	*queue = append(*queue, frame...)
	q.peer.scheduler.Activate(now, &q.flow)
}

func (q *controlQueue) selectQueue(frameType wire.FrameType) (queue *[]byte, maxBytes int) {
	switch frameType {
	case wire.FrameSubscribe, wire.FrameSubscribeAck, wire.FrameRouted, wire.FrameGraft, wire.FrameGraftReply:
		return &q.subscriptions, maxControlQueueBytes
	case wire.FrameResumed, wire.FrameStarved, wire.FrameDetourProbe, wire.FrameQuery, wire.FrameOffer:
		return &q.notices, maxNoticeQueueBytes
	default:
		return &q.repairs, maxControlQueueBytes
	}
}

func (q *controlQueue) clear() {
	q.notices = q.notices[:0]
	q.subscriptions, q.repairs = q.subscriptions[:0], q.repairs[:0]
}

// Prefetch implements scheduler.Sender.
func (*controlQueue) Prefetch(int) {}

// SendNext implements scheduler.Sender.
func (q *controlQueue) SendNext(now monotime.Time) (int, bool) {
	frames := q.peer.sendBuffer[:0]
	for _, queue := range [...]*[]byte{&q.subscriptions, &q.repairs, &q.notices} {
		remaining := *queue
		for {
			_, frame, rest, err := wire.SplitFrame(remaining)
			if err != nil || len(frames)+len(frame) > q.datagramSize {
				break
			}
			frames, remaining = append(frames, frame...), rest
		}
		*queue = append((*queue)[:0], remaining...)
	}
	if len(frames) == 0 {
		return 0, false
	}
	size := q.peer.session.Send(now, frames)
	q.peer.tables.chargeControl(now, size)
	return size, q.hasBacklog()
}

func (q *controlQueue) hasBacklog() bool {
	return len(q.subscriptions)+len(q.repairs)+len(q.notices) > 0
}
