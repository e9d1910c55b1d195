package cluster

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func parseTopology(t *testing.T, data []byte) api.Topology {
	t.Helper()
	network, err := topology.Parse("topology", data)
	if err != nil {
		t.Fatal(err)
	}
	return normalizeTopology(network)
}

// loadAllLinks returns a load that is proportional to each link's capacity.
func loadAllLinks(network api.Topology) Load {
	load := NewLoad(api.Topology{})
	for _, link := range network.Links {
		load.AddLink(link.A, link.B, link.CapacityMbps)
	}
	return load
}

func TestOnlyTheNodesOfASingleHostDivideItsCores(t *testing.T) {
	if single, several := countRelayCores([]int{32}, 0, 16), countRelayCores([]int{32, 8}, 1, 16); single != 2 || several != 8 {
		t.Errorf("a relay has %d cores on a single host and %d on one of several, expected 2 and 8", single, several)
	}
}

func TestAssignHostsBalancesCapacityAndKeepsNeighboursTogether(t *testing.T) {
	network := parseTopology(t, workload.PalomarTopology)
	for _, coreCounts := range [][]int{{64}, {32, 32}, {16, 48}, {16, 16, 16, 16}, {8, 8, 8, 8, 8, 8, 8, 8}} {
		hostIndices := assignHosts(network, loadAllLinks(network), coreCounts)
		capacities, totalCapacity, crossingCapacity := make([]float64, len(coreCounts)), 0.0, 0.0
		for _, link := range network.Links {
			capacities[hostIndices[link.A]] += link.CapacityMbps / 2
			capacities[hostIndices[link.B]] += link.CapacityMbps / 2
			if totalCapacity += link.CapacityMbps; hostIndices[link.A] != hostIndices[link.B] {
				crossingCapacity += link.CapacityMbps
			}
		}
		randomShare := 1.0
		for index, capacity := range capacities {
			coreShare := float64(coreCounts[index]) / 64
			if randomShare -= coreShare * coreShare; capacity/totalCapacity > 1.1*coreShare {
				t.Errorf("cores %v: host %d has %.2f of the capacity", coreCounts, index, capacity/totalCapacity)
			}
		}
		share := crossingCapacity / totalCapacity
		if t.Logf("cores %v: %.2f of the capacity crosses hosts, %.2f at random", coreCounts, share, randomShare); share > randomShare/10 {
			t.Error("expected at most a tenth of the share of a random assignment")
		}
	}
}

func TestAssignHostsBalancesANetworkWithoutACheapCut(t *testing.T) {
	const siteCount = 96
	network := api.Topology{Relays: []api.TopologyNode{{ID: "a"}, {ID: "b"}}, Links: []api.TopologyLink{{A: "a", B: "b", CapacityMbps: 10_000}}}
	for index := range siteCount {
		id := fmt.Sprint("site-", index)
		network.Sites = append(network.Sites, api.TopologyNode{ID: id})
		network.Links = append(network.Links, api.TopologyLink{A: id, B: "a", CapacityMbps: 1000}, api.TopologyLink{A: id, B: "b", CapacityMbps: 1000})
	}
	hostIndices, linkEndCounts := assignHosts(network, loadAllLinks(network), []int{8, 8}), make([]int, 2)
	for _, link := range network.Links {
		linkEndCounts[hostIndices[link.A]]++
		linkEndCounts[hostIndices[link.B]]++
	}
	if slices.Max(linkEndCounts) > len(network.Links)*11/10 {
		t.Errorf("the hosts have %v link ends, expected about %d each", linkEndCounts, len(network.Links))
	}
}

func TestBusiestTargetsNeedAListing(t *testing.T) {
	unmanaged := &Cluster{faults: faultState{network: parseTopology(t, workload.SmallTopology)}}
	for op, target := range map[workload.Op]string{workload.OpKill: workload.TargetBusiestRelay, workload.OpCut: workload.TargetBusiestLink} {
		if resolved, err := unmanaged.resolveTarget(t.Context(), op, target); err == nil {
			t.Errorf("%s resolved to %q without a listing", target, resolved)
		}
	}
}

func TestBusiestTargetsFollowThePrimaryRates(t *testing.T) {
	network := parseTopology(t, workload.SmallTopology)
	streams := []api.Stream{
		{StreamSpec: api.StreamSpec{RateMbps: 5}, Plan: api.Plan{Primary: map[string]string{"atl": "chi", "den": "chi", "lax": "chi"}}},
		{StreamSpec: api.StreamSpec{RateMbps: 9}, Plan: api.Plan{Primary: map[string]string{"lax": "sfo"}, Backup: map[string]string{"lax": "chi"}}},
	}
	if relay, arc := findBusiestRelay(network, streams), findBusiestArc(network, streams); relay != "chi" || arc != "sfo:lax" {
		t.Errorf("the busiest are %s and %s, expected chi and sfo:lax", relay, arc)
	}
}

func TestFindLeaderIgnoresADeposedLeader(t *testing.T) {
	statuses := []api.Status{{Replica: "m1", Leader: "m1", Term: 1}, {Replica: "m2", Term: 2}, {Replica: "m3", Leader: "m3", Term: 2}}
	for count, expected := range []string{"", "m1", "", "m3"} {
		if leader := findLeader(statuses[:count]); leader != expected {
			t.Errorf("with %d statuses the leader is %q, expected %q", count, leader, expected)
		}
	}
}

func TestAssignHostsGivesTheLauncherAndEachManagerOfALargeNetworkAHost(t *testing.T) {
	network := normalizeTopology(parseTopology(t, workload.PalomarTopology))
	for _, test := range []struct {
		hostCount, coreCount int
		isDedicated          bool
	}{{12, 2, true}, {12, 8, false}, {8, 2, false}} {
		nodeCounts := make([]int, test.hostCount)
		for _, index := range assignHosts(network, NewLoad(network), slices.Repeat([]int{test.coreCount}, test.hostCount)) {
			nodeCounts[index]++
		}
		if slices.Equal(nodeCounts[:4], []int{0, 1, 1, 1}) != test.isDedicated || slices.Min(nodeCounts[1:]) == 0 {
			t.Errorf("%+v: the hosts have %v nodes", test, nodeCounts)
		}
	}
}
