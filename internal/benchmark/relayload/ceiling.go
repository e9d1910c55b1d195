package relayload

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/node"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/emulation/prefault"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	ceilingCapacityBps = 400e9
	// The output rises by rampFactor in each second, from startBpsPerShard to at most maxBpsPerShard.
	startBpsPerShard = 2e9
	maxBpsPerShard   = 25e9
	rampFactor       = 1.12
	rampDelay        = 2 * time.Second
	// The relay keeps up in a second in which it sends minCarriedShare of what it is offered.
	minCarriedShare = 0.99
	// A run ends after maxFailureCount seconds in a row in which it does not.
	maxFailureCount = 3
)

// Ceiling describes the last second in which a relay kept up, and its sockets had dropped nothing. Rates count payload.
type Ceiling struct {
	ShardCount  int     `json:"shard_count"`
	StreamCount int     `json:"stream_count"`
	OutputGbps  float64 `json:"output_gbps"`
	// GbpsWithoutOverload is OutputGbps for the last such second in which no shard was overloaded either.
	GbpsWithoutOverload float64 `json:"output_gbps_without_overload"`
	// BusyLoopCount is the sum of the loops' utilizations, and NanosecondsPerKilobyte their time for each 1,000 bytes of output.
	BusyLoopCount          float64 `json:"busy_loop_count"`
	NanosecondsPerKilobyte float64 `json:"ns_per_kilobyte"`
}

// MeasureCeiling raises the load of a relay until it no longer keeps up. Its neighbors run in the same process, and verify nothing.
func MeasureCeiling(ctx context.Context, seed uint64, streamCount, shardCount int) (Ceiling, error) {
	scenario := NewBusyScenario(seed, streamCount, minSinkCount, maxBpsPerShard*float64(shardCount))
	if err := scenario.SetMessageSizes(GetCommonSizes(), false); err != nil {
		return Ceiling{}, err
	}
	releaseMemory, err := prefault.ReserveMemory(shardCount * prefault.EstimateLogBytes(maxBpsPerShard/100))
	if err != nil {
		return Ceiling{}, err
	}
	defer releaseMemory()
	node.TuneRuntime()
	node.ReserveProcessors(shardCount + runtime.NumCPU())
	relay, err := node.New(node.Options{ID: relayID, Address: "127.0.0.1:0", Identity: newUncheckedIdentity(), ShardCount: shardCount})
	if err != nil {
		return Ceiling{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	group.Go(func() error { return relay.Run(ctx) })
	load := ramp{startAt: monotime.Now().Add(rampDelay)}
	ceiling := Ceiling{ShardCount: shardCount, StreamCount: streamCount}
	if err = startNeighbors(ctx, &group, relay, scenario, shardCount, load); err == nil {
		err = ceiling.followRamp(ctx, relay, load)
	}
	cancel()
	return ceiling, errors.Join(err, group.Wait())
}

// ramp is a load that grows exponentially from startAt.
type ramp struct{ startAt monotime.Time }

// getProgress returns how many seconds at the table's rates have been sent until now.
func (r ramp) getProgress(now monotime.Time) float64 {
	seconds := max(now.Sub(r.startAt).Seconds(), 0)
	return startBpsPerShard / maxBpsPerShard * (math.Pow(rampFactor, seconds) - 1) / math.Log(rampFactor)
}

func startNeighbors(ctx context.Context, group *errgroup.Group, relay *node.Node, scenario Scenario, laneCount int, load ramp) error {
	table, neighbors := scenario.buildAssignments()[relayID], map[string]*neighbor{}
	for index := range table.Links {
		entry := &table.Links[index]
		added, err := newNeighbor(entry.Peer, relay.Address(), laneCount)
		if err != nil {
			return err
		}
		neighbors[entry.Peer] = added
		entry.Address, entry.CapacityBps = added.socket.LocalAddress().String(), ceilingCapacityBps
	}
	for index, current := range scenario.streams {
		number := uint32(index + 1)
		laneIndex := wire.SelectLane(number, laneCount)
		lane := neighbors[current.source].lanes[laneIndex]
		packetRate := float64(current.rateBps) / 8 / float64(current.messageBytes)
		lane.sent = append(lane.sent, sentStream{number: number, messageBytes: current.messageBytes, packetRate: packetRate, phase: rand.Float64()})
		for _, sink := range current.sinks {
			neighbors[sink].lanes[laneIndex].unconfirmed[number] = true
		}
	}
	err := relay.Apply(ctx, &nodeapi.Update{Snapshot: true, Links: table.Links, Streams: table.Streams})
	for _, started := range neighbors {
		group.Go(func() error { return started.run(ctx, load.getProgress) })
	}
	return err
}

func (c *Ceiling) followRamp(ctx context.Context, relay *node.Node, load ramp) error {
	time.Sleep(load.startAt.Sub(monotime.Now()))
	first, err := takeReading(ctx, relay)
	firstAt := monotime.Now()
	for failureCount := 0; err == nil && failureCount < maxFailureCount; {
		time.Sleep(time.Second)
		var last *reading
		last, err = takeReading(ctx, relay)
		lastAt := monotime.Now()
		measured := compareReadings(first, last)
		offeredBps := maxBpsPerShard * float64(c.ShardCount) * (load.getProgress(lastAt) - load.getProgress(firstAt)) / lastAt.Sub(firstAt).Seconds()
		failureCount++
		if measured.SentPayloadBps >= minCarriedShare*offeredBps && last.status.Socket.OverflowCount == 0 {
			failureCount = 0
			c.OutputGbps = min(offeredBps, measured.SentPayloadBps) / 1e9
			if last.status.Engine.OverloadTime == first.status.Engine.OverloadTime {
				c.GbpsWithoutOverload = c.OutputGbps
			}
			c.BusyLoopCount = measured.BusyLoopCount
			c.NanosecondsPerKilobyte = measured.BusyLoopCount * 8e12 / measured.SentPayloadBps
		}
		first, firstAt = last, lastAt
	}
	if err == nil && c.OutputGbps == 0 {
		return fmt.Errorf("the relay has not carried %g Gbit/s for each shard", startBpsPerShard/1e9)
	}
	return err
}
