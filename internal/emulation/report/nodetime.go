package report

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
)

// TimeSplit divides wall-clock time, in percent of one core. Threads that run in parallel can raise the sum above 100.
type TimeSplit struct {
	// ComputingPercent and SendingPercent divide the CPU time into that outside and that inside of send calls.
	ComputingPercent float64 `json:"computing_percent"`
	SendingPercent   float64 `json:"sending_percent"`
	WaitingPercent   float64 `json:"waiting_percent"`
	IdlePercent      float64 `json:"idle_percent"`
}

// String returns the four shares in words.
func (s TimeSplit) String() string {
	return fmt.Sprintf("%.0f%% computing, %.0f%% sending, %.0f%% waiting for a core, %.0f%% idle",
		s.ComputingPercent, s.SendingPercent, s.WaitingPercent, s.IdlePercent)
}

// NodeTime holds the mean TimeSplit of each role, and that of the node with the most CPU time.
type NodeTime struct {
	Relays        TimeSplit `json:"relays"`
	Gateways      TimeSplit `json:"gateways"`
	Busiest       TimeSplit `json:"busiest"`
	BusiestNodeID string    `json:"busiest_node"`
}

// timeSum accumulates the durations behind a TimeSplit.
type timeSum struct{ wall, computing, sending, waiting, idle time.Duration }

func (s *timeSum) addInterval(node nodeInterval) {
	wall := node.after.At - node.before.At
	cpu := node.after.CPUTime - node.before.CPUTime
	// The send time is on the wall clock, so it includes any preemption within a call.
	sending := min(node.after.SendTime-node.before.SendTime, cpu)
	// Several threads can wait at once, and one can wait while another runs.
	waiting := min(max(0, node.after.RunQueueTime-node.before.RunQueueTime), max(0, wall-cpu))
	s.wall += wall
	s.computing += cpu - sending
	s.sending += sending
	s.waiting += waiting
	s.idle += max(0, wall-cpu-waiting)
}

func (s *timeSum) computeSplit() TimeSplit {
	convert := func(part time.Duration) float64 { return computePercent(part.Seconds(), s.wall.Seconds()) }
	return TimeSplit{convert(s.computing), convert(s.sending), convert(s.waiting), convert(s.idle)}
}

// measureNodeTime covers the times between two consecutive samples that isSelected accepts.
func (b builder) measureNodeTime(isSelected func(before, after history.Sample) bool) NodeTime {
	var relays, gateways timeSum
	sums := map[string]*timeSum{}
	for index := 1; index < len(b.Samples); index++ {
		if !isSelected(b.Samples[index-1], b.Samples[index]) {
			continue
		}
		for _, node := range listNodeIntervals(b.Samples[index-1], b.Samples[index]) {
			id := node.after.ID
			if sums[id] == nil {
				sums[id] = &timeSum{}
			}
			sums[id].addInterval(node)
			if slices.ContainsFunc(b.Topology.Relays, func(relay api.TopologyNode) bool { return relay.ID == id }) {
				relays.addInterval(node)
			} else {
				gateways.addInterval(node)
			}
		}
	}
	result := NodeTime{Relays: relays.computeSplit(), Gateways: gateways.computeSplit()}
	for _, id := range slices.Sorted(maps.Keys(sums)) {
		split := sums[id].computeSplit()
		if split.ComputingPercent+split.SendingPercent > result.Busiest.ComputingPercent+result.Busiest.SendingPercent {
			result.Busiest = split
			result.BusiestNodeID = id
		}
	}
	return result
}

// measurePeakNodeTime covers the periods with the highest demand.
func (b builder) measurePeakNodeTime(periods []Period) NodeTime {
	minDemandBps := findMinPeakDemand(periods)
	return b.measureNodeTime(func(before, after history.Sample) bool {
		return before.At < b.Run.End && min(before.DemandBps, after.DemandBps) >= minDemandBps
	})
}

// computePercent rounds to one decimal, and returns 0 for an empty total.
func computePercent(part, total float64) float64 {
	return roundToDecimals(100*computeShare(part, total), 1)
}
