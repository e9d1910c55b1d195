package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// shardSet holds the further shards of a relay. Each is a Node of its own, which only the first one uses.
// They start with the first table that has a stream, so a relay without streams runs one loop.
type shardSet struct {
	// others holds the shards from index 1, once they run.
	others atomic.Pointer[[]*Node]

	// applyMutex orders the calls of Apply, and guards the next three fields. links is from the latest table.
	applyMutex sync.Mutex
	isPending  bool
	links      []nodeapi.Link
	group      *forwarding.ShardGroup

	// Only the first event loop uses the remaining fields. ctx is that of Run.
	ctx    context.Context
	cancel context.CancelFunc
	loops  errgroup.Group
}

// mayHaveShards reports whether a node with these options needs a table to know its shard count.
func (o *Options) mayHaveShards() bool {
	return o.NewGateway == nil && (o.ShardCount > 1 || (o.ShardCount == 0 && o.CoreCount >= 2*coresPerShard))
}

// bind returns the context of all the node's event loops, which also ends if one of them fails.
func (s *shardSet) bind(ctx context.Context) context.Context {
	s.ctx, s.cancel = context.WithCancel(ctx)
	return s.ctx
}

// runLoop ends the node when loop returns. Run then returns its error.
func (s *shardSet) runLoop(loop func() error) {
	s.loops.Go(func() error {
		defer s.cancel()
		return loop()
	})
}

func (s *shardSet) stop() error {
	if s.cancel != nil {
		s.cancel()
	}
	for _, shard := range s.listOthers() {
		shard.poller.Wake()
	}
	return s.loops.Wait()
}

func (s *shardSet) listOthers() []*Node {
	if others := s.others.Load(); others != nil {
		return *others
	}
	return nil
}

// buildSteering returns the program that gives a message to the shard of its lane. See wire.BuildSessionIndex.
func buildSteering(shardCount int) []unix.SockFilter {
	return []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_ABS, K: wire.SessionIndexOffset},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: wire.LaneIndexFlag, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: uint32(shardCount - 1)},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
}

// startShardsIfDue precedes the installation of update. The caller holds applyMutex.
func (n *Node) startShardsIfDue(ctx context.Context, update *nodeapi.Update) error {
	s := &n.shards
	if s.isPending && (update.Snapshot || update.Links != nil) {
		s.links = update.Links
	}
	if !s.isPending || len(update.Streams) == 0 {
		return nil
	}
	shardCount := cmp.Or(n.options.ShardCount, selectShardCount(n.options.CoreCount, s.links))
	// The page faults come first, because a shard's socket gets its lanes' datagrams as soon as it is open.
	var allocators []*slabAllocator
	for range shardCount - 1 {
		slabs := newSlabAllocator()
		slabs.populateFirstSpares()
		allocators = append(allocators, slabs)
	}
	var startErr error
	err := n.Execute(context.WithoutCancel(ctx), func(now monotime.Time) {
		startErr = n.startShards(now, allocators)
	})
	if err != nil {
		return errors.Join(err, closeAllocators(allocators))
	}
	s.isPending = false
	return startErr
}

// startShards starts a further shard with each of allocators, which it takes over. An error ends the node.
func (n *Node) startShards(now monotime.Time, allocators []*slabAllocator) error {
	others, err := n.openShards(allocators)
	if err != nil {
		n.shards.runLoop(func() error { return err })
		return err
	}
	if len(others) > 0 {
		n.transmitter.hasWorkers = false // The shards have the cores.
	}
	n.runShards(now, others)
	return nil
}

func closeAllocators(allocators []*slabAllocator) (err error) {
	for _, slabs := range allocators {
		err = errors.Join(err, slabs.close())
	}
	return err
}

// openSiblingSockets also returns the sockets that it has opened before an error.
func (n *Node) openSiblingSockets(count int) (sockets []udpbatch.Conn, err error) {
	for range count {
		socket, err := n.socket.OpenSibling(udpbatch.NewReader(), getSocketOptions(), buildSteering(1+count))
		if err != nil {
			return sockets, err
		}
		sockets = append(sockets, socket)
	}
	return sockets, nil
}

// openShards returns no shard if it fails.
func (n *Node) openShards(allocators []*slabAllocator) ([]*Node, error) {
	options := n.options
	options.ShardCount = 1
	if onStall := options.OnStall; onStall != nil {
		options.OnStall = func(start, end monotime.Time) {
			n.shards.group.Post(0, func(*forwarding.Engine, monotime.Time) { onStall(start, end) })
		}
	}
	sockets, err := n.openSiblingSockets(len(allocators))
	err = errors.Join(err, closeAllocators(allocators[len(sockets):]))
	var shards []*Node
	for index, socket := range sockets {
		shard, shardErr := newNode(options, socket, allocators[index])
		if shardErr == nil {
			shards = append(shards, shard)
		}
		err = errors.Join(err, shardErr)
	}
	for _, shard := range shards {
		err = errors.Join(err, shard.poller.UseOwnThread())
	}
	if len(shards) > 0 {
		err = errors.Join(err, n.poller.UseOwnThread())
	}
	if err == nil {
		return shards, nil
	}
	return nil, fmt.Errorf("open %d shards: %w", 1+len(allocators), errors.Join(err, closeShards(shards)))
}

func closeShards(shards []*Node) (err error) {
	for _, shard := range shards {
		err = errors.Join(err, shard.close())
	}
	return err
}

func (n *Node) runShards(now monotime.Time, others []*Node) {
	s, all := &n.shards, slices.Concat([]*Node{n}, others)
	group := forwarding.NewShardGroup(len(all), func(shardIndex int) { all[shardIndex].poller.Wake() })
	for index, shard := range slices.Backward(all) {
		shard.engine.JoinShards(now, group, index)
	}
	if len(others) == 0 {
		return
	}
	s.group = group
	s.others.Store(&others)
	ReserveProcessors(len(all) + 1)
	for _, shard := range others {
		s.runLoop(func() error { return shard.Run(s.ctx) })
	}
	n.options.Logger.Info("relay has started its shards", "shards", len(all))
}

// executeOnOthers runs command on the event loop of each further shard in turn. The first shard may not call it.
func (n *Node) executeOnOthers(ctx context.Context, command func(shard *Node, now monotime.Time)) error {
	for _, shard := range n.shards.listOthers() {
		if err := shard.Execute(ctx, func(now monotime.Time) { command(shard, now) }); err != nil {
			return err
		}
	}
	return nil
}
