package history

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/archive"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// minEventPageSize bounds the number of scans for a query that skips many events.
const minEventPageSize = 1000

// storedEvent has the time as an integer, because CBOR's own encoding of a time omits the fraction of a second.
type storedEvent struct {
	_        struct{} `cbor:",toarray"`
	Sequence uint64
	Time     int64
	Kind     api.EventKind

	Actor, Subject, Message string
}

// storedScopedEvent replaces a storedEvent that has an audience. It needs cluster version 4.
type storedScopedEvent struct {
	Event    storedEvent `cbor:"1,keyasint"`
	Audience string      `cbor:"2,keyasint"`
}

// decodeEvents omits an entry that does not decode, like decodeEntries.
func decodeEvents(entries []archive.Entry) (events []api.Event) {
	for _, entry := range entries {
		var decoded storedScopedEvent
		if cbor.Unmarshal(entry.Data, &decoded.Event) != nil && cbor.Unmarshal(entry.Data, &decoded) != nil {
			continue
		}
		stored := decoded.Event
		events = append(events, api.Event{
			Sequence: stored.Sequence, Time: time.Unix(0, stored.Time).UTC(), Kind: stored.Kind,
			Actor: stored.Actor, Subject: stored.Subject, Message: stored.Message, Audience: decoded.Audience,
		})
	}
	return events
}

// EncodeEvents returns the archive's entries for events. Each is stored by its time, and again by its subject.
func EncodeEvents(events []api.Event) (entries []archive.Entry) {
	for _, event := range events {
		stored := storedEvent{Sequence: event.Sequence, Time: convertToNanoseconds(event.Time), Kind: event.Kind, Actor: event.Actor, Subject: event.Subject, Message: event.Message}
		var value any = stored
		if event.Audience != "" {
			value = storedScopedEvent{stored, event.Audience}
		}
		for _, prefix := range [...]string{eventPrefix, formatSubjectPrefix(event.Subject)} {
			entries = appendEntry(entries, archive.Entry{Key: prefix + formatNumbers(uint64(stored.Time), event.Sequence), Revision: 1, EndAt: stored.Time}, value)
		}
	}
	return entries
}

func formatSubjectPrefix(subject string) string {
	return subjectPrefix + subject[:min(len(subject), maxTextSize)] + separator
}

// EventQuery selects one page of events.
type EventQuery struct {
	api.EventFilter
	// After omits the events up to this sequence number. With Since, it omits only those of exactly that time.
	After uint64
	Limit int
	// SelectsNewest selects the last page instead of the first one. It requires Stream or Target.
	SelectsNewest bool
	// OrdersBySequence is for pages that After alone selects. The times of events can step back.
	OrdersBySequence bool
	// IsVisible, unless nil, selects the events of a token's scope.
	IsVisible func(api.Event) bool
}

func (q EventQuery) excludesEvent(event api.Event) bool {
	return !q.Matches(event) || (event.Sequence <= q.After && (q.Since.IsZero() || event.Time.Equal(q.Since))) ||
		(q.IsVisible != nil && !q.IsVisible(event))
}

func (q EventQuery) compareEvents(a, b api.Event) int {
	byTime, bySequence := a.Time.Compare(b.Time), cmp.Compare(a.Sequence, b.Sequence)
	if q.OrdersBySequence {
		return cmp.Or(bySequence, byTime)
	}
	return cmp.Or(byTime, bySequence)
}

// scanEvents reads page and the following ones, until it has query.Limit events that query selects or none can follow.
func scanEvents(ctx context.Context, store Store, page archive.Range, query EventQuery) (events []api.Event, err error) {
	for {
		results, err := store.Scan(ctx, []archive.Range{page})
		if err = cmp.Or(context.Cause(ctx), err); err != nil {
			return nil, err
		}
		// Beyond the limit, the union lacks the entries of a replica that has reached it.
		entries := results[0][:min(len(results[0]), cmp.Or(page.Limit, len(results[0])))]
		events = append(events, slices.DeleteFunc(decodeEvents(entries), query.excludesEvent)...)
		if page.Limit == 0 || len(entries) < page.Limit || (len(events) >= query.Limit && !query.OrdersBySequence) {
			return events, nil
		}
		slices.SortFunc(events, query.compareEvents)
		events = events[:min(len(events), query.Limit)]
		last := entries[len(entries)-1]
		if page.Start = last.Key + "\x00"; !query.Until.IsZero() && last.EndAt >= convertToNanoseconds(query.Until) {
			return events, nil
		}
	}
}

// ListEvents returns the events that query selects, in its order. current has the newest ones, which the archive may still lack.
func ListEvents(ctx context.Context, store Store, current *state.State, query EventQuery) ([]api.Event, error) {
	selected := archive.Range{Prefix: eventPrefix, Limit: max(query.Limit, minEventPageSize)}
	if subject := cmp.Or(query.Stream, query.Target); subject != "" {
		selected = archive.Range{Prefix: formatSubjectPrefix(subject)}
	}
	selected.Start = selected.Prefix + formatNumbers(uint64(max(convertToNanoseconds(query.Since), store.GetHorizon())), query.After+1)
	events, err := scanEvents(ctx, store, selected, query)
	if err != nil {
		return nil, err
	}
	events = append(events, slices.DeleteFunc(current.ListEvents(0, state.MaxEventCount), query.excludesEvent)...)
	slices.SortFunc(events, query.compareEvents)
	events = slices.CompactFunc(events, func(a, b api.Event) bool { return query.compareEvents(a, b) == 0 })
	count := min(len(events), query.Limit)
	if query.SelectsNewest {
		return events[len(events)-count:], nil
	}
	return events[:count], nil
}
