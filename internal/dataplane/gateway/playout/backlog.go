package playout

import (
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/messagequeue"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Backlog holds messages that are due but cannot be sent yet. It releases them at
// catchUpSpeed times the rate at which they came, however long they have waited. The zero value is empty.
type Backlog struct {
	queue messagequeue.Queue[backlogEntry]
	pacer pacer
	// releasedDueAt is when the latest released message was pushed.
	releasedDueAt monotime.Time
	batch         []Message
}

type backlogEntry struct {
	Header
	dueAt monotime.Time
}

// Len returns the number of stored messages.
func (b *Backlog) Len() int { return b.queue.Len() }

// GetDelay returns how long the oldest message has waited, or zero.
func (b *Backlog) GetDelay(now monotime.Time) time.Duration {
	if b.queue.Len() == 0 {
		return 0
	}
	oldest, _ := b.queue.Peek()
	return now.Sub(oldest.dueAt)
}

// GetNextMark returns the mark of the oldest message. The backlog must not be empty.
func (b *Backlog) GetNextMark() nodeapi.Mark {
	oldest, _ := b.queue.Peek()
	return oldest.Mark
}

// Push stores copies of messages, and returns how many it dropped because it held maxSize bytes.
func (b *Backlog) Push(now monotime.Time, messages []Message, maxSize int) (dropCount uint64) {
	for _, message := range messages {
		if b.queue.Size() < maxSize {
			b.queue.Push(backlogEntry{message.Header, now}, message.Data)
		} else {
			dropCount++
		}
	}
	return dropCount
}

// Release returns the messages to send now, which are valid until the next Push or Release, and when the next one is due.
func (b *Backlog) Release(now monotime.Time) ([]Message, monotime.Time) {
	return b.ReleaseWhile(now, func(Header) bool { return true })
}

// ReleaseWhile is Release up to the first due message that isAllowed refuses. It then returns monotime.Never.
func (b *Backlog) ReleaseWhile(now monotime.Time, isAllowed func(Header) bool) ([]Message, monotime.Time) {
	for b.batch = b.batch[:0]; b.queue.Len() > 0; b.queue.Pop() {
		entry, data := b.queue.Peek()
		releaseAt := b.pacer.computeReleaseTime(entry.dueAt.Sub(b.releasedDueAt), 0)
		if releaseAt > now {
			return b.batch, releaseAt
		}
		if !isAllowed(entry.Header) {
			break
		}
		b.pacer.recordRelease(now, releaseAt, entry.dueAt)
		b.releasedDueAt, b.batch = entry.dueAt, append(b.batch, Message{entry.Header, data, b.queue.GetPin()})
	}
	return b.batch, monotime.Never
}

// DiscardWhile drops the oldest messages for as long as isObsolete holds.
func (b *Backlog) DiscardWhile(isObsolete func(header Header, dueAt monotime.Time) bool) {
	for b.queue.Len() > 0 {
		if entry, _ := b.queue.Peek(); !isObsolete(entry.Header, entry.dueAt) {
			return
		}
		b.queue.Pop()
	}
}

// Clear discards every message.
func (b *Backlog) Clear() { b.queue = messagequeue.Queue[backlogEntry]{} }

// Clone returns a backlog that continues like b, with its own copies of the messages.
func (b *Backlog) Clone() Backlog {
	clone := Backlog{pacer: b.pacer, releasedDueAt: b.releasedDueAt}
	for entry, data := range b.queue.All() {
		clone.queue.Push(entry, data)
	}
	return clone
}
