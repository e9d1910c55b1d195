package plan

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

// The planner and the lease between two gateways must agree on these budgets.
const (
	// MinLeaseTimeout is the shortest silence after which a gateway takes over from its partner.
	MinLeaseTimeout = 80 * time.Millisecond
	// LeaseRerouteTime bounds the time from the last heartbeat that a failing path delivers to the next on another path.
	LeaseRerouteTime = 40 * time.Millisecond
	// HeartbeatInterval is the time between two heartbeats, and between two checks of the partner's timeout.
	HeartbeatInterval = 4 * time.Millisecond
	// MinEchoTimeout is how long a gateway may act without an echo. By then it has asked its relays for one, which it also needs to take over.
	MinEchoTimeout = 12 * time.Millisecond
)

// ComputeLeaseTimeout returns the silence after which a gateway takes over, if its slowest
// path from the partner has extraDelay more than the fastest.
func ComputeLeaseTimeout(rerouteTime, extraDelay time.Duration) time.Duration {
	return max(MinLeaseTimeout, rerouteTime+extraDelay)
}

// ComputePairTakeoverTime returns how soon after the failure of one gateway of site the other
// takes over, if their heartbeats have the bypasses in addition to their usual paths.
func ComputePairTakeoverTime(graph *topology.Graph, site topology.SiteIndex, bypasses ...topology.RelayPath) time.Duration {
	gateways := graph.Gateways(site)
	pairArc, _ := graph.FindArc(gateways[0], gateways[1])
	pairDelay, timeout := graph.Arc(pairArc).Delay, MinLeaseTimeout
	for _, path := range append(slices.Clip(bypasses), graph.FindRelayPath(site)) {
		if len(path.Arcs) > 0 {
			accessDelay := max(graph.Arc(path.Arcs[0]).Delay, graph.Arc(path.Arcs[len(path.Arcs)-1]).Delay)
			timeout = max(timeout, ComputeLeaseTimeout(LeaseRerouteTime, path.Delay-pairDelay), MinEchoTimeout+2*accessDelay)
		}
	}
	return pairDelay + timeout + HeartbeatInterval
}

// includeTakeover raises timing to the gap of a change to the backup source, if that is at another gateway.
func (t *timedTrees) includeTakeover(timing *Timing, payloadBps int64) {
	switch {
	case t.RemoteBackup != nil:
		timing.TakeoverGap = t.computeRemoteTakeoverTime()
	case t.HasBackupSource:
		timing.TakeoverGap = ComputePairTakeoverTime(t.graph, t.graph.NodeSite(t.Source)) + t.computePartnerSkew()
	default:
		return
	}
	timing.TakeoverGap += ComputeGapOverhead(payloadBps)
	if timing.PredictedGap = max(timing.PredictedGap, timing.TakeoverGap); timing.TakeoverGap > MaxGap {
		for _, origin := range t.ListOrigins(t.graph) {
			timing.LateFailures = append(timing.LateFailures, t.graph.NodeFailure(origin))
		}
	}
}

// computePartnerSkew returns how much later a node can get the stream from one gateway of a sending pair than from the other.
func (t *timedTrees) computePartnerSkew() (skew time.Duration) {
	for _, detour := range t.detours {
		addedTime := t.computeAddedTime(&detour)
		if t.IsAtSource(t.graph, t.graph.Arc(t.primary[detour.Node]).From) {
			skew = max(skew, addedTime)
		}
		skew = max(skew, -addedTime) // a standby feed that is ahead of the primary path ends with its gateway
	}
	return skew
}
