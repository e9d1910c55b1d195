package state

import (
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// computeReplayDelay returns nodeapi.SourceSelection.ReplayDelay: the time to repair a loss on the plan's longest
// link, less the time that a replay reaches back. It never raises a takeover's gap above the plan's worst failover.
func (s *State) computeReplayDelay(stream *Stream) time.Duration {
	base := stream.Base()
	// max_latency_ms has no budget for a repair, and so none for this delay at a drain.
	if stream.Spec.SourceMode != api.SourceModeMerge || stream.Spec.MaxLatencyMs != nil || !s.HasClusterVersion(nodeapi.ClusterVersion3) {
		return 0
	}
	var linkDelay time.Duration
	for _, part := range base.Plan.ListStreamParts() {
		for _, node := range part.Nodes {
			if node.PrimaryArc != topology.NoArc {
				linkDelay = max(linkDelay, s.graph.Arc(node.PrimaryArc).Delay)
			}
		}
	}
	delay := max(2*(linkDelay+plan.RetryMargin)-plan.MaxLateness, 0)
	if delay > plan.MinLeaseTimeout { // A takeover waits that long anyway.
		timing := base.Plan.ComputeTiming(s.graph, base.RateBps)
		delay = min(delay, plan.MinLeaseTimeout+max(min(timing.PredictedGap, plan.MaxGap)-timing.TakeoverGap, 0))
	}
	return delay
}
