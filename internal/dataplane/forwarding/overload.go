package forwarding

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// A node has one measure of its load, its lag: the age of the oldest work that it has not done. As the
// lag grows, traffic yields at both ends of each of the node's links, and none is added (I14):
//
//	above feedLag           short batches, and standby feeds from the lowest rank
//	above overloadLag       all that has no guarantee: catch-up, precautions and detours around a degrade
//	if that lasts           whole streams, from the lowest precedence
//	above plan.MaxLateness  a relay's children move to their detours, where those lag less
//
// Standby feeds also yield before there is any lag, at a call of Engine.YieldFeeds.
//
// A stream that yields is deferred: it waits in the logs, and loses a packet only when no log has it any more.
// Every node defers in the same order, so an overload of several nodes hurts no more streams than that of the worst.
const (
	feedLag     = 2 * time.Millisecond
	overloadLag = 2 * link.HelloInterval
	// A node with less than advertisedLag counts as having none.
	advertisedLag = 2 * feedLag

	// streamGain keeps the loop stable with the longest round trips. Feeds may overshoot, which costs no promise.
	feedGain, streamGain = 1, 0.1

	feedRestoreTime   = 10 * time.Second
	streamRestoreTime = 2 * plan.MaxGap
	// lagAveragingTime is long enough that one stall does not raise the mean to feedLag.
	lagAveragingTime = plan.MaxGap
	// controlInterval is the time between two updates of the controllers.
	controlInterval = 2 * link.HelloInterval
	// catchUpShare is how much idle capacity a backlog may use near an overload, as a share of the stream's rate. A host that is 70% busy has that much left.
	catchUpShare = 0.4
)

// loadMonitor measures the node's lag, and decides which traffic yields.
type loadMonitor struct {
	// oldestArrival and isDrained are the arguments of RecordRead, and workAge was the age of the first in the latest Step.
	oldestArrival monotime.Time
	workAge, lag  time.Duration
	isDrained     bool
	// normalInterval and batchInterval are the latest argument and result of SelectBatchInterval.
	normalInterval, batchInterval time.Duration
	// hasMaxLatencyStream is set if any stream of the table has max_latency_ms.
	hasMaxLatencyStream bool
	// meanLag is the mean wait beyond batchInterval. It also shows a host on which the node often waits for a
	// core. That is a reason to add no optional traffic, but only a queue that stands is one to defer a stream.
	meanLag time.Duration
	// standingLag is the lowest lag since controlledAt.
	standingLag    time.Duration
	controlledAt   monotime.Time
	feeds, streams lagController
	advertised     wire.Load

	// The streams below shedPrecedence count as shed in reports. It is the highest advertised.MinPrecedence
	// of the period that ended at reportedAt, and peakPrecedence that of the current one.
	shedPrecedence, peakPrecedence wire.Precedence
	reportedAt                     monotime.Time
}

func newLoadMonitor() loadMonitor {
	return loadMonitor{
		oldestArrival: monotime.Never,
		feeds:         lagController{target: feedLag, gain: feedGain, restoreTime: feedRestoreTime},
		streams:       lagController{target: overloadLag, gain: streamGain, restoreTime: streamRestoreTime},
	}
}

func (m *loadMonitor) isOverloaded() bool {
	return max(m.lag, m.meanLag) >= overloadLag || m.streams.share > 0
}

// RecordRead tells the next Step when the oldest of the datagrams since the previous Step reached the node's socket,
// and whether the caller has read all that waited.
func (e *Engine) RecordRead(oldestArrival monotime.Time, isDrained bool) {
	e.load.oldestArrival, e.load.isDrained = oldestArrival, isDrained
}

// SelectBatchInterval returns the least time between two Steps, given the one that the caller would use. It doubles
// with each feedLag of the mean lag, because fewer wake-ups and larger batches save CPU time and drop nothing.
// Near an overload it is the longest, because short batches also cost the neighbour, which may share the host.
// A node with a max_latency_ms stream has no time to give to a neighbour, so only its own lag counts.
func (e *Engine) SelectBatchInterval(normal time.Duration) time.Duration {
	e.load.normalInterval, e.load.batchInterval = normal, min(normal<<(e.load.meanLag/feedLag), link.HelloInterval)
	if e.node.isNearOverload && !e.load.hasMaxLatencyStream {
		e.load.batchInterval = link.HelloInterval
	}
	return e.load.batchInterval
}

// YieldFeeds makes all standby feeds on the node's links yield. They return within about feedRestoreTime of the latest call.
// Feeds that yield only to lag would fill a shared host, and leave no CPU time for a failover.
func (e *Engine) YieldFeeds() {
	feeds := &e.load.feeds
	feeds.share, feeds.integral, feeds.timeBelow = 1, 1, 0
}

// GetLag returns the age of the oldest work that the node had not done at the latest Step.
func (e *Engine) GetLag() time.Duration { return e.load.lag }

// IsDeferred reports whether the node lacks the CPU time for the stream.
func (s *Stream) IsDeferred() bool { return s.precedence < s.engine.load.advertised.MinPrecedence }

// mustYield reports whether an end of the branch's link lacks the CPU time for it.
func (b *branch) mustYield() bool {
	switch peer := b.peer; {
	case b.stream.precedence < peer.load.MinPrecedence:
		return true
	case b.flow.Class() == scheduler.Standby:
		return b.flow.Rank <= peer.load.YieldedFeedRank
	default:
		return peer.isRecovering && b.isOptional
	}
}

// applyLoad exchanges the node's load with the peer, and limits the link to what both ends have CPU time for.
func (p *peer) applyLoad(now monotime.Time) {
	load := &p.engine.load
	p.session.SetMinInterval(load.batchInterval)
	p.session.SetLoad(load.advertised, load.isOverloaded(), p.engine.node.isDegraded || p.scheduler.GetLateness() > plan.MaxLateness)
	wasOverloaded := p.isOverloaded
	p.load, p.isOverloaded = p.session.GetLoad(), p.session.HasOverloadedEnd() && p.health != link.Down
	// The return of deferred streams is already part of the recovery, which must end in time for the next failure (P3).
	if p.isOverloaded && (!wasOverloaded || int64(p.load.LagMs) >= overloadLag.Milliseconds()) {
		p.laggedAt = now
	}
	lendingLimit := math.Inf(1)
	p.isRecovering = p.isOverloaded || (p.laggedAt != 0 && now.Sub(p.laggedAt) < retentionTime)
	if p.isOverloaded || (p.test != nil && p.test.meter.IsRecoveringFromLoss()) {
		lendingLimit = 0
	} else if p.isRecovering || p.engine.node.isNearOverload || p.load.LagMs > 0 {
		lendingLimit = catchUpShare
	}
	p.scheduler.SetLendingLimit(lendingLimit)
}

func (e *Engine) updateLoad(now monotime.Time) {
	m := &e.load
	// What one iteration finds after a stall is no lag, because that iteration does it at once.
	age := now.Sub(min(m.oldestArrival, now))
	workAge := max(0, age-m.normalInterval)
	m.lag, m.workAge, m.oldestArrival = min(workAge, m.workAge), workAge, monotime.Never
	if m.isDrained { // Waiting for a core is no lag as long as the node keeps up.
		m.lag = 0
	}
	// The mean selects the batch interval, so it must not include that wait.
	waitTime := min(max(0, age-m.batchInterval), 2*overloadLag)
	weight := float64(min(now.Sub(e.steppedAt), controlInterval)) / float64(lagAveragingTime)
	m.meanLag += time.Duration(weight * float64(waitTime-m.meanLag))
	if m.standingLag = min(m.standingLag, max(m.lag, e.measureSendLag())); m.isOverloaded() {
		e.counters.OverloadTime += now.Sub(e.steppedAt)
	}
	elapsed := now.Sub(m.controlledAt)
	if elapsed < controlInterval {
		return
	}
	m.feeds.update(m.meanLag, min(elapsed, burstAllowance))
	if m.streams.update(m.standingLag, min(elapsed, burstAllowance)); m.streams.share > 0 {
		m.feeds.share, m.feeds.integral = 1, 1
	}
	m.advertised = wire.Load{YieldedFeedRank: e.findYieldedFeedRank(m.feeds.share), MinPrecedence: e.findMinPrecedence(m.streams.share)}
	if lag := max(m.standingLag, m.meanLag); lag >= advertisedLag {
		m.advertised.LagMs = uint16(min(lag.Milliseconds(), math.MaxUint16))
	}
	m.controlledAt, m.standingLag = now, math.MaxInt64
	e.reportShedStreams(now)
}

// measureSendLag returns by how much a link is later than plan.MaxLateness, if the node's long iterations explain
// that. A pacer saves little credit between them, so a source can drain its sockets and still not keep up.
func (e *Engine) measureSendLag() (lag time.Duration) {
	if e.load.meanLag < advertisedLag {
		return 0
	}
	for _, peer := range e.peers {
		if peer.health != link.Down {
			lag = max(lag, peer.scheduler.GetLateness()-plan.MaxLateness)
		}
	}
	return lag
}

// findYieldedFeedRank returns the highest rank among the given share of the node's feeds, taken from the lowest rank.
func (e *Engine) findYieldedFeedRank(share float64) uint8 {
	if share == 0 || share == 1 {
		return uint8(share * math.MaxUint8)
	}
	var counts [math.MaxUint8 + 1]float64
	for _, stream := range e.timers {
		for _, route := range stream.routes {
			counts[route.entry.StandbyRank]++
		}
		for _, branch := range stream.branches {
			counts[branch.flow.Rank]++
		}
	}
	counts[0] = 0 // no feed
	for rank := 1; rank < len(counts); rank++ {
		counts[rank] += counts[rank-1]
	}
	rank, _ := slices.BinarySearch(counts[:], share*counts[math.MaxUint8])
	return uint8(rank)
}

// findMinPrecedence returns the precedence below which the streams make up the given share of the node's load. It spares the first stream.
func (e *Engine) findMinPrecedence(share float64) wire.Precedence {
	if share == 0 {
		return 0
	}
	streams, totalLoad := make([]*Stream, 0, len(e.timers)), 0.0
	for _, stream := range e.timers {
		if load := stream.estimateLoad(); load > 0 {
			streams, totalLoad = append(streams, stream), totalLoad+load
		}
	}
	slices.SortFunc(streams, func(a, b *Stream) int { return cmp.Compare(a.precedence, b.precedence) })
	var minPrecedence wire.Precedence
	for index, deferredLoad := 0, 0.0; index < len(streams)-1 && deferredLoad < share*totalLoad; index++ {
		deferredLoad, minPrecedence = deferredLoad+streams[index].estimateLoad(), streams[index].precedence+1
	}
	return minPrecedence
}

// estimateLoad returns the rate at which a stream enters and leaves the node, if its sender uses its reservation.
func (s *Stream) estimateLoad() float64 {
	copyCount := 0
	if s.source != nil || slices.ContainsFunc(s.upstreams, func(u *upstream) bool { return u.isReliedOn }) {
		copyCount++
	}
	for _, branch := range s.branches {
		if branch.flow.Class() <= scheduler.Uncovered {
			copyCount++
		}
	}
	if s.output != nil {
		copyCount += max(1, len(s.entry.Output.URLs)+len(s.entry.Output.SiteURLs))
	}
	return float64(s.entry.RateBps) * float64(copyCount)
}

// reportShedStreams emits events at most once in plan.MaxGap, because the streams at the limit yield and return often.
func (e *Engine) reportShedStreams(now monotime.Time) {
	m := &e.load
	if m.peakPrecedence = max(m.peakPrecedence, m.advertised.MinPrecedence); now.Sub(m.reportedAt) < plan.MaxGap {
		return
	}
	previous := m.shedPrecedence
	if m.shedPrecedence, m.peakPrecedence, m.reportedAt = m.peakPrecedence, 0, now; m.shedPrecedence == previous {
		return
	}
	for _, stream := range e.timers {
		if wasShed, isShed := stream.precedence < previous, stream.precedence < m.shedPrecedence; isShed && !wasShed {
			e.emitEvent(Event{Time: now, Kind: StreamShed, Stream: stream.number, Detail: stream.entry.ID})
		} else if wasShed && !isShed {
			e.emitEvent(Event{Time: now, Kind: StreamRestored, Stream: stream.number, Detail: stream.entry.ID})
		}
	}
}

func (e *Engine) listShedStreams() (numbers []uint32) {
	for _, stream := range e.timers {
		if stream.precedence < e.load.shedPrecedence && !stream.isContribution() && stream.estimateLoad() > 0 {
			numbers = append(numbers, stream.number)
		}
	}
	slices.Sort(numbers)
	return numbers
}
