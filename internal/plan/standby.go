package plan

import (
	"math"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

const (
	// MaxPullTime is the longest round trip that a node should need to start its
	// detour. The rest of a longer detour flows at all times, as a standby feed.
	MaxPullTime = 12 * time.Millisecond
	// MaxBusyPullTime replaces it on busy hosts, which keep only the far ends of the feeds. Those are a
	// third of their traffic. It counts BusyHopTime for each hop. See journal/gap-under-load.md.
	MaxBusyPullTime = 38 * time.Millisecond
)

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

// ComputeStandbyFeeds returns the nodes that stay subscribed to their backup parents. Each maps to its
// feed's worth: the longest round trip on busy hosts with which a detour would pull the stream over that arc.
func (p *Plan) ComputeStandbyFeeds(graph *topology.Graph) map[topology.NodeIndex]time.Duration {
	t := p.expandParents(graph)
	t.detours = t.traceDetourPaths()
	return t.computeStandbyFeeds()
}

func (t *trees) computeStandbyFeeds() map[topology.NodeIndex]time.Duration {
	feeds, graph := map[topology.NodeIndex]time.Duration{}, t.graph
	if t.Hitless {
		return feeds
	}
	for _, detour := range t.detours {
		_, arcs := detour.SplitAtFeed(graph)
		pullTime := detour.ComputeBusyRoundTrip()
		for _, index := range slices.Backward(arcs) {
			arc := graph.Arc(index)
			feeds[arc.To] = max(feeds[arc.To], pullTime)
			pullTime -= 2 * (arc.Delay + BusyHopTime)
		}
	}
	return feeds
}

// computeArrivalTimes returns, by node index, the transit time from the source while the standby
// feeds flow. The first copy of a packet wins, so a feed that is faster than a primary path shortens it.
func (t *timedTrees) computeArrivalTimes() []time.Duration {
	const never = time.Hour
	arrivals, feeds := slices.Repeat([]time.Duration{never}, t.graph.NodeCount()), t.computeStandbyFeeds()
	var arcs []topology.ArcIndex
	for _, node := range t.Nodes {
		if node.PrimaryArc != topology.NoArc || node.BackupArc == topology.NoArc {
			arrivals[node.Index] = t.getPrimaryTime(node.Index).transit
		}
		if node.PrimaryArc != topology.NoArc {
			arcs = append(arcs, node.PrimaryArc)
		}
		if feeds[node.Index] > 0 {
			arcs = append(arcs, node.BackupArc)
		}
	}
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for _, index := range arcs {
			arc := t.graph.Arc(index)
			if arrival := arrivals[arc.From] + arc.Delay + HopTime; arrival < arrivals[arc.To] {
				arrivals[arc.To] = arrival
				hasChanged = true
			}
		}
	}
	return arrivals
}

// ComputeFeedRank returns nodeapi.Route.StandbyRank for a feed of the given worth.
func ComputeFeedRank(worth time.Duration) uint8 {
	return uint8(min(1+worth.Milliseconds(), math.MaxUint8))
}
