package playout

import (
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

// SavedMessage is a message that one process leaves to the next.
type SavedMessage struct {
	// DueIn is its playout time, relative to when it was saved.
	DueIn    time.Duration
	Position streampos.Position
	Mark     nodeapi.Mark
	Data     []byte
}

// TakeMessages empties the buffer. The result is valid until the next Push.
func (b *Buffer) TakeMessages(now monotime.Time) []SavedMessage {
	saved := make([]SavedMessage, 0, b.queue.Len())
	for b.queue.Len() > 0 {
		entry, message := b.queue.Pop()
		saved = append(saved, SavedMessage{DueIn: b.computePlayoutTime(entry).Sub(now), Position: entry.header.Position, Mark: entry.header.Mark, Data: message})
	}
	return saved
}

// RestoreMessages stores what TakeMessages returned at savedAt. Those that are overdue leave as a paced backlog.
func (b *Buffer) RestoreMessages(now, savedAt monotime.Time, messages []SavedMessage) {
	localClock := &sourceClock{}
	for _, saved := range messages {
		b.queue.Push(timing{
			clock: localClock, header: Header{Position: saved.Position, Mark: saved.Mark},
			ingestedAt: savedAt.Add(saved.DueIn - b.latency), arrivedAt: now, minSpacing: b.pacer.computeMinSpacing(len(saved.Data)),
		}, saved.Data)
	}
}

// SaveMessages returns the stored messages. The result is valid until the next Push or Release.
func (b *Backlog) SaveMessages(now monotime.Time) []SavedMessage {
	saved := make([]SavedMessage, 0, b.queue.Len())
	for entry, message := range b.queue.All() {
		saved = append(saved, SavedMessage{DueIn: entry.dueAt.Sub(now), Position: entry.Position, Mark: entry.Mark, Data: message})
	}
	return saved
}

// RestoreMessages stores what SaveMessages returned, with the same spacing.
func (b *Backlog) RestoreMessages(now monotime.Time, messages []SavedMessage) {
	for _, saved := range messages {
		b.queue.Push(backlogEntry{Header{Position: saved.Position, Mark: saved.Mark}, now.Add(saved.DueIn)}, saved.Data)
	}
}
