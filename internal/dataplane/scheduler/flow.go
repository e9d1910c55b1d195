package scheduler

import (
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/prefetch"
)

// Class orders the guarantees of a link. A lower class is served first.
type Class uint8

// Classes. Admission ensures that the first three fit the link under any single failure.
const (
	Control Class = iota
	Primary
	// Backup flows are the detours around a failure.
	Backup
	// Degraded flows are the detours around a slow relay or link. They fit unless something else fails too.
	Degraded
	// Uncovered flows have no reservation, and get their rate if the classes above leave it.
	Uncovered
	// Opportunistic flows have no rate of their own, and only share idle capacity.
	Opportunistic
	// Standby flows get what all others leave, in order of Flow.Rank.
	Standby
)

const (
	// An idle flow keeps idleCreditSeconds of its guarantee, so a burst delays
	// other flows only briefly. A backlogged flow keeps backlogCreditSeconds, so
	// waiting for its turn does not cost it any rate.
	idleCreditSeconds    = 0.005
	backlogCreditSeconds = 0.25
	// controlCreditBytes lets the subscriptions of a whole failover leave at once.
	controlCreditBytes = 128 << 10
)

// Sender is the queue behind a Flow.
type Sender interface {
	// SendNext sends at most one datagram. It returns the bytes used on the wire
	// and whether more datagrams may be waiting.
	SendNext(now monotime.Time) (size int, hasBacklog bool)
	// Prefetch announces a call of SendNext, with each level below PrefetchLevelCount in
	// turn. The Sender can thus follow its pointers without waiting for memory.
	Prefetch(level int)
}

const (
	// PrefetchLevelCount is the number of pointers between a Sender and its next datagram.
	PrefetchLevelCount = 3
	// prefetchStride is the number of sends between two levels. One send takes less time than an access to memory.
	prefetchStride = 3
	// senderSize is how much a send is expected to touch of a Sender that starts with its Flow.
	senderSize = 4 * prefetch.LineSize
)

// prefetchFlows announces the next sends, in the order of flows.
func prefetchFlows(flows []*Flow) {
	if index := PrefetchLevelCount*prefetchStride + prefetchStride - 1; index < len(flows) {
		prefetch.Bytes(flows[index], senderSize)
	}
	for level := range PrefetchLevelCount {
		if index := (PrefetchLevelCount-level)*prefetchStride - 1; index < len(flows) {
			flows[index].Sender.Prefetch(level)
		}
	}
}

// Flow is one stream's, or the control traffic's, share of a link. Set Sender
// and call Scheduler.Configure before the first Scheduler.Activate.
type Flow struct {
	Sender Sender
	// Rank orders Standby flows. A link that cannot carry them all carries the highest in full.
	Rank      uint8
	class     Class
	isActive  bool
	guarantee Bucket
	// virtualTime is what the flow has used of idle capacity and of a full window, in seconds at its rate.
	virtualTime float64
}

// Class returns the class that Scheduler.Configure set.
func (f *Flow) Class() Class { return f.class }

func (f *Flow) refill(now monotime.Time, creditSeconds float64) {
	depth := f.guarantee.Rate * creditSeconds
	if f.class == Control {
		depth = controlCreditBytes
	}
	f.guarantee.Refill(now, depth)
}

// flowHeap orders flows by virtual time. It implements heap.Interface.
type flowHeap []*Flow

func (h *flowHeap) Len() int           { return len(*h) }
func (h *flowHeap) Less(i, j int) bool { return (*h)[i].virtualTime < (*h)[j].virtualTime }
func (h *flowHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *flowHeap) Push(flow any)      { *h = append(*h, flow.(*Flow)) }

func (h *flowHeap) Pop() any {
	last := len(*h) - 1
	flow := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return flow
}
