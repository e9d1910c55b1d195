package capacity

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// Delays describes the timing of the plans that are alive at the end of a replay.
type Delays struct {
	// PathMs is each stream's longest primary path.
	PathMs Distribution `json:"path_ms"`
	// AddedByDetourMs is the most that one of a stream's detours adds to a path, and DetourMs its longest detour, one way.
	AddedByDetourMs Distribution `json:"added_by_detour_ms"`
	DetourMs        Distribution `json:"detour_ms"`
	// ExpectedGapMs is the longest failover gap with standby feeds on quiet hosts. PredictedGapMs is the bound of I2.
	ExpectedGapMs  Distribution `json:"expected_gap_ms"`
	PredictedGapMs Distribution `json:"predicted_gap_ms"`
	// StandbyTrafficFraction is the traffic of the standby feeds over that of the primary trees.
	StandbyTrafficFraction float64 `json:"standby_traffic_fraction"`
}

// Distribution summarizes one value of each stream.
type Distribution struct {
	Median float64 `json:"median"`
	P99    float64 `json:"p99"`
	Max    float64 `json:"max"`
}

type streamTiming struct {
	plan.Timing
	expectedGap time.Duration
}

// summarizeDelays returns nil if there is no stream.
func summarizeDelays(final *state.State) *Delays {
	var timings []streamTiming
	var primaryBps, standbyBps int64
	for _, stream := range final.ListStreams() {
		base := stream.Base()
		timings = append(timings, streamTiming{
			base.Plan.ComputeTiming(final.Graph(), base.RateBps), base.Plan.ComputeExpectedGap(final.Graph(), base.RateBps),
		})
		standbyBps += base.RateBps * int64(len(base.Plan.ComputeStandbyFeeds(final.Graph())))
		for _, reservation := range plan.ComputeReservations(final.Graph(), plan.Generation{Plan: base.Plan, ReservedBps: base.RateBps}) {
			primaryBps += reservation.PrimaryBps
		}
	}
	if len(timings) == 0 {
		return nil
	}
	summarize := func(getValue func(streamTiming) time.Duration) Distribution {
		valuesMs := make([]float64, len(timings))
		for offset, timing := range timings {
			valuesMs[offset] = float64(getValue(timing).Microseconds()) / 1000
		}
		slices.Sort(valuesMs)
		return Distribution{Median: valuesMs[len(valuesMs)/2], P99: valuesMs[len(valuesMs)*99/100], Max: valuesMs[len(valuesMs)-1]}
	}
	return &Delays{
		PathMs:                 summarize(func(t streamTiming) time.Duration { return t.MaxPathDelay }),
		AddedByDetourMs:        summarize(func(t streamTiming) time.Duration { return t.MaxDelayIncrease }),
		DetourMs:               summarize(func(t streamTiming) time.Duration { return t.MaxDetourDelay }),
		ExpectedGapMs:          summarize(func(t streamTiming) time.Duration { return t.expectedGap }),
		PredictedGapMs:         summarize(func(t streamTiming) time.Duration { return t.PredictedGap }),
		StandbyTrafficFraction: float64(standbyBps) / float64(max(primaryBps, 1)),
	}
}
