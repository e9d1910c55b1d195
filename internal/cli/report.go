package cli

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

const pastTimeSyntax = `"2h" or "30d" ago, "2027-03-06", "2027-03-06 15:40" or "15:40" with an optional zone, or RFC 3339`

// parsePastTime is parseTime for the history: a duration counts back from now, and a time of day is its latest occurrence.
// For the end of a range whose start is not zero, the zone is that of start and a time of day is the first after it.
func parsePastTime(text string, now, start time.Time) (time.Time, error) {
	age := strings.TrimPrefix(text, "-")
	if duration, err := time.ParseDuration(age); err == nil && !strings.HasPrefix(age, "+") {
		return now.Add(-duration), nil
	}
	if dayCount, err := strconv.ParseUint(strings.TrimSuffix(age, "d"), 10, 16); err == nil && strings.HasSuffix(age, "d") {
		return now.AddDate(0, 0, -int(dayCount)), nil
	}
	if date, zone, _ := strings.Cut(text, " "); len(date) == len(time.DateOnly) && !strings.Contains(text, ":") {
		text = date + " 00:00 " + zone
	}
	return parseTime(text, now, cmp.Or(start, now.AddDate(0, 0, -1)))
}

// bindPastRange makes cmd store the times of two of its string flags in start and end before it runs.
func bindPastRange(cmd *cobra.Command, startName, endName string, start, end *time.Time) {
	parseFlag := func(name string, value *time.Time) (err error) {
		if flag := cmd.Flag(name); flag.Changed {
			if *value, err = parsePastTime(flag.Value.String(), time.Now(), *start); err != nil {
				return newUsageError("--%s is %q: %v", name, flag.Value, err)
			}
		}
		return nil
	}
	cmd.PreRunE = func(*cobra.Command, []string) error {
		return cmp.Or(parseFlag(startName, start), parseFlag(endName, end))
	}
}

// reportFlags holds the flags that the reports of streams and links share.
type reportFlags struct {
	apiFlags
	from, to time.Time
	isCSV    bool
}

func (f *reportFlags) addReportFlags(cmd *cobra.Command) {
	f.addReadFlags(cmd)
	cmd.Flags().String("from", "", "`time` at which the report starts: "+pastTimeSyntax)
	cmd.Flags().String("to", "", "`time` at which the report ends (default now)")
	bindPastRange(cmd, "from", "to", &f.from, &f.to)
	cmd.Flags().BoolVar(&f.isCSV, "csv", false, "write CSV to standard output")
	cmd.MarkFlagsMutuallyExclusive("json", "csv")
}

func formatReportTime(t time.Time) string { return t.UTC().Format(eventTimeLayout) }

func formatReportDuration(durationMs int64, isOngoing bool) string {
	text := (time.Duration(durationMs) * time.Millisecond).String()
	if isOngoing {
		text += ", ongoing"
	}
	return text
}

// formatAvailability rounds down, so that only a period without any fault shows 100%.
func formatAvailability(availability float64) string {
	const tolerance = 1e-9
	return fmt.Sprintf("%.3f%%", math.Floor(availability*1e5+tolerance)/1e3)
}
