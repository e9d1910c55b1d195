package dashboard_test

import (
	"flag"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"golang.org/x/sync/errgroup"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/emulation/generate"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/test/managertest"
)

var growthStreamCount = flag.Int("streams", 4000, "number of streams in BenchmarkGrowth")

// Both benchmarks measure the page on a real manager, whose relays and gateways are simulated:
//
//	go test ./test/dashboard -run '^$' -bench . -benchtime 1x

func BenchmarkPalomar(b *testing.B) {
	network, err := topology.Parse("palomar.topology.json", workload.PalomarTopology)
	requireSuccess(b, err)
	events, err := workload.Parse("palomar-peak.jsonl", workload.PalomarPeak)
	requireSuccess(b, err)
	measurePage(b, network, events)
}

func BenchmarkGrowth(b *testing.B) {
	traffic := generate.Traffic{StreamCount: *growthStreamCount, MinReceiverCount: 10, MaxReceiverCount: 999}
	network, err := generate.BuildTopology(generate.TopologyOptions{
		Seed: 1, Shape: generate.ShapeMesh, RelayCount: 300, LinkCount: 900, SiteCount: 1000, HomeCounts: []int{2}, Traffic: traffic,
	})
	requireSuccess(b, err)
	events, err := generate.BuildWorkload(network, generate.WorkloadOptions{Seed: 1, Traffic: traffic, RequestRate: 500})
	requireSuccess(b, err)
	measurePage(b, network, events)
}

// startLoadedCluster admits the streams of events, and makes every gateway report them on air.
func startLoadedCluster(b *testing.B, network api.Topology, events []workload.Event) *managertest.Cluster {
	cluster := managertest.StartCluster(b, managertest.Options{Topology: network})
	var requests errgroup.Group
	var receiverCount atomic.Int64
	requests.SetLimit(64)
	for _, create := range slices.DeleteFunc(events, func(event workload.Event) bool { return event.Op != workload.OpCreate }) {
		requests.Go(func() error {
			stream, err := cluster.Client.CreateStream(b.Context(), create.ID, create.Spec)
			if receiverCount.Add(int64(len(stream.Receivers))); api.IsProblem(err, api.ProblemRefused) {
				return nil
			}
			return err
		})
	}
	requireSuccess(b, requests.Wait())
	b.ReportMetric(float64(receiverCount.Load()), "receivers")
	for _, site := range network.Sites {
		cluster.SetMeasurements(site.ID, buildOnAirMeasurements)
	}
	return cluster
}

func buildOnAirMeasurements(streamNumbers []uint32) *nodeapi.Measurements {
	measurements := &nodeapi.Measurements{Inputs: map[uint32]api.InputStatus{}, Receivers: map[uint32]api.ReceiverStatus{}}
	outputs := []api.OutputStatus{{URL: "native", ConnectionCount: 1}}
	for _, number := range streamNumbers {
		measurements.Inputs[number] = api.InputStatus{State: api.EndpointOnAir, OfferedBps: 8e6}
		measurements.Receivers[number] = api.ReceiverStatus{State: api.EndpointOnAir, RateBps: 8e6, Path: "primary", Outputs: outputs}
	}
	return measurements
}

func measurePage(b *testing.B, network api.Topology, events []workload.Event) {
	skipWithoutBrowser(b)
	cluster := startLoadedCluster(b, network, events)
	streamCount := cluster.GetStatus().StreamCount
	page := openBrowser(b, cluster.Config.CAFile, cluster.Config.API["manager-1"])
	// reportLongest reports the longest of repeatCount runs of an interaction, until its result is drawn.
	reportLongest := func(name string, repeatCount int, interact func(index int)) {
		var longest time.Duration
		for index := range repeatCount {
			start := time.Now()
			interact(index)
			page.waitForFrame()
			longest = max(longest, time.Since(start))
		}
		b.ReportMetric(float64(longest.Milliseconds()), name+"-ms")
		page.saveScreenshot(b.Name() + "-" + name)
	}
	reportLongest("load", 1, func(int) {
		page.signIn(readAdminToken(b, cluster.Config))
		page.runActions(chromedp.Poll[chromedp.Void]("document.getElementById('failure-ids').children.length > 0"))
	})
	page.waitForText("#summary", fmt.Sprintf("%d streams on air", streamCount))
	reportRefreshCost(b, page, "steady")
	reportLongest("search", 10, func(index int) {
		id := fmt.Sprintf("s%d", 390+index)
		page.enterText("#search", id)
		page.waitForCount(formatRowSelector(id), 1)
	})
	page.enterText("#search", "")
	reportLongest("select", 10, func(index int) {
		page.setFragment(fmt.Sprintf("stream=s%d", 12-index))
		page.waitForText("#details", "Delivery")
	})
	reportLongest("schedule", 1, func(int) {
		page.setFragment("view=schedule")
		page.waitForText("#schedule", "Fullest link")
	})
	reportLongest("network", 1, func(int) { page.setFragment("view=network") })
	page.setFragment("stream=s3")
	stream, err := cluster.Client.GetStream(b.Context(), "s3")
	requireSuccess(b, err)
	cluster.Stop(stream.Plan.Primary[stream.Receivers[0]])
	reportRefreshCost(b, page, "failure")
	page.waitForText("#summary", "failed over")
	b.ReportMetric(float64(streamCount), "streams")
	b.ReportMetric(0, "ns/op")
}

// reportRefreshCost observes the page for 10 s without input. The browser reports only the tasks that take at least 50 ms.
func reportRefreshCost(b *testing.B, page browser, phase string) {
	for unit, value := range evaluateScript[map[string]float64](page, `new Promise((resolve) => {
		const result = {"task-ms": 0, "overview-ms": 0, "stale-ms": 0};
		new PerformanceObserver((list) => list.getEntries().forEach(({entryType, name, duration}) => {
			const unit = (entryType === "longtask" ? "task" : new URL(name).pathname.split("/").at(-1)) + "-ms";
			if (unit in result) {
				result[unit] = Math.max(result[unit], Math.round(duration));
			}
		})).observe({entryTypes: ["longtask", "resource"]});
		setInterval(() => (result["stale-ms"] += document.querySelector("#application.stale") ? 100 : 0), 100);
		setTimeout(() => resolve(result), 10000);
	})`) {
		b.ReportMetric(value, phase+"-"+unit)
	}
	page.saveScreenshot(b.Name() + "-" + phase)
}
