package admission

import (
	"errors"
	"math"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/planner"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const (
	// latencySlackMs lets later plans be longer than the first without a change of the automatic latency.
	latencySlackMs = 100
	// maxLatencyProbeCount bounds the planner runs that look for a refusal's lowest latency.
	maxLatencyProbeCount = 4
)

func roundUpToMs(duration time.Duration) float64 {
	return math.Ceil(float64(duration) / float64(time.Millisecond))
}

// computeLatencyParts returns the automatic latency in whole milliseconds. Under max_latency_ms,
// it covers a kill, pause or cut, and as much of the burst as the limit leaves room for.
func computeLatencyParts(graph *topology.Graph, generation state.Generation, spec api.StreamSpec) api.LatencyParts {
	timing := generation.Plan.ComputeTiming(graph, generation.RateBps)
	parts := api.LatencyParts{
		PathMs:     roundUpToMs(timing.MaxPathDelay),
		FailoverMs: roundUpToMs(timing.PredictedGap),
		BurstMs:    math.Ceil(*spec.BurstMs * generation.ComputeBurstDelayFactor()),
		SlackMs:    latencySlackMs,
	}
	if spec.MaxSkewMs != nil {
		parts.SkewMs = math.Ceil(max(*spec.MaxSkewMs-api.DefaultMaxSkewMs, 0))
	}
	if spec.MaxLatencyMs == nil || parts.Sum() <= *spec.MaxLatencyMs-state.ReleaseMarginMs {
		return parts
	}
	parts.FailoverMs = roundUpToMs(timing.MaxLatency+plan.ComputePacketSpacing(generation.RateBps)) - parts.PathMs
	remainingMs := *spec.MaxLatencyMs - state.ReleaseMarginMs - parts.PathMs - parts.FailoverMs
	parts.BurstMs = min(parts.BurstMs, remainingMs)
	parts.SkewMs = min(parts.SkewMs, remainingMs-parts.BurstMs)
	parts.SlackMs = remainingMs - parts.BurstMs - parts.SkewMs
	return parts
}

func validateLatency(spec api.StreamSpec) error {
	if err := validateRange("max_latency_ms", spec.MaxLatencyMs, 1, MaxLatencyMs); err != nil {
		return err
	}
	if spec.MaxLatencyMs != nil && spec.LatencyMs != nil && *spec.LatencyMs > max(0, *spec.MaxLatencyMs-state.ReleaseMarginMs) {
		return newInvalidProblem("latency_ms is %v, must be at most max_latency_ms %v less %d ms for the gateways", *spec.LatencyMs, *spec.MaxLatencyMs, state.ReleaseMarginMs)
	}
	return validateRange("latency_ms", spec.LatencyMs, 0, MaxLatencyMs)
}

// findLowestLatency returns the lowest max_latency_ms at which the planner does not refuse request for its
// latency. The planner's search depends on the limit, so the refusal's own value needs a trial.
func (in Input) findLowestLatency(request planner.Request, refusal *planner.Refusal) (latencyMs float64) {
	overhead := plan.ComputeLatencyOverhead(request.PayloadBps) + state.ReleaseMarginMs*time.Millisecond
	for range maxLatencyProbeCount {
		latencyMs = roundUpToMs(refusal.MinLatency + overhead)
		request.MaxLatency = state.ConvertMsToDuration(latencyMs) - overhead
		_, err := planner.FindPlan(in.State.Ledger(), request, in.Options.Planner)
		if !errors.As(err, &refusal) || refusal.Reason != planner.ReasonLatency {
			break
		}
	}
	return latencyMs
}

// describeLatencyChanges lists the differences that change the playout or the policer.
func describeLatencyChanges(before, after api.StreamSpec) (changes []string) {
	if !arePointeesEqual(before.LatencyMs, after.LatencyMs) {
		changes = append(changes, "changed latency_ms")
	}
	if *before.BurstMs != *after.BurstMs {
		changes = append(changes, "changed burst_ms")
	}
	if !arePointeesEqual(before.MaxLatencyMs, after.MaxLatencyMs) {
		changes = append(changes, "changed max_latency_ms")
	}
	if !arePointeesEqual(before.MaxSkewMs, after.MaxSkewMs) {
		changes = append(changes, "changed max_skew_ms")
	}
	return changes
}

func arePointeesEqual[T comparable](a, b *T) bool {
	return a == b || (a != nil && b != nil && *a == *b)
}
