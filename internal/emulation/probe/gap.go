package probe

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
)

// replayStep is the least fall of the latency that counts as progress of a replay. It exceeds the jitter of batching.
const replayStep = 10 * time.Millisecond

// trackLocalMaxGap follows the longest recent gap and the replay after it. It emits
// that gap once history.MaxGap has passed without a longer one and without progress of the replay.
func (r *receiver) trackLocalMaxGap(gap history.Interval, latency time.Duration) {
	latest := &r.record.LatestMaxGap
	isFinal := gap.Start-latest.ReplayedAt > history.MaxGap
	if !isFinal && gap.Duration() <= latest.Duration() {
		if latency <= r.replayLatency-replayStep {
			r.replayLatency = latency
			latest.ReplayedAt = gap.End
		}
		return
	}
	if latest.Duration() > 0 && gap.Start-latest.End > history.MaxGap {
		r.set.localMaxGaps = append(r.set.localMaxGaps, *latest)
	}
	*latest = history.LocalMaxGap{Subscription: r.record.Subscription, Interval: gap, ReplayedAt: gap.End}
	r.replayLatency = latency
}
