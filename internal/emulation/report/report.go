// Package report turns the history of an emulated run into figures, as JSON, text or an HTML page.
package report

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/emulation/checker"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Report holds the figures of one run. docs/operating/emulation.md defines each field.
type Report struct {
	RateScale       float64 `json:"rate_scale"`
	DurationSeconds float64 `json:"duration_s"`
	ProcessCount    int     `json:"process_count"`
	IsCompressed    bool    `json:"compressed_hosts"`

	AdmittedCount   int     `json:"admitted_count"`
	RefusedCount    int     `json:"refused_count"`
	UnansweredCount int     `json:"unanswered_count"`
	AdmissionP99Ms  float64 `json:"admission_p99_ms"`

	Delivery
	ReliableLostCount    uint64            `json:"reliable_lost_count"`
	BestEffortLostCount  uint64            `json:"best_effort_lost_count"`
	ConnectedLostCount   uint64            `json:"connected_lost_count"`
	ShortOfCapacityCount int               `json:"short_of_capacity_count"`
	ExemptLostCount      uint64            `json:"exempt_lost_count"`
	ExemptLostCounts     map[string]uint64 `json:"exempt_lost_counts"`
	DuplicateCount       uint64            `json:"duplicate_count"`
	ReorderedCount       uint64            `json:"reordered_count"`
	FalseFailoverCount   int               `json:"false_failover_count"`
	FalseSuspicionCount  int               `json:"false_suspicion_count"`
	Load
	RedundancyShares
	NodeTime NodeTime `json:"node_time"`
	Hosts    []Host   `json:"hosts"`
	GapSummary
	LongGapCounts  map[Cause]int `json:"long_gap_counts"`
	LongGapOrigins []GapOrigin   `json:"long_gap_origins"`

	Faults     []FaultEffect            `json:"faults"`
	Timeline   []Period                 `json:"timeline"`
	Warnings   []string                 `json:"warnings"`
	Promises   []checker.PromiseVerdict `json:"promises"`
	Violations []checker.Violation      `json:"violations"`
}

// builder holds a history with the indices that several figures need.
type builder struct {
	*history.History
	timeline history.Timeline
	// series has one element for each history.BucketDuration of the run, over all receivers.
	series []history.Bucket
	// receivers holds each subscription by its key.
	receivers map[uint32]receiver
	stalls    stallIndex
	// plansByListingTime caches the results of findPlans.
	plansByListingTime map[time.Duration]map[uint32]api.Plan
}

// BuildReport checks the promises on a history and computes its figures.
func BuildReport(h *history.History) *Report {
	verdict := checker.CheckPromises(h)
	b := newBuilder(h)
	b.indexReceivers(verdict.FinalSilences)
	periods := b.listPeriods()
	r := &Report{
		RateScale: h.RateScale, IsCompressed: h.IsCompressed, DurationSeconds: h.ConvertToSeconds(h.Run.End),
		ProcessCount: len(h.Topology.Managers) + len(topology.ListNodes(h.Topology)),
		Delivery:     b.summarizeDelivery(), Load: b.summarizeLoad(periods), Timeline: periods, Faults: b.listFaultEffects(),
		GapSummary: b.summarizeGaps(history.Interval{End: history.Never}), NodeTime: b.measurePeakNodeTime(periods),
		LongGapOrigins: b.traceLongGaps(), Hosts: b.listHosts(), ConnectedLostCount: verdict.ConnectedLostCount,
		ReliableLostCount: verdict.ReliableLostCount, BestEffortLostCount: verdict.BestEffortLostCount, ExemptLostCount: verdict.ExemptLostCount,
		ExemptLostCounts: verdict.ExemptLostCounts, DuplicateCount: verdict.DuplicateCount, ReorderedCount: verdict.ReorderedCount,
		RedundancyShares: summarizeRedundancy(periods), Warnings: append([]string{}, h.Warnings...), Promises: verdict.Promises, Violations: verdict.Violations,
	}
	r.LongGapCounts = countGapsByCause(r.LongGapOrigins)
	r.ShortOfCapacityCount = verdict.ShortOfCapacityCount
	r.MaxConnectedGapMs = convertToMs(verdict.MaxConnectedGap)
	for _, fault := range r.Faults {
		r.MaxRecoveryMs = max(r.MaxRecoveryMs, fault.RecoveryMs)
	}
	if r.IsCompressed {
		r.Warnings = append(r.Warnings, "--compress-hosts: payloads were authenticated but not encrypted, and crossed the hosts' network without the probes' bodies")
	}
	if r.IsHostSaturated {
		r.Warnings = append(r.Warnings, fmt.Sprintf(
			"a host was saturated (CPU up to %.0f%%, event loops up to %.0f ms late, %d socket overflows), which can lengthen gaps; lower --rate-scale or use more cores",
			r.MaxHostCPUPercent, r.MaxLoopLatenessMs, r.SocketOverflowCount))
	}
	r.countFalseDetections(b)
	r.summarizeRequests(h.Requests)
	return r
}

func newBuilder(h *history.History) builder {
	return builder{
		History: h, timeline: h.BuildTimeline(), series: mergeBuckets(h), receivers: map[uint32]receiver{},
		stalls: newStallIndex(h), plansByListingTime: map[time.Duration]map[uint32]api.Plan{},
	}
}

// indexReceivers counts finalSilences among the gaps, so that a receiver that never resumes has the longest.
func (b builder) indexReceivers(finalSilences []history.LocalMaxGap) {
	gaps := b.GroupGaps()
	for _, silence := range finalSilences {
		gaps[silence.Subscription] = append(gaps[silence.Subscription], silence)
	}
	transmissions, receptions := b.MergeTransmissions(), b.GroupReceptions()
	for _, stream := range b.Streams {
		for _, subscription := range stream.Subscriptions {
			indexed := receiver{
				Subscription: subscription, stream: stream, gaps: gaps[subscription.Key], maxSpacing: transmissions[stream.Key].MaxSpacing,
			}
			if own := receptions[subscription.Key]; len(own) > 0 {
				indexed.minLatency = max(0, own[0].MinLatency)
			}
			b.receivers[subscription.Key] = indexed
		}
	}
}

func (r *Report) summarizeRequests(requests []history.Request) {
	var latencies []time.Duration
	createCounts := map[history.Outcome]int{}
	for _, request := range requests {
		if request.Outcome != history.Acknowledged {
			r.Warnings = append(r.Warnings, fmt.Sprintf("%s of %s was %s: %s", request.Op, request.StreamID, request.Outcome, request.Detail))
		}
		if request.Op == workload.OpCreate {
			createCounts[request.Outcome]++
			latencies = append(latencies, request.Duration())
		}
	}
	r.AdmittedCount, r.RefusedCount, r.UnansweredCount = createCounts[history.Acknowledged], createCounts[history.Refused], createCounts[history.Unanswered]
	r.AdmissionP99Ms = computeQuantiles(latencies).P99
}

// countFalseDetections counts the links that were suspected or went down without a fault on them or their ends.
func (r *Report) countFalseDetections(b builder) {
	for _, event := range b.LinkEvents {
		isExplained := b.timeline.HasCPULoss(history.Interval{Start: event.At, End: event.At}) || slices.ContainsFunc(b.timeline.Failures, func(failure history.Failure) bool {
			return failure.Extent().Contains(event.At) && failure.AffectsLink(event.Node, event.Peer)
		})
		peerID, _ := nodeapi.SplitLinkKey(event.Peer)
		maxStop := b.timeline.FindMaxStop(history.Interval{Start: event.At, End: event.At}, event.Node, peerID)
		switch {
		case isExplained || !b.Run.Contains(event.At):
		case maxStop >= plan.DetectionTime || (maxStop > 0 && event.State == history.LinkSuspected):
		case event.State == history.LinkSuspected:
			r.FalseSuspicionCount++
		case event.State == history.LinkDown:
			r.FalseFailoverCount++
			r.Warnings = append(r.Warnings, fmt.Sprintf("%s took its link to %s down at %.2f s without a fault: %s",
				event.Node, event.Peer, b.ConvertToSeconds(event.At), event.Reason))
		}
	}
}

// convertToMs returns a duration in milliseconds, rounded to one decimal.
func convertToMs(duration time.Duration) float64 {
	return roundToDecimals(float64(duration)/float64(time.Millisecond), 1)
}

func roundToDecimals(value float64, decimalCount int) float64 {
	return math.Round(value*math.Pow10(decimalCount)) / math.Pow10(decimalCount)
}
