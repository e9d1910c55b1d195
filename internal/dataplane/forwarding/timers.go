package forwarding

import (
	"container/heap"

	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// streamHeap holds every stream, ordered by the time of its next update. It
// implements heap.Interface. Unlike a map, it iterates in a reproducible order.
type streamHeap []*Stream

func (h *streamHeap) Len() int           { return len(*h) }
func (h *streamHeap) Less(i, j int) bool { return (*h)[i].deadline < (*h)[j].deadline }

func (h *streamHeap) Swap(i, j int) {
	streams := *h
	streams[i], streams[j] = streams[j], streams[i]
	streams[i].timerIndex, streams[j].timerIndex = i, j
}

func (h *streamHeap) Push(element any) {
	stream := element.(*Stream)
	stream.timerIndex = len(*h)
	*h = append(*h, stream)
}

func (h *streamHeap) Pop() any {
	last := len(*h) - 1
	stream := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return stream
}

// scheduleUpdate makes the first Step at or after deadline update the stream.
func (s *Stream) scheduleUpdate(deadline monotime.Time) {
	if deadline < s.deadline {
		s.deadline = deadline
		heap.Fix(&s.engine.timers, s.timerIndex)
	}
}

// getNextIdleTick returns the first time after now at which idle links send their hellos. Work that can wait shares that wake-up.
func getNextIdleTick(now monotime.Time) monotime.Time {
	return now.Add(link.IdleHelloInterval).Truncate(link.IdleHelloInterval)
}
