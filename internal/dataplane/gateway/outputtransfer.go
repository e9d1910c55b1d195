package gateway

import (
	"maps"
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// A URL that moves from one gateway's key straight to its partner's is a new output there, which starts one latency later.
// The gateway that has had the URL keeps it until that output's first message (outputquery.go), so the move needs no lease.

// deferTransfers returns entry with the URLs that this gateway keeps. It precedes the update of r.entry.
func (r *receiver) deferTransfers(now monotime.Time, entry *nodeapi.Output) *nodeapi.Output {
	for _, output := range r.listOutputs() {
		if !isCeded(entry, output.url) { // an update may have reversed a move
			output.outputBoundary = outputBoundary{firstPosition: output.firstPosition}
		}
	}
	deferred := *entry
	for _, output := range r.timedOutputs {
		if isCeded(entry, output.url) && !r.entry.HasPartnerURL(output.url) && !r.env.isHeld {
			output.transferDeadline = now.Add(r.playout.GetLatency() + plan.MaxGap)
		}
		if output.transferDeadline != 0 {
			intervals := map[string]nodeapi.OutputInterval{output.url: r.move.applied.Intervals[output.url]}
			maps.Copy(intervals, deferred.Intervals)
			deferred.URLs, deferred.Intervals = append(slices.Clip(deferred.URLs), output.url), intervals
		}
	}
	if len(deferred.URLs) > 0 && len(entry.URLs)+len(entry.SiteURLs) == 0 {
		deferred.Latency = r.move.applied.Latency // an entry without URLs has no automatic latency
	}
	r.hasTransfers = len(deferred.URLs) > len(entry.URLs)
	return &deferred
}

// awaitTransferredPeers makes each output that entry takes from the partner keep its messages while the SRT peer stays there. It precedes the update of r.entry.
func (r *receiver) awaitTransferredPeers(now monotime.Time) {
	for _, output := range r.timedOutputs {
		if r.entry != nil && isCeded(r.entry, output.url) && output.firstPosition.Epoch == 0 {
			output.awaitPeer(now.Add(r.playout.GetLatency()))
		}
	}
}

// completeTransfers removes the outputs that have reached the partner's start or their deadline.
func (r *receiver) completeTransfers(now monotime.Time) {
	hasChanged := false
	for _, output := range r.timedOutputs {
		if output.transferDeadline != 0 && (output.hasEndedAtPartnerStart() || now >= output.transferDeadline) {
			output.transferDeadline, hasChanged = 0, true
		}
	}
	if hasChanged {
		r.configure(now, r.entry, r.partner)
		r.set.schedules.reconcile()
	}
}
