package cli

import (
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/capacity"
	"github.com/palomar-broadcast/treecast/internal/control/planner"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

type planFlags struct {
	topologyFile, workloadFile string
	options                    capacity.Options
	isJSON                     bool
}

func newPlanCommand() *cobra.Command {
	var values planFlags
	cmd := &cobra.Command{
		Use:   "plan --topology FILE --workload FILE",
		Short: "Replay a workload's requests through admission, without a cluster",
		Long: `Replay a workload's requests through the manager's admission code, without a cluster.

The report gives the refused requests, a lower bound on the backbone that the
workload needs, and the links worth upgrading. Faults and overloads are ignored.
Refusals are part of the report, so they leave the exit status 0.`,
		Example: `  treecast plan --topology mesh.yaml --workload peak.jsonl
  treecast plan --topology mesh.yaml --workload peak.jsonl --backbone-scale 0.8 --json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return runPlan(cmd, values) },
	}
	flags, admissionOptions := cmd.Flags(), &values.options.Admission
	flags.StringVar(&values.topologyFile, "topology", "", "topology `file`")
	flags.StringVar(&values.workloadFile, "workload", "", "workload `file`")
	flags.Float64Var(&values.options.BackboneScale, "backbone-scale", 1, "factor for the relay-to-relay capacities")
	flags.TextVar(&admissionOptions.Planner.Method, "method", planner.MethodAdaptive,
		"planning `method`: adaptive (the manager's), full (no limit on work) or greedy (1+1 baseline)")
	flags.BoolVar(&admissionOptions.DisableDefragmentation, "no-defragmentation", false, "never move an admitted stream to make room")
	flags.BoolVar(&admissionOptions.Planner.RelaxDisjointness, "relax-disjointness", false,
		"as a last resort, make each detour disjoint only from what it bypasses")
	addJSONFlag(cmd, &values.isJSON)
	requireFlags(cmd, "topology", "workload")
	return cmd
}

func runPlan(cmd *cobra.Command, values planFlags) error {
	if scale := values.options.BackboneScale; scale <= 0 || math.IsNaN(scale) || math.IsInf(scale, 0) {
		return newUsageError("--backbone-scale is %v, must be positive and finite", scale)
	}
	scenario, err := loadScenario(values.topologyFile, values.workloadFile)
	if err != nil {
		return wrapUsageError(err)
	}
	if values.options.Admission.Planner.Method == planner.MethodGreedy {
		values.options.Admission.DisableDefragmentation = true
	}
	report, err := capacity.Replay(cmd.Context(), scenario.Topology, listStreamRequests(scenario.Events), values.options)
	if err != nil {
		return fmt.Errorf("%s: %w", values.workloadFile, err)
	}
	if values.isJSON {
		return writeJSON(cmd.OutOrStdout(), report)
	}
	return writeCapacityReport(cmd.OutOrStdout(), report)
}

// listStreamRequests converts the creates, updates and deletes among events.
func listStreamRequests(events []workload.Event) []capacity.Request {
	var requests []capacity.Request
	origin := time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)
	for _, event := range events {
		event = event.ResolveTimes(origin)
		request := capacity.Request{Line: event.Line, Time: origin.Add(event.Offset())}
		switch event.Op {
		case workload.OpCreate:
			request.Change = admission.CreateStream{ID: event.ID, Spec: event.Spec, Preempt: event.Preempt}
		case workload.OpUpdate:
			request.Change = admission.UpdateStream{ID: event.ID, Patch: event.Patch, Preempt: event.Preempt}
		case workload.OpDelete:
			request.Change = admission.DeleteStream{ID: event.ID}
		default:
			continue
		}
		requests = append(requests, request)
	}
	return requests
}

func writeCapacityReport(output io.Writer, report capacity.Report) error {
	summary := newTextTable(output)
	summary.addRow("Backbone scale:", report.BackboneScale)
	summary.addRow("Admitted creates:", report.AdmittedCount)
	summary.addRow("Refused creates:", fmt.Sprintf("%d (%.2f%% of demand)", report.RefusedCount, 100*report.RefusedDemandFraction))
	summary.addRow("Refused updates:", report.RefusedUpdateCount)
	if report.PreemptionCount > 0 {
		summary.addRow("Pre-emptions:", report.PreemptionCount)
	}
	summary.addRow("Streams at the end:", len(report.Streams))
	summary.addRow("Backbone reserved:", fmt.Sprintf("%.0f%% at the peak", 100*report.PeakBackboneUtilization))
	if bound := report.LowerBound; bound != nil {
		summary.addRow("Lower bound:", fmt.Sprintf("backbone scale %.3f to admit everything, %.3f to refuse at most 1%%",
			bound.BackboneScale, bound.BackboneScaleWithRefusals))
		summary.addRow("Tightest cut:", fmt.Sprintf("if %s fails, the links into %s", bound.Failure, strings.Join(bound.Relays, ", ")))
	}
	if delays := report.Delays; delays != nil {
		addDelayRow := func(name string, valuesMs capacity.Distribution) {
			summary.addRow(name, fmt.Sprintf("%.1f ms in the median stream, at most %.1f", valuesMs.Median, valuesMs.Max))
		}
		addDelayRow("Longest path:", delays.PathMs)
		addDelayRow("Added by a detour:", delays.AddedByDetourMs)
		addDelayRow("Expected gap:", delays.ExpectedGapMs)
		addDelayRow("Guaranteed gap:", delays.PredictedGapMs)
		summary.addRow("Standby feeds:", fmt.Sprintf("%.0f%% more traffic", 100*delays.StandbyTrafficFraction))
	}
	if err := summary.flush(); err != nil {
		return err
	}
	writeRefusedRequests(output, report.Refusals)
	return writeUpgrades(output, report.Upgrades)
}

func writeRefusedRequests(output io.Writer, refusals []capacity.RefusedRequest) {
	const maxRowCount = 5
	if len(refusals) == 0 {
		return
	}
	fmt.Fprintln(output, "\nRefusals:")
	for _, refusal := range refusals[:min(len(refusals), maxRowCount)] {
		fmt.Fprintf(output, "line %d: %s\n", refusal.Line, escapeText(refusal.Detail))
	}
	if len(refusals) > maxRowCount {
		fmt.Fprintf(output, "and %d more, which --json lists\n", len(refusals)-maxRowCount)
	}
}

func writeUpgrades(output io.Writer, upgrades []capacity.Upgrade) error {
	if len(upgrades) == 0 {
		fmt.Fprintln(output, "\nNo link is worth upgrading.")
		return nil
	}
	fmt.Fprintln(output, "\nLinks worth upgrading:")
	table := newTextTable(output, "LINK", "CAPACITY_MBPS", "PEAK", "WORST_FAILURE", "BLOCKED", "ADD_MBPS")
	for _, upgrade := range upgrades {
		table.addRow(upgrade.Link, upgrade.CapacityMbps, fmt.Sprintf("%.0f%%", 100*upgrade.PeakUtilization),
			upgrade.Failure, upgrade.BlockedCount, math.Ceil(upgrade.AdditionalMbps))
	}
	return table.flush()
}
