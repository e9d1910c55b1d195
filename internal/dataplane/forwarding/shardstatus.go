package forwarding

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// AddLinkCounters adds the traffic of another shard than the first to a result of the first shard's ListLinks.
func (e *Engine) AddLinkCounters(statuses []LinkStatus) {
	for index := range statuses {
		status := &statuses[index]
		if peer := e.peersByKey[nodeapi.FormatLinkKey(status.Peer, status.LinkID)]; peer != nil {
			status.add(peer.lanes.sumCounters())
		}
	}
}

// AddToReport adds the streams of another shard than the first to a result of the first shard's BuildReport.
func (e *Engine) AddToReport(report *nodeapi.Report) {
	report.DetouredStreams = append(report.DetouredStreams, e.ListDetouredStreams()...)
	report.ShedStreams = append(report.ShedStreams, e.listShedStreams()...)
	report.StarvingParents = e.addStarvingParents(report.StarvingParents)
	slices.Sort(report.DetouredStreams)
	slices.Sort(report.ShedStreams)
	e.addLateness(report)
}

// Add adds the counters of another shard. OverloadTime becomes that of the shard that has the most.
func (c *Counters) Add(other Counters) {
	c.MalformedCount += other.MalformedCount
	c.UnauthenticatedCount += other.UnauthenticatedCount
	c.ReplayedCount += other.ReplayedCount
	c.UnknownSessionCount += other.UnknownSessionCount
	c.DuplicateCount += other.DuplicateCount
	c.DuplicateBytes += other.DuplicateBytes
	c.ControlDropCount += other.ControlDropCount
	c.ShardDropCount += other.ShardDropCount
	c.DetourCount += other.DetourCount
	c.QueryCount += other.QueryCount
	c.GraftCount += other.GraftCount
	c.GrantVerificationCount += other.GrantVerificationCount
	c.InvalidGrantCount += other.InvalidGrantCount
	c.OverloadTime = max(c.OverloadTime, other.OverloadTime)
}

func (c *LinkCounters) add(other LinkCounters) {
	c.SentBytes += other.SentBytes
	c.ReceivedBytes += other.ReceivedBytes
	c.SentPayloadBytes += other.SentPayloadBytes
	c.SentFeedBytes += other.SentFeedBytes
	c.ResentCount += other.ResentCount
	c.ResentBytes += other.ResentBytes
	c.DownCount += other.DownCount
	c.SuspicionCount += other.SuspicionCount
	c.DegradeCount += other.DegradeCount
}

func (l *laneSet) sumCounters() (sum LinkCounters) {
	for _, peer := range l.peers {
		if peer != nil {
			sum.add(peer.counters)
		}
	}
	return sum
}
