package node

import (
	"fmt"
	"math/bits"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
)

const (
	// MaxShardCount is the highest Options.ShardCount.
	MaxShardCount = wire.MaxLaneCount
	// By default a relay has a shard for each capacityPerShardBps of its links, because more shards send smaller
	// batches. It has one for each coresPerShard at most, which leaves cores to the network card. See journal/shards.md.
	capacityPerShardBps = 20_000_000_000
	coresPerShard       = 2
)

// CheckShardCount returns an error unless shardCount is valid as Options.ShardCount.
func CheckShardCount(shardCount int) error {
	if shardCount < 0 || shardCount > MaxShardCount || shardCount&(shardCount-1) != 0 {
		return fmt.Errorf("%d, must be a power of two up to %d, or 0 for the default", shardCount, MaxShardCount)
	}
	return nil
}

// selectShardCount returns the default for a relay with links that may use coreCount cores.
func selectShardCount(coreCount int, links []nodeapi.Link) int {
	var capacityBps int64
	for _, link := range links {
		capacityBps += link.CapacityBps
	}
	count := max(min(int(capacityBps/capacityPerShardBps), coreCount/coresPerShard, MaxShardCount), 1)
	return 1 << (bits.Len(uint(count)) - 1)
}
