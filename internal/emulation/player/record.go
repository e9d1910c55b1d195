package player

import (
	"context"
	"fmt"
	"reflect"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/host"
	"github.com/palomar-broadcast/treecast/internal/emulation/procedure"
)

const (
	sampleInterval         = time.Second
	samplesPerProgressLine = 5
	// snapshotInterval is not round, so that listings rarely compete with a workload's faults for the CPU.
	snapshotInterval     = 5300 * time.Millisecond
	snapshotRetryTimeout = 2 * time.Second
	drainTimeout         = 5 * time.Second
	drainPollInterval    = 200 * time.Millisecond
	// minIntervalPerListingTime bounds the share of the time in which a periodic listing runs.
	minIntervalPerListingTime = 4
)

func (p *player) takeSample(ctx context.Context) {
	sample, observations, err := p.cluster.Measure(ctx)
	p.abortOnError(ctx, err)
	sample.DemandBps = float64(p.demandBps.Load())
	p.updateHistory(func(h *history.History) {
		if count := len(h.Samples); count > 0 && count%samplesPerProgressLine == 0 && h.Run.End == 0 {
			p.logProgress(history.Interval{Start: h.Samples[count-1].At, End: sample.At}, observations.Buckets, len(h.Streams))
		}
		h.Samples = append(h.Samples, sample)
		h.Observations.Append(observations)
	})
}

func (p *player) logProgress(interval history.Interval, buckets []history.Bucket, admittedCount int) {
	var deliveredBytes uint64
	for _, bucket := range buckets {
		deliveredBytes += bucket.DeliveredBytes
	}
	deliveredMbps := float64(8*deliveredBytes) / interval.Duration().Seconds() / bpsPerMbps
	p.Logger.Info(fmt.Sprintf("delivering %.1f Mbit/s", deliveredMbps), "admitted", admittedCount, "at", (interval.End - p.startedAt).Round(time.Second))
}

// repeatSnapshots lists less often if a listing is slow, because the load of the checker's listings is no part of the workload.
func (p *player) repeatSnapshots(ctx context.Context) {
	for dueAt := p.startedAt + snapshotInterval; p.sleepUntil(ctx, dueAt); {
		startedAt := p.cluster.Clock.Now()
		dueAt = startedAt + snapshotInterval
		if p.takeSnapshot(ctx) {
			dueAt = max(dueAt, startedAt+minIntervalPerListingTime*(p.cluster.Clock.Now()-startedAt))
		}
	}
}

// takeSnapshot records a linearizable listing, if the managers have a quorum.
func (p *player) takeSnapshot(ctx context.Context) bool {
	snapshot, err := p.cluster.TakeSnapshot(ctx, p.client.WithRetryTimeout(snapshotRetryTimeout))
	if err == nil {
		p.recordSnapshot(snapshot)
	}
	return err == nil
}

// planCache holds the latest plan of each stream id. Snapshots share the maps of
// a plan that has not changed, which bounds the memory of a long run.
type planCache map[string]api.Plan

func (p *player) recordSnapshot(snapshot history.Snapshot) {
	p.updateHistory(func(h *history.History) {
		for index, stream := range snapshot.Streams {
			if !reflect.DeepEqual(p.plans[stream.ID], stream.Plan) {
				p.plans[stream.ID] = stream.Plan
			}
			snapshot.Streams[index].Plan = p.plans[stream.ID]
		}
		h.Snapshots = append(h.Snapshots, snapshot)
	})
}

// finishRun stops the senders, waits for the messages in flight, and takes the final records.
func (p *player) finishRun(ctx context.Context, streams map[string]*streamPlayer) {
	p.history.Run = history.Interval{Start: p.startedAt, End: p.cluster.Clock.Now()}
	var stopping sync.WaitGroup
	for _, stream := range streams {
		if stream.traffic != nil {
			stopping.Go(func() { stream.traffic.stopSending(ctx) })
		}
	}
	stopping.Wait()
	for p.sleepUntil(ctx, p.cluster.Clock.Now()+drainPollInterval) {
		p.history.ProbeRecords = p.copyProbeRecords(ctx)
		if isDrained(&p.history) || p.cluster.Clock.Now() > p.history.Run.End+drainTimeout {
			break
		}
	}
	p.takeSample(ctx)
	if !p.takeSnapshot(ctx) && ctx.Err() == nil {
		p.recordWarning("no manager quorum answered at the end of the run, so P1 is checked on earlier listings only")
	}
}

func (p *player) copyProbeRecords(ctx context.Context) history.ProbeRecords {
	var all history.ProbeRecords
	recordsByHost, err := host.CopyProbeRecords.CallAll(ctx, p.cluster.ListHosts(), procedure.None{})
	p.abortOnError(ctx, err)
	for _, records := range recordsByHost {
		all.Append(records)
	}
	return all
}

// isDrained reports whether every remaining receiver has its sender's last message.
func isDrained(h *history.History) bool {
	transmissions, receptions := h.MergeTransmissions(), h.GroupReceptions()
	for _, stream := range h.Streams {
		for _, subscription := range stream.Subscriptions {
			if !subscription.IsRemoved && subscription.CountMissingAtEnd(transmissions[stream.Key], receptions[subscription.Key]) > 0 {
				return false
			}
		}
	}
	return true
}
