package report

import (
	"fmt"
	"slices"
	"time"
)

// Quantiles describes a set of durations in milliseconds, by nearest rank. All are zero for an empty set.
type Quantiles struct {
	P50 float64 `json:"p50"`
	P90 float64 `json:"p90"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// computeQuantiles sorts durations.
func computeQuantiles(durations []time.Duration) Quantiles {
	if len(durations) == 0 {
		return Quantiles{}
	}
	slices.Sort(durations)
	getPercentile := func(percent int) float64 { return convertToMs(durations[(percent*len(durations)-1)/100]) }
	return Quantiles{P50: getPercentile(50), P90: getPercentile(90), P99: getPercentile(99), Max: getPercentile(100)}
}

// String returns the four values in order.
func (q Quantiles) String() string {
	return fmt.Sprintf("%.1f / %.1f / %.1f / %.1f ms", q.P50, q.P90, q.P99, q.Max)
}
