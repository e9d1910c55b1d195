package report

import "github.com/palomar-broadcast/treecast/internal/emulation/history"

// Period holds the figures of the time between two samples, which is about a second.
type Period struct {
	AtSeconds     float64 `json:"at_s"`
	DeliveredGbps float64 `json:"delivered_gbps"`
	LinkGbps      float64 `json:"link_gbps"`
	Redundancy
	CPUCores          float64 `json:"cpu_cores"`
	HostCPUPercent    float64 `json:"host_cpu_percent"`
	HostStealPercent  float64 `json:"host_steal_percent"`
	MaxStallMs        float64 `json:"max_stall_ms"`
	MaxGapMs          float64 `json:"max_gap_ms"`
	MaxExtraLatencyMs float64 `json:"max_extra_latency_ms"`
	SuspicionCount    int     `json:"suspicion_count"`

	demandBps float64
}

// listPeriods returns the periods that start before the end of the run.
func (b builder) listPeriods() []Period {
	periods := []Period{}
	for index := 1; index < len(b.Samples); index++ {
		before, after := b.Samples[index-1], b.Samples[index]
		if buckets := b.selectBuckets(history.Interval{Start: before.At, End: after.At}); len(buckets) > 0 {
			periods = append(periods, b.summarizePeriod(before, after, buckets))
		}
	}
	return periods
}

func (b builder) summarizePeriod(before, after history.Sample, buckets []history.Bucket) Period {
	period := Period{
		AtSeconds: b.ConvertToSeconds(before.At), DeliveredGbps: computeDeliveredGbps(buckets),
		MaxExtraLatencyMs: convertToMs(findMaxExtraLatency(buckets)), demandBps: min(before.DemandBps, after.DemandBps),
	}
	period.MaxStallMs = convertToMs(b.findMaxStall(history.Interval{Start: before.At, End: after.At}))
	period.Redundancy = measureRedundancy(before, after)
	for _, bucket := range buckets {
		period.MaxGapMs = max(period.MaxGapMs, convertToMs(bucket.MaxGap.Duration()))
	}
	for _, node := range listNodeIntervals(before, after) {
		period.LinkGbps += node.computeRate(float64(node.after.SentPayloadBytes-node.before.SentPayloadBytes) / bytesPerGigabit)
		period.CPUCores += node.computeRate((node.after.CPUTime - node.before.CPUTime).Seconds())
	}
	for hostIndex, host := range after.Hosts {
		if after.At <= b.Run.End {
			cpuPercent, stealPercent := MeasureHost(before.Hosts[hostIndex], host)
			period.HostCPUPercent = max(period.HostCPUPercent, cpuPercent)
			period.HostStealPercent = max(period.HostStealPercent, stealPercent)
		}
	}
	for _, event := range b.LinkEvents {
		if event.State == history.LinkSuspected && event.At >= before.At && event.At < after.At {
			period.SuspicionCount++
		}
	}
	for _, rate := range []*float64{&period.DeliveredGbps, &period.LinkGbps, &period.CPUCores} {
		*rate = roundToDecimals(*rate, rateDecimalCount)
	}
	return period
}
