package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
)

// Delivery holds the figures of what the receivers got.
type Delivery struct {
	SubscriptionCount        int     `json:"subscription_count"`
	OutsideSubscriptionCount int     `json:"outside_subscription_count"`
	VerifiedMessageCount     uint64  `json:"verified_message_count"`
	PolicerDropCount         uint64  `json:"policer_drop_count"`
	MaxGapMs                 float64 `json:"max_gap_ms"`
	MaxGapWithoutFaultMs     float64 `json:"max_gap_without_fault_ms"`
	MaxOutsideGapMs          float64 `json:"max_outside_gap_ms"`
	MaxLatencyMs             float64 `json:"max_latency_ms"`
	MaxConnectedGapMs        float64 `json:"max_connected_gap_ms"`
	MaxRecoveryMs            float64 `json:"max_latency_recovery_ms"`
}

func (b builder) summarizeDelivery() Delivery {
	d := Delivery{SubscriptionCount: len(b.receivers)}
	for _, transmission := range b.Transmissions {
		d.PolicerDropCount += transmission.CompliantDropCount + transmission.OverloadDropCount
	}
	for _, reception := range b.Receptions {
		d.VerifiedMessageCount += reception.MessageCount
		d.MaxLatencyMs = max(d.MaxLatencyMs, convertToMs(reception.MaxLatency))
		if reception.IsOutside && reception.MessageCount > 0 {
			d.OutsideSubscriptionCount++
			d.MaxOutsideGapMs = max(d.MaxOutsideGapMs, convertToMs(reception.MaxGap.Duration()))
		}
	}
	for _, gap := range b.findMaxGaps() {
		d.MaxGapMs = max(d.MaxGapMs, convertToMs(gap.Duration()))
	}
	for _, bucket := range b.Buckets {
		if gapMs := convertToMs(bucket.MaxGap.Duration()); gapMs > d.MaxGapWithoutFaultMs && !b.timeline.HasFailure(bucket.MaxGap) {
			d.MaxGapWithoutFaultMs = gapMs
		}
	}
	return d
}

// findMaxGaps returns the longest gap of each subscription, also across restarts of its gateway.
func (b builder) findMaxGaps() map[uint32]history.Interval {
	gaps := map[uint32]history.Interval{}
	for key, receptions := range b.GroupReceptions() {
		var candidates []history.Interval
		for index, reception := range receptions {
			if candidates = append(candidates, reception.MaxGap); index > 0 {
				candidates = append(candidates, history.Interval{Start: receptions[index-1].LastAt, End: reception.FirstAt})
			}
		}
		gaps[key] = slices.MaxFunc(candidates, func(x, y history.Interval) int { return cmp.Compare(x.Duration(), y.Duration()) })
	}
	return gaps
}

// mergeBuckets sums the timelines of all processes. The index of a bucket is its start divided by its duration.
func mergeBuckets(h *history.History) []history.Bucket {
	series := make([]history.Bucket, h.Run.End/history.BucketDuration)
	for index := range series {
		series[index].Start = time.Duration(index) * history.BucketDuration
	}
	for _, bucket := range h.Buckets {
		index := int(bucket.Start / history.BucketDuration)
		if index >= len(series) {
			continue
		}
		merged := &series[index]
		merged.DeliveredBytes += bucket.DeliveredBytes
		merged.MaxExtraLatency = max(merged.MaxExtraLatency, bucket.MaxExtraLatency)
		if bucket.MaxGap.Duration() > merged.MaxGap.Duration() {
			merged.MaxGap = bucket.MaxGap
		}
	}
	return series
}

// selectBuckets returns the merged buckets from the one with interval.Start to the one before interval.End.
func (b builder) selectBuckets(interval history.Interval) []history.Bucket {
	end := min(int(interval.End/history.BucketDuration), len(b.series))
	return b.series[min(int(interval.Start/history.BucketDuration), end):end]
}
