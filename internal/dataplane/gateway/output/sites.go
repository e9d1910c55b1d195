package output

import (
	"cmp"
	"maps"
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// configureSites makes r.sites match the leases of entry, and returns the site of each URL that has one.
// The outputs under the site's key share the lease of the stream. An output that has moved has its own.
func (r *Receiver) configureSites(now monotime.Time, entry *nodeapi.Output, partner *nodeapi.Partner) map[string]*siteOutputs {
	previous, previousOutputs := r.sites, r.ListOutputs()
	r.sites = nil
	isMoved := func(url string) bool { return entry.Intervals[url].Move.LeaseID != 0 }
	movedURLs := slices.DeleteFunc(slices.Collect(maps.Keys(entry.Intervals)), func(url string) bool { return !isMoved(url) })
	if partner == nil || len(entry.SiteURLs)+len(movedURLs) == 0 {
		return nil
	}
	findSite := func(leaseID uint32) *siteOutputs {
		for _, site := range previous {
			if site.move.LeaseID == leaseID && site.lease.Entry.ID == partner.ID {
				return site
			}
		}
		return nil
	}
	sharedURLs := slices.DeleteFunc(slices.Clone(entry.SiteURLs), isMoved)
	shared := findSite(0)
	if shared == nil {
		shared = r.newSharedSite(now, entry, partner, sharedURLs)
	}
	r.sites = append(r.sites, shared)
	sitesByURL := map[string]*siteOutputs{}
	for _, url := range sharedURLs {
		sitesByURL[url] = shared
	}
	slices.SortFunc(movedURLs, func(a, b string) int {
		return cmp.Compare(entry.Intervals[a].Move.LeaseID, entry.Intervals[b].Move.LeaseID)
	})
	for _, url := range movedURLs {
		move := entry.Intervals[url].Move
		site := findSite(move.LeaseID)
		if site == nil {
			site = r.newMovedSite(now, partner, move, findOutput(previousOutputs, url))
		}
		site.configureMove(now, move, getEligibility(entry, url))
		r.sites = append(r.sites, site)
		sitesByURL[url] = site
	}
	for _, site := range r.sites {
		site.lease.Entry = partner
	}
	return sitesByURL
}

func findOutput(outputs []*Interval, url string) *Interval {
	if index := slices.IndexFunc(outputs, func(output *Interval) bool { return output.URL == url }); index >= 0 {
		return outputs[index]
	}
	return nil
}

// newSharedSite continues those of urls that this gateway has sent alone, as before its site got a second gateway.
func (r *Receiver) newSharedSite(now monotime.Time, entry *nodeapi.Output, partner *nodeapi.Partner, urls []string) *siteOutputs {
	isPlaying := r.position.Epoch != 0 && (!r.env.IsHeld || now.Sub(r.env.UnheldAt) < pipeline.MaxHoldTime)
	isSending := isPlaying && slices.ContainsFunc(r.timedOutputs, func(output *Interval) bool { return slices.Contains(urls, output.URL) })
	s := r.newSite(now, partner, 0, isSending)
	// An output that has just been added needs none of the messages that have passed.
	if r.playout.Len() == 0 && slices.ContainsFunc(urls, func(url string) bool { return entry.Intervals[url].Start <= r.marks.Mark }) {
		s.recordGap(r.position)
	}
	return s
}

// newMovedSite takes the interval that the output has had at this gateway, or nil.
func (r *Receiver) newMovedSite(now monotime.Time, partner *nodeapi.Partner, move nodeapi.OutputMove, previous *Interval) *siteOutputs {
	wasOwn := previous != nil && previous.site == nil
	s := r.newSite(now, partner, move.LeaseID, wasOwn)
	switch shared := r.sites[0]; {
	case wasOwn: // After a longer hold, the partner may have taken over.
		s.sendsAlone = !r.env.IsHeld || (r.env.CanPlay(now) && now.Sub(r.env.UnheldAt) < plan.DetectionTime)
	case previous != nil && previous.site == shared:
		s.siteProgress = shared.clone()
		s.isSending = shared.isSending
		s.followsStream = true
	default:
		s.followsStream = move.FirstGateway == ""
		s.recordGap(cmp.Or(r.getPlayoutStart(), r.position))
		s.hasGap = s.hasGap && r.playout.Len() == 0
	}
	return s
}

// soleSenderTerm is the highest first term of a gateway that already sends. It is above one that its partner may have taken.
const soleSenderTerm = 4

func (r *Receiver) newSite(now monotime.Time, partner *nodeapi.Partner, leaseID uint32, isSending bool) *siteOutputs {
	isFirst := r.env.Engine.GetNodeID() < partner.ID
	var term uint32
	if isSending && isFirst {
		term = soleSenderTerm - 1
	} else if isSending {
		term = soleSenderTerm
	}
	s := &siteOutputs{
		receiver: r, lease: r.stream.OpenLease(now, partner, leaseID, isFirst, term), isSending: isSending, sendsAlone: isSending,
		createdAt: now, isCreatedOnAir: r.env.IsSettled(now), precedesStream: r.position.Epoch == 0,
	}
	if isSending { // A partner would otherwise assume that the stream has yet to start, and that it lacks nothing.
		s.sentThrough = cmp.Or(r.getPlayoutStart(), r.position)
		s.timeline.Add(s.sentThrough)
	}
	return s
}
