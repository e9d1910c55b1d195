package forwarding

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// A relay can divide its streams among several engines, its shards, each of which has its own event loop. The first shard
// also has all that concerns the whole node: the table's links, the table exchange, link tests and events. lane.go
// has how the shards share a link, and handover.go the datagrams that pass from one to another.

// ShardGroup connects the shards of one relay. Its methods are safe for concurrent use.
type ShardGroup struct {
	inboxes               []inbox
	wake                  func(shardIndex int)
	maxLatencyStreamCount atomic.Int64
}

// ShardCommand is work for another shard's engine.
type ShardCommand func(e *Engine, now monotime.Time)

type inbox struct {
	mutex    sync.Mutex
	commands []ShardCommand
	// datagramBytes is the size of the datagrams that commands hold.
	datagramBytes int
}

// NewShardGroup takes a power of two up to wire.MaxLaneCount. wake makes a shard call Step soon, and must not block.
func NewShardGroup(shardCount int, wake func(shardIndex int)) *ShardGroup {
	return &ShardGroup{inboxes: make([]inbox, shardCount), wake: wake}
}

// Post makes the next Step of a shard run command. Commands from one goroutine keep their order.
func (g *ShardGroup) Post(shardIndex int, command ShardCommand) {
	g.postDatagrams(shardIndex, 0, command)
}

// postDatagrams is Post for a command that holds byteCount bytes. It reports false if too many wait for the shard.
func (g *ShardGroup) postDatagrams(shardIndex, byteCount int, command ShardCommand) bool {
	box := &g.inboxes[shardIndex]
	box.mutex.Lock()
	isAccepted := byteCount == 0 || box.datagramBytes < maxHandoverBytes
	if isAccepted {
		box.commands = append(box.commands, command)
		box.datagramBytes += byteCount
	}
	box.mutex.Unlock()
	g.wake(shardIndex)
	return isAccepted
}

// SelectStreams returns the part of update that a shard must apply. The first shard must apply its part before the others.
func (g *ShardGroup) SelectStreams(update *nodeapi.Update, shardIndex int) *nodeapi.Update {
	part := *update
	part.Streams = nil
	for index := range update.Streams {
		if wire.SelectLane(update.Streams[index].Number, len(g.inboxes)) == shardIndex {
			part.Streams = append(part.Streams, update.Streams[index])
		}
	}
	return &part
}

// shardState is an engine's membership in a ShardGroup.
type shardState struct {
	// group is nil, and count is 1, at a node with one shard.
	group        *ShardGroup
	index, count int
	// isPending is Config.AwaitsShards until JoinShards.
	isPending bool
	commands  []ShardCommand
	// handovers holds, by shard, the datagrams that this one has read for it since the previous Step.
	handovers []handover
	// sharedPeers holds the peers whose schedulers have joined a budget.
	sharedPeers []*peer
	// hasStalledOwner is set while the first shard does not serve the links that have one lane.
	hasStalledOwner bool
}

// JoinShards makes the engine a shard of group. Its table must have no streams. The engine with
// shardIndex 0 must have Config.AwaitsShards and join last, and the others must be new.
func (e *Engine) JoinShards(now monotime.Time, group *ShardGroup, shardIndex int) {
	e.shard.isPending = false
	if count := len(group.inboxes); count > 1 {
		e.removeGrantedStreams(now)
		e.shard.group, e.shard.index, e.shard.count = group, shardIndex, count
		e.maxLatencyStreamCount = &group.maxLatencyStreamCount
		e.shard.handovers = make([]handover, count)
	}
	if shardIndex > 0 {
		e.tableHandler = remoteTableHandler{group}
		e.config.OnEvent = func(event Event) {
			group.Post(0, func(first *Engine, _ monotime.Time) { first.emitEvent(event) })
		}
	} else {
		grantKey := e.grants.key // The shards may start with a delta.
		for index := 1; index < e.shard.count; index++ {
			group.Post(index, func(shard *Engine, _ monotime.Time) { shard.grants.setKey(grantKey) })
		}
	}
	for _, peer := range slices.Clone(e.peers) {
		peer.lanes.updateLayout(now)
	}
}

// exchangeWithShards starts the Step of an engine that has a group.
func (e *Engine) exchangeWithShards(now monotime.Time) {
	e.postHandovers(now)
	e.runShardCommands(now)
	if e.shard.index > 0 {
		e.followOwners(now)
	}
}

func (e *Engine) runShardCommands(now monotime.Time) {
	box, shard := &e.shard.group.inboxes[e.shard.index], &e.shard
	box.mutex.Lock()
	shard.commands, box.commands = box.commands, shard.commands[:0]
	box.datagramBytes = 0
	box.mutex.Unlock()
	for _, command := range shard.commands {
		command(e, now)
	}
	clear(shard.commands)
}

// remoteTableHandler is the TableHandler of every shard but the first. Such a shard has no table channel.
type remoteTableHandler struct{ group *ShardGroup }

func (remoteTableHandler) HandleTableChannel(monotime.Time, string, bool) {}
func (remoteTableHandler) ReceiveTable(monotime.Time, string, []byte)     {}
func (remoteTableHandler) IsRevoked(string) bool                          { return true }

func (h remoteTableHandler) HandleUnknownDetour() {
	h.group.Post(0, func(first *Engine, _ monotime.Time) {
		if first.tableHandler != nil {
			first.tableHandler.HandleUnknownDetour()
		}
	})
}
