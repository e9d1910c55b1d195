package control

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/benchmark/simulated"
)

// killBusiestRelay measures when each of the relay's streams has a bypass on all of its nodes, or a refusal.
func (b *benchmark) killBusiestRelay(ctx context.Context, result *PhaseResult) error {
	tables := b.copyLastingStreams()
	relayIDs := b.selectRelays(tables, 1)
	return b.runWithoutRelays(ctx, result, relayIDs, func(failedAt time.Time) {
		affected := map[string]int{}
		for id, entries := range tables.GetStreams() {
			if _, usesRelay := entries[relayIDs[0]]; usesRelay {
				affected[id] = 1
			}
		}
		result.Recovery = b.followRecovery(ctx, failedAt, affected, func(tables simulated.Tables, id string) time.Time {
			return findBypassTime(tables, id, failedAt)
		})
	})
}

// killThreeRelays measures when each receiver that the failure has cut off, and that has a home left, has an installed path again.
func (b *benchmark) killThreeRelays(ctx context.Context, result *PhaseResult) error {
	tables := b.copyLastingStreams()
	relayIDs, hasHome := b.selectRelays(tables, 3), map[string]bool{}
	for _, link := range b.topology.Links {
		if !slices.Contains(relayIDs, link.A) && !slices.Contains(relayIDs, link.B) {
			hasHome[link.A], hasHome[link.B] = true, true
		}
	}
	countCutOff := func(tables simulated.Tables, id string) (count int) {
		for nodeID, entry := range tables.GetStreams()[id] {
			if entry.IsSource && !hasHome[nodeID] {
				return 0
			}
			if entry.IsReceiver && hasHome[nodeID] && !tables.HasPath(id, nodeID) {
				count++
			}
		}
		return count
	}
	return b.runWithoutRelays(ctx, result, relayIDs, func(failedAt time.Time) {
		affected := map[string]int{}
		for id := range tables.GetStreams() {
			if count := countCutOff(tables, id); count > 0 {
				affected[id] = count
			}
		}
		result.Recovery = b.followRecovery(ctx, failedAt, affected, func(tables simulated.Tables, id string) time.Time {
			if countCutOff(tables, id) > 0 {
				return time.Time{}
			}
			return findLastInstallation(tables.GetStreams()[id])
		})
	})
}

func (b *benchmark) copyLastingStreams() simulated.Tables {
	return b.network.CopyTables(func(string) bool { return true })
}

// selectRelays returns the relay with the most streams, and the count-1 relays nearest to it.
func (b *benchmark) selectRelays(tables simulated.Tables, count int) (ids []string) {
	streamCounts := map[string]int{}
	for _, entries := range tables.GetStreams() {
		for id := range entries {
			streamCounts[id]++
		}
	}
	busiest := slices.MaxFunc(b.topology.Relays, func(x, y api.TopologyNode) int { return cmp.Compare(streamCounts[x.ID], streamCounts[y.ID]) })
	measureDistance := func(relay api.TopologyNode) float64 {
		return math.Hypot(*relay.Latitude-*busiest.Latitude, *relay.Longitude-*busiest.Longitude)
	}
	compareDistances := func(x, y api.TopologyNode) int { return cmp.Compare(measureDistance(x), measureDistance(y)) }
	for _, relay := range slices.SortedFunc(slices.Values(b.topology.Relays), compareDistances)[:count] {
		ids = append(ids, relay.ID)
	}
	return ids
}

// runWithoutRelays stops relays under a steady load, calls observe, checks the reported shortages, and then starts the relays again.
func (b *benchmark) runWithoutRelays(ctx context.Context, result *PhaseResult, relayIDs []string, observe func(failedAt time.Time)) error {
	err := b.runUnderLoad(ctx, result, func() error {
		failedAt := time.Now()
		err := b.stopNodes(relayIDs)
		observe(failedAt)
		return err
	})
	if err == nil {
		err = b.checkShortages(ctx, result.Recovery)
	}
	return cmp.Or(err, b.startNodes(ctx, relayIDs))
}
