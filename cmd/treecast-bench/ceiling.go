package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/internal/benchmark/relayload"
	"github.com/palomar-broadcast/treecast/internal/dataplane/node"
)

func newCeilingCommand() *cobra.Command {
	var streamCount uint16
	var shardCount int
	cmd := newBenchmarkCommand("ceiling", "Raise one relay's load until it falls behind, between neighbours that discard", time.Second,
		func(ctx context.Context, seed uint64, _ time.Duration) (any, error) {
			if shardCount == 0 || node.CheckShardCount(shardCount) != nil {
				return nil, fmt.Errorf("--shards is %d, must be a power of two up to %d", shardCount, node.MaxShardCount)
			}
			return relayload.MeasureCeiling(ctx, seed, int(streamCount), shardCount)
		})
	cmd.Flags().Lookup("duration").Hidden = true // The ramp ends by itself.
	cmd.Flags().Uint16Var(&streamCount, "streams", 3500, "number of streams")
	cmd.Flags().IntVar(&shardCount, "shards", 1, "number of the relay's shards")
	return cmd
}
