package simulation

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
)

func (n *Network) listViolationKinds() []string { return slices.Sorted(maps.Keys(n.violationCounts)) }

// editTable installs a table that the managers never committed.
func editTable(network *Network, nodeID string, edit func(*nodeapi.Update)) {
	table, node := network.State().BuildTable(nodeID), network.getNode(nodeID)
	edit(&table)
	node.applyToShards(node.readClock(), &table)
}

func TestEachCheckCanFail(t *testing.T) {
	t.Parallel()
	for expected, inject := range map[string]func(*Network){
		"corrupt":                func(n *Network) { n.getStream("s0").payload[100]++ },
		"duplicate or reordered": func(n *Network) { n.getStream("s0").sentCount-- },
		"silent gap":             func(n *Network) { n.getStream("s0").sentCount++ },
		"stalled":                func(n *Network) { n.Kill("out") },
		"lost":                   func(n *Network) { n.Restart("out", true) },
		"starved":                func(n *Network) { n.Kill("north"); n.SetLoad("s2", 2); n.Run(6 * time.Second) },
		"gap":                    func(n *Network) { n.SetPaused("out", true); n.Run(time.Second); n.SetPaused("out", false) },
		"unreserved":             func(n *Network) { n.Kill(getPrimaryRelay(n)); n.endFailures(0) },
		"input closed":           func(n *Network) { n.Kill("in") },
		"table rejected": func(n *Network) {
			n.getNode("north").disk[0].SealedDigest = nil
			n.Restart("north", true)
		},
		"misdelivered": func(n *Network) { n.getStream("s0").input = n.getStream("s1").input },
		"not removed":  func(n *Network) { n.getStream("s0").receivers["out"].removedAt = n.now },
		"policed": func(n *Network) {
			n.options.DisablePolicer, n.getStream("s0").acknowledgedBps = false, 40e6
			n.Restart("in", true)
		},
		"overbooked": func(n *Network) {
			editTable(n, "in", func(table *nodeapi.Update) { table.Streams[0].Routes[0].ReservedBps *= 10 })
		},
		"overrun": func(n *Network) {
			n.SetLoad("s0", 20)
			editTable(n, "in", func(table *nodeapi.Update) { table.Links[0].CapacityBps *= 2; table.Links[1].CapacityBps *= 2 })
		},
	} {
		network := startFullDiamond(t)
		network.Run(1200 * time.Millisecond)
		inject(network)
		network.Run(time.Second)
		if network.Finish(); !slices.Contains(network.listViolationKinds(), expected) {
			t.Errorf("violations are %v, expected %q among them", network.listViolationKinds(), expected)
		}
	}
}

func TestEachCheckOfAUDPOutputCanFail(t *testing.T) {
	t.Parallel()
	for expected, inject := range map[string]func(*Network, *stream){
		"silent gap": func(_ *Network, s *stream) { s.sentCount++ },
		"misdelivered": func(n *Network, s *stream) {
			submitRequest(t, n, admission.DeleteStream{ID: s.id})
			n.getNode("out").outputOwners["out:5000"] = s.number + 1
		},
		"stalled": func(n *Network, s *stream) {
			submitRequest(t, n, admission.DeleteStream{ID: s.id})
			n.Run(200 * time.Millisecond)
			n.Kill("out") // Only its playout buffer still holds messages.
		},
	} {
		network := startFullDiamond(t)
		submitRequest(t, network, admission.UpdateStream{ID: "s0", Patch: api.StreamPatch{Outputs: map[string]api.URLList{"out": {"udp://127.0.0.1:5000"}}}})
		network.Run(300 * time.Millisecond)
		inject(network, network.getStream("s0"))
		network.Run(100 * time.Millisecond)
		if violations := strings.Join(network.Finish(), "\n"); !strings.Contains(violations, expected+": s0@out:5000") {
			t.Errorf("violations are %q, expected %q at the UDP output", violations, expected)
		}
	}
}

func getPrimaryRelay(network *Network) string {
	return network.State().FindStream("s0").Base().Plan.ToAPI(network.graph).Primary["out"]
}

func TestOverbookingIsCheckedWhileARestartedRelayHasALinkDown(t *testing.T) {
	t.Parallel()
	network := startFullDiamond(t)
	network.Restart("north", true)
	network.SetLinkConditions("north", "south", wan.Conditions{Cut: true})
	network.Run(time.Second)
	editTable(network, "in", func(table *nodeapi.Update) { table.Streams[0].Routes[0].ReservedBps *= 10 })
	network.Run(time.Second)
	if kinds := network.listViolationKinds(); !slices.Contains(kinds, "overbooked") {
		t.Errorf("violations are %v, expected overbooked among them", kinds)
	}
}
