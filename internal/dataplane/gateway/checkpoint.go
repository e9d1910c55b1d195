package gateway

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/playout"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

// appendCheckpoint empties the playout buffer. A receiver that appends nothing joins at the live edge, with a counted discontinuity.
func (r *receiver) appendCheckpoint(checkpoint *Checkpoint) {
	next := r.position
	if next.Epoch == 0 && r.held.Len() == 0 { // No packet has arrived, as before a booking's start. The markers tell the epoch.
		next = streampos.New(uint32(r.forwarder.GetEpoch()), 0)
	}
	if len(r.timedOutputs) == 0 || next.Epoch == 0 || r.isSuspended {
		return
	}
	saved := StreamCheckpoint{
		Number: r.stream.info.Number, ID: r.stream.info.ID, Messages: r.playout.TakeMessages(checkpoint.TakenAt),
		Backlogs: map[string][]playout.SavedMessage{}, Fragments: r.unpacker.GetFragments(), Next: next,
	}
	for _, output := range r.timedOutputs {
		if output.backlog.Len() > 0 {
			saved.Backlogs[output.url] = output.backlog.SaveMessages(checkpoint.TakenAt)
		}
	}
	checkpoint.Streams = append(checkpoint.Streams, saved)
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
	r.unpacker.SetFragments(saved.Fragments)
	r.playout.RestoreMessages(now, checkpoint.TakenAt, saved.Messages)
	r.forwarder.ResumeOutput(now, wire.PacketID{Epoch: wire.Epoch(saved.Next.Epoch), Sequence: saved.Next.GetSequence()})
	for _, output := range r.timedOutputs {
		output.awaitPeer(now)
		output.backlog.RestoreMessages(now, saved.Backlogs[output.url])
	}
	if saved.Next.Offset == 0 && len(saved.Messages) == 0 { // The stream has yet to start at this gateway.
		return nil
	}
	r.position = saved.Next
	if slices.ContainsFunc(r.timedOutputs, func(output *streamOutput) bool { return output.address.Scheme == endpoint.SchemeSRT }) {
		r.eventCount++ // at the shutdown, a decoder discards what still waits for its latency
	}
	return saved.Messages
}

// appendTakes saves the takes that have begun.
func (r *receiver) appendTakes(checkpoint *Checkpoint) {
	for _, output := range r.listOutputs() {
		saved := SavedTake{Number: r.info.Number, URL: output.url}
		switch {
		case output.cutRank > 0:
		case output.dueAt != 0:
			saved.DueIn = output.dueAt.Sub(checkpoint.TakenAt)
		default:
			continue
		}
		checkpoint.Takes.Entries = append(checkpoint.Takes.Entries, saved)
	}
}

// findTakeDueTime returns when the take of url by the stream number is due, or zero if it may have cut.
// hasBegun is false if the take is known to be later than c.
func (c *Checkpoint) findTakeDueTime(now monotime.Time, number uint32, url string) (dueAt monotime.Time, hasBegun bool) {
	if now < c.TakenAt {
		return 0, true
	}
	hasBegun = !c.Takes.IsComplete
	for _, saved := range c.Takes.Entries {
		if saved.Number == number && saved.URL == url {
			return c.TakenAt.Add(saved.DueIn), true
		}
		hasBegun = hasBegun || saved.Number == number // url may replace a URL that has cut
	}
	return 0, hasBegun
}
