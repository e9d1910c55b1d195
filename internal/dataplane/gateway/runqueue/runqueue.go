// Package runqueue tells an event loop which of its tasks have an event or a deadline, so that it visits no other.
// It reads no clock, its order is reproducible, and it is not safe for concurrent use.
package runqueue

import (
	"container/heap"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Task is the state of Value in a Queue. A new Task is neither ready nor has a deadline.
type Task[T any] struct {
	Value   T
	isReady bool
	// heapPosition is the index in the heap plus one, or zero without a deadline.
	heapPosition int32
}

// Queue holds the tasks that are ready, and those that have a deadline. The zero value is empty.
type Queue[T any] struct {
	ready, taken []*Task[T]
	timers       timerHeap[T]
}

// Wake adds task to the result of the next TakeDue.
func (q *Queue[T]) Wake(task *Task[T]) {
	if !task.isReady {
		task.isReady = true
		q.ready = append(q.ready, task)
	}
}

// SetDeadline replaces the deadline of task. monotime.Never removes it.
func (q *Queue[T]) SetDeadline(task *Task[T], deadline monotime.Time) {
	index := int(task.heapPosition) - 1
	switch {
	case index < 0 && deadline == monotime.Never:
	case index < 0:
		q.timers = append(q.timers, timer[T]{deadline, task})
		task.heapPosition = int32(len(q.timers))
		heap.Fix(&q.timers, len(q.timers)-1)
	case deadline == monotime.Never:
		heap.Remove(&q.timers, index)
	case deadline != q.timers[index].deadline:
		q.timers[index].deadline = deadline
		heap.Fix(&q.timers, index)
	}
}

// Remove cancels the wake-up and the deadline of task.
func (q *Queue[T]) Remove(task *Task[T]) {
	q.SetDeadline(task, monotime.Never)
	if task.isReady {
		task.isReady = false
		q.ready = slices.DeleteFunc(q.ready, func(other *Task[T]) bool { return other == task })
	}
}

// TakeDue returns each task that is ready or has a deadline of at most now. The result is valid until the next call.
// A task keeps its deadline until SetDeadline.
func (q *Queue[T]) TakeDue(now monotime.Time) []*Task[T] {
	q.wakeExpired(now, 0)
	clear(q.taken)
	q.taken, q.ready = q.ready, q.taken[:0]
	for _, task := range q.taken {
		task.isReady = false
	}
	return q.taken
}

// wakeExpired visits the subtree of the heap at index.
func (q *Queue[T]) wakeExpired(now monotime.Time, index int) {
	if index < len(q.timers) && q.timers[index].deadline <= now {
		q.Wake(q.timers[index].task)
		q.wakeExpired(now, 2*index+1)
		q.wakeExpired(now, 2*index+2)
	}
}

// HasReadyTasks reports whether Wake has been called since the latest TakeDue.
func (q *Queue[T]) HasReadyTasks() bool { return len(q.ready) > 0 }

// GetDeadline returns the earliest deadline, or monotime.Never.
func (q *Queue[T]) GetDeadline() monotime.Time {
	if len(q.timers) == 0 {
		return monotime.Never
	}
	return q.timers[0].deadline
}

// timer has its deadline inline, so that a comparison loads no task.
type timer[T any] struct {
	deadline monotime.Time
	task     *Task[T]
}

// timerHeap implements heap.Interface.
type timerHeap[T any] []timer[T]

func (h *timerHeap[T]) Len() int           { return len(*h) }
func (h *timerHeap[T]) Less(i, j int) bool { return (*h)[i].deadline < (*h)[j].deadline }

func (h *timerHeap[T]) Swap(i, j int) {
	timers := *h
	timers[i], timers[j] = timers[j], timers[i]
	timers[i].task.heapPosition = int32(i + 1)
	timers[j].task.heapPosition = int32(j + 1)
}

// Push is unused, because its argument would be allocated. SetDeadline appends and calls heap.Fix.
func (*timerHeap[T]) Push(any) { panic("runqueue: heap.Push is not supported") }

func (h *timerHeap[T]) Pop() any {
	last := len(*h) - 1
	(*h)[last].task.heapPosition = 0
	(*h)[last] = timer[T]{}
	*h = (*h)[:last]
	return nil
}
