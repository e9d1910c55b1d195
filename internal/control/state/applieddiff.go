package state

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

// AppliedDiff is one stream before and after a log entry. Previous is nil for a creation, and Next for a deletion.
type AppliedDiff struct {
	Previous, Next           *Stream
	PreviousGraph, NextGraph *topology.Graph
	// Time is that of the newest event. Unless HasEvent, that event is from an earlier entry, so Time is only a lower bound.
	Time     time.Time
	HasEvent bool
	// Encoded replaces the streams and the graphs in a diff that was read from a snapshot.
	Encoded *EncodedVersion
}

// EncodedVersion is the result of a diff, as package history stores it.
type EncodedVersion struct {
	ID     string `json:"id"`
	Number uint32 `json:"number"`
	Data   []byte `json:"data"`
}

// ListAppliedDiffs returns the effect on each stream of commands, which have turned previous into next.
func ListAppliedDiffs(previous, next *State, commands []*Command) (diffs []*AppliedDiff) {
	ids := map[string]bool{}
	for _, command := range commands {
		for _, change := range command.Streams {
			ids[change.ID] = true
		}
	}
	if previous.graph != next.graph {
		for _, stream := range next.streams {
			ids[stream.ID] = true
		}
	}
	var eventTime time.Time
	for _, event := range next.ListEvents(max(next.LastEventSequence(), 1)-1, 1) {
		eventTime = event.Time
	}
	addDiff := func(before, after *Stream) {
		if before != after {
			diffs = append(diffs, &AppliedDiff{before, after, previous.graph, next.graph, eventTime, next.LastEventSequence() != previous.LastEventSequence(), nil})
		}
	}
	for id := range ids {
		before, after := previous.FindStream(id), next.FindStream(id)
		if before != nil && after != nil && before.Number != after.Number {
			addDiff(before, nil)
			before = nil
		}
		addDiff(before, after)
	}
	return diffs
}
