package simulation

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

var restorationStride = flag.Int("restoration-stride", 0, "kill every n-th pair or region of the Palomar network, each in a network of 1.5 GiB")

func TestAdjacentRelaysOfPalomarDie(t *testing.T) { sweepRestorations(t, listAdjacentPairs, 0.97) }
func TestRegionsOfPalomarDie(t *testing.T)        { sweepRestorations(t, listRegions, 0.85) }

func listAdjacentPairs(graph *topology.Graph) (pairs [][]topology.NodeIndex) {
	for relay := range topology.NodeIndex(graph.RelayCount()) {
		for _, neighbor := range graph.Neighbors(relay) {
			if graph.IsRelay(neighbor.Node) && neighbor.Node > relay {
				pairs = append(pairs, []topology.NodeIndex{relay, neighbor.Node})
			}
		}
	}
	return pairs
}

// listRegions returns each relay with four of its neighbours, or with all if it has fewer.
func listRegions(graph *topology.Graph) (regions [][]topology.NodeIndex) {
	random := rand.New(rand.NewPCG(1, 5))
	for relay := range topology.NodeIndex(graph.RelayCount()) {
		region, neighbors := []topology.NodeIndex{relay}, graph.Neighbors(relay)
		for _, index := range random.Perm(len(neighbors)) {
			if graph.IsRelay(neighbors[index].Node) && len(region) < 5 {
				region = append(region, neighbors[index].Node)
			}
		}
		regions = append(regions, region)
	}
	return regions
}

// restorationResult sums several failures. A receiver is dark if it has a path, but no planned detour leads to it.
type restorationResult struct {
	// darkGaps holds the gap of each dark receiver that has resumed within 1 s without a loss.
	darkGaps                 []time.Duration
	darkCount, detouredCount int
	// lateCount counts the receivers on a planned detour that have not done so, and maxOtherGap is that of the untouched ones.
	lateCount              int
	maxOtherGap            time.Duration
	queryCount, graftCount uint64
	maxVerificationCount   uint64
}

func (r *restorationResult) add(other restorationResult) {
	r.darkGaps = append(r.darkGaps, other.darkGaps...)
	r.darkCount += other.darkCount
	r.detouredCount += other.detouredCount
	r.lateCount += other.lateCount
	r.maxOtherGap = max(r.maxOtherGap, other.maxOtherGap)
	r.queryCount += other.queryCount
	r.graftCount += other.graftCount
	r.maxVerificationCount = max(r.maxVerificationCount, other.maxVerificationCount)
}

func (r restorationResult) String() string {
	gaps := append(slices.Sorted(slices.Values(r.darkGaps)), 0)
	getQuantile := func(percent int) time.Duration { return gaps[max(len(gaps)-2, 0)*percent/100].Round(time.Millisecond) }
	return fmt.Sprintf("%d of %d dark receivers resumed (p50 %v, p90 %v, p99 %v); %d of %d on detours did not; others' gap %v; "+
		"%d queries, %d grafts, at most %d verifications at a node",
		len(r.darkGaps), r.darkCount, getQuantile(50), getQuantile(90), getQuantile(99), r.lateCount, r.detouredCount,
		r.maxOtherGap.Round(time.Millisecond), r.queryCount, r.graftCount, r.maxVerificationCount)
}

func sweepRestorations(t *testing.T, listCases func(*topology.Graph) [][]topology.NodeIndex, minShare float64) {
	if *restorationStride == 0 {
		t.Skip("takes hours of CPU time; set -restoration-stride")
	}
	cases := listCases(must.Get(topology.NewGraph(must.Get(topology.Parse("topology", workload.PalomarTopology)))))
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(cases), func(i, j int) { cases[i], cases[j] = cases[j], cases[i] })
	results := make([]restorationResult, len(cases))
	t.Cleanup(func() {
		var total restorationResult
		for _, result := range results {
			total.add(result)
		}
		t.Logf("in all: %v", total)
		if float64(len(total.darkGaps)) < minShare*float64(total.darkCount) || total.maxOtherGap > plan.MaxGap {
			t.Errorf("expected that %.0f%% resume, and that the others' gap is at most %v", 100*minShare, plan.MaxGap)
		}
	})
	for index := 0; index < len(cases); index += *restorationStride {
		t.Run(fmt.Sprint("case=", index), func(t *testing.T) {
			t.Parallel()
			network := startPlannedPeak(t)
			network.KillManager()
			results[index] = measureRestoration(t, network, cases[index])
			if violations := network.Violations(); len(violations) > 0 {
				t.Error(violations)
			}
		})
	}
}

func scalePalomar() api.Topology {
	return topology.ScaleCapacities(must.Get(topology.Parse("topology", workload.PalomarTopology)), *palomarRateScale)
}

// getPeakLogEntry plans the peak once for all cases, which saves a quarter of their time.
var getPeakLogEntry = sync.OnceValue(func() []byte {
	network := must.Get(New(scalePalomar(), Options{Seed: 1}))
	var commands []*state.Command
	for _, event := range workload.ScaleRates(must.Get(workload.Parse("workload", workload.PalomarPeak)), *palomarRateScale) {
		if event.Op == workload.OpCreate {
			commands = append(commands, must.Get(network.execute(admission.CreateStream{ID: event.ID, Spec: event.Spec})).Command)
		}
	}
	return must.Get(state.EncodeCommands(commands))
})

// startPlannedPeak is startWorkload for Palomar's peak.
func startPlannedPeak(t *testing.T) *Network {
	commands := must.Get(state.DecodeCommands(getPeakLogEntry()))
	network := startNetwork(t, scalePalomar(), 1)
	for _, command := range commands {
		submitRequest(t, network, admission.CommandFunc(func(admission.Input) *state.Command { return command }))
	}
	waitUntilActive(t, network)
	network.Run(300 * time.Millisecond)
	return network
}

// measureRestoration kills relays, and watches for 1.2 s, or from 600 ms on until every connected receiver has caught up.
func measureRestoration(t *testing.T, network *Network, relays []topology.NodeIndex) (result restorationResult) {
	var receivers []*receiver
	for _, number := range slices.Sorted(maps.Keys(network.streams)) {
		network.streams[number].mayBreakPromises = true
		for _, id := range slices.Sorted(maps.Keys(network.streams[number].receivers)) {
			receivers = append(receivers, network.streams[number].receivers[id])
		}
	}
	var relayIDs []string
	for _, relay := range relays {
		relayIDs = append(relayIDs, network.graph.NodeID(relay))
		network.Kill(network.graph.NodeID(relay))
	}
	network.TakeTraffic()
	gaps := make([]time.Duration, len(receivers))
	isWaiting := func(r *receiver) bool {
		paths := survivingPaths{network.graph, r.stream.committed.Base().Plan, relays}
		return r.playoutLatency == 0 && network.now.Sub(r.sentAt) > plan.MaxGap && paths.isConnected(r.site.index)
	}
	for elapsed := time.Duration(0); elapsed < maxRestorationTime+2*plan.DetectionTime; elapsed += 2 * Period {
		if elapsed >= 2*plan.MaxGap && elapsed%plan.DetectionTime == 0 && !slices.ContainsFunc(receivers, isWaiting) {
			break
		}
		network.Run(2 * Period)
		for index, r := range receivers {
			gaps[index] = max(gaps[index], network.now.Sub(r.deliveredAt))
		}
	}
	traffic := network.TakeTraffic()
	result.queryCount, result.graftCount = traffic.QueryCount, traffic.GraftCount
	result.maxVerificationCount = traffic.MaxVerificationCount
	for index, r := range receivers {
		hasLoss := r.lostAfter != 0 && r.stream.spec.Mode != api.ModeBestEffort
		hasResumed := gaps[index] <= maxRestorationTime && !hasLoss && network.now.Sub(r.sentAt) <= maxRestorationTime
		switch paths := (survivingPaths{network.graph, r.stream.committed.Base().Plan, relays}); {
		case r.playoutLatency > 0:
		case paths.hasPrimaryPath(r.site.index) && hasLoss:
			t.Errorf("without %v, %s@%s lost a message, although its primary path was intact", relayIDs, r.stream.id, r.id)
		case paths.hasPrimaryPath(r.site.index):
			result.maxOtherGap = max(result.maxOtherGap, gaps[index])
		case paths.isFed(r.site.index, 0, 0):
			result.detouredCount++
			if !hasResumed {
				result.lateCount++
			}
		case paths.isConnected(r.site.index):
			result.darkCount++
			if hasResumed {
				result.darkGaps = append(result.darkGaps, gaps[index])
			} else if *isTracing {
				t.Logf("%s@%s of stream=%d stayed dark: gap %v, loss %v", r.stream.id, r.id, r.stream.number, gaps[index], hasLoss)
			}
		}
	}
	t.Logf("without %v: %v", relayIDs, result)
	return result
}

func countGrafts(network *Network) (count int) {
	for _, node := range network.nodes {
		if node.isRunning() {
			node.visitBranches(func(branch forwarding.BranchStatus) {
				if branch.IsGraft {
					count++
				}
			})
		}
	}
	return count
}

// survivingPaths tells what remains of a plan without some relays.
type survivingPaths struct {
	graph  *topology.Graph
	plan   *plan.Plan
	failed []topology.NodeIndex
}

func (p survivingPaths) hasPrimaryPath(index topology.NodeIndex) bool {
	node, _ := p.plan.FindNode(index)
	return index == p.plan.Source ||
		(node.PrimaryArc != topology.NoArc && !slices.Contains(p.failed, index) && p.hasPrimaryPath(p.graph.Arc(node.PrimaryArc).From))
}

// isFed follows the primary tree and the detours. hopCount is what remains of a detour through the node, and depth ends a loop.
func (p survivingPaths) isFed(index topology.NodeIndex, hopCount, depth int) bool {
	if index == p.plan.Source || slices.Contains(p.failed, index) || depth > 2*p.graph.RelayCount() {
		return index == p.plan.Source
	}
	node, _ := p.plan.FindNode(index)
	if node.PrimaryArc != topology.NoArc {
		parent := p.graph.Arc(node.PrimaryArc).From
		if hopCount == 0 && !slices.Contains(p.failed, parent) && !p.plan.Hitless {
			return p.isFed(parent, 0, depth+1)
		}
		if p.hasPrimaryPath(parent) {
			return true
		}
		hopCount = max(hopCount, int(node.DetourHops))
	}
	return node.BackupArc != topology.NoArc && (hopCount > 0 || p.plan.Hitless) && p.isFed(p.graph.Arc(node.BackupArc).From, max(hopCount-1, 0), depth+1)
}

// isConnected reports whether any path over relays leads to a site.
func (p survivingPaths) isConnected(site topology.NodeIndex) bool {
	return p.graph.MarkReachable(p.plan.Source, func(arc topology.ArcIndex) bool {
		to := p.graph.Arc(arc).To
		return to == site || (p.graph.IsRelay(to) && !slices.Contains(p.failed, to))
	})[site]
}
