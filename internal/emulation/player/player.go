// Package player plays a workload on an emulated cluster in real time, as its
// clients would, and records the history.
package player

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/emulation/cluster"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const (
	// tailDuration is how long the senders run after the last event.
	tailDuration = 3 * time.Second
	// responseTimeout is how long after the last event a request may be answered and a stream become active.
	responseTimeout = 15 * time.Second
	// minSendingDuration is how long a stream sends if it becomes active late.
	minSendingDuration = time.Second
)

// Options describes a run.
type Options struct {
	Scenario
	// OutsideStreamCount is how many streams at a time use UDP sockets in place of probes in the gateways.
	OutsideStreamCount int
	Logger             *slog.Logger
}

type player struct {
	Options
	cluster *cluster.Cluster
	graph   *topology.Graph
	// client retries until the run ends.
	client    *client.Client
	startedAt time.Duration
	// origin is startedAt on the wall clock.
	origin       time.Time
	abort        context.CancelCauseFunc
	outside      *outsideSelector
	activations  activationWatcher
	responses    responseSignals
	isQuorumLost atomic.Bool
	lastKey      atomic.Uint32
	demandBps    atomic.Int64

	mutex   sync.Mutex
	history history.History
	plans   planCache
}

// PlayWorkload plays the events, runs for a further 3 s, and drains the streams.
func PlayWorkload(ctx context.Context, target *cluster.Cluster, options Options) (*history.History, error) {
	graph, err := topology.NewGraph(target.Topology)
	if err != nil {
		return nil, err
	}
	p := &player{
		Options: options, cluster: target, graph: graph, client: target.Client.WithRetryTimeout(history.Never),
		outside: newOutsideSelector(options.Events, options.OutsideStreamCount),
		history: history.History{Topology: target.Topology}, plans: planCache{}, responses: newResponseSignals(options.Events),
	}
	ctx, p.abort = context.WithCancelCause(ctx)
	defer p.abort(nil)
	p.takeSample(ctx)
	p.startedAt, p.origin = target.Clock.Now(), time.Now()

	backgroundContext, stopBackground := context.WithCancel(ctx)
	var background sync.WaitGroup
	background.Go(func() { p.activations.pollStreams(backgroundContext, p.client) })
	background.Go(func() { repeatTask(backgroundContext, sampleInterval, func() { p.takeSample(ctx) }) })
	background.Go(func() { p.repeatSnapshots(backgroundContext) })
	streams := p.playEvents(ctx)
	stopBackground()
	background.Wait()

	p.finishRun(ctx, streams)
	if err := context.Cause(ctx); err != nil {
		return nil, fmt.Errorf("the run did not finish: %w", err)
	}
	return &p.history, nil
}

// playEvents plays the faults in order, and the events of each stream in order,
// so a slow request delays only later events of its own stream.
func (p *player) playEvents(ctx context.Context) map[string]*streamPlayer {
	streams := map[string]*streamPlayer{}
	var lastOffset time.Duration
	for _, event := range p.Events {
		if lastOffset = max(lastOffset, event.Offset(), event.StartOffset(), event.EndOffset()); event.Op.IsFault() {
			continue
		}
		if streams[event.ID] == nil {
			streams[event.ID] = &streamPlayer{player: p, id: event.ID}
		}
		streams[event.ID].events = append(streams[event.ID].events, event.ResolveTimes(p.origin))
	}
	requestContext, cancelRequests := context.WithCancel(ctx)
	defer cancelRequests()
	var playing sync.WaitGroup
	for _, stream := range streams {
		playing.Go(func() { stream.playEvents(requestContext) })
	}
	p.playFaults(ctx)
	p.sleepUntil(ctx, p.startedAt+lastOffset)

	endsAt := p.cluster.Clock.Now() + tailDuration
	defer time.AfterFunc(responseTimeout, cancelRequests).Stop()
	playing.Wait()
	p.sleepUntil(ctx, max(endsAt, p.cluster.Clock.Now()+minSendingDuration))
	return streams
}

func (p *player) updateHistory(update func(*history.History)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	update(&p.history)
}

func (p *player) recordWarning(warning string) {
	p.updateHistory(func(h *history.History) {
		if !slices.Contains(h.Warnings, warning) {
			p.Logger.Warn(warning)
			h.Warnings = append(h.Warnings, warning)
		}
	})
}

// abortOnError ends the run if a call to a host failed for another reason than the end of ctx.
func (p *player) abortOnError(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil {
		p.abort(err)
	}
}

// sleepUntil reports whether the cluster's time reached at before ctx ended.
func (p *player) sleepUntil(ctx context.Context, at time.Duration) bool {
	select {
	case <-time.After(at - p.cluster.Clock.Now()):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func repeatTask(ctx context.Context, interval time.Duration, task func()) {
	for ticks := time.Tick(interval); ; {
		select {
		case <-ticks:
			task()
		case <-ctx.Done():
			return
		}
	}
}
