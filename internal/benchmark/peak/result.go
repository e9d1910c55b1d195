package peak

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/benchmark/emulate"
	"github.com/palomar-broadcast/treecast/internal/emulation/checker"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/report"
)

// Result holds the figures of a run. docs/operating/emulation.md defines those that come from the launcher's report.
type Result struct {
	Timeline             []report.Period `json:"timeline,omitempty"`
	AdmittedCount        int             `json:"admitted_count"`
	ViolationCount       int             `json:"violation_count"`
	FalseFailoverCount   int             `json:"false_failover_count"`
	ReliableLostCount    uint64          `json:"reliable_lost_count"`
	MaxGapMs             float64         `json:"max_gap_ms"`
	MaxGapWithoutFaultMs float64         `json:"max_gap_without_fault_ms"`
	// MaxGapAfterCPULossMs is the longest gap that ended more than history.CPURecoveryTime after the CPU loss.
	MaxGapAfterCPULossMs float64 `json:"max_gap_after_cpu_loss_ms,omitempty"`
	MaxLatencyMs         float64 `json:"max_latency_ms"`
	CPUCores             float64 `json:"cpu_cores"`
	LinkGbps             float64 `json:"link_gbps"`
	MaxLinkGbps          float64 `json:"max_link_gbps"`
	*report.RedundancyShares
	StealPercent    float64              `json:"steal_percent"`
	ViolationCounts map[checker.Kind]int `json:"violations_by_kind"`
	Breakdown
}

// Breakdown tells where the time goes. A program whose report has no node_time has none.
type Breakdown struct {
	// GapQuantilesMs, FailoverP99Ms, WorstGapCause and MaxStallMs describe the kill.
	GapQuantilesMs report.Quantiles `json:"gap_quantiles_ms,omitzero"`
	FailoverP99Ms  Phases           `json:"failover_p99_ms,omitzero"`
	WorstGapCause  report.Cause     `json:"worst_gap_cause,omitempty"`
	MaxStallMs     float64          `json:"max_stall_ms,omitempty"`
	// RelayPercent and GatewayPercent describe the highest demand.
	RelayPercent   TimeSplit `json:"relay_percent,omitzero"`
	GatewayPercent TimeSplit `json:"gateway_percent,omitzero"`
}

// Phases holds one value for each phase of a report.Failover.
type Phases struct {
	Detect    float64 `json:"detect"`
	Subscribe float64 `json:"subscribe"`
	Replay    float64 `json:"replay"`
}

// TimeSplit is report.TimeSplit with shorter keys.
type TimeSplit struct {
	ComputingPercent float64 `json:"computing"`
	SendingPercent   float64 `json:"sending"`
	WaitingPercent   float64 `json:"waiting"`
	IdlePercent      float64 `json:"idle"`
}

func summarizeBreakdown(measured emulate.Report) Breakdown {
	if measured.NodeTime == nil {
		return Breakdown{}
	}
	breakdown := Breakdown{
		RelayPercent: TimeSplit(measured.NodeTime.Relays), GatewayPercent: TimeSplit(measured.NodeTime.Gateways),
	}
	if len(measured.Faults) == 0 {
		return breakdown
	}
	kill := measured.Faults[len(measured.Faults)-1]
	breakdown.GapQuantilesMs = kill.GapQuantilesMs
	breakdown.FailoverP99Ms = Phases{kill.DetectMs.P99, kill.SubscribeMs.P99, kill.ReplayMs.P99}
	breakdown.MaxStallMs = kill.MaxStallMs
	if len(kill.WorstGaps) > 0 {
		breakdown.WorstGapCause = kill.WorstGaps[0].Cause
	}
	return breakdown
}

func (o Options) summarizeReport(measured emulate.Report) Result {
	result := Result{
		Timeline: measured.Timeline, AdmittedCount: measured.AdmittedCount, ViolationCount: len(measured.Violations),
		FalseFailoverCount: measured.FalseFailoverCount, ReliableLostCount: measured.ReliableLostCount,
		MaxGapMs: measured.MaxGapMs, MaxLatencyMs: measured.MaxLatencyMs,
		CPUCores: measured.CPUCores, LinkGbps: measured.LinkGbps, RedundancyShares: measured.RedundancyShares,
		StealPercent: measured.StealPercent, ViolationCounts: map[checker.Kind]int{}, Breakdown: summarizeBreakdown(measured),
	}
	for _, violation := range measured.Violations {
		result.ViolationCounts[violation.Kind]++
	}
	recoveredAt := (warmUpTime + o.CPULossDuration + history.CPURecoveryTime).Truncate(time.Second)
	for _, period := range measured.Timeline {
		result.MaxLinkGbps = max(result.MaxLinkGbps, period.LinkGbps)
		switch start := time.Duration(period.AtSeconds * float64(time.Second)).Round(time.Second); {
		case o.CPULossPercent == 0:
			result.MaxGapWithoutFaultMs = measured.MaxGapWithoutFaultMs
		case start < warmUpTime:
			result.MaxGapWithoutFaultMs = max(result.MaxGapWithoutFaultMs, period.MaxGapMs)
		case start >= recoveredAt:
			result.MaxGapAfterCPULossMs = max(result.MaxGapAfterCPULossMs, period.MaxGapMs)
		}
	}
	return result
}
