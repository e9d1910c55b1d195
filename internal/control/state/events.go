package state

import (
	"iter"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
)

const (
	// MaxEventCount bounds the event log. It drops its oldest events a chunk at a time.
	// Both values are part of the format version, because replicas must drop the same events.
	MaxEventCount  = 10_240
	eventChunkSize = 64
)

// eventLog stores events in immutable chunks, so that an append copies one chunk and clones share the others.
type eventLog struct {
	fullChunks   [][]api.Event
	openChunk    []api.Event
	lastSequence uint64
}

func (l *eventLog) appendEvent(event api.Event) {
	if len(l.openChunk) == eventChunkSize {
		l.fullChunks, l.openChunk = append(slices.Clip(l.fullChunks), l.openChunk), nil
		if len(l.fullChunks) == MaxEventCount/eventChunkSize {
			l.fullChunks = l.fullChunks[1:]
		}
	}
	l.lastSequence++
	event.Sequence = l.lastSequence
	l.openChunk = slices.Concat(l.openChunk, []api.Event{event})
}

// LastEventSequence returns the sequence number of the newest event, or zero.
func (s *State) LastEventSequence() uint64 { return s.events.lastSequence }

// IterateEvents yields the retained events, oldest first, without copying them.
func (s *State) IterateEvents() iter.Seq[*api.Event] {
	return func(yield func(*api.Event) bool) {
		for _, chunk := range append(slices.Clip(s.events.fullChunks), s.events.openChunk) {
			for index := range chunk {
				if !yield(&chunk[index]) {
					return
				}
			}
		}
	}
}

// ListEvents returns the oldest retained events with a sequence number above after, at most limit of them.
func (s *State) ListEvents(after uint64, limit int) []api.Event {
	events := []api.Event{}
	for _, chunk := range append(slices.Clip(s.events.fullChunks), s.events.openChunk) {
		if len(chunk) == 0 || chunk[len(chunk)-1].Sequence <= after {
			continue
		}
		for _, event := range chunk {
			if event.Sequence > after && len(events) < limit {
				events = append(events, event)
			}
		}
	}
	return events
}

// ListNewestEvents returns the last limit events, oldest first.
func (s *State) ListNewestEvents(limit int) []api.Event {
	chunks := s.events.fullChunks[max(0, len(s.events.fullChunks)-1-limit/eventChunkSize):]
	events := append(slices.Concat(chunks...), s.events.openChunk...)
	return events[max(0, len(events)-limit):]
}
