package report

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
)

const (
	worstGapCount = 5
	// minEffectWindow lets the gap that a fault causes end within that fault's window.
	minEffectWindow = 2 * history.MaxGap
	// latencyTolerance is how far above its steady level the latency counts as normal.
	latencyTolerance = 20 * time.Millisecond
	// steadyBucketCount is the number of consecutive buckets that make a latency level steady.
	steadyBucketCount = int(history.MaxGap/history.BucketDuration) + 2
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
	MaxRecoveryMs            float64 `json:"max_latency_recovery_ms"`
}

// Gap is a time between two messages at one receiver.
type Gap struct {
	DurationMs float64 `json:"gap_ms"`
	Stream     string  `json:"stream"`
	Receiver   string  `json:"receiver"`
	AtSeconds  float64 `json:"at_s"`
	// Fault is the latest fault that can have caused the gap, if a failure was in effect.
	Fault string `json:"fault,omitempty"`
}

// FaultEffect is what the receivers saw from one fault or overload until the next.
type FaultEffect struct {
	AtSeconds   float64 `json:"at_s"`
	Fault       string  `json:"fault"`
	StreamCount int     `json:"stream_count,omitempty"`
	MaxGapMs    float64 `json:"max_gap_ms"`
	RecoveryMs  float64 `json:"latency_recovery_ms"`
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

func (b builder) listWorstGaps() []Gap {
	intervals := b.findMaxGaps()
	keys := slices.SortedFunc(maps.Keys(intervals), func(x, y uint32) int {
		return cmp.Or(cmp.Compare(intervals[y].Duration(), intervals[x].Duration()), cmp.Compare(x, y))
	})
	gaps := []Gap{}
	for _, key := range keys[:min(worstGapCount, len(keys))] {
		gap, interval := b.receivers[key], intervals[key]
		gap.DurationMs, gap.AtSeconds = convertToMs(interval.Duration()), b.ConvertToSeconds(interval.Start)
		for _, fault := range b.Faults {
			if fault.At <= getLatestCause(interval) && b.timeline.HasFailure(interval) {
				gap.Fault = fault.Describe(fault.Op)
			}
		}
		gaps = append(gaps, gap)
	}
	return gaps
}

// getLatestCause returns the latest time of a fault that can have caused gap. It excludes the repair that ends a long gap.
func getLatestCause(gap history.Interval) time.Duration {
	return min(gap.End, gap.Start+history.MaxGap)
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

// disturbance is a fault, or the start or the end of an overload.
type disturbance struct {
	at          time.Duration
	description string
	streamCount int
}

func (b builder) listDisturbances() []disturbance {
	var disturbances []disturbance
	for _, fault := range b.Faults {
		disturbances = append(disturbances, disturbance{fault.At, fault.Describe(fault.Op), fault.StreamCount})
	}
	for _, stream := range b.Streams {
		for _, overload := range stream.Overloads {
			if disturbances = append(disturbances, disturbance{overload.Start, "overload " + stream.ID, 0}); overload.End < b.Run.End {
				disturbances = append(disturbances, disturbance{overload.End, "end of overload " + stream.ID, 0})
			}
		}
	}
	slices.SortStableFunc(disturbances, func(x, y disturbance) int { return cmp.Compare(x.at, y.at) })
	return disturbances
}

// listFaultEffects gives each disturbance the time until the next that is at least minEffectWindow later.
func (b builder) listFaultEffects() []FaultEffect {
	effects, disturbances := []FaultEffect{}, b.listDisturbances()
	gaps := slices.Collect(maps.Values(b.findMaxGaps()))
	for _, bucket := range b.series {
		gaps = append(gaps, bucket.MaxGap)
	}
	for index, current := range disturbances {
		window, later := history.Interval{Start: current.at, End: b.Run.End}, disturbances[index:]
		if next := slices.IndexFunc(later, func(other disturbance) bool { return other.at >= current.at+minEffectWindow }); next >= 0 {
			window.End = later[next].at
		}
		effect := FaultEffect{
			AtSeconds: b.ConvertToSeconds(current.at), Fault: current.description, StreamCount: current.streamCount,
			RecoveryMs: convertToMs(max(0, findLatencyRecovery(b.selectBuckets(window))-current.at)),
		}
		for _, gap := range gaps {
			if window.Contains(getLatestCause(gap)) {
				effect.MaxGapMs = max(effect.MaxGapMs, convertToMs(gap.Duration()))
			}
		}
		effects = append(effects, effect)
	}
	return effects
}

// findLatencyRecovery returns when the latency in the buckets after a fault became
// steadily normal, or zero if it never rose. A detour is usually longer than the
// primary path, so normal is the lowest steady level after the switchover, not the level before it.
func findLatencyRecovery(buckets []history.Bucket) time.Duration {
	steadyLevel := history.Never
	for start := steadyBucketCount; start+steadyBucketCount <= len(buckets); start++ {
		steadyLevel = min(steadyLevel, findMaxExtraLatency(buckets[start:start+steadyBucketCount]))
	}
	var recoveredAt time.Duration
	for index, normalCount := 0, 0; index < len(buckets) && normalCount < steadyBucketCount; index++ {
		if normalCount++; buckets[index].MaxExtraLatency > steadyLevel+latencyTolerance {
			normalCount, recoveredAt = 0, buckets[index].Start+history.BucketDuration
		}
	}
	return recoveredAt
}

func findMaxExtraLatency(buckets []history.Bucket) time.Duration {
	var highest time.Duration
	for _, bucket := range buckets {
		highest = max(highest, bucket.MaxExtraLatency)
	}
	return highest
}
