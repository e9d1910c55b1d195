package report

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
)

const (
	// peakDemandShare is the share of the highest demand from which an interval belongs to the peak.
	peakDemandShare     = 0.98
	saturatedCPUPercent = 90
	saturatedLateness   = 50 * time.Millisecond
	bytesPerGigabit     = 1e9 / 8
	rateDecimalCount    = 6
)

// Load holds the figures of the links and the hosts.
type Load struct {
	LinkDropCount       uint64  `json:"link_drop_count"`
	DeliveredGbps       float64 `json:"delivered_gbps"`
	LinkGbps            float64 `json:"link_gbps"`
	CPUCores            float64 `json:"cpu_cores"`
	MaxNodeMemoryMiB    int     `json:"max_node_memory_mib"`
	HostCount           int     `json:"host_count"`
	HostCoreCount       int     `json:"host_core_count"`
	MaxHostCPUPercent   float64 `json:"max_host_cpu_percent"`
	MaxLoopLatenessMs   float64 `json:"max_loop_lateness_ms"`
	SocketOverflowCount uint64  `json:"socket_overflow_count"`
	IsHostSaturated     bool    `json:"host_saturated"`
}

// nodeInterval is one process's counters at two consecutive samples.
type nodeInterval struct{ before, after history.NodeSample }

// computeRate returns a difference of the counters for each second.
func (n nodeInterval) computeRate(difference float64) float64 {
	return difference / (n.after.At - n.before.At).Seconds()
}

func listNodeIntervals(before, after history.Sample) []nodeInterval {
	earlier := map[string]history.NodeSample{}
	for _, node := range before.Nodes {
		earlier[node.ID] = node
	}
	var intervals []nodeInterval
	for _, node := range after.Nodes {
		if previous, found := earlier[node.ID]; found && previous.StartedAt == node.StartedAt {
			intervals = append(intervals, nodeInterval{previous, node})
		}
	}
	return intervals
}

func (b builder) summarizeLoad(periods []Period) Load {
	var load Load
	load.averagePeak(periods)
	b.sumNodeCounters(&load)
	b.measureHosts(&load)
	load.IsHostSaturated = load.MaxHostCPUPercent >= saturatedCPUPercent || load.MaxLoopLatenessMs >= convertToMs(saturatedLateness) || load.SocketOverflowCount > 0
	return load
}

// averagePeak averages the rates over the periods with the highest demand. The
// highest single second would measure a burst instead.
func (l *Load) averagePeak(periods []Period) {
	var peakPeriodCount float64
	minDemandBps := findMinPeakDemand(periods)
	for _, period := range periods {
		l.MaxHostCPUPercent = max(l.MaxHostCPUPercent, period.HostCPUPercent)
		if period.demandBps >= minDemandBps {
			peakPeriodCount++
			l.DeliveredGbps += period.DeliveredGbps
			l.LinkGbps += period.LinkGbps
			l.CPUCores += period.CPUCores
		}
	}
	for _, sum := range []*float64{&l.DeliveredGbps, &l.LinkGbps, &l.CPUCores} {
		*sum = roundToDecimals(*sum/max(peakPeriodCount, 1), rateDecimalCount)
	}
}

// findMinPeakDemand returns the lowest demand of a period that belongs to the peak.
func findMinPeakDemand(periods []Period) (demandBps float64) {
	for _, period := range periods {
		demandBps = max(demandBps, peakDemandShare*period.demandBps)
	}
	return demandBps
}

func computeDeliveredGbps(buckets []history.Bucket) float64 {
	var deliveredBytes uint64
	for _, bucket := range buckets {
		deliveredBytes += bucket.DeliveredBytes
	}
	return float64(deliveredBytes) / bytesPerGigabit / (float64(len(buckets)) * history.BucketDuration.Seconds())
}

// sumNodeCounters leaves out the lateness and the overflows that a pause or a stall fault of the node itself caused.
func (b builder) sumNodeCounters(load *Load) {
	latest := map[string]history.NodeSample{}
	for _, sample := range b.Samples {
		for _, node := range sample.Nodes {
			previous := latest[node.ID]
			if latest[node.ID] = node; previous.StartedAt != node.StartedAt {
				previous = history.NodeSample{At: node.StartedAt}
			}
			interval := history.Interval{Start: previous.At, End: node.At}
			load.LinkDropCount += node.LinkDropCount - previous.LinkDropCount
			load.MaxNodeMemoryMiB = max(load.MaxNodeMemoryMiB, node.ResidentBytes>>20)
			isStalled := b.timeline.FindMaxStop(interval, node.ID) > 0
			if node.At < b.Run.Start || isStalled || slices.ContainsFunc(b.timeline.Failures, func(failure history.Failure) bool {
				return failure.ID == node.ID && failure.Extent().Overlaps(interval)
			}) {
				continue
			}
			load.SocketOverflowCount += node.SocketOverflowCount - previous.SocketOverflowCount
			if node.MaxLateness > previous.MaxLateness {
				load.MaxLoopLatenessMs = max(load.MaxLoopLatenessMs, convertToMs(node.MaxLateness))
			}
		}
	}
}

func (b builder) measureHosts(load *Load) {
	for index := 1; index < len(b.Samples); index++ {
		load.HostCount, load.HostCoreCount = len(b.Samples[index].Hosts), 0
		for hostIndex, after := range b.Samples[index].Hosts {
			before := b.Samples[index-1].Hosts[hostIndex]
			load.HostCoreCount += after.CoreCount
			load.SocketOverflowCount += after.SocketOverflowCount - before.SocketOverflowCount
		}
	}
}
