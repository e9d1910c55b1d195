package output

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// A URL that moves from one gateway's key straight to its partner's is a new output there, which starts one latency later.
// The gateway that has had the URL keeps it until that output's first message, so the move needs no lease. That is the first
// with the mark of the output's start, unless the partner has had its table later and names another (outputquery.go).

// outputTransfer is the state of such a URL at the gateway that has had it.
type outputTransfer struct {
	// start is that of the partner's output, which plays extraLatency later than this gateway.
	start        nodeapi.Mark
	extraLatency time.Duration
	// From overlapAt the partner may be sending. deadline ends the transfer of a stream without messages.
	overlapAt, deadline monotime.Time
}

// deferTransfers returns entry with the URLs that this gateway keeps. It precedes the update of r.entry.
func (r *Receiver) deferTransfers(now monotime.Time, entry *nodeapi.Output) *nodeapi.Output {
	for _, output := range r.ListOutputs() {
		switch {
		case isCeded(entry, output.URL):
		case output.transfer != nil && !output.hasReachedPartnerStart && slices.Contains(entry.URLs, output.URL):
			// The move is reversed before the partner's first message. The partner's query learns that this output sends the whole buffer.
			output.ignoredStart, output.outputBoundary = entry.Intervals[output.URL].Start, outputBoundary{}
		default:
			if output.transfer != nil && r.playout.Len() > 0 && slices.Contains(slices.Concat(entry.URLs, entry.SiteURLs), output.URL) {
				r.eventCount++ // the URL's new start excludes the buffer
			}
			output.outputBoundary = outputBoundary{firstPosition: output.firstPosition}
		}
	}
	deferred := *entry
	for _, output := range r.timedOutputs {
		if isCeded(entry, output.URL) && !r.entry.HasPartnerURL(output.URL) && !r.env.IsHeld {
			output.transfer = r.newTransfer(now, entry, output.URL)
		}
		if output.transfer != nil {
			intervals := map[string]nodeapi.OutputInterval{output.URL: r.move.applied.Intervals[output.URL]}
			maps.Copy(intervals, deferred.Intervals)
			deferred.URLs, deferred.Intervals = append(slices.Clip(deferred.URLs), output.URL), intervals
		}
	}
	if len(deferred.URLs) > 0 && len(entry.URLs)+len(entry.SiteURLs) == 0 {
		deferred.Latency = r.move.applied.Latency // an entry without URLs has no automatic latency
	}
	r.hasTransfers = len(deferred.URLs) > len(entry.URLs)
	return &deferred
}

func (r *Receiver) newTransfer(now monotime.Time, entry *nodeapi.Output, url string) *outputTransfer {
	start, latency := entry.GetPartnerStart(url), r.playout.GetLatency()
	deadline := now.Add(latency + moveTimeout)
	if r.site == nil && len(r.entry.PartnerURLChecksums) == 0 { // a buffer that is not in use follows a change of the latency at once
		latency = cmp.Or(entry.Latency, r.move.applied.Latency)
	}
	startAt := min(now, r.env.Clock.ConvertToLocal(now, time.Unix(0, int64(start))))
	return &outputTransfer{start: start, extraLatency: latency - r.playout.GetLatency(), overlapAt: startAt.Add(latency), deadline: deadline}
}

// awaitTransferredPeers makes each output that entry takes from the partner keep its messages while the SRT peer stays there. It precedes the update of r.entry.
func (r *Receiver) awaitTransferredPeers(now monotime.Time) {
	for _, output := range r.timedOutputs {
		if r.entry != nil && isCeded(r.entry, output.URL) && output.firstPosition.Epoch == 0 {
			output.awaitPeer(now.Add(r.playout.GetLatency()))
			output.peerDeadline = max(output.peerDeadline, output.awaitedAt.Add(pipeline.MaxHoldTime+driver.MaxPeerLatency)) // the peer may have negotiated more than the URL's latency
		}
	}
}

// completeTransfers removes the outputs that have reached the partner's start or their deadline, or whose late messages would mix with the partner's.
func (r *Receiver) completeTransfers(now monotime.Time) {
	hasChanged := false
	for _, output := range r.timedOutputs {
		transfer := output.transfer
		if transfer != nil && r.isReceivingBefore(now, transfer.start) { // the source lacks the update; markReader ends this after computeMaxAge
			transfer.deadline = max(transfer.deadline, now.Add(r.playout.GetLatency()+moveTimeout))
		}
		if transfer != nil && (output.hasEndedAtPartnerStart() || now >= transfer.deadline ||
			(now >= transfer.overlapAt && r.playout.GetOldestAge(now) > r.playout.GetLatency()+transfer.extraLatency+maxRepeatTime)) {
			output.transfer, hasChanged = nil, true
		}
	}
	if hasChanged {
		r.configureOutputs(now, r.entry, r.partner)
		r.set.schedules.Reconcile()
	}
}
