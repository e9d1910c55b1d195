// Package simulation runs a whole Treecast network in virtual time, on the
// production forwarding engine, gateway, table replica, admission code and state machine, and checks
// the invariants at every step. A run is determined by its seed and its calls.
package simulation

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const (
	// Period is the batch interval of a busy event loop. Senders also send, and RunUntil tests its condition, once in each Period.
	Period = 2 * time.Millisecond

	startTime            = monotime.Time(time.Hour)
	maxViolationsPerKind = 2
)

// Options configures a Network.
type Options struct {
	Seed uint64
	// DisablePolicer lets senders exceed their rates, to test that relays isolate streams by themselves (I8).
	DisablePolicer bool
	// Equipment, if set, replaces the sender of each stream and the receivers that check it.
	Equipment *Equipment
	// SelectShardCount, if set, returns the shard count for each start of a relay. It may draw from random.
	SelectShardCount func(nodeID string, random *rand.Rand) int
}

// Network is a simulated cluster with fixed nodes and links. A topology change may remove only the last link, which keeps the indices of the others.
type Network struct {
	// OnEvent, if set, receives the events of every engine.
	OnEvent func(nodeID string, event forwarding.Event)
	// OnStreamChange, if set, receives each new value of a stream.
	OnStreamChange func(*state.Stream)
	// OnPeriod, if set, runs after each Period.
	OnPeriod func()

	options Options
	graph   *topology.Graph
	random  *rand.Rand
	now     monotime.Time
	nodes   []*node     // by node index
	arcs    []*wan.Link // by arc index

	timers timerHeap
	// lacksPrivileges keeps every socket buffer at its initial size.
	lacksPrivileges bool
	packetWeight    int

	state    *state.State
	snapshot *state.State // the cached result of getSnapshot
	manager  *manager     // nil while no manager is alive
	// streams holds every stream ever admitted, by number.
	streams map[uint32]*stream
	// takenBps holds the highest rate that another stream has ever reserved for each taker.
	takenBps map[takenArc]int64
	// takeOwners holds the number of that stream, for the taker and for itself.
	takeOwners map[takenArc]uint32
	// failureEnds holds, by failure index, the time until which its detours may run.
	failureEnds        []monotime.Time
	activeFailureCount int
	switchovers        []monotime.Time
	violations         []string
	violationCounts    map[string]int
	extremes           Extremes
	traffic            Traffic
	// Receivers check gaps from gapCheckStart on, and latencies from latencyCheckStart on.
	gapCheckStart, latencyCheckStart monotime.Time
	// extraGap is added to the limits of gaps and latencies.
	extraGap time.Duration
	// starvedAt is when a message last exceeded the latency limit, also before latencyCheckStart.
	starvedAt monotime.Time
}

// New starts a network, and returns when its links are up.
func New(description api.Topology, options Options) (*Network, error) {
	n := &Network{
		options: options, random: rand.New(rand.NewPCG(options.Seed, 0)), now: startTime, state: state.New(),
		streams: map[uint32]*stream{}, violationCounts: map[string]int{}, packetWeight: 1,
		takenBps: map[takenArc]int64{}, takeOwners: map[takenArc]uint32{},
	}
	n.StartManager()
	if err := n.Submit(admission.Bootstrap{Topology: assignAddresses(description)}); err != nil {
		return nil, err
	}
	n.graph = n.state.Graph()
	n.failureEnds = make([]monotime.Time, n.graph.FailureCount())
	for index := range topology.ArcIndex(n.graph.ArcCount()) {
		n.arcs = append(n.arcs, wan.NewLink(n.graph.BuildTableLink(index), n.random.Uint64()))
	}
	for index := range topology.NodeIndex(n.graph.NodeCount()) {
		n.nodes = append(n.nodes, &node{network: n, index: index, id: n.graph.NodeID(index)})
		if err := n.registerNodeKey(n.graph.NodeID(index)); err != nil {
			return nil, err
		}
	}
	for _, node := range n.nodes {
		node.timer = n.newTimer(node.runLoop)
		node.shards = newShardSet(node)
		node.start()
	}
	if !n.RunUntil(2*time.Second, n.AreLinksUp) {
		return nil, fmt.Errorf("links are not up after %v", n.Elapsed())
	}
	return n, nil
}

// FillLinks lowers the capacity of each link to what is reserved in its busier direction, so that it has
// no idle capacity. It skips a link without reservations. It returns once every node has the new capacities.
func (n *Network) FillLinks(linkIDs ...string) error {
	const roundingMarginBps = 100
	description, ledger := n.graph.Topology(), n.state.Ledger()
	for _, id := range linkIDs {
		link, ok := n.graph.FindLink(id)
		if !ok {
			return fmt.Errorf("topology has no link %q", id)
		}
		if loadBps := max(ledger.LoadBps(link.Arcs()[0]), ledger.LoadBps(link.Arcs()[1])); loadBps > 0 {
			capacityBps := loadBps
			for capacityBps < loadBps+plan.ComputeControlBps(capacityBps) {
				capacityBps = loadBps + plan.ComputeControlBps(capacityBps)
			}
			description.Links[link].CapacityMbps = float64(capacityBps+roundingMarginBps) / 1e6
			description.Links[link].ReverseCapacityMbps = nil
		}
	}
	if err := n.Submit(admission.ApplyTopology{Topology: description}); err != nil {
		return err
	}
	n.graph = n.state.Graph()
	position := n.state.Position()
	if !n.RunUntil(settleTimeout, func() bool { return n.CountInstalledNodes(position) == len(n.nodes) }) {
		return fmt.Errorf("the nodes have not installed the capacities after %v", settleTimeout)
	}
	for index, arc := range n.arcs {
		arc.Configure(n.graph.BuildTableLink(topology.ArcIndex(index)))
	}
	return nil
}

// CountInstalledNodes returns the number of nodes whose tables have reached position.
func (n *Network) CountInstalledNodes(position nodeapi.Position) (count int) {
	for _, node := range n.nodes {
		if node.agent.installed.Compare(position) >= 0 {
			count++
		}
	}
	return count
}

// Elapsed returns the virtual time since New.
func (n *Network) Elapsed() time.Duration { return n.now.Sub(startTime) }

// Run advances virtual time by duration.
func (n *Network) Run(duration time.Duration) {
	n.RunUntil(duration, func() bool { return false })
}

// RunUntil advances virtual time until condition holds, and reports whether it did within timeout.
func (n *Network) RunUntil(timeout time.Duration, condition func() bool) bool {
	for end := n.now.Add(timeout); !condition(); {
		if n.now >= end {
			return false
		}
		n.activeFailureCount = n.countActiveFailures()
		n.runTimers(n.now.Add(Period))
		n.stepManager()
		n.stepSenders()
		if n.OnPeriod != nil {
			n.OnPeriod()
		}
	}
	return true
}

func (n *Network) stepSenders() {
	if n.options.Equipment != nil {
		n.options.Equipment.sendMessages(n)
		return
	}
	for _, node := range n.nodes {
		for _, sender := range node.senders {
			sender.step()
		}
	}
}

// AreLinksUp reports whether every node is running and has all its links up.
func (n *Network) AreLinksUp() bool {
	for _, node := range n.nodes {
		if node.countLinksUp() < len(n.graph.Neighbors(node.index)) {
			return false
		}
	}
	return true
}

// Violations returns the first violations of each kind.
func (n *Network) Violations() []string { return n.violations }

func (n *Network) recordViolation(kind, format string, arguments ...any) {
	if n.violationCounts[kind]++; n.violationCounts[kind] <= maxViolationsPerKind {
		n.violations = append(n.violations, fmt.Sprintf("at %v: %s: ", n.Elapsed(), kind)+fmt.Sprintf(format, arguments...))
	}
}

func (n *Network) getNode(id string) *node {
	index, ok := n.graph.FindNode(id)
	if !ok {
		panic(fmt.Sprintf("simulation: topology has no node %q", id))
	}
	return n.nodes[index]
}
