package forwarding

import (
	"math"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// A node measures its load as its lag: the age of the oldest datagram that it has not handled. The windows of
// its links bound that lag. A node that lags also takes and sends nothing that has a second path (I14):
//
//	above feedLag           batches grow, and standby feeds stop
//	above overloadLag       so do the detours beside a path that still works
//	above plan.MaxLateness  a relay's children move to their detours, after a second if its neighbours lack CPU time too
//
// deferral.go has what follows if the node still does not keep up.
const (
	feedLag     = 2 * time.Millisecond
	overloadLag = 2 * link.HelloInterval
	// A node with less than advertisedLag counts as having none.
	advertisedLag = 2 * feedLag
	// lagAveragingTime is long enough that one stall does not raise the mean to feedLag.
	lagAveragingTime = plan.MaxGap
	// A node counts as overloaded until overloadHoldTime after its last sign. It may keep up only because of what yields.
	overloadHoldTime = 2 * time.Second
	// Standby feeds return over feedRestoreTime, from the highest rank.
	feedRestoreTime = 10 * time.Second
)

// loadMonitor measures the node's lag.
type loadMonitor struct {
	// oldestArrival and isDrained are the arguments of RecordRead, and workAge was the age of the first in the latest Step.
	oldestArrival monotime.Time
	workAge, lag  time.Duration
	isDrained     bool
	// normalInterval and batchInterval are the latest argument and result of SelectBatchInterval.
	normalInterval, batchInterval time.Duration
	// meanLag is the mean wait beyond batchInterval. It also shows a host on which the node often waits for a core.
	meanLag time.Duration
	// hasSaturatedLink is set from a hasSaturatedEnd until no link has an overloaded end.
	hasSaturatedLink bool
	// isShortageShared is set while the node serves all its streams, and its neighbours lack CPU time too.
	isShortageShared bool
	overloadTimeLeft time.Duration
	// hasInputBacklog is set by RecordInputBacklog until the next Step.
	hasInputBacklog bool
	// feedsRestoredAt is when the last standby feed returns after a lag, and minorFeedsRestoredAt after YieldMinorFeeds.
	feedsRestoredAt, minorFeedsRestoredAt monotime.Time
	advertised                            wire.Load
}

func (m *loadMonitor) isOverloaded() bool { return m.overloadTimeLeft > 0 }

// RecordRead tells the next Step when the oldest of the datagrams since the previous Step reached the node's socket,
// and whether the caller has read all that waited.
func (e *Engine) RecordRead(oldestArrival monotime.Time, isDrained bool) {
	e.load.oldestArrival, e.load.isDrained = oldestArrival, isDrained
}

// RecordInputBacklog tells the next Step that a gateway has left messages in its inputs for lack of time.
func (e *Engine) RecordInputBacklog() { e.load.hasInputBacklog = true }

// SelectBatchInterval returns the least time between two Steps, given the one that the caller would use. It doubles
// with each feedLag of the mean lag, because fewer wake-ups and larger batches save CPU time and drop nothing.
func (e *Engine) SelectBatchInterval(normal time.Duration) time.Duration {
	e.load.normalInterval = normal
	e.load.batchInterval = min(normal<<(e.load.meanLag/feedLag), link.HelloInterval)
	// Short batches also cost a neighbour that does not keep up. A stream with max_latency_ms has no time to give.
	if e.load.hasSaturatedLink && !e.HasLatencyLimit() {
		e.load.batchInterval = link.HelloInterval
	}
	return e.load.batchInterval
}

// HasLatencyLimit reports whether the node has a stream with max_latency_ms.
func (e *Engine) HasLatencyLimit() bool { return e.maxLatencyStreamCount.Load() > 0 }

// YieldMinorFeeds stops the standby feeds on the node's links that are worth at most plan.MaxBusyPullTime. They return within
// feedRestoreTime of the latest call. If all feeds yielded only to lag, they would fill a shared host and leave no CPU time for a failover.
func (e *Engine) YieldMinorFeeds() { e.load.minorFeedsRestoredAt = e.steppedAt.Add(feedRestoreTime) }

// computeYieldedRank returns the highest rank that still yields, when those up to maxRank return until restoredAt.
func computeYieldedRank(now, restoredAt monotime.Time, maxRank uint8) uint8 {
	timeLeft := max(0, restoredAt.Sub(now))
	return uint8((time.Duration(maxRank)*timeLeft + feedRestoreTime - 1) / feedRestoreTime)
}

// GetLag returns the age of the oldest work that the node had not done at the latest Step.
func (e *Engine) GetLag() time.Duration { return e.load.lag }

// GetMeanLag returns for how long datagrams have recently waited beyond the batch interval.
func (e *Engine) GetMeanLag() time.Duration { return e.load.meanLag }

func (e *Engine) updateLoad(now monotime.Time, pause time.Duration) {
	m, elapsed := &e.load, now.Sub(e.steppedAt)
	age := now.Sub(min(m.oldestArrival, now))
	m.oldestArrival = monotime.Never

	// What one iteration finds after a stall is no lag, because that iteration does it at once.
	workAge := max(0, age-m.normalInterval)
	m.lag = min(workAge, m.workAge)
	m.workAge = workAge
	if m.isDrained { // Waiting for a core is no lag as long as the node keeps up.
		m.lag = 0
	}
	// The mean selects the batch interval, so it must not include that wait.
	waitTime := min(max(0, age-m.batchInterval), 2*overloadLag)
	weight := float64(min(elapsed, overloadLag)) / float64(lagAveragingTime)
	m.meanLag += time.Duration(weight * float64(waitTime-m.meanLag))

	m.overloadTimeLeft = max(0, m.overloadTimeLeft-elapsed)
	if max(m.lag, m.meanLag) >= overloadLag || e.deferral.minPrecedence > 0 {
		m.overloadTimeLeft = overloadHoldTime
		e.counters.OverloadTime += elapsed
	}
	hasOverloadedLink := slices.ContainsFunc(e.peers, func(p *peer) bool { return p.isOverloaded && p.session != nil })
	m.hasSaturatedLink = hasOverloadedLink && (m.hasSaturatedLink || slices.ContainsFunc(e.peers, (*peer).hasSaturatedEnd))
	// On a contended host, a neighbour's overload is a sign of the same shortage.
	if m.meanLag >= feedLag || (hasOverloadedLink && now < m.minorFeedsRestoredAt) {
		m.feedsRestoredAt = now.Add(feedRestoreTime)
	}
	e.updateDeferral(now, pause)
	m.hasInputBacklog = false
	m.isShortageShared = e.deferral.minPrecedence == 0 && e.areNeighborsContended()
	m.advertised = wire.Load{
		YieldedFeedRank: max(
			computeYieldedRank(now, m.feedsRestoredAt, math.MaxUint8),
			computeYieldedRank(now, m.minorFeedsRestoredAt, plan.ComputeFeedRank(plan.MaxBusyPullTime)),
		),
		MinPrecedence: e.deferral.minPrecedence,
	}
	if m.meanLag >= advertisedLag {
		m.advertised.LagMs = uint16(m.meanLag.Milliseconds())
	}
}

// hasSaturatedEnd reports whether an end of the link is overloaded by more than one stall.
func (p *peer) hasSaturatedEnd() bool {
	return p.isOverloaded && p.session != nil && (p.session.GetLag() >= advertisedLag || p.load.MinPrecedence > 0)
}

// areNeighborsContended reports whether several neighbours, and a third of all, have stopped their standby feeds.
// A detour around the node would then add load to a network that is late everywhere (I14).
func (e *Engine) areNeighborsContended() bool {
	linkCount, contendedCount := 0, 0
	for _, peer := range e.peers {
		if peer.session == nil {
			continue
		}
		linkCount++
		if peer.session.GetPeerLoad().YieldedFeedRank > 0 {
			contendedCount++
		}
	}
	return contendedCount > 1 && 3*contendedCount >= linkCount
}

// exchangeLoad tells the peer of the node's load, and takes what the two ends together have no CPU time for.
func (p *peer) exchangeLoad() {
	engine := p.engine
	p.session.SetMinInterval(engine.load.batchInterval)
	p.session.SetMeanLag(engine.load.meanLag)
	p.session.SetLoad(engine.load.advertised, engine.load.isOverloaded(), p.updateLateness(engine.steppedAt))
	load, isOverloaded := p.session.GetLoad(), p.session.HasOverloadedEnd() && p.health != link.Down
	isLagging := isOverloaded && p.session.GetLag() >= overloadLag
	if load.YieldedFeedRank != p.load.YieldedFeedRank || load.MinPrecedence != p.load.MinPrecedence || isOverloaded != p.isOverloaded || isLagging != p.isLagging {
		p.window.isCounted = false
	}
	p.load, p.isOverloaded, p.isLagging = load, isOverloaded, isLagging
}

// updateLateness reports whether to tell the peer that the node is late. In a shortage that the neighbours
// share, it does so only once that has outlasted a stall, because the node may be far slower than they are (I12).
func (p *peer) updateLateness(now monotime.Time) bool {
	if !p.engine.node.isDegraded && !p.isLate() {
		return false
	}
	if now.Sub(p.lateAt) > plan.MaxGap {
		p.lateSince = now
	}
	p.lateAt = now
	return !p.engine.load.isShortageShared || now.Sub(p.lateSince) >= maxStallDeficit
}

// mustYield reports whether an end of the branch's link lacks the CPU time for it.
func (b *branch) mustYield() bool {
	switch peer := b.peer; {
	case b.stream.precedence < peer.load.MinPrecedence:
		return true
	case b.flow.Class() == scheduler.Standby:
		return peer.isOverloaded || b.flow.Rank <= peer.load.YieldedFeedRank
	default:
		return b.isOptional && peer.lacksTimeForDetour(b.flow.Class() == scheduler.Degraded)
	}
}

// lacksTimeForDetour is for a detour beside a link that is not down. A suspicion ends within plan.DetectionTime,
// and may be the start of a failover, so its detour yields only to a present lag.
func (p *peer) lacksTimeForDetour(isDegraded bool) bool {
	return p.isLagging || (p.isOverloaded && isDegraded)
}
