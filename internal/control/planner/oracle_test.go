package planner

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

// The oracle works on ids and API documents, and fails each relay and link in
// turn. It shares no logic with the planner, the plan package or the ledger.

type oracleArc struct{ from, to string }

// oracleFailure is a link's two ends, or a relay twice. The zero value is no failure.
type oracleFailure struct{ a, b string }

func (f oracleFailure) breaksArc(arc oracleArc) bool {
	if f.a == f.b {
		return arc.from == f.a || arc.to == f.a
	}
	return arc == oracleArc{f.a, f.b} || arc == oracleArc{f.b, f.a}
}

func listOracleFailures(network api.Topology) []oracleFailure {
	failures := []oracleFailure{{}}
	for _, relay := range network.Relays {
		failures = append(failures, oracleFailure{relay.ID, relay.ID})
	}
	for _, link := range network.Links {
		failures = append(failures, oracleFailure{link.A, link.B})
	}
	return failures
}

type oracleStream struct {
	api.Plan
	source               string
	receivers            []string
	reservedBps          int64
	isHitless, isRelaxed bool
}

func newOracleStream(graph *topology.Graph, request Request, p *plan.Plan) oracleStream {
	stream := oracleStream{
		Plan: p.ToAPI(graph), source: graph.NodeID(request.Source),
		reservedBps: plan.ComputeReservedBps(request.PayloadBps), isHitless: p.Hitless, isRelaxed: p.Relaxed,
	}
	for _, receiver := range request.Receivers {
		stream.receivers = append(stream.receivers, graph.NodeID(receiver))
	}
	return stream
}

func listPathArcs(parents map[string]string, node string, maxArcCount int) []oracleArc {
	var arcs []oracleArc
	for ; parents[node] != "" && len(arcs) < maxArcCount; node = parents[node] {
		arcs = append(arcs, oracleArc{parents[node], node})
	}
	return arcs
}

// listActiveArcs returns the arcs that are subscribed under failure, each once.
func (s oracleStream) listActiveArcs(failure oracleFailure) []oracleArc {
	isActive := map[oracleArc]bool{}
	for node, parent := range s.Primary {
		isActive[oracleArc{parent, node}] = true
		if failure.breaksArc(oracleArc{parent, node}) && failure != (oracleFailure{node, node}) {
			for _, arc := range listPathArcs(s.Backup, node, s.DetourHops[node]) {
				isActive[arc] = true
			}
		}
	}
	if s.isHitless {
		for node, parent := range s.Backup {
			isActive[oracleArc{parent, node}] = true
		}
	}
	return slices.Collect(maps.Keys(isActive))
}

func floodArcs(source string, arcs []oracleArc, failure oracleFailure) map[string]bool {
	isReached := map[string]bool{source: true}
	for reachedCount := 0; reachedCount < len(isReached); {
		reachedCount = len(isReached)
		for _, arc := range arcs {
			if isReached[arc.from] && !failure.breaksArc(arc) {
				isReached[arc.to] = true
			}
		}
	}
	return isReached
}

// listUsableArcs returns the arcs that leave a relay or source.
func listUsableArcs(network api.Topology, source string) []oracleArc {
	var arcs []oracleArc
	for _, link := range network.Links {
		arcs = append(arcs, oracleArc{link.A, link.B}, oracleArc{link.B, link.A})
	}
	return slices.DeleteFunc(arcs, func(arc oracleArc) bool {
		return arc.from != source && slices.ContainsFunc(network.Sites, func(site api.TopologyNode) bool { return site.ID == arc.from })
	})
}

// checkProtection verifies, for each failure that leaves a receiver a path, that the
// receiver gets the stream and that the failure is not on both of its paths (I1).
// It returns the number of failures that cut off some receiver whatever the plan.
func checkProtection(network api.Topology, s oracleStream) (unavoidableCount int, err error) {
	usableArcs := listUsableArcs(network, s.source)
	for _, failure := range listOracleFailures(network) {
		hasPath, isDelivered := floodArcs(s.source, usableArcs, failure), floodArcs(s.source, s.listActiveArcs(failure), failure)
		breaksPath := func(parents map[string]string, receiver string) bool {
			return slices.ContainsFunc(listPathArcs(parents, receiver, len(parents)), failure.breaksArc)
		}
		reachable := slices.DeleteFunc(slices.Clone(s.receivers), func(receiver string) bool { return !hasPath[receiver] })
		if len(reachable) < len(s.receivers) {
			unavoidableCount++
		}
		for _, receiver := range reachable {
			if !isDelivered[receiver] {
				return 0, fmt.Errorf("receiver %s is cut off by %v", receiver, failure)
			}
			if !s.isRelaxed && breaksPath(s.Primary, receiver) && breaksPath(s.Backup, receiver) {
				return 0, fmt.Errorf("both paths of receiver %s cross %v", receiver, failure)
			}
		}
	}
	return unavoidableCount, nil
}

// checkCapacity verifies I3, and returns the highest load of each arc over all failures.
func checkCapacity(network api.Topology, streams []oracleStream) (map[oracleArc]int64, error) {
	peakBps := map[oracleArc]int64{}
	for _, failure := range listOracleFailures(network) {
		loadBps := map[oracleArc]int64{}
		for _, stream := range streams {
			for _, arc := range stream.listActiveArcs(failure) {
				loadBps[arc] += stream.reservedBps
				peakBps[arc] = max(peakBps[arc], loadBps[arc])
			}
		}
	}
	for _, link := range network.Links {
		capacityBps := int64(link.CapacityMbps * 1e6)
		if loadBps := max(peakBps[oracleArc{link.A, link.B}], peakBps[oracleArc{link.B, link.A}]); loadBps+plan.ComputeControlBps(capacityBps) > capacityBps {
			return nil, fmt.Errorf("link %s:%s is overbooked with %d bit/s", link.A, link.B, loadBps)
		}
	}
	return peakBps, nil
}

func TestOracleDetectsViolations(t *testing.T) {
	network := topologytest.BuildTopology(t, "S:a S:b a:b a:c b:c R:a R:c")
	for _, test := range []struct {
		name     string
		corrupt  func(*oracleStream)
		expected string
	}{
		{"correct plan", func(*oracleStream) {}, "<nil>"},
		{"short detour", func(s *oracleStream) { s.DetourHops["R"] = 2 }, "receiver R is cut off"},
		{"shared relay", func(s *oracleStream) {
			s.Primary["c"], s.Primary["b"], s.Backup["c"], s.DetourHops["R"] = "b", "S", "a", 1
		}, "both paths of receiver R cross"},
		{"excessive rate", func(s *oracleStream) { s.reservedBps = 99_000_000 }, "overbooked"},
	} {
		t.Run(test.name, func(t *testing.T) {
			stream := oracleStream{source: "S", receivers: []string{"R"}, reservedBps: 1, Plan: api.Plan{
				Primary:    map[string]string{"a": "S", "R": "a"},
				Backup:     map[string]string{"b": "S", "a": "b", "c": "b", "R": "c"},
				DetourHops: map[string]int{"a": 2, "R": 3},
			}}
			test.corrupt(&stream)
			_, err := checkProtection(network, stream)
			if err == nil {
				_, err = checkCapacity(network, []oracleStream{stream})
			}
			if !strings.Contains(fmt.Sprint(err), test.expected) {
				t.Errorf("oracle returned %v, expected %q", err, test.expected)
			}
		})
	}
}
