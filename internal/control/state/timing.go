package state

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// TimingViolation says how a plan misses its limits after a change of the topology has raised a link's delay.
type TimingViolation struct {
	// LateFailures holds the failures after which the predicted gap exceeds plan.MaxGap (I2).
	LateFailures []topology.FailureIndex
	// Warnings has one sentence for each limit that is missed.
	Warnings []string
}

// Exists reports whether the plan misses any limit.
func (v TimingViolation) Exists() bool { return len(v.Warnings) > 0 }

// timingCache holds the last results of CheckTiming for a stream's base generation and for its bypass.
// The Reconciler asks for them in every step. They depend on this build's budgets, so they are not replicated.
type timingCache struct {
	base, bypass atomic.Pointer[checkedTiming]
	standby      standbyCache
	pruned       prunedCache
}

type checkedTiming struct {
	graph     *topology.Graph
	plan      *plan.Plan
	rateBps   int64
	violation TimingViolation
}

// CheckTiming compares a generation of stream with I2 and with max_delay_ms, at the current delays of the links.
func (s *State) CheckTiming(stream *Stream, generation Generation) TimingViolation {
	cache := &stream.timing.base
	if generation.Kind == Bypass {
		cache = &stream.timing.bypass
	}
	if cached := cache.Load(); cached != nil && cached.graph == s.graph && cached.plan == generation.Plan && cached.rateBps == generation.RateBps {
		return cached.violation
	}
	const resolution = 100 * time.Microsecond
	var violation TimingViolation
	timing := generation.Plan.ComputeTiming(s.graph, generation.RateBps)
	if timing.PredictedGap > plan.MaxGap {
		violation.LateFailures = timing.LateFailures
		violation.Warnings = append(violation.Warnings, fmt.Sprintf(
			"with the current delay_ms of its links, the plan's worst failover takes %v, above the limit of %v", timing.PredictedGap.Round(resolution), plan.MaxGap))
	}
	if limitMs := stream.Spec.MaxDelayMs; limitMs != nil && generation.Kind != Bypass && timing.MaxPathDelay > ConvertMsToDuration(*limitMs) {
		violation.Warnings = append(violation.Warnings, fmt.Sprintf(
			"with the current delay_ms of its links, the plan's longest path takes %v, above max_delay_ms %v", timing.MaxPathDelay.Round(resolution), *limitMs))
	}
	if budget := stream.GetLatencyBudget(); budget > 0 && generation.Kind != Bypass && timing.MaxLatency > budget {
		violation.Warnings = append(violation.Warnings, fmt.Sprintf(
			"with the current delay_ms of its links, the plan needs %v more than max_latency_ms allows", (timing.MaxLatency-budget).Round(resolution)))
	}
	cache.Store(&checkedTiming{s.graph, generation.Plan, generation.RateBps, violation})
	return violation
}
