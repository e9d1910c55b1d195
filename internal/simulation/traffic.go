package simulation

import "fmt"

// Traffic sums the counters of all nodes over a period. Sizes are payload bytes.
type Traffic struct {
	// SentBytes is all that links have sent, except for FeedBytes.
	SentBytes, FeedBytes uint64
	// RepairBytes is the part of SentBytes that was sent again or to fill a hole.
	RepairBytes uint64
	// DuplicateBytes is what nodes have received twice, other than through a standby feed.
	DuplicateBytes uint64
	// SocketDropCount counts the datagrams that found an overlay socket full, and InputDropCount those of inputs.
	DetourCount, SocketDropCount, InputDropCount uint64
	// QueryCount and GraftCount are those of forwarding.Counters.
	QueryCount, GraftCount uint64
	// MaxVerificationCount is the highest number of grants that one node has verified.
	MaxVerificationCount uint64
}

func (t Traffic) String() string {
	return fmt.Sprintf("sent %d kB with %d kB of repairs and %d kB of duplicates, feeds %d kB, %d detours, %d socket drops, %d input drops",
		t.SentBytes/1000, t.RepairBytes/1000, t.DuplicateBytes/1000, t.FeedBytes/1000, t.DetourCount, t.SocketDropCount, t.InputDropCount)
}

// TakeTraffic returns the traffic since the previous call.
func (n *Network) TakeTraffic() (traffic Traffic) {
	for _, node := range n.nodes {
		node.collectTraffic()
	}
	traffic, n.traffic = n.traffic, Traffic{}
	return traffic
}

// collectTraffic adds what the engine has counted since the previous call to the network's traffic.
func (n *node) collectTraffic() {
	if n.engine == nil {
		return
	}
	counters, links := n.engine.Counters(), n.engine.ListLinks()
	for _, shard := range n.shards.all[1:] {
		counters.Add(shard.engine.Counters())
		shard.engine.AddLinkCounters(links)
	}
	current := Traffic{DuplicateBytes: counters.DuplicateBytes, DetourCount: counters.DetourCount}
	current.QueryCount, current.GraftCount = counters.QueryCount, counters.GraftCount
	current.MaxVerificationCount = counters.GrantVerificationCount
	for _, status := range links {
		current.SentBytes += status.SentPayloadBytes - status.SentFeedBytes + status.ResentBytes
		current.FeedBytes += status.SentFeedBytes
		current.RepairBytes += status.ResentBytes
	}
	total, previous := &n.network.traffic, n.collectedTraffic
	total.SentBytes += current.SentBytes - previous.SentBytes
	total.FeedBytes += current.FeedBytes - previous.FeedBytes
	total.RepairBytes += current.RepairBytes - previous.RepairBytes
	total.DuplicateBytes += current.DuplicateBytes - previous.DuplicateBytes
	total.DetourCount += current.DetourCount - previous.DetourCount
	total.QueryCount += current.QueryCount - previous.QueryCount
	total.GraftCount += current.GraftCount - previous.GraftCount
	total.MaxVerificationCount = max(total.MaxVerificationCount, current.MaxVerificationCount-previous.MaxVerificationCount)
	n.collectedTraffic = current
}
