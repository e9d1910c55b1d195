package control

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/benchmark/simulated"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

const (
	recoveryPollInterval = 500 * time.Millisecond
	// refusalWarning starts the warning of a stream for which no bypass fits.
	refusalWarning = "no plan avoids what is down or drained"
	cutOffWarning  = "failures have cut off"
	// maxRefusalReadCount bounds the streams that one poll reads from the managers.
	maxRefusalReadCount = 64
)

// Recovery describes how long the streams or receivers that a failure has affected took to recover.
type Recovery struct {
	AffectedCount int `json:"affected_count"`
	// RefusedCount counts those whose stream was reported as lacking capacity or a path.
	RefusedCount int `json:"refused_count,omitempty"`
	// UnfinishedCount counts those that had not recovered at the timeout. The quantiles have that time for them.
	UnfinishedCount int     `json:"unfinished_count"`
	MedianSeconds   float64 `json:"p50_s"`
	P90Seconds      float64 `json:"p90_s"`
	P99Seconds      float64 `json:"p99_s"`
	MaxSeconds      float64 `json:"max_s"`
	// RefusalCheck concerns the streams without a bypass after the load has ended, and PartialCheck those with a partial one.
	RefusalCheck *ShortageCheck `json:"refusal_check,omitempty"`
	PartialCheck *ShortageCheck `json:"partial_check,omitempty"`
}

// recoveryCheck returns when a stream had recovered, or the zero Time if it has not yet.
type recoveryCheck func(tables simulated.Tables, streamID string) time.Time

// followRecovery polls the nodes' tables until each stream has recovered or is refused. affected has the weight of each stream, by its id.
func (b *benchmark) followRecovery(ctx context.Context, failedAt time.Time, affected map[string]int, findRecoveryTime recoveryCheck) *Recovery {
	ctx, cancel := context.WithDeadline(ctx, failedAt.Add(b.options.Timeout))
	defer cancel()
	recovery, pending := &Recovery{}, maps.Clone(affected)
	var seconds []float64
	finishStream := func(id string, at time.Time) {
		seconds = append(seconds, slices.Repeat([]float64{at.Sub(failedAt).Seconds()}, pending[id])...)
		delete(pending, id)
	}
	for len(pending) > 0 && ctxtime.Sleep(ctx, recoveryPollInterval) == nil {
		tables := b.network.CopyTables(func(id string) bool { return pending[id] > 0 })
		for id := range pending {
			if recoveredAt := findRecoveryTime(tables, id); !recoveredAt.IsZero() {
				finishStream(id, recoveredAt)
			}
		}
		for _, id := range b.selectRefused(ctx, slices.Collect(maps.Keys(pending))[:min(len(pending), maxRefusalReadCount)]) {
			recovery.RefusedCount += pending[id]
			finishStream(id, time.Now())
		}
	}
	for id, weight := range pending {
		recovery.UnfinishedCount += weight
		finishStream(id, time.Now())
	}
	recovery.AffectedCount = len(seconds)
	recovery.MedianSeconds, recovery.P90Seconds = computeQuantile(seconds, 0.5), computeQuantile(seconds, 0.9)
	recovery.P99Seconds, recovery.MaxSeconds = computeQuantile(seconds, 0.99), computeQuantile(seconds, 1)
	return recovery
}

// selectRefused reads the streams concurrently, so that the reads add little to the time that they measure.
func (b *benchmark) selectRefused(ctx context.Context, ids []string) (refusedIDs []string) {
	isRefused := make([]bool, len(ids))
	var reads sync.WaitGroup
	for index, id := range ids {
		reads.Go(func() { isRefused[index] = b.isRefused(ctx, id) })
	}
	reads.Wait()
	for index, id := range ids {
		if isRefused[index] {
			refusedIDs = append(refusedIDs, id)
		}
	}
	return refusedIDs
}

// isRefused reports whether the managers have found no bypass for the stream id, or only one that omits receivers that are cut off.
func (b *benchmark) isRefused(ctx context.Context, id string) bool {
	stream, err := b.admin.GetStream(ctx, id)
	hasBypass := stream.State == api.StreamActive && stream.Generation > stream.BaseGeneration
	return err == nil && slices.ContainsFunc(stream.Warnings, func(warning string) bool {
		return strings.HasPrefix(warning, refusalWarning) || (hasBypass && strings.HasPrefix(warning, cutOffWarning))
	})
}

// findBypassTime returns when the last node installed a generation that the source got after failedAt.
// It returns the zero Time if there is no such generation, or if a child that one of its routes names lacks it.
func findBypassTime(tables simulated.Tables, streamID string, failedAt time.Time) time.Time {
	entries := tables.GetStreams()[streamID]
	var generation uint32
	for _, entry := range entries {
		if entry.IsSource && entry.GenerationAddedAt.After(failedAt) {
			generation = entry.Routes[len(entry.Routes)-1].Generation
		}
	}
	if generation == 0 {
		return time.Time{}
	}
	isOfGeneration := func(route nodeapi.Route) bool { return route.Generation == generation }
	for _, entry := range entries {
		index := slices.IndexFunc(entry.Routes, isOfGeneration)
		if index < 0 {
			continue
		}
		for _, key := range slices.Concat(entry.Routes[index].PrimaryChildren, entry.Routes[index].BackupChildren) {
			if childID, _ := nodeapi.SplitLinkKey(key); !slices.ContainsFunc(entries[childID].Routes, isOfGeneration) {
				return time.Time{}
			}
		}
	}
	return findLastInstallation(entries)
}

func findLastInstallation(entries map[string]simulated.Entry) (last time.Time) {
	for _, entry := range entries {
		if entry.GenerationAddedAt.After(last) {
			last = entry.GenerationAddedAt
		}
	}
	return last
}
