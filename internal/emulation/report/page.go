package report

import (
	"bytes"
	"cmp"
	_ "embed" // for the template
	"fmt"
	"html/template"
	"os"
	"slices"
	"strconv"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

const (
	maxPointCount   = 1200
	gapBinCount     = 60
	busiestArcCount = 10
	pageFileMode    = 0o644
	mbpsPerGbps     = 1000
)

//go:embed page.html
var pageTemplate string

type page struct {
	*Report
	TimeCharts          []chart
	GapChart, LoadChart chart
	BusiestArcs         []arcLoad
}

// arcLoad is the highest wire rate of one direction of a link over one sample interval.
type arcLoad struct {
	From, To                        string
	PeakMbps, CapacityMbps, Percent float64
}

// WritePage writes one self-contained HTML page with the figures of result and charts of its history.
func WritePage(path string, result *Report, h *history.History) error {
	b := newBuilder(h)
	loads := b.listArcLoads()
	content := page{
		Report: result, GapChart: b.buildGapChart(), LoadChart: buildLoadChart(loads), BusiestArcs: loads[:min(busiestArcCount, len(loads))],
		TimeCharts: []chart{
			b.buildTimeChart("Delivered rate", "Payload at all receivers. The numbered lines are the faults and overloads in the table below.", "Mbit/s",
				func(buckets []history.Bucket) float64 { return computeDeliveredGbps(buckets) * mbpsPerGbps }),
			b.buildTimeChart("Extra latency", "The most that any receiver is behind its own lowest latency, over senders within their rate.", "ms",
				func(buckets []history.Bucket) float64 { return convertToMs(findMaxExtraLatency(buckets)) }),
		},
	}
	var rendered bytes.Buffer
	if err := template.Must(template.New("page").Parse(pageTemplate)).Execute(&rendered, content); err != nil {
		return fmt.Errorf("render report: %w", err)
	}
	return os.WriteFile(path, rendered.Bytes(), pageFileMode)
}

func (b builder) buildTimeChart(title, caption, unit string, summarize func([]history.Bucket) float64) chart {
	buckets := b.selectBuckets(b.Run)
	times, values := []float64{0}, []float64{0}
	for group := range slices.Chunk(buckets, 1+len(buckets)/maxPointCount) {
		times = append(times, b.ConvertToSeconds(group[len(group)-1].Start+history.BucketDuration))
		values = append(values, summarize(group))
	}
	result := newChart(title, caption, "seconds", b.ConvertToSeconds(b.Run.End), unit, slices.Max(values))
	result.setLine(times, values)
	for index, marked := range b.listDisturbances() {
		result.Markers = append(result.Markers, tick{result.X.locateValue(b.ConvertToSeconds(marked.at)), strconv.Itoa(index + 1)})
	}
	return result
}

func (b builder) buildGapChart() chart {
	var gapsMs []float64
	maxGapMs := 1.0
	for _, gap := range b.findMaxGaps() {
		gapsMs = append(gapsMs, convertToMs(gap.Duration()))
		maxGapMs = max(maxGapMs, convertToMs(gap.Duration()))
	}
	binMs := selectStep(maxGapMs, gapBinCount)
	counts := make([]float64, int(maxGapMs/binMs)+1)
	for _, gapMs := range gapsMs {
		counts[int(gapMs/binMs)]++
	}
	result := newChart("Gaps", fmt.Sprintf("The longest time between two messages at each receiver. The promise is %d ms.", history.MaxGap.Milliseconds()),
		"ms", float64(len(counts))*binMs, "receivers", max(5, slices.Max(counts)))
	for index, count := range counts {
		if start := float64(index) * binMs; count > 0 {
			result.addBar(start, start+binMs, count, fmt.Sprintf("%.4g to %.4g ms: %v receivers", start, start+binMs, count))
		}
	}
	return result
}

// listArcLoads returns the load of every arc, highest share of the capacity first.
func (b builder) listArcLoads() []arcLoad {
	peaksMbps := map[[2]string]float64{}
	for index := 1; index < len(b.Samples); index++ {
		for _, node := range listNodeIntervals(b.Samples[index-1], b.Samples[index]) {
			for peer, sentBytes := range node.after.SentBytes {
				ends := [2]string{node.after.ID, peer}
				peaksMbps[ends] = max(peaksMbps[ends], node.computeRate(float64(sentBytes-node.before.SentBytes[peer])/bytesPerGigabit*mbpsPerGbps))
			}
		}
	}
	var loads []arcLoad
	for _, arc := range workload.ListArcs(b.Topology.Links...) {
		peakMbps := peaksMbps[[2]string{arc.From, arc.Key()}]
		loads = append(loads, arcLoad{arc.From, arc.Key(), peakMbps, arc.CapacityMbps, 100 * peakMbps / arc.CapacityMbps})
	}
	slices.SortStableFunc(loads, func(x, y arcLoad) int { return cmp.Compare(y.Percent, x.Percent) })
	return loads
}

func buildLoadChart(loads []arcLoad) chart {
	result := newChart("Link load", "The busiest second of each direction of each link, on the wire.",
		"directions, busiest first", float64(len(loads)), "% of capacity", 100)
	for index, load := range loads {
		result.addBar(float64(index), float64(index+1), load.Percent,
			fmt.Sprintf("%s to %s: %.1f of %.6g Mbit/s", load.From, load.To, load.PeakMbps, load.CapacityMbps))
	}
	return result
}
