package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/palomar-broadcast/treecast/internal/emulation/checker"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/report"
)

// maxSectionRowCount bounds each list of the text report.
const maxSectionRowCount = 30

// writeRunReports returns an error if the run has a violation.
func writeRunReports(output io.Writer, flags emulateFlags, recorded *history.History) error {
	result := report.BuildReport(recorded)
	var err error
	if flags.isJSON {
		err = writeJSON(output, result)
	} else {
		err = writeRunText(output, result)
	}
	if flags.reportFile != "" {
		err = errors.Join(err, report.WritePage(flags.reportFile, result, recorded))
	}
	if count := len(result.Violations); count > 0 {
		err = errors.Join(err, fmt.Errorf("the run failed (violations: %d)", count))
	}
	return err
}

func writeRunText(output io.Writer, result *report.Report) error {
	summary := newTextTable(output)
	for _, row := range result.ListSummaryRows() {
		summary.addRow(row.Topic+":", row.Text)
	}
	err := errors.Join(
		summary.flush(),
		writeSection(output, result.Faults, []any{"AT", "FAULT", "LONGEST GAP", "LATENCY NORMAL AFTER"}, func(fault report.FaultEffect) []any {
			return []any{formatSeconds(fault.AtSeconds), fault.Fault, fmt.Sprintf("%.1f ms", fault.MaxGapMs), fmt.Sprintf("%.0f ms", fault.RecoveryMs)}
		}),
		writeSection(output, result.WorstGaps, []any{"AT", "WORST GAPS", "STREAM", "RECEIVER", "AFTER", "CAUSE"}, func(gap report.Gap) []any {
			return []any{formatSeconds(gap.AtSeconds), fmt.Sprintf("%.1f ms", gap.DurationMs), gap.Stream, gap.Receiver, gap.Fault, gap.DescribeCause()}
		}),
		writeSection(output, result.LongGapOrigins, []any{"FROM", "UNTIL", "LONG GAPS", "CAUSE", "NODE", "STEAL", "LONGEST"}, func(origin report.GapOrigin) []any {
			return []any{
				formatSeconds(origin.StartSeconds), formatSeconds(origin.EndSeconds), origin.Count, origin.Cause, origin.NodeID,
				fmt.Sprintf("%.0f%%", origin.MaxStealPercent), fmt.Sprintf("%.1f ms", origin.WorstGap.DurationMs),
			}
		}),
		writeSection(output, result.Warnings, []any{"WARNINGS"}, func(warning string) []any { return []any{warning} }),
		writeSection(output, result.Violations, []any{"AT", "PROMISE", "STREAM", "RECEIVER", "VIOLATION"}, func(violation checker.Violation) []any {
			return []any{formatSeconds(violation.AtSeconds), violation.Promise, violation.Stream, violation.Receiver, violation.Message}
		}),
		writeSection(output, result.Promises, []any{"PROMISE", "WHAT IT PROMISES", "STATUS"}, func(verdict checker.PromiseVerdict) []any {
			status := string(verdict.Status)
			if verdict.Status == checker.NotExercised {
				status += " (exercised when " + verdict.ExercisedBy + ")"
			}
			return []any{verdict.Promise, verdict.Statement, status}
		}),
	)
	fmt.Fprintf(output, "\n%s\n", result.DescribeVerdict())
	return err
}

// writeSection writes a blank line and a table, unless rows is empty.
func writeSection[Row any](output io.Writer, rows []Row, headers []any, formatRow func(Row) []any) error {
	if len(rows) == 0 {
		return nil
	}
	fmt.Fprintln(output)
	table := newTextTable(output, headers...)
	for _, row := range rows[:min(len(rows), maxSectionRowCount)] {
		table.addRow(formatRow(row)...)
	}
	if omittedCount := len(rows) - maxSectionRowCount; omittedCount > 0 {
		table.addRow(fmt.Sprintf("and %d more, which --json lists", omittedCount))
	}
	return table.flush()
}

func formatSeconds(seconds float64) string { return fmt.Sprintf("%.2f s", seconds) }
