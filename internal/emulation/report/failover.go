package report

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

// Failover holds the phases of a failover, over the receivers that have the failure on their primary path.
type Failover struct {
	AffectedReceiverCount int `json:"affected_receiver_count"`
	// DetectMs lasts from the fault until the node behind the failure suspects its link or starts a detour.
	DetectMs Quantiles `json:"detect_ms"`
	// SubscribeMs lasts from then until the receiver's gap ends.
	SubscribeMs Quantiles `json:"subscribe_ms"`
	// ReplayMs lasts from then until the receiver's latency stops falling.
	ReplayMs Quantiles `json:"replay_ms"`
}

// measureFailover describes the failure of scope that starts window.
func (b builder) measureFailover(scope workload.Scope, window history.Interval) Failover {
	var detectTimes, subscribeTimes, replayTimes []time.Duration
	plans := b.findPlans(window.Start)
	detections := b.findDetections(window)
	followsFault := func(gap history.Interval) bool {
		return gap.End > window.Start && gap.Start <= window.Start+history.MaxGap
	}
	for _, current := range b.receivers {
		arc, isAffected := findFailedArc(plans[current.stream.Key], current.Site, scope)
		if !isAffected || !current.Active.Contains(window.Start) {
			continue
		}
		gap, hasGap := history.FindLongestGap(current.gaps, followsFault)
		replayTimes = append(replayTimes, gap.ReplayedAt-gap.End)
		if detectedAt, isDetected := detections[[2]string{arc.To, arc.ReverseKey()}]; isDetected {
			detectTimes = append(detectTimes, detectedAt-window.Start)
			if hasGap {
				subscribeTimes = append(subscribeTimes, max(0, gap.End-detectedAt))
			}
		}
	}
	return Failover{
		AffectedReceiverCount: len(replayTimes), DetectMs: computeQuantiles(detectTimes),
		SubscribeMs: computeQuantiles(subscribeTimes), ReplayMs: computeQuantiles(replayTimes),
	}
}

// findDetections returns the first time in window at which each node distrusted each of its links, by node and link key.
func (b builder) findDetections(window history.Interval) map[[2]string]time.Duration {
	detections := map[[2]string]time.Duration{}
	for _, event := range b.LinkEvents {
		ends := [2]string{event.Node, event.Peer}
		earliest, isKnown := detections[ends]
		if event.State != history.LinkUp && window.Contains(event.At) && (!isKnown || event.At < earliest) {
			detections[ends] = event.At
		}
	}
	return detections
}
