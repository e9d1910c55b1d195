package report

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

// receiver is one subscription with its stream and its gaps.
type receiver struct {
	*history.Subscription
	stream *history.Stream
	gaps   []history.LocalMaxGap
	// maxSpacing is that of the sender.
	minLatency, maxSpacing time.Duration
}

// findPlans returns each stream's plan by Stream.Key, as it was last listed before at, or else as it was admitted.
func (b builder) findPlans(at time.Duration) map[uint32]api.Plan {
	var latest history.Snapshot
	for _, snapshot := range b.Snapshots {
		if snapshot.End <= at && snapshot.End >= latest.End {
			latest = snapshot
		}
	}
	if plans, isCached := b.plansByListingTime[latest.End]; isCached {
		return plans
	}
	listed := map[string]api.Plan{}
	for _, stream := range latest.Streams {
		listed[stream.ID] = stream.Plan
	}
	plans := map[uint32]api.Plan{}
	for _, stream := range b.Streams {
		if plan, isListed := listed[stream.ID]; isListed {
			plans[stream.Key] = plan
		} else if len(stream.Answers) > 0 {
			plans[stream.Key] = stream.Answers[0].Stream.Plan
		}
	}
	b.plansByListingTime[latest.End] = plans
	return plans
}

// findNextListingTime returns the end of the first listing from at on, or history.Never.
func (b builder) findNextListingTime(at time.Duration) time.Duration {
	next := history.Never
	for _, snapshot := range b.Snapshots {
		if snapshot.End >= at {
			next = min(next, snapshot.End)
		}
	}
	return next
}

// tracePath returns the nodes from the root of a tree to nodeID.
func tracePath(parents map[string]string, nodeID string) []string {
	var path []string
	for ; nodeID != "" && !slices.Contains(path, nodeID); nodeID = parents[nodeID] {
		path = append(path, nodeID)
	}
	slices.Reverse(path)
	return path
}

// findFailedArc returns the last arc of the primary path to nodeID that scope includes. Its end starts the detour.
func findFailedArc(plan api.Plan, nodeID string, scope workload.Scope) (workload.Arc, bool) {
	for _, id := range slices.Backward(tracePath(plan.Primary, nodeID)) {
		for _, arc := range scope.Arcs {
			if arc.To == id && arc.IsOnTree(plan.Primary, plan.PrimaryLinks) {
				return arc, true
			}
		}
	}
	return workload.Arc{}, false
}
