package plan

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

// MaxPullTime is the longest round trip that a node should need to start its
// detour. The rest of a longer detour flows at all times, as a standby feed.
const MaxPullTime = 12 * time.Millisecond

// SplitAtFeed divides a detour into the part that its node pulls after a failure, and the
// standby feed that flows before it. It returns the round trip of the first part and the
// arcs of the second. A detour has no feed if it would cross a link that forbids feeds.
func (d *Detour) SplitAtFeed(graph *topology.Graph) (pullTime time.Duration, feedArcs []topology.ArcIndex) {
	firstAllowed := len(d.Arcs)
	for firstAllowed > 0 && graph.AllowsStandbyFeeds(d.Arcs[firstAllowed-1].Link()) {
		firstAllowed--
	}
	for offset, arc := range d.Arcs {
		extended := pullTime + 2*(graph.Arc(arc).Delay+HopTime)
		if extended > MaxPullTime && offset >= firstAllowed {
			return pullTime, d.Arcs[offset:]
		}
		pullTime = extended
	}
	return pullTime, nil
}

// ComputeStandbyFeeds returns the nodes that stay subscribed to their backup parents. Each
// maps to the longest round trip of a detour that its feed shortens, which is the feed's worth.
func (p *Plan) ComputeStandbyFeeds(graph *topology.Graph) map[topology.NodeIndex]time.Duration {
	feeds := map[topology.NodeIndex]time.Duration{}
	if p.Hitless {
		return feeds
	}
	for _, detour := range p.expandParents(graph).traceDetourPaths() {
		_, arcs := detour.SplitAtFeed(graph)
		for _, arc := range arcs {
			node := graph.Arc(arc).To
			feeds[node] = max(feeds[node], 2*detour.Delay)
		}
	}
	return feeds
}
