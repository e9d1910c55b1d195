package gateway

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/playout"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

// Checkpoint holds the playout buffers of a gateway that has closed. Its next process plays
// them out, and asks the network for the packets that follow, so a restart loses no message.
type Checkpoint struct {
	// TakenAt is on the clock of the process that has the checkpoint. Whoever stores it must convert that.
	TakenAt monotime.Time
	Streams []StreamCheckpoint
}

// StreamCheckpoint is one stream's part of a Checkpoint.
type StreamCheckpoint struct {
	Number   uint32
	ID       string
	Messages []playout.SavedMessage
	// Fragments is the start of a message that the packet at Next continues.
	Fragments []byte
	Next      streampos.Position
}

// takeCheckpoint empties the playout buffers.
func (g *Gateway) takeCheckpoint() Checkpoint {
	checkpoint := Checkpoint{TakenAt: g.playedAt}
	for _, s := range g.streams {
		// Any other receiver joins at the live edge, with a counted discontinuity.
		if r := s.receiver; r != nil && len(r.timedOutputs) > 0 && r.position.Epoch != 0 && !r.isSuspended && !r.hasOutputBacklog() {
			checkpoint.Streams = append(checkpoint.Streams, StreamCheckpoint{
				Number: s.info.Number, ID: s.info.ID, Messages: r.playout.TakeMessages(checkpoint.TakenAt),
				Fragments: r.unpacker.GetFragments(), Next: r.position,
			})
		}
	}
	return checkpoint
}

// restoreCheckpoint continues where the previous process stopped, if the source can still repair all that followed.
// It returns the restored messages.
func (r *receiver) restoreCheckpoint(now monotime.Time) []playout.SavedMessage {
	checkpoint, info := &r.gateway.options.Checkpoint, &r.stream.info
	index := slices.IndexFunc(checkpoint.Streams, func(saved StreamCheckpoint) bool { return saved.Number == info.Number && saved.ID == info.ID })
	if index < 0 {
		return nil
	}
	saved := checkpoint.Streams[index]
	checkpoint.Streams = slices.Delete(checkpoint.Streams, index, index+1)
	if age := now.Sub(checkpoint.TakenAt); age < 0 || age > info.Burst+maxHoldTime {
		return nil
	}
	r.position = saved.Next
	r.unpacker.SetFragments(saved.Fragments)
	r.playout.RestoreMessages(now, checkpoint.TakenAt, saved.Messages)
	r.forwarder.ResumeOutput(now, wire.PacketID{Epoch: wire.Epoch(saved.Next.Epoch), Sequence: saved.Next.GetSequence()})
	for _, output := range r.timedOutputs {
		output.awaitPeer(now)
	}
	return saved.Messages
}
