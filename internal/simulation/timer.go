package simulation

import (
	"container/heap"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// timer calls its callback once at each deadline that setTimer gives it.
type timer struct {
	deadline  monotime.Time
	heapIndex int
	callback  func()
}

// timerHeap implements heap.Interface. A timer stays in it for the life of the network.
type timerHeap []*timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].deadline < h[j].deadline }
func (timerHeap) Pop() any             { panic("simulation: timers are never removed") }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *timerHeap) Push(added any) { *h = append(*h, added.(*timer)) }

func (n *Network) newTimer(callback func()) *timer {
	added := &timer{deadline: monotime.Never, heapIndex: len(n.timers), callback: callback}
	heap.Push(&n.timers, added)
	return added
}

func (n *Network) setTimer(t *timer, deadline monotime.Time) {
	t.deadline = max(deadline, n.now)
	heap.Fix(&n.timers, t.heapIndex)
}

// runTimers advances virtual time to end, from one deadline to the next.
func (n *Network) runTimers(end monotime.Time) {
	for next := n.timers[0]; next.deadline < end; next = n.timers[0] {
		n.now = next.deadline
		n.setTimer(next, monotime.Never)
		next.callback()
	}
	n.now = end
}
