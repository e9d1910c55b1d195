package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // The static binary may run on a host without a zone database.

	"github.com/spf13/cobra"
)

const (
	timeSyntax = `"2027-03-06 15:00" or "15:00" with an optional zone such as Europe/London, RFC 3339, "+10m" or "now"`
	// timeLayout names the zone, so that an operator sees how a time was read.
	timeLayout = "2006-01-02 15:04:05 MST (UTC-07:00)"
)

// parseTime reads a time as people type it. Without a zone it uses that of reference.
// A time of day is its next occurrence after reference.
func parseTime(text string, now, reference time.Time) (time.Time, error) {
	if text == "now" {
		return now, nil
	}
	if offset, err := time.ParseDuration(text); err == nil && strings.HasPrefix(text, "+") {
		return now.Add(offset), nil
	}
	if parsed, err := time.Parse(time.RFC3339, text); err == nil {
		return parsed, nil
	}
	fields, zone := strings.Fields(text), reference.Location()
	if last := len(fields) - 1; last > 0 && !strings.Contains(fields[last], ":") {
		var err error
		if zone, err = time.LoadLocation(fields[last]); err != nil {
			return time.Time{}, err
		}
		fields = fields[:last]
	}
	if zone == time.Local {
		if err := checkLocalZone(); err != nil {
			return time.Time{}, err
		}
	}
	for _, layout := range []string{time.DateTime, "2006-01-02 15:04", "2006-01-02T15:04:05", "2006-01-02T15:04", time.TimeOnly, "15:04"} {
		reading, err := time.Parse(layout, strings.Join(fields, " "))
		if err != nil {
			continue
		}
		if current := readWallClock(reference.In(zone)); !strings.HasPrefix(layout, "2006") {
			if reading = reading.AddDate(current.Year(), 0, current.YearDay()-1); !reading.After(current) {
				reading = reading.AddDate(0, 0, 1)
			}
		}
		return resolveWallClock(reading, zone)
	}
	return time.Time{}, errors.New("must be " + timeSyntax)
}

// checkLocalZone rejects a TZ, such as the POSIX rule JST-9, that package time silently replaces by UTC.
func checkLocalZone() error {
	name := strings.TrimPrefix(os.Getenv("TZ"), ":")
	_, err := time.LoadLocation(name)
	if filepath.IsAbs(name) {
		_, err = os.Stat(name)
	}
	if err != nil && name != "UTC0" {
		return fmt.Errorf("TZ is %q, must name a zone such as Asia/Tokyo; or add a zone to the time", name)
	}
	return nil
}

// readWallClock returns the UTC time that has the date and the time of day of t.
func readWallClock(t time.Time) time.Time {
	_, offsetSeconds := t.Zone()
	return t.Add(time.Duration(offsetSeconds) * time.Second).UTC()
}

// resolveWallClock reverses readWallClock. It rejects a reading that a change of daylight saving time skips or repeats.
func resolveWallClock(reading time.Time, zone *time.Location) (time.Time, error) {
	var matches []time.Time
	for _, dayOffset := range []int{-1, 1} {
		_, offsetSeconds := reading.AddDate(0, 0, dayOffset).In(zone).Zone()
		if candidate := reading.Add(-time.Duration(offsetSeconds) * time.Second).In(zone); readWallClock(candidate).Equal(reading) {
			matches = append(matches, candidate)
		}
	}
	if matches = slices.CompactFunc(matches, time.Time.Equal); len(matches) != 1 {
		return time.Time{}, fmt.Errorf("it occurs %d times in the zone %s, because the clocks change; use RFC 3339 with an offset", len(matches), zone)
	}
	return matches[0], nil
}

// getTimeFlag returns the value of the flag name, or the zero Time if it is not set. It writes how it read the value to standard error.
func getTimeFlag(cmd *cobra.Command, name string, reference time.Time) (time.Time, error) {
	flag, now := cmd.Flag(name), time.Now()
	if !flag.Changed {
		return time.Time{}, nil
	}
	parsed, err := parseTime(flag.Value.String(), now, cmp.Or(reference, now))
	if err != nil {
		return time.Time{}, newUsageError("--%s is %q: %v", name, flag.Value, err)
	}
	cmd.PrintErrf("--%s is %s\n", name, parsed.Format(timeLayout))
	return parsed, nil
}

// addWindowFlags adds --start and --end for a subject such as "the stream".
func addWindowFlags(cmd *cobra.Command, subject string) {
	cmd.Flags().String("start", "", "`time` at which "+subject+" starts: "+timeSyntax)
	cmd.Flags().String("end", "", "`time` at which "+subject+" ends")
}

func getWindowFlags(cmd *cobra.Command) (startAt, endAt time.Time, err error) {
	if startAt, err = getTimeFlag(cmd, "start", time.Time{}); err == nil {
		endAt, err = getTimeFlag(cmd, "end", startAt)
	}
	return startAt, endAt, err
}

// formatLocalTime returns "" for the zero Time.
func formatLocalTime(t time.Time, layout string) string {
	if t.IsZero() {
		return ""
	}
	return t.Local().Format(layout)
}
