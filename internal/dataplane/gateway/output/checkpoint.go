package output

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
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
	outputs := r.listOwnOutputs()
	if len(outputs) == 0 || next.Epoch == 0 || r.isSuspended || r.forwarder.HasYielded() {
		return
	}
	saved := pipeline.StreamCheckpoint{
		Number: r.stream.Info.Number, ID: r.stream.Info.ID, Messages: r.playout.TakeMessages(checkpoint.TakenAt),
		Backlogs: map[string][]playout.SavedMessage{}, Fragments: r.unpacker.GetFragments(), Next: next,
	}
	if r.IsDraining() {
		saved.EndedEntry = r.buildEndedEntry(outputs)
	}
	for _, output := range outputs {
		backlog := output.Backlog.SaveMessages(checkpoint.TakenAt)
		if output.site != nil && output.site.isSending {
			backlog = append(backlog, output.site.queue.SaveMessages(checkpoint.TakenAt)...)
		}
		if len(backlog) > 0 {
			saved.Backlogs[output.URL] = backlog
		}
	}
	checkpoint.Streams = append(checkpoint.Streams, saved)
}

// buildEndedEntry returns the entry with which the next process can play outputs out, without the network.
func (r *Receiver) buildEndedEntry(outputs []*Interval) *nodeapi.Stream {
	entry := &nodeapi.Output{Mode: r.info.Mode, Latency: r.playout.GetLatency(), Intervals: map[string]nodeapi.OutputInterval{}}
	for _, output := range outputs {
		if !output.IsOver {
			entry.URLs = append(entry.URLs, output.URL)
			entry.Intervals[output.URL] = nodeapi.OutputInterval{
				Start: output.start, TakeRank: output.TakeRank >> 32, Subrank: uint32(output.TakeRank),
			}
		}
	}
	return &nodeapi.Stream{
		Number: r.info.Number, ID: r.info.ID, RateBps: r.info.RateBps, Burst: r.info.Burst, Output: entry,
		BookedStartAt: r.stream.StartAt, EndAt: r.stream.EndAt, IsDeleted: true, IsBookedEnd: r.stream.IsBookedEnd,
	}
}

// restoreCheckpoint continues where the previous process stopped, if the source can still repair all that followed.
func (r *Receiver) restoreCheckpoint(now monotime.Time) {
	checkpoint, info := &r.env.Options.Checkpoint, &r.stream.Info
	index := slices.IndexFunc(checkpoint.Streams, func(saved pipeline.StreamCheckpoint) bool { return saved.Number == info.Number && saved.ID == info.ID })
	if index < 0 {
		return
	}
	saved := checkpoint.Streams[index]
	checkpoint.Streams = slices.Delete(checkpoint.Streams, index, index+1)
	if age := now.Sub(checkpoint.TakenAt); age < 0 || age > info.Burst+pipeline.MaxHoldTime {
		return
	}
	r.isResumed = true
	r.drain.precedesRestart = saved.EndedEntry != nil
	r.unpacker.SetFragments(saved.Fragments)
	r.playout.RestoreMessages(now, checkpoint.TakenAt, saved.Messages)
	r.forwarder.ResumeOutput(now, wire.PacketID{Epoch: wire.Epoch(saved.Next.Epoch), Sequence: saved.Next.GetSequence()})
	outputs := r.listOwnOutputs()
	for _, output := range outputs {
		output.awaitPeer(now)
		backlog := &output.Backlog
		if output.site != nil {
			backlog = &output.site.queue
		}
		backlog.RestoreMessages(now, saved.Backlogs[output.URL])
	}
	for _, site := range r.sites {
		for _, message := range saved.Messages {
			site.recordArrival(message.Position) // The source may already have a later epoch, which the site must order after this one.
		}
	}
	if saved.Next.Offset == 0 && len(saved.Messages) == 0 { // The stream has yet to start at this gateway.
		return
	}
	r.position = saved.Next
	if slices.ContainsFunc(outputs, func(output *Interval) bool { return output.Address.Scheme == endpoint.SchemeSRT }) {
		r.eventCount++ // at the shutdown, a decoder discards what still waits for its latency
	}
}

// listOwnOutputs returns the outputs behind the playout buffer that no partner can continue.
func (r *Receiver) listOwnOutputs() []*Interval {
	outputs := slices.Clone(r.timedOutputs)
	for _, site := range r.sites {
		if site.eligible == eligibleSelf {
			outputs = append(outputs, site.outputs...)
		}
	}
	return outputs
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
