package store

import (
	"cmp"
	"slices"
	"sync"

	"github.com/palomar-broadcast/treecast/api"
)

// maxQueuedEventCount bounds the memory of the events that wait for a history which cannot be written.
const maxQueuedEventCount = 250_000

// eventQueue holds the applied events until they are in the history. The state's own log is too short
// for that, because one entry can add more events than it retains.
type eventQueue struct {
	mutex  sync.Mutex
	events []api.Event
}

// add appends events, the last of which has lastSequence.
func (q *eventQueue) add(events []api.Event, lastSequence uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index, event := range events {
		event.Sequence = cmp.Or(event.Sequence, lastSequence-uint64(len(events)-1-index))
		q.events = append(q.events, event)
	}
	q.events = q.events[max(0, len(q.events)-maxQueuedEventCount):]
}

// TakeEventsAfter releases the queued events up to the sequence number after, and returns at most limit of the others.
func (s *Store) TakeEventsAfter(after uint64, limit int) []api.Event {
	q := &s.events
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.events = slices.Clone(slices.DeleteFunc(q.events, func(event api.Event) bool { return event.Sequence <= after }))
	return slices.Clone(q.events[:min(limit, len(q.events))])
}
