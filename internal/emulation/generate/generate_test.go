package generate_test

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/emulation/generate"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

var shapes = []generate.Shape{generate.ShapeMesh, generate.ShapeRing, generate.ShapeOcean}

func newOptions(shape generate.Shape, relayCount int, seed uint64) generate.TopologyOptions {
	return generate.TopologyOptions{
		Seed: seed, Shape: shape, RelayCount: relayCount, SiteCount: 2 * relayCount,
		HomeCounts: []int{2}, Traffic: generate.Traffic{StreamCount: 60},
	}
}

func countConnectedRelays(graph *topology.Graph, failed topology.NodeIndex) int {
	reached := []topology.NodeIndex{(failed + 1) % topology.NodeIndex(graph.RelayCount())}
	for index := 0; index < len(reached); index++ {
		for _, neighbor := range graph.Neighbors(reached[index]) {
			if graph.IsRelay(neighbor.Node) && neighbor.Node != failed && !slices.Contains(reached, neighbor.Node) {
				reached = append(reached, neighbor.Node)
			}
		}
	}
	return len(reached)
}

func TestBackboneIsValidAndTwoConnected(t *testing.T) {
	for _, shape := range shapes {
		for relayCount := 6; relayCount <= 40; relayCount++ {
			options := newOptions(shape, relayCount, uint64(relayCount))
			options.HomeCounts = []int{1, 3}
			graph := must.Get(topology.NewGraph(must.Get(generate.BuildTopology(options))))
			for node := range topology.NodeIndex(graph.NodeCount()) {
				if graph.IsRelay(node) && countConnectedRelays(graph, node) != relayCount-1 {
					t.Errorf("%s of %d relays: %s is an articulation relay", shape, relayCount, graph.NodeID(node))
				}
				if homeCount := len(graph.Neighbors(node)); !graph.IsRelay(node) && !slices.Contains(options.HomeCounts, homeCount) {
					t.Errorf("%s of %d relays: %s has %d homes", shape, relayCount, graph.NodeID(node), homeCount)
				}
			}
		}
	}
}

func TestLinkCountIsExact(t *testing.T) {
	linkCounts := map[generate.Shape][]int{generate.ShapeMesh: {12, 30, 66}, generate.ShapeRing: {12, 15, 66}, generate.ShapeOcean: {15, 20, 33}}
	for shape, counts := range linkCounts {
		options := newOptions(shape, 12, 1)
		for _, options.LinkCount = range counts {
			network := must.Get(generate.BuildTopology(options))
			if actual := len(network.Links) - 2*options.SiteCount; actual != options.LinkCount || topology.Validate(network) != nil {
				t.Errorf("%s has %d backbone links and error %v, expected %d", shape, actual, topology.Validate(network), options.LinkCount)
			}
		}
	}
}

func TestDuctsAndParallelCircuits(t *testing.T) {
	options := newOptions(generate.ShapeMesh, 60, 1)
	options.DuctCount, options.ParallelCircuitCount = 40, 20
	graph := must.Get(topology.NewGraph(must.Get(generate.BuildTopology(options))))
	if backboneCount := graph.LinkCount() - 2*options.SiteCount; graph.RiskGroupCount() != 40 || backboneCount != 200 {
		t.Errorf("topology has %d ducts and %d backbone links, expected 40 and 200", graph.RiskGroupCount(), backboneCount)
	}
	for group := range graph.RiskGroupCount() {
		duct, arcCounts := graph.RiskGroupFailure(group), make([]int, graph.RelayCount())
		for _, arc := range graph.DownstreamArcs(duct) {
			arcCounts[graph.Arc(arc).From]++
		}
		if size := len(graph.Elements(duct)); size < 2 || size > 4 || slices.Max(arcCounts) != size {
			t.Errorf("%s has %d links, of which %d leave one relay", graph.FailureID(duct), size, slices.Max(arcCounts))
		}
		if slices.Contains(graph.MarkReachable(graph.Gateways(0)[0], func(arc topology.ArcIndex) bool { return !graph.DisablesArc(duct, arc) }), false) {
			t.Errorf("%s partitions the network", graph.FailureID(duct))
		}
	}
	options.DuctCount = 1000
	if _, err := generate.BuildTopology(options); !strings.Contains(fmt.Sprint(err), "duct count is 1000, must be from 0 to") {
		t.Errorf("error is %v, expected the limit of the duct count", err)
	}
}

func TestSeedDeterminesResult(t *testing.T) {
	for _, shape := range shapes {
		buildTopology := func(seed uint64) any { return must.Get(generate.BuildTopology(newOptions(shape, 20, seed))) }
		buildWorkload := func(seed uint64) any {
			options := generate.WorkloadOptions{Seed: seed, Traffic: generate.Traffic{StreamCount: 20}, RequestRate: 1}
			return must.Get(generate.BuildWorkload(buildTopology(1).(api.Topology), options))
		}
		for _, build := range []func(uint64) any{buildTopology, buildWorkload} {
			if first := build(1); !reflect.DeepEqual(first, build(1)) || reflect.DeepEqual(first, build(2)) {
				t.Errorf("%s: the %T is not determined by its seed", shape, first)
			}
		}
	}
}

func TestCapacitiesAdmitThePeakAndNotFourTimesThePeak(t *testing.T) {
	for _, shape := range shapes {
		options := newOptions(shape, 12, 1)
		network := must.Get(generate.BuildTopology(options))
		peakCount := options.Traffic.StreamCount
		events := must.Get(generate.BuildWorkload(network, generate.WorkloadOptions{Traffic: generate.Traffic{StreamCount: 4 * peakCount}, RequestRate: 50}))
		driver := must.Get(admission.NewDriver(network, admission.Options{}))
		firstRefusedIndex := slices.IndexFunc(events, func(event workload.Event) bool {
			return driver.Submit(admission.CreateStream{ID: event.ID, Spec: event.Spec}) != nil
		})
		if firstRefusedIndex < peakCount {
			t.Errorf("%s: index of the first refusal is %d, expected %d to %d", shape, firstRefusedIndex, peakCount, len(events)-1)
		}
	}
}

func TestTrafficMatchesPalomar(t *testing.T) {
	const streamCount = 4000
	network := must.Get(topology.Parse("palomar", workload.PalomarTopology))
	var meanRateMbps, meanReceiverCount, firstSiteFraction float64
	for _, event := range must.Get(generate.BuildWorkload(network, generate.WorkloadOptions{Traffic: generate.Traffic{StreamCount: streamCount}, RequestRate: 50})) {
		if count := len(event.Spec.Receivers); count < 10 || count > 120 || slices.Contains(event.Spec.Receivers, event.Spec.Source) {
			t.Fatalf("stream is %+v, expected 10 to 120 receivers other than the source", event.Spec)
		}
		meanRateMbps += event.Spec.RateMbps / streamCount
		meanReceiverCount += float64(len(event.Spec.Receivers)) / streamCount
		if event.Spec.Source == network.Sites[0].ID {
			firstSiteFraction += 1.0 / streamCount
		}
	}
	if math.Abs(meanRateMbps-9) > 0.5 || math.Abs(meanReceiverCount-44) > 2 || math.Abs(firstSiteFraction-0.11) > 0.02 {
		t.Errorf("mean rate %.2f, mean receiver count %.1f and share of the first site %.3f, expected 9, 44 and 0.11",
			meanRateMbps, meanReceiverCount, firstSiteFraction)
	}
}

func TestWorkloadWithEveryOperationParses(t *testing.T) {
	network := must.Get(generate.BuildTopology(newOptions(generate.ShapeMesh, 3, 1)))
	var file bytes.Buffer
	if err := workload.Write(&file, must.Get(generate.BuildWorkload(network, generate.WorkloadOptions{
		Traffic: generate.Traffic{StreamCount: 500}, RequestRate: 10, MeanLifetime: 5 * time.Second, UpdateFraction: 1, FaultInterval: time.Second,
	}))); err != nil {
		t.Fatal(err)
	}
	events := must.Get(workload.Parse("generated", file.Bytes()))
	if err := workload.CheckReferences("generated", events, network); err != nil {
		t.Fatal(err)
	}
	counts, isDeleted := map[workload.Op]int{}, map[string]bool{}
	for _, event := range events {
		if isDeleted[event.ID] {
			t.Errorf("line %d: %s of the deleted stream %s", event.Line, event.Op, event.ID)
		}
		counts[event.Op]++
		isDeleted[event.ID] = event.Op == workload.OpDelete
	}
	// By Little's law, about 10/s * 5 s streams are alive at the end.
	if aliveCount := 500 - counts[workload.OpDelete]; aliveCount < 30 || aliveCount > 70 || counts[workload.OpUpdate] != 500 || counts[workload.OpKill] != 2 {
		t.Errorf("operation counts are %v", counts)
	}
}

func TestInvalidTopologyOptions(t *testing.T) {
	for expectedError, modify := range map[string]func(*generate.TopologyOptions){
		`shape is "star"`:                         func(o *generate.TopologyOptions) { o.Shape = "star" },
		"relay count is 2":                        func(o *generate.TopologyOptions) { o.RelayCount = 2 },
		"site count is 1000000":                   func(o *generate.TopologyOptions) { o.SiteCount = 1_000_000 },
		"link count is 46, must be from 10 to 45": func(o *generate.TopologyOptions) { o.LinkCount = 46 },
		"home counts are [0]":                     func(o *generate.TopologyOptions) { o.HomeCounts = []int{0} },
		"stream count is 0":                       func(o *generate.TopologyOptions) { o.Traffic.StreamCount = 0 },
		"maximum receiver count is 20":            func(o *generate.TopologyOptions) { o.Traffic.MaxReceiverCount = 20 },
		"minimum receiver count is 20":            func(o *generate.TopologyOptions) { o.Traffic.MinReceiverCount = 20 },
	} {
		options := newOptions(generate.ShapeMesh, 10, 1)
		modify(&options)
		if _, err := generate.BuildTopology(options); !strings.Contains(fmt.Sprint(err), expectedError) {
			t.Errorf("error is %v, expected %q", err, expectedError)
		}
	}
}
