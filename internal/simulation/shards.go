package simulation

import (
	"bytes"
	"math/rand/v2"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// maxShardJitter is the most by which a shard's iteration starts late. It gives the shards of a relay a random order.
const maxShardJitter = 5 * time.Microsecond

// shardSet holds the shards of a relay. Each further one is a node with only an engine, an event loop and a socket.
type shardSet struct {
	// all starts with the relay's own node. It has count elements from the first table with a stream, and until then one.
	all   []*node
	count int
	group *forwarding.ShardGroup
	// isSteered is false if the first shard reads all datagrams, as that of an emulated node does.
	isSteered bool
	// steering expires when the next datagram reaches the relay.
	steering *timer
	random   *rand.Rand
}

// newShardSet has its own random numbers, so that a seed gives the same faults with any shard counts.
func newShardSet(first *node) *shardSet {
	return &shardSet{all: []*node{first}, random: rand.New(rand.NewPCG(first.network.options.Seed, ^uint64(first.index)))}
}

// SetShardPaused freezes or resumes one shard of a relay.
func (n *Network) SetShardPaused(nodeID string, shardIndex int, isPaused bool) {
	n.failNode(nodeID).shards.all[shardIndex].isShardPaused = isPaused
}

// CountShards returns the number of a node's shards that run.
func (n *Network) CountShards(nodeID string) int { return len(n.getNode(nodeID).shards.all) }

// resetShards ends the further shards of the previous process.
func (n *node) resetShards() {
	for _, shard := range n.shards.all[1:] {
		shard.engine = nil
		if shard.host != nil {
			shard.host.cancelTask(shard)
		}
	}
	n.isShardPaused = false
	*n.shards = shardSet{all: []*node{n}, count: 1, steering: n.shards.steering, random: n.shards.random}
}

func (n *node) selectShardCount() {
	if selectCount := n.network.options.SelectShardCount; selectCount != nil && n.network.graph.IsRelay(n.index) {
		n.shards.count = selectCount(n.id, n.shards.random)
		n.shards.isSteered = n.shards.random.IntN(4) > 0
	}
}

func (n *node) startShards(now monotime.Time) {
	set := n.shards
	for len(set.all) < set.count {
		shard := &node{network: n.network, index: n.index, id: n.id, shards: set, host: n.host, clockOffset: n.clockOffset, clockDrift: n.clockDrift}
		shard.engine = shard.newEngine(set.random)
		shard.loop.readAt = n.network.now
		shard.timer = n.network.newTimer(shard.runLoop)
		n.network.setTimer(shard.timer, n.network.now)
		set.all = append(set.all, shard)
	}
	all := set.all
	set.group = forwarding.NewShardGroup(set.count, func(shardIndex int) { all[shardIndex].wakeShard() })
	for index := set.count - 1; index >= 0; index-- {
		all[index].engine.JoinShards(now, set.group, index)
	}
	if set.steering == nil {
		set.steering = n.network.newTimer(n.steerArrivals)
	}
	n.network.setTimer(set.steering, n.network.now)
}

// wakeShard also reaches a loop that is about to replace its deadline.
func (n *node) wakeShard() {
	n.loop.isWoken = true
	n.wakeLoop(n.network.now)
}

// applyToShards is Engine.Apply for the whole node.
func (n *node) applyToShards(now monotime.Time, update *nodeapi.Update) {
	set := n.shards
	if len(set.all) < set.count && len(update.Streams) > 0 {
		n.startShards(now)
	}
	if set.group == nil {
		n.engine.Apply(now, update)
		return
	}
	for index, shard := range set.all {
		shard.engine.Apply(now, set.group.SelectStreams(update, index))
		shard.wakeShard()
	}
}

// expectArrival wakes whatever reads a datagram that reaches the node at time at.
func (n *node) expectArrival(at monotime.Time) {
	if set := n.shards; set.group == nil {
		n.wakeLoop(at)
	} else if at < set.steering.deadline {
		n.network.setTimer(set.steering, at)
	}
}

// steerArrivals gives each datagram that has reached a sharded relay to the socket of its shard.
func (n *node) steerArrivals() {
	set := n.shards
	if set.group == nil {
		return
	}
	for _, arrival := range n.appendArrivals(nil) {
		shard := n
		if set.isSteered {
			shard = set.all[wire.FindDatagramLane(arrival.data)%set.count]
		}
		arrival.data = bytes.Clone(arrival.data)
		shard.socket.steered = append(shard.socket.steered, arrival)
		shard.wakeLoop(n.network.now)
	}
	n.network.setTimer(set.steering, n.getNextLinkArrival())
}

// visitBranches is Engine.VisitBranches for the whole node, with the peer indices of its first shard.
func (n *node) visitBranches(visit func(forwarding.BranchStatus)) {
	n.engine.VisitBranches(visit)
	for _, shard := range n.shards.all[1:] {
		indices := map[forwarding.PeerIndex]forwarding.PeerIndex{}
		for _, neighbor := range n.network.graph.Neighbors(n.index) {
			key := n.network.graph.LinkKey(neighbor.Arc)
			if own, isKnown := shard.engine.FindPeer(key); isKnown {
				indices[own], _ = n.engine.FindPeer(key)
			}
		}
		shard.engine.VisitBranches(func(branch forwarding.BranchStatus) {
			branch.Peer = indices[branch.Peer]
			visit(branch)
		})
	}
}

// countFeeds is Engine.CountFeeds for the whole node.
func (n *node) countFeeds() (plannedCount, flowingCount int) {
	for _, shard := range n.shards.all {
		planned, flowing := shard.engine.CountFeeds(n.readClock())
		plannedCount += planned
		flowingCount += flowing
	}
	return plannedCount, flowingCount
}

// findStream is Engine.FindStream for the whole node.
func (n *node) findStream(number uint32) *forwarding.Stream {
	return n.shards.all[wire.SelectLane(number, len(n.shards.all))].engine.FindStream(number)
}
