package state

import (
	"math"
	"time"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// maxWireFactor bounds the wire bytes for each payload byte of a burst.
const maxWireFactor = 1.1

// ReleaseMarginMs is the part of max_latency_ms that the playout latency leaves to the gateways,
// which need time to read a message, to wake up for its release and to send it.
const ReleaseMarginMs = 3

// ComputeBurstDelayFactor returns the time that each unit of a burst's duration takes at the reserved rate.
func (g Generation) ComputeBurstDelayFactor() float64 {
	return maxWireFactor * float64(g.RateBps) / float64(g.ReservedBps())
}

// LatencyMs returns the requested playout latency, or else the automatic one.
func (d *Definition) LatencyMs() float64 {
	if d.Spec.LatencyMs != nil {
		return *d.Spec.LatencyMs
	}
	return d.LatencyParts.Sum()
}

// GetLatencyBudget returns what max_latency_ms leaves for plan.Timing.MaxLatency, or zero
// if the stream has no limit. A lower latency_ms, other than zero, replaces the limit.
func (d *Definition) GetLatencyBudget() time.Duration {
	if d.Spec.MaxLatencyMs == nil {
		return 0
	}
	limitMs := *d.Spec.MaxLatencyMs - ReleaseMarginMs
	if d.Spec.LatencyMs != nil && *d.Spec.LatencyMs > 0 {
		limitMs = *d.Spec.LatencyMs
	}
	return max(time.Nanosecond, ConvertMsToDuration(limitMs)-plan.ComputeLatencyOverhead(topology.ConvertMbpsToBps(d.Spec.RateMbps)))
}

// ComputeLatencyExcess returns by how much the path delay and the predicted gap
// of generation exceed what the automatic latency allows, or zero.
func (d *Definition) ComputeLatencyExcess(graph *topology.Graph, generation Generation) time.Duration {
	if limitMs := d.Spec.MaxLatencyMs; d.Spec.LatencyMs != nil || (limitMs != nil && d.LatencyMs() >= *limitMs-ReleaseMarginMs) {
		return 0
	}
	timing := generation.Plan.ComputeTiming(graph, generation.RateBps)
	return max(0, timing.MaxPathDelay+timing.PredictedGap-ConvertMsToDuration(d.LatencyMs()-d.LatencyParts.BurstMs))
}

// computeCoveredBurstMs returns the longest burst that the playout latency hides, also through a kill, pause or cut.
func (s *Stream) computeCoveredBurstMs(graph *topology.Graph) float64 {
	base := s.Base()
	needed := base.Plan.ComputeTiming(graph, base.RateBps).MaxLatency + plan.ComputePacketSpacing(base.RateBps)
	remainingMs := s.LatencyMs() - float64(needed)/float64(time.Millisecond)
	return min(max(0, math.Floor(remainingMs/base.ComputeBurstDelayFactor())), *s.Spec.BurstMs)
}
