package store

import (
	"errors"
	"slices"
	"strconv"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/emulation/generate"
)

func TestEveryEventReachesTheHistoryAlthoughOneEntryOverflowsTheLog(t *testing.T) {
	const eventCount = state.MaxEventCount + 2000
	commands, _ := buildCommands(16, 24, generate.Traffic{StreamCount: 1, MaxReceiverCount: 6})
	s, burst := New(), &state.Command{TopologyVersion: 1}
	for index := range eventCount {
		burst.Events = append(burst.Events, api.Event{Kind: api.EventStreamDeleted, Subject: strconv.Itoa(index)})
	}
	if err := applyCommands(s, commands[:1]); err != nil {
		t.Fatal(err)
	}
	after := s.Load().LastEventSequence()
	rejected := &state.Command{TopologyVersion: 7, Streams: []state.StreamChange{{ID: "absent"}}, Events: burst.Events[:1]}
	if err := applyCommands(s, []*state.Command{burst, rejected}); !errors.Is(err, state.ErrConflict) {
		t.Fatalf("the entry's result is %v, expected a conflict of its second command", err)
	}
	var events []api.Event
	for batch := s.TakeEventsAfter(after, 5000); len(batch) > 0; batch = s.TakeEventsAfter(batch[len(batch)-1].Sequence, 5000) {
		events = append(events, batch...)
	}
	if len(events) != eventCount || events[0].Sequence != after+1 || !slices.Equal(events[eventCount-10:], s.Load().ListNewestEvents(10)) {
		t.Errorf("got %d events, expected %d with the sequence numbers of the log", len(events), eventCount)
	}
}
