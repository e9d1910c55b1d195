package output

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/playout"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

// AppendCheckpoint empties the playout buffer. A receiver that appends nothing joins at the live edge, with a counted discontinuity.
func (r *Receiver) AppendCheckpoint(checkpoint *pipeline.Checkpoint) {
	r.appendTakes(checkpoint)
	next := r.position
	if next.Epoch == 0 && r.held.Len() == 0 { // No packet has arrived, as before a booking's start. The markers tell the epoch.
		next = streampos.New(uint32(r.forwarder.GetEpoch()), 0)
	}
	if len(r.timedOutputs) == 0 || next.Epoch == 0 || r.isSuspended {
		return
	}
	saved := pipeline.StreamCheckpoint{
		Number: r.stream.Info.Number, ID: r.stream.Info.ID, Messages: r.playout.TakeMessages(checkpoint.TakenAt),
		Backlogs: map[string][]playout.SavedMessage{}, Fragments: r.unpacker.GetFragments(), Next: next,
	}
	for _, output := range r.timedOutputs {
		if output.Backlog.Len() > 0 {
			saved.Backlogs[output.URL] = output.Backlog.SaveMessages(checkpoint.TakenAt)
		}
	}
	checkpoint.Streams = append(checkpoint.Streams, saved)
}

// restoreCheckpoint continues where the previous process stopped, if the source can still repair all that followed.
// It returns the restored messages.
func (r *Receiver) restoreCheckpoint(now monotime.Time) []playout.SavedMessage {
	checkpoint, info := &r.env.Options.Checkpoint, &r.stream.Info
	index := slices.IndexFunc(checkpoint.Streams, func(saved pipeline.StreamCheckpoint) bool { return saved.Number == info.Number && saved.ID == info.ID })
	if index < 0 {
		return nil
	}
	saved := checkpoint.Streams[index]
	checkpoint.Streams = slices.Delete(checkpoint.Streams, index, index+1)
	if age := now.Sub(checkpoint.TakenAt); age < 0 || age > info.Burst+pipeline.MaxHoldTime {
		return nil
	}
	r.unpacker.SetFragments(saved.Fragments)
	r.playout.RestoreMessages(now, checkpoint.TakenAt, saved.Messages)
	r.forwarder.ResumeOutput(now, wire.PacketID{Epoch: wire.Epoch(saved.Next.Epoch), Sequence: saved.Next.GetSequence()})
	for _, output := range r.timedOutputs {
		output.awaitPeer(now)
		output.Backlog.RestoreMessages(now, saved.Backlogs[output.URL])
	}
	if saved.Next.Offset == 0 && len(saved.Messages) == 0 { // The stream has yet to start at this gateway.
		return nil
	}
	r.position = saved.Next
	if slices.ContainsFunc(r.timedOutputs, func(output *Interval) bool { return output.Address.Scheme == endpoint.SchemeSRT }) {
		r.eventCount++ // at the shutdown, a decoder discards what still waits for its latency
	}
	return saved.Messages
}

// appendTakes saves the takes that have begun.
func (r *Receiver) appendTakes(checkpoint *pipeline.Checkpoint) {
	for _, output := range r.ListOutputs() {
		saved := pipeline.SavedTake{Number: r.info.Number, URL: output.URL}
		switch {
		case output.CutRank > 0:
		case output.dueAt != 0:
			saved.DueIn = output.dueAt.Sub(checkpoint.TakenAt)
		default:
			continue
		}
		checkpoint.Takes.Entries = append(checkpoint.Takes.Entries, saved)
	}
}
