package gateway

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/playout"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// appendCheckpoint empties the playout buffer. A receiver that appends nothing joins at the live edge, with a counted discontinuity.
func (r *receiver) appendCheckpoint(checkpoint *Checkpoint) {
	if len(r.timedOutputs) > 0 && r.position.Epoch != 0 && !r.isSuspended && !r.hasOutputBacklog() {
		checkpoint.Streams = append(checkpoint.Streams, StreamCheckpoint{
			Number: r.stream.info.Number, ID: r.stream.info.ID, Messages: r.playout.TakeMessages(checkpoint.TakenAt),
			Fragments: r.unpacker.GetFragments(), Next: r.position,
		})
	}
}

// restoreCheckpoint continues where the previous process stopped, if the source can still repair all that followed.
// It returns the restored messages.
func (r *receiver) restoreCheckpoint(now monotime.Time) []playout.SavedMessage {
	checkpoint, info := &r.env.options.Checkpoint, &r.stream.info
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
	if slices.ContainsFunc(r.timedOutputs, func(output *streamOutput) bool { return output.address.Scheme == endpoint.SchemeSRT }) {
		r.eventCount++ // at the shutdown, a decoder discards what still waits for its latency
	}
	return saved.Messages
}
