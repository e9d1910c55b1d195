package planner

import (
	"cmp"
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

// The oracle works on ids and API documents, and fails each relay, link and risk group
// in turn. It shares no logic with the planner, the plan package or the ledger.

type oracleArc struct{ link, from, to string }

func listOracleArcs(link api.TopologyLink) []oracleArc {
	id := cmp.Or(link.ID, link.A+":"+link.B)
	return []oracleArc{{id, link.A, link.B}, {id, link.B, link.A}}
}

// oracleFailure holds the ids of nodes and links. The zero value is no failure.
type oracleFailure []string

func (f oracleFailure) breaksArc(arc oracleArc) bool {
	return slices.Contains(f, arc.link) || slices.Contains(f, arc.from) || slices.Contains(f, arc.to)
}

func listOracleFailures(network api.Topology) []oracleFailure {
	failures, groups := []oracleFailure{{}}, map[string]oracleFailure{}
	addToGroups := func(id string, names []string) {
		for _, name := range names {
			groups[name] = append(groups[name], id)
		}
	}
	for _, relay := range network.Relays {
		failures = append(failures, oracleFailure{relay.ID})
		addToGroups(relay.ID, relay.RiskGroups)
	}
	for _, site := range network.Sites {
		addToGroups(site.ID, site.RiskGroups)
	}
	for _, link := range network.Links {
		failures = append(failures, oracleFailure{listOracleArcs(link)[0].link})
		addToGroups(listOracleArcs(link)[0].link, link.RiskGroups)
	}
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		failures = append(failures, groups[name])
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

func listPathArcs(parents, links map[string]string, node string, maxArcCount int) []oracleArc {
	var arcs []oracleArc
	for ; parents[node] != "" && len(arcs) < maxArcCount; node = parents[node] {
		arcs = append(arcs, oracleArc{links[node], parents[node], node})
	}
	return arcs
}

// listActiveArcs returns the arcs that are subscribed under failure, each once.
func (s oracleStream) listActiveArcs(failure oracleFailure) []oracleArc {
	isActive := map[oracleArc]bool{}
	for node, parent := range s.Primary {
		primary := oracleArc{s.PrimaryLinks[node], parent, node}
		isActive[primary] = true
		if failure.breaksArc(primary) && !slices.Contains(failure, node) && !slices.Contains(failure, s.source) {
			for _, arc := range listPathArcs(s.Backup, s.BackupLinks, node, s.DetourHops[node]) {
				isActive[arc] = true
			}
		}
	}
	if s.isHitless {
		for node, parent := range s.Backup {
			isActive[oracleArc{s.BackupLinks[node], parent, node}] = true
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
		arcs = append(arcs, listOracleArcs(link)...)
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
		breaksPath := func(parents, links map[string]string, receiver string) bool {
			return slices.ContainsFunc(listPathArcs(parents, links, receiver, len(parents)), failure.breaksArc)
		}
		reachable := slices.DeleteFunc(slices.Clone(s.receivers), func(receiver string) bool { return !hasPath[receiver] })
		isCutOff := func(receiver string) bool { return !hasPath[receiver] && !slices.Contains(failure, receiver) }
		if !slices.Contains(failure, s.source) && slices.ContainsFunc(s.receivers, isCutOff) {
			unavoidableCount++
		}
		for _, receiver := range reachable {
			if !isDelivered[receiver] {
				return 0, fmt.Errorf("receiver %s is cut off by %v", receiver, failure)
			}
			if !s.isRelaxed && breaksPath(s.Primary, s.PrimaryLinks, receiver) && breaksPath(s.Backup, s.BackupLinks, receiver) {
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
		for direction, capacityMbps := range []float64{link.CapacityMbps, *cmp.Or(link.ReverseCapacityMbps, &link.CapacityMbps)} {
			if arc, capacityBps := listOracleArcs(link)[direction], int64(capacityMbps*1e6); peakBps[arc]+plan.ComputeControlBps(capacityBps) > capacityBps {
				return nil, fmt.Errorf("arc %v is overbooked with %d bit/s", arc, peakBps[arc])
			}
		}
	}
	return peakBps, nil
}

func TestOracleDetectsViolations(t *testing.T) {
	network := topologytest.BuildTopology(t, "S:a S:b a:b a:c b:c R:a@duct R:c second=R:c@duct")
	for _, test := range []struct {
		name     string
		corrupt  func(*oracleStream)
		expected string
	}{
		{"correct plan", func(*oracleStream) {}, "<nil>"},
		{"short detour", func(s *oracleStream) { s.DetourHops["R"] = 2 }, "receiver R is cut off"},
		{"shared relay", func(s *oracleStream) {
			s.Primary["c"], s.Primary["b"], s.Backup["c"], s.DetourHops["R"] = "b", "S", "a", 1
			s.PrimaryLinks["c"], s.PrimaryLinks["b"], s.BackupLinks["c"] = "b:c", "S:b", "a:c"
		}, "both paths of receiver R cross"},
		{"shared duct", func(s *oracleStream) { s.BackupLinks["R"] = "second" }, "receiver R is cut off by [R:a second]"},
		{"excessive rate", func(s *oracleStream) { s.reservedBps = 99_000_000 }, "overbooked"},
	} {
		t.Run(test.name, func(t *testing.T) {
			stream := oracleStream{source: "S", receivers: []string{"R"}, reservedBps: 1, Plan: api.Plan{
				Primary:      map[string]string{"a": "S", "R": "a"},
				Backup:       map[string]string{"b": "S", "a": "b", "c": "b", "R": "c"},
				DetourHops:   map[string]int{"a": 2, "R": 3},
				PrimaryLinks: map[string]string{"a": "S:a", "R": "R:a"},
				BackupLinks:  map[string]string{"b": "S:b", "a": "a:b", "c": "b:c", "R": "R:c"},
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
