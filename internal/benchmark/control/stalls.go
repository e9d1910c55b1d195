package control

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

// The stalls resemble those of real nodes on oversubscribed hosts.
const (
	// These are the probabilities that a node stalls, a link goes down and a link is degraded, in each second.
	nodeStallRate, linkOutageRate, linkDegradeRate = 0.004, 0.01, 0.007
	// Each fault lasts for a uniformly distributed time.
	minStallTime, maxStallTime = 200 * time.Millisecond, 3 * time.Second
	// stallPhaseFactor times Options.Duration lets work accumulate, if it does.
	stallPhaseFactor = 3
)

// sendRequestsDuringStalls measures a steady load while ever different nodes and links fail briefly.
func (b *benchmark) sendRequestsDuringStalls(ctx context.Context, result *PhaseResult) error {
	stallContext, stopStalls := context.WithCancel(ctx)
	var faults sync.WaitGroup
	defer faults.Wait()
	defer stopStalls()
	nodes, links := slices.Concat(b.topology.Relays, b.topology.Sites), b.topology.Links
	startFaults := func(kind uint64, targetCount int, rate float64, runFault func(index int, duration time.Duration)) {
		random := rand.New(rand.NewPCG(b.options.Seed, kind))
		meanInterval := float64(time.Second) / (rate * float64(targetCount))
		faults.Go(func() {
			for ctxtime.Sleep(stallContext, time.Duration(random.ExpFloat64()*meanInterval)) == nil {
				index := random.IntN(targetCount)
				duration := minStallTime + time.Duration(random.Int64N(int64(maxStallTime-minStallTime)))
				faults.Go(func() { runFault(index, duration) })
			}
		})
	}
	startedAt := time.Now()
	startFaults(0, len(nodes), nodeStallRate, func(index int, duration time.Duration) {
		b.network.StallNode(stallContext, nodes[index].ID, duration)
	})
	startFaults(1, len(links), linkOutageRate, func(index int, duration time.Duration) {
		b.network.SetLinkState(links[index].A, links[index].B, false)
		_ = ctxtime.Sleep(stallContext, duration) // The fault ends in either case.
		b.network.SetLinkState(links[index].A, links[index].B, true)
	})
	startFaults(2, len(links), linkDegradeRate, func(index int, duration time.Duration) {
		b.network.SetLinkDegrade(links[index].A, links[index].B, true)
		_ = ctxtime.Sleep(stallContext, duration) // The fault ends in either case.
		b.network.SetLinkDegrade(links[index].A, links[index].B, false)
	})
	err := b.runUnderLoad(ctx, result, func() error { return ctxtime.Sleep(ctx, stallPhaseFactor*b.options.Duration) })
	result.ReplannedCount = b.countReplannedStreams(startedAt)
	return err
}

// countReplannedStreams counts the streams of the first phase of which some node has got a generation after since.
func (b *benchmark) countReplannedStreams(since time.Time) (count int) {
	streams := b.copyLastingStreams().GetStreams()
	for _, id := range b.streamIDs {
		if findLastInstallation(streams[id]).After(since) {
			count++
		}
	}
	return count
}
