package output

import (
	"cmp"
	"maps"
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/playout"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/schedule"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Below cluster version 4 an output has no lease of its own. A URL that moves from one gateway's key to its partner's
// is then a new output there, with a start. The gateway that has had it sends the messages that precede that start.

// transfer is the state of such a URL at the gateway that has had it.
type transfer struct {
	partnerStart nodeapi.Mark
	// deadline ends the transfer of a stream without messages.
	deadline monotime.Time
}

// keepTransferredURLs returns entry with the URLs that it gives to the partner, and whose last messages this gateway has yet to send.
func (r *Receiver) keepTransferredURLs(now monotime.Time, entry *nodeapi.Output) *nodeapi.Output {
	kept := *entry
	for _, output := range r.timedOutputs {
		start := entry.GetPartnerStart(output.URL)
		isRemoved := !slices.Contains(entry.URLs, output.URL) && !slices.Contains(entry.SiteURLs, output.URL)
		if !isRemoved && output.transfer.partnerStart != 0 { // The URL has come back.
			output.transfer = transfer{}
			output.hasReturned = false
		}
		if !isRemoved || start == 0 || output.hasReturned || r.env.IsHeld {
			continue
		}
		deadline := now.Add(r.playout.GetLatency() + pipeline.MaxHoldTime)
		output.transfer = transfer{partnerStart: start, deadline: cmp.Or(output.transfer.deadline, deadline)}
		kept.URLs = append(slices.Clip(kept.URLs), output.URL)
		kept.Latency = cmp.Or(kept.Latency, r.playout.GetLatency()) // An entry without URLs has no automatic latency.
		kept.Intervals = maps.Clone(kept.Intervals)
		kept.Intervals[output.URL] = nodeapi.OutputInterval{Start: output.start, TakeRank: output.TakeRank >> 32}
	}
	return &kept
}

// writeTransferredBatch is writeBatch for an output with a transfer.
func (r *Receiver) writeTransferredBatch(now monotime.Time, output *Interval, messages []playout.Message) monotime.Time {
	start := output.transfer.partnerStart
	if index := slices.IndexFunc(messages, func(message playout.Message) bool { return message.Mark >= start }); index >= 0 {
		messages = messages[:index]
	}
	deadline := r.writeBatch(now, output, messages)
	if (r.releasedMark >= start || now >= output.transfer.deadline) && output.endInterval() {
		output.hasReturned = true
		r.set.schedules.Reconcile()
	}
	if output.hasReturned {
		return deadline
	}
	return min(deadline, max(output.transfer.deadline, now.Add(schedule.PendingRetryInterval)))
}
