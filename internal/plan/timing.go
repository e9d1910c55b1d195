package plan

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

const (
	// MaxGap is the limit that I2 puts on a plan's predicted gap.
	MaxGap = 300 * time.Millisecond

	// gapMargin covers a primary path that is late or ahead when it fails.
	gapMargin         = max(MaxLateness, MaxLead)
	nominalPacketBits = 1400 * 8
	// maxPacketSpacing applies to slow streams, whose packets leave partly filled.
	maxPacketSpacing = 50 * time.Millisecond

	// TypicalSuspicionTime is how soon a node starts its detour on a quiet host.
	TypicalSuspicionTime = 8 * time.Millisecond
	// MaxSuspicionTime is how soon it does on any host that does not stall.
	MaxSuspicionTime = 24 * time.Millisecond
	// HopTime is what a node's event loop adds to the delay of a datagram.
	HopTime = time.Millisecond
	// BusyHopTime is what it adds on a host on which it also waits for a core.
	BusyHopTime = 3 * time.Millisecond
)

// Timing holds the delays of a plan. All are one way.
type Timing struct {
	// PathDelays holds the delay from the source on the primary tree, parallel to Plan.Nodes.
	PathDelays []time.Duration
	// MaxPathDelay is the longest primary path to a receiver.
	MaxPathDelay time.Duration
	// MaxDetourDelay is the longest detour.
	MaxDetourDelay time.Duration
	// MaxDelayIncrease is the most that a detour adds to its node's delay from the source.
	MaxDelayIncrease time.Duration
	// PredictedGap is the longest delivery gap expected from a single failure (I2).
	PredictedGap time.Duration
	// TakeoverGap is the predicted gap when the gateway that originates the stream fails, or zero if no other takes over.
	TakeoverGap time.Duration
	// MaxLatency is the longest that a packet takes to a receiver through a kill, pause or cut, without standby feeds.
	MaxLatency time.Duration
	// LateFailures holds the failures that start a detour whose predicted gap exceeds MaxGap. It may repeat one.
	LateFailures []topology.FailureIndex
}

// ComputeTiming returns the plan's delays, and its predicted gap at the given payload rate.
func (p *Plan) ComputeTiming(graph *topology.Graph, payloadBps int64) Timing {
	t := p.expandTimedTrees(graph)
	t.detours = t.traceDetourPaths()
	timing := Timing{PathDelays: make([]time.Duration, len(p.Nodes))}
	for offset, node := range p.Nodes {
		timing.PathDelays[offset] = t.getPrimaryTime(node.Index).delay
		timing.MaxPathDelay = max(timing.MaxPathDelay, timing.PathDelays[offset])
	}
	timing.PredictedGap = ComputeGapOverhead(payloadBps)
	for _, detour := range t.detours {
		increase := t.getPrimaryTime(detour.Origin).delay + detour.Delay - t.getPrimaryTime(detour.Node).delay
		timing.MaxDetourDelay = max(timing.MaxDetourDelay, detour.Delay)
		timing.MaxDelayIncrease = max(timing.MaxDelayIncrease, increase)
		// A detour that is faster than the primary leaves a gap when its node goes back to the primary.
		switchover := increase.Abs()
		if !p.Hitless {
			switchover = max(switchover, DetectionTime+2*detour.Delay)
		}
		gap := switchover + ComputeGapOverhead(payloadBps)
		timing.PredictedGap = max(timing.PredictedGap, gap)
		if gap > MaxGap {
			timing.LateFailures = t.appendProtectedFailures(timing.LateFailures, &detour)
		}
	}
	if !p.Hitless {
		timing.PredictedGap = max(timing.PredictedGap, DetectionTime+ComputeGapOverhead(payloadBps))
	}
	timing.MaxLatency = t.computeMaxLatency()
	t.includeRemoteTiming(&timing, payloadBps)
	t.includeTakeover(&timing, payloadBps)
	return timing
}

// computeTransitTime is the delay from the source to node on one of the trees, with the nodes' own.
func (t *trees) computeTransitTime(tree []topology.ArcIndex, node topology.NodeIndex) (delay time.Duration) {
	for arc := range t.walkPath(tree, node) {
		delay += t.graph.Arc(arc).Delay + HopTime
	}
	return delay
}

// computeAddedTime returns how much later the stream reaches a detour's node on it. It can be negative.
func (t *timedTrees) computeAddedTime(detour *Detour) time.Duration {
	return t.getPrimaryTime(detour.Origin).transit + detour.getTransitTime() - t.getPrimaryTime(detour.Node).transit
}

func (d *Detour) getTransitTime() time.Duration { return d.Delay + time.Duration(len(d.Arcs))*HopTime }

// ComputeBusyRoundTrip returns how long the detour takes to start without a standby feed, on busy hosts.
func (d *Detour) ComputeBusyRoundTrip() time.Duration {
	return 2 * (d.Delay + time.Duration(len(d.Arcs))*BusyHopTime)
}

// ComputeExpectedGap returns the longest gap from a kill, pause or cut while the standby feeds flow and the hosts are quiet.
func (p *Plan) ComputeExpectedGap(graph *topology.Graph, payloadBps int64) time.Duration {
	t := p.expandTimedTrees(graph)
	t.detours = t.traceDetourPaths()
	gap := t.computeExpectedSwitchover() + ComputePacketSpacing(payloadBps)
	if p.RemoteBackup != nil {
		return max(gap, p.RemoteBackup.ComputeExpectedGap(graph, payloadBps))
	}
	return gap
}

func (t *timedTrees) computeExpectedSwitchover() (longest time.Duration) {
	arrivals := t.computeArrivalTimes()
	for _, detour := range t.detours {
		longest = max(longest, t.computeAddedTime(&detour).Abs())
		longest = max(longest, arrivals[detour.Origin]+detour.getTransitTime()-arrivals[detour.Node])
		if pullTime, _ := detour.SplitAtFeed(t.graph); pullTime > 0 && !t.Hitless {
			longest = max(longest, TypicalSuspicionTime+pullTime)
		}
	}
	return longest
}

func (t *timedTrees) computeMaxLatency() (longest time.Duration) {
	failoverTimes := make([]time.Duration, t.graph.NodeCount())
	for _, detour := range t.detours {
		failoverTimes[detour.Node] = max(t.computeAddedTime(&detour), MaxSuspicionTime+2*detour.getTransitTime())
	}
	for _, receiver := range t.ListReceivers(t.graph) {
		primaryTime := t.getPrimaryTime(receiver).transit
		if t.Hitless {
			longest = max(longest, primaryTime, t.computeTransitTime(t.backup, receiver))
			continue
		}
		for arc := range t.walkPath(t.primary, receiver) {
			longest = max(longest, primaryTime+failoverTimes[t.graph.Arc(arc).To])
		}
	}
	return longest
}

// ComputeGapOverhead returns the part of the predicted gap that is independent
// of the trees: the packet spacing and the margin.
func ComputeGapOverhead(payloadBps int64) time.Duration {
	return ComputePacketSpacing(payloadBps) + gapMargin
}

// ComputeLatencyOverhead returns the part of a guaranteed latency that is independent of
// the trees: the time to fill a packet, and the shortest burst that the guarantee covers.
func ComputeLatencyOverhead(payloadBps int64) time.Duration {
	const minCoveredBurst = 20 * time.Millisecond
	return ComputePacketSpacing(payloadBps) + minCoveredBurst
}

// ComputePacketSpacing returns the time between two packets of an evenly paced stream.
func ComputePacketSpacing(payloadBps int64) time.Duration {
	return min(nominalPacketBits*time.Second/time.Duration(max(payloadBps, 1)), maxPacketSpacing)
}

// timedTrees adds the times of the primary paths. Its detours lack their Failures.
type timedTrees struct {
	*trees
	// primaryTimes is indexed by node, and is zero until getPrimaryTime has computed it.
	primaryTimes []pathTime
}

func (p *Plan) expandTimedTrees(graph *topology.Graph) *timedTrees {
	return &timedTrees{p.expandParents(graph), make([]pathTime, graph.NodeCount())}
}

// pathTime holds the delay of a path's links, and its transit time, which adds HopTime for each.
type pathTime struct{ delay, transit time.Duration }

func (t *timedTrees) getPrimaryTime(node topology.NodeIndex) pathTime {
	if t.primaryTimes[node].transit == 0 && t.primary[node] != topology.NoArc {
		arc := t.graph.Arc(t.primary[node])
		parent := t.getPrimaryTime(arc.From)
		t.primaryTimes[node] = pathTime{parent.delay + arc.Delay, parent.transit + arc.Delay + HopTime}
	}
	return t.primaryTimes[node]
}
