package report

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

const (
	// minEffectWindow lets the gap that a fault causes end within that fault's window.
	minEffectWindow = 2 * history.MaxGap
	// latencyTolerance is how far above its steady level the latency counts as normal.
	latencyTolerance = 20 * time.Millisecond
	// steadyBucketCount is the number of consecutive buckets that make a latency level steady.
	steadyBucketCount = int(history.MaxGap/history.BucketDuration) + 2
)

// FaultEffect is what the receivers and the nodes saw from one fault or overload until the next.
type FaultEffect struct {
	AtSeconds   float64 `json:"at_s"`
	Fault       string  `json:"fault"`
	StreamCount int     `json:"stream_count,omitempty"`
	MaxGapMs    float64 `json:"max_gap_ms"`
	RecoveryMs  float64 `json:"latency_recovery_ms"`
	MaxStallMs  float64 `json:"max_stall_ms"`
	Failover
	// NodeTime covers the periods from the fault until the latency is normal.
	NodeTime NodeTime `json:"node_time"`
	GapSummary
}

// disturbance is a fault, or the start or the end of an overload.
type disturbance struct {
	at          time.Duration
	description string
	streamCount int
	// scope is what a fault has taken out of service.
	scope workload.Scope
}

func (b builder) listDisturbances() []disturbance {
	var disturbances []disturbance
	for _, fault := range b.Faults {
		current := disturbance{at: fault.At, description: fault.Describe(fault.Op), streamCount: fault.StreamCount}
		if fault.StartsFailure() {
			current.scope = workload.FindScope(b.Topology, fault.Target)
		}
		disturbances = append(disturbances, current)
	}
	for _, stream := range b.Streams {
		for _, overload := range stream.Overloads {
			disturbances = append(disturbances, disturbance{at: overload.Start, description: "overload " + stream.ID})
			if overload.End < b.Run.End {
				disturbances = append(disturbances, disturbance{at: overload.End, description: "end of overload " + stream.ID})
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
		effect := b.measureEffect(current, window)
		for _, gap := range gaps {
			if window.Contains(getLatestCause(gap)) {
				effect.MaxGapMs = max(effect.MaxGapMs, convertToMs(gap.Duration()))
			}
		}
		effects = append(effects, effect)
	}
	return effects
}

func (b builder) measureEffect(current disturbance, window history.Interval) FaultEffect {
	recovery := history.Interval{Start: current.at, End: max(current.at, findLatencyRecovery(b.selectBuckets(window)))}
	return FaultEffect{
		AtSeconds: b.ConvertToSeconds(current.at), Fault: current.description, StreamCount: current.streamCount,
		RecoveryMs: convertToMs(recovery.Duration()), MaxStallMs: convertToMs(b.findMaxStall(window)),
		Failover: b.measureFailover(current.scope, window), GapSummary: b.summarizeGaps(window),
		NodeTime: b.measureNodeTime(func(before, after history.Sample) bool {
			return recovery.Overlaps(history.Interval{Start: before.At, End: after.At})
		}),
	}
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
