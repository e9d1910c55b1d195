package admission

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// maxLossPercent is the loss above which a link test warns. Less is repaired in time even on a long link.
const maxLossPercent = 0.05

// DescribeLinkTest compares the results for the two arcs of link, in the order of Arcs, with the topology.
func DescribeLinkTest(current *state.State, link topology.LinkIndex, results [2]nodeapi.LinkTestResult) api.LinkTest {
	graph, arcs := current.Graph(), link.Arcs()
	declared, delay := graph.Arc(arcs[0]), min(results[0].RoundTrip, results[1].RoundTrip)/2
	test := api.LinkTest{Link: graph.LinkID(link), DelayMs: roundToMs(delay), DeclaredDelayMs: graph.Link(link).DelayMs, DeclaredMTU: declared.MTU, Warnings: []string{}}
	for offset, document := range []*api.ArcTest{&test.AToB, &test.BToA} {
		arc, result := graph.Arc(arcs[offset]), results[offset]
		*document = api.ArcTest{
			From: graph.NodeID(arc.From), To: graph.NodeID(arc.To), CapacityBps: result.CapacityBps, DeclaredCapacityBps: getDeratedBps(current, arcs[offset]),
			Limit: result.Limit, DatagramCount: result.DatagramCount, MTU: result.MTU,
			LossPercent: math.Round(1e6*float64(result.LostCount)/float64(max(result.DatagramCount, 1))) / 1e4,
		}
		for _, warning := range listArcWarnings(*document, arc.MTU) {
			test.Warnings = append(test.Warnings, fmt.Sprintf("from %s to %s, %s", document.From, document.To, warning))
		}
	}
	if computeDelayExcess(delay, declared.Delay) > 0 {
		test.Warnings = append(test.Warnings, describeDelayMismatch(delay, test.DeclaredDelayMs))
	}
	return test
}

func listArcWarnings(test api.ArcTest, declaredMTU int) (warnings []string) {
	rates := fmt.Sprintf("%.2f of %v Mbit/s", topology.ConvertBpsToMbps(test.CapacityBps), topology.ConvertBpsToMbps(test.DeclaredCapacityBps))
	switch test.Limit {
	case api.LimitCircuit:
		warnings = append(warnings, "the link delivers only "+rates+"; derate it. "+
			"Either the circuit is faulty, or it hashes flows over several members (LAG, ECMP), of which a link uses only one")
	case api.LimitImpaired:
		warnings = append(warnings, "the link loses or delays its present traffic, and delivers "+rates+"; derate or drain it, and test it again")
	case api.LimitNode:
		warnings = append(warnings, "a node lacked the CPU time to test more than "+rates)
	case api.LimitTimeout:
		warnings = append(warnings, "the test ran out of time at "+rates)
	case api.LimitConfigured:
	}
	if test.LossPercent > maxLossPercent {
		warnings = append(warnings, fmt.Sprintf("the link lost %.2f%% of %d datagrams", test.LossPercent, test.DatagramCount))
	}
	if test.MTU < min(declaredMTU, api.MaxLinkPacketSize) && test.Limit != api.LimitImpaired {
		warnings = append(warnings, fmt.Sprintf("the largest packet that arrives has %d bytes, but mtu is %d", test.MTU, declaredMTU))
	}
	return warnings
}

// RecordLinkTest keeps the warnings of a test until the link's next test.
type RecordLinkTest api.LinkTest

func (r RecordLinkTest) decide(in Input) (Decision, error) {
	var command state.Command
	if in.State.HasClusterVersion(nodeapi.ClusterVersion2) {
		command.LinkTest = new(api.LinkTest(r))
	}
	return commitWithEvent(command, in.newEvent(api.EventLinkTested, r.Link, "%s", cmp.Or(strings.Join(r.Warnings, "; "), "it matches the topology"))), nil
}

// listTestWarnings returns the faults that the latest test of link found, except those that a derating or the topology now allows for.
func listTestWarnings(current *state.State, link topology.LinkIndex) (warnings []string) {
	graph := current.Graph()
	test, _ := current.FindFailedLinkTest(graph.LinkID(link))
	for _, result := range []api.ArcTest{test.AToB, test.BToA} {
		for _, arc := range link.Arcs() {
			if result.From != graph.NodeID(graph.Arc(arc).From) {
				continue
			}
			// A test that a node or the time has limited says nothing about the link's capacity.
			result.DeclaredCapacityBps = getDeratedBps(current, arc)
			if result.Limit != api.LimitImpaired && (result.Limit != api.LimitCircuit || result.CapacityBps >= result.DeclaredCapacityBps) {
				result.Limit = api.LimitConfigured
			}
			for _, warning := range listArcWarnings(result, graph.Arc(arc).MTU) {
				warnings = append(warnings, fmt.Sprintf("in its latest test from %s to %s, %s", result.From, result.To, warning))
			}
		}
	}
	return warnings
}
