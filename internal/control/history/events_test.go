package history

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestPagesBySequenceSkipNoEventWhenTheTimeStepsBack(t *testing.T) {
	f, events := newFixture(t), make([]api.Event, 2*minEventPageSize)
	for index := range events {
		events[index] = api.Event{Sequence: uint64(index + 1), Time: f.getTime(float64(len(events) - index)).UTC(), Kind: api.EventNodeDown}
	}
	f.entries = EncodeEvents(events)
	f.commit()
	for expected := range slices.Chunk(events, 700) {
		query := EventQuery{EventFilter: api.EventFilter{Until: time.Now()}, After: expected[0].Sequence - 1, Limit: 700, OrdersBySequence: true}
		if actual := must.Get(ListEvents(t.Context(), f, f.state, query)); !slices.Equal(actual, expected) {
			t.Errorf("the page after %d differs from the next %d events", query.After, len(expected))
		}
	}
}
