package output

import (
	"maps"
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/playout"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

// moveTimeout lets the partner get its table from this gateway, if it cannot reach a manager.
const moveTimeout = pipeline.MaxHoldTime

// outputMove moves a URL between the key of one gateway of a pair, its owner, and the key of their site. The two get their
// tables at different times, so each keeps the URL's old key until the owner holds the lease. The change then moves no sender (I4).
type outputMove struct {
	// applied is the entry in effect. While a move waits, entry is the one that completes it.
	applied, entry *nodeapi.Output
	isOwner        bool
	deadline       monotime.Time
	queriedAt      monotime.Time
	partnerEnd     partnerEnd
}

// outputBoundary divides the messages of a URL between two gateways that share no lease for it (outputquery.go).
type outputBoundary struct {
	// firstPosition is the first message that the output has got, and partnerStart that of the partner's output.
	firstPosition, partnerStart streampos.Position
	hasReachedPartnerStart      bool
	// transfer is set while the table gives the URL of this gateway to its partner.
	transfer *outputTransfer
}

func (o *Interval) hasEndedAtPartnerStart() bool {
	return o.hasReachedPartnerStart && o.Backlog.Len() == 0
}

// limitMessages returns the messages that precede partnerStart.
func (b *outputBoundary) limitMessages(messages []playout.Message) []playout.Message {
	if b.hasReachedPartnerStart {
		return nil
	}
	if b.firstPosition.Epoch == 0 && len(messages) > 0 {
		b.firstPosition = messages[0].Position
	}
	for index := 0; (b.partnerStart.Epoch != 0 || b.transfer != nil) && index < len(messages); index++ {
		if b.hasReachedPartnerStart = b.isSentByPartner(messages[index].Header); b.hasReachedPartnerStart {
			return messages[:index]
		}
	}
	return messages
}

func (b *outputBoundary) isSentByPartner(header playout.Header) bool {
	if header.Position.Epoch == b.partnerStart.Epoch {
		return header.Position.Offset >= b.partnerStart.Offset
	}
	return b.transfer != nil && header.Mark >= b.transfer.start
}

func isCeded(entry *nodeapi.Output, url string) bool {
	return entry.HasPartnerURL(url) && !slices.Contains(entry.URLs, url) && !slices.Contains(entry.SiteURLs, url)
}

func (m *outputMove) wasOwnURL(url string) bool {
	return m.applied != nil && slices.Contains(m.applied.URLs, url)
}

// deferMoves returns entry and partner without the moves that must wait for the lease.
func (r *Receiver) deferMoves(now monotime.Time, entry *nodeapi.Output, partner *nodeapi.Partner) (*nodeapi.Output, *nodeapi.Partner) {
	move := &r.move
	if move.applied == nil {
		return entry, partner
	}
	entering, leaving := listMovedURLs(entry, move.applied), listMovedURLs(move.applied, entry)
	hasMoves := len(entering)+len(leaving) > 0
	isNew := hasMoves && move.entry == nil
	if isNew || !hasMoves {
		move.partnerEnd = partnerEnd{}
	}
	if isNew {
		if move.deadline = now.Add(moveTimeout); len(leaving) > 0 { // An owner that has just started is ready after one latency.
			move.deadline = max(move.deadline, now.Add(r.playout.GetLatency()+moveTimeout/2))
		}
	}
	if move.entry, move.isOwner = nil, false; !hasMoves || r.site == nil { // newSiteOutputs gives a new lease to the owner
		return entry, partner
	}
	isUnmoved := func(url string) bool { return !slices.Contains(entering, url) && !slices.Contains(leaving, url) }
	ownUnmoved, ownEntering, deferred := filterURLs(entry.URLs, isUnmoved), filterURLs(entering, move.wasOwnURL), *entry
	gainsURL := len(ownUnmoved) < len(entry.URLs)
	if r.env.IsHeld && !gainsURL { // the partner has not waited for an absent gateway
		return entry, partner
	}
	deferred.URLs, deferred.SiteURLs = slices.Concat(ownUnmoved, ownEntering), slices.Concat(filterURLs(entry.SiteURLs, isUnmoved), leaving)
	deferred.PartnerURLChecksums, deferred.Intervals = move.applied.PartnerURLChecksums, map[string]nodeapi.OutputInterval{}
	for _, url := range leaving {
		deferred.Intervals[url] = move.applied.Intervals[url]
	}
	if maps.Copy(deferred.Intervals, entry.Intervals); len(entry.URLs)+len(entry.SiteURLs) == 0 {
		deferred.Latency = move.applied.Latency // an entry without URLs has no automatic latency
	}
	if move.entry, move.isOwner = entry, len(ownEntering) > 0 || gainsURL; move.isOwner && isNew {
		r.site.lease.DrainDeferredUntil = now.Add(moveTimeout) // the partner completes the move only while the owner holds the lease
	}
	return &deferred, r.site.lease.Entry
}

// listMovedURLs returns the URLs that have the site's key in entry, and a gateway's key in other.
func listMovedURLs(entry, other *nodeapi.Output) []string {
	return filterURLs(entry.SiteURLs, func(url string) bool {
		return !slices.Contains(other.SiteURLs, url) && (slices.Contains(other.URLs, url) || other.HasPartnerURL(url))
	})
}

func filterURLs(urls []string, isKept func(string) bool) []string {
	return slices.DeleteFunc(slices.Clone(urls), func(url string) bool { return !isKept(url) })
}

// continueMovedOutputs passes the wait for a peer, with its backlog, from each of previous that has changed its key to its successor.
func (r *Receiver) continueMovedOutputs(previous []*Interval) {
	for _, output := range r.ListOutputs() {
		index := slices.IndexFunc(previous, func(other *Interval) bool { return other.IsRemoved && other.URL == output.URL })
		if index >= 0 && (r.site == nil || r.site.isSending || !slices.Contains(r.site.outputs, output)) {
			from := previous[index]
			output.Backlog, output.awaitedAt, output.peerDeadline = from.Backlog, from.awaitedAt, max(output.peerDeadline, from.peerDeadline)
		}
	}
}

// completeMoves applies the table's entry once the lease allows that.
func (r *Receiver) completeMoves(now monotime.Time) {
	move, site := &r.move, r.site
	isPartnerAbsent := !site.lease.HasCurrentClaim() && site.lease.GetPartnerClaim().Rank == 0
	isDue, leaving, entering := now >= move.deadline, listMovedURLs(move.applied, move.entry), r.listEnteringOutputs()
	var gained []string
	if move.partnerEnd.position.Epoch != 0 {
		gained = r.listGainedURLs()
	}
	switch {
	case len(gained) > 0:
		if isDue = true; !site.isSending && !site.isComplete() {
			r.eventCount++
		}
	case !move.isOwner: // An owner that seems absent may only be slow.
		ceded := r.listCededOutputs()
		isDue = isDue || site.isHeldByPartner() || (len(ceded) > 0 && !slices.ContainsFunc(ceded, func(output *Interval) bool { return !output.hasEndedAtPartnerStart() }))
	case site.isSending && !site.isExclusive && len(leaving) == 0: // The partner may take over, and would send the URL too.
		isDue = true
	case !site.isSending && site.lease.IsHolder() && !site.lease.HasContact(now) && len(leaving) == 0: // The partner has changed the key, and takes the lease back.
		isDue = true
		r.eventCount++
	case site.isSending: // The partner would take over if the lease ended before its own table had changed.
		// The previous holder's progress may be ahead of this playout, and does not apply to an entering URL.
		hasCaughtUp := len(entering) == 0 || site.timeline.Covers(site.monitor.playedThrough, site.sentThrough)
		isDue = site.queue.Len() == 0 && (isDue || (hasCaughtUp && (isPartnerAbsent || len(move.entry.SiteURLs) > 0)))
	case site.isBehindHolder(now) && len(leaving) > 0:
		return // the partner has sent what this gateway is playing
	case isDue, len(leaving) == 0 && slices.ContainsFunc(entering, func(output *Interval) bool { return output.partnerStart.Epoch != 0 }):
		isDue = true
		r.eventCount++ // the partner stops or starts at another position
	}
	if !isDue {
		return
	}
	if r.changesSender() {
		r.sendStartQueries(now, kindEndNotice, slices.Concat(entering, r.listCededOutputs()))
	} else {
		r.sendStartQueries(now, kindStartQuery, entering)
	}
	entry, end := move.entry, move.partnerEnd
	move.entry, move.isOwner, move.partnerEnd = nil, false, partnerEnd{}
	r.applyEntry(now, entry, r.partner)
	for _, output := range r.ListOutputs() {
		switch {
		case slices.Contains(gained, output.URL):
			end.continueOutput(now, output, &site.timeline)
		case output.Backlog.Len() > 0: // it has not sent what it has got
		case slices.Contains(leaving, output.URL):
			output.sentThrough = site.sentThrough
		case slices.ContainsFunc(entering, func(previous *Interval) bool { return previous.URL == output.URL }):
			output.sentThrough = site.monitor.playedThrough
		}
	}
	r.set.schedules.Reconcile()
}
