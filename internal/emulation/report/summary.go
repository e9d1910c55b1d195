package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/internal/emulation/checker"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
)

// SummaryRow is one topic of the report's figures, in words.
type SummaryRow struct{ Topic, Text string }

// DescribeVerdict returns one line that tells whether the run passed, and which promises held.
func (r *Report) DescribeVerdict() string {
	promises := map[checker.Status][]string{}
	for _, verdict := range r.Promises {
		promises[verdict.Status] = append(promises[verdict.Status], verdict.Promise)
	}
	sentences := []string{"No promise was broken."}
	if len(r.Violations) > 0 {
		sentences[0] = fmt.Sprintf("The run failed. Violations: %d.", len(r.Violations))
	} else if len(promises[checker.NotExercised]) == 0 {
		return "Every promise held."
	}
	for _, group := range []struct {
		label  string
		status checker.Status
	}{{"Broken", checker.Broken}, {"Held", checker.Held}, {"Not exercised", checker.NotExercised}} {
		if names := promises[group.status]; len(names) > 0 {
			sentences = append(sentences, fmt.Sprintf("%s: %s.", group.label, strings.Join(names, ", ")))
		}
	}
	return strings.Join(sentences, " ")
}

// ListSummaryRows returns the figures as the text report and the HTML page show them.
func (r *Report) ListSummaryRows() []SummaryRow {
	return []SummaryRow{
		{"Run", fmt.Sprintf("%.1f s at rate scale %v, %d processes on %d cores", r.DurationSeconds, r.RateScale, r.ProcessCount, r.HostCoreCount)},
		{"Admission", fmt.Sprintf("%d admitted, %d refused, %d unanswered, 99th percentile %.0f ms",
			r.AdmittedCount, r.RefusedCount, r.UnansweredCount, r.AdmissionP99Ms)},
		{"Longest gap", fmt.Sprintf("%.1f ms (%.1f ms without a fault, %.1f ms at an outside UDP receiver)",
			r.MaxGapMs, r.MaxGapWithoutFaultMs, r.MaxOutsideGapMs)},
		{"Gaps", fmt.Sprintf("%v at 50 / 90 / 99 / 100%% of the receivers", r.GapQuantilesMs)},
		{"Long gaps", r.describeLongGaps()},
		{"With a path", fmt.Sprintf("longest gap %.1f ms, %d reliable messages lost, %d receivers short of capacity",
			r.MaxConnectedGapMs, r.ConnectedLostCount, r.ShortOfCapacityCount)},
		{"Latency", fmt.Sprintf("at most %.1f ms, back to normal within %.0f ms of each fault", r.MaxLatencyMs, r.MaxRecoveryMs)},
		{"Messages", fmt.Sprintf("%d verified at %d receivers, %d duplicated, %d reordered, %d dropped by the policer",
			r.VerifiedMessageCount, r.SubscriptionCount, r.DuplicateCount, r.ReorderedCount, r.PolicerDropCount)},
		{"Lost", fmt.Sprintf("%d reliable, %d best-effort, %d while no promise applied%s", r.ReliableLostCount, r.BestEffortLostCount, r.ExemptLostCount, r.describeExemptions())},
		{"Links", fmt.Sprintf("%d queue drops, %d false failovers, %d false suspicions", r.LinkDropCount, r.FalseFailoverCount, r.FalseSuspicionCount)},
		{"Protection", fmt.Sprintf("%.0f%% of the standby feeds flowed; duplicates were at most %.1f%% of a second's other traffic, and repairs %.1f%%",
			100*r.FlowingFeedShare, 100*r.MaxDuplicateShare, 100*r.MaxRepairShare)},
		{"At peak", fmt.Sprintf("%.3g Gbit/s delivered, %.3g Gbit/s over all links, %.2f cores, at most %d MiB a node",
			r.DeliveredGbps, r.LinkGbps, r.CPUCores, r.MaxNodeMemoryMiB)},
		{"Relays", r.NodeTime.Relays.String()},
		{"Gateways", r.NodeTime.Gateways.String()},
	}
}

func (r *Report) describeLongGaps() string {
	var causes []string
	for _, cause := range slices.Sorted(maps.Keys(r.LongGapCounts)) {
		causes = append(causes, fmt.Sprintf("%d with the cause %s", r.LongGapCounts[cause], cause))
	}
	return fmt.Sprintf("above %v: %s", history.MaxGap, cmp.Or(strings.Join(causes, ", "), "none"))
}

// describeExemptions returns why no promise applied to the lost messages, in parentheses, or nothing if there are none.
func (r *Report) describeExemptions() string {
	var causes []string
	for _, reason := range slices.Sorted(maps.Keys(r.ExemptLostCounts)) {
		causes = append(causes, fmt.Sprintf("%d because %s", r.ExemptLostCounts[reason], reason))
	}
	if len(causes) == 0 {
		return ""
	}
	return " (" + strings.Join(causes, ", ") + ")"
}
