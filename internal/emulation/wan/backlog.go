package wan

import (
	"slices"
	"sort"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// backlog is the work that waits for a server of constant rate: a link's queue, or the tokens that its policer lacks.
// The shards of a node read their sockets at different times, so arrivals can be added out of order.
// An arrival that is at most historySpan older than the newest one takes its position in time. The zero value is empty.
type backlog struct {
	historySpan time.Duration
	// settledAt is when the arrivals that have left the history are done.
	settledAt monotime.Time
	arrivals  []arrival
}

type arrival struct {
	at, doneAt monotime.Time
	work       time.Duration
}

// getIdleAt returns when all work is done.
func (b *backlog) getIdleAt() monotime.Time { return b.getDoneAt(len(b.arrivals)) }

// getDoneAt returns when the first count arrivals are done.
func (b *backlog) getDoneAt(count int) monotime.Time {
	if count == 0 {
		return b.settledAt
	}
	return b.arrivals[count-1].doneAt
}

func (b *backlog) countArrivalsUntil(at monotime.Time) int {
	return sort.Search(len(b.arrivals), func(index int) bool { return b.arrivals[index].at > at })
}

// predictArrival returns when an arrival would be done, and whether it and all that it delays would be done within limit.
func (b *backlog) predictArrival(at monotime.Time, work, limit time.Duration) (doneAt monotime.Time, fits bool) {
	count := b.countArrivalsUntil(at)
	doneAt = max(b.getDoneAt(count), at).Add(work)
	laterDoneAt := doneAt
	for _, later := range b.arrivals[count:] {
		laterDoneAt = max(laterDoneAt, later.at).Add(later.work)
		if laterDoneAt == later.doneAt {
			break
		}
		if laterDoneAt.Sub(later.at) > limit {
			return doneAt, false
		}
	}
	return doneAt, doneAt.Sub(at) <= limit
}

func (b *backlog) addArrival(at monotime.Time, work time.Duration) {
	if b.historySpan == 0 {
		b.settledAt = max(b.settledAt, at).Add(work)
		return
	}
	index := b.countArrivalsUntil(at) - 1
	if index < 0 || b.arrivals[index].at != at {
		index++
		b.arrivals = slices.Insert(b.arrivals, index, arrival{at: at})
	}
	b.arrivals[index].work += work
	for ; index < len(b.arrivals); index++ {
		next := &b.arrivals[index]
		doneAt := max(b.getDoneAt(index), next.at).Add(next.work)
		if doneAt == next.doneAt {
			break
		}
		next.doneAt = doneAt
	}
	if at.Sub(b.arrivals[0].at) > 2*b.historySpan {
		count := b.countArrivalsUntil(at.Add(-b.historySpan))
		b.settledAt = b.getDoneAt(count)
		b.arrivals = slices.Delete(b.arrivals, 0, count)
	}
}
