package forwarding

import (
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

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
}

// enqueue copies frame, unless the link is down or the queue is full.
func (q *controlQueue) enqueue(now monotime.Time, frame []byte) {
	if q.peer.health == link.Down {
		return
	}
	queue := &q.repairs
	if frameType := wire.FrameType(frame[0]); frameType == wire.FrameSubscribe || frameType == wire.FrameSubscribeAck || frameType == wire.FrameRouted {
		queue = &q.subscriptions
	}
	if len(*queue) >= maxControlQueueBytes {
		q.peer.engine.counters.ControlDropCount++
		return
	}
	*queue = append(*queue, frame...)
	q.peer.scheduler.Activate(now, &q.flow)
}

func (q *controlQueue) clear() {
	q.subscriptions, q.repairs = q.subscriptions[:0], q.repairs[:0]
}

// Prefetch implements scheduler.Sender.
func (*controlQueue) Prefetch(int) {}

// SendNext implements scheduler.Sender.
func (q *controlQueue) SendNext(now monotime.Time) (int, bool) {
	frames := q.peer.sendBuffer[:0]
	for _, queue := range [...]*[]byte{&q.subscriptions, &q.repairs} {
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

func (q *controlQueue) hasBacklog() bool { return len(q.subscriptions)+len(q.repairs) > 0 }
