package forwarding

import (
	"cmp"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// A node is saturated while work waits for it. The packets that it then handles in a second are its capacity. If that is
// less than its streams need, their backlog grows, and the node defers the lowest of them until the others fit: they wait in
// their parents' logs or their inputs' buffers. Every node uses the same order, so several overloaded nodes hurt the same streams.
// The backlog of a stall does not grow, so it defers nothing (I14).

const (
	capacityInterval = plan.MaxLateness
	// The capacity is a mean of maxSampleCount samples, because each stream that one low sample defers falls behind.
	maxSampleCount = 8
	rateInterval   = time.Second
	// The lowest of several priorities is deferred as soon as it falls behind. The streams of any other priority
	// share the delay up to maxSharedDeficit. One more sample and a full window then keep it within plan.MaxGap.
	maxSharedDeficit = plan.MaxGap - capacityInterval - link.MaxWindowMargin
	// A shortage that the neighbours have too is usually a stall of their host, which ends by itself.
	// The highest priority then shares maxStallDeficit, and the others plan.MaxGap.
	maxStallDeficit = time.Second
	// servedShare of the capacity goes to the rates of the streams that are not deferred. The rest drains their backlog.
	servedShare = 0.95
	// A node that is not saturated serves more streams, slowly at first, and all of them within streamRestoreTime.
	streamRestoreTime = 2 * plan.MaxGap
)

// deferral selects the streams that a node has no CPU time for. Loads are in packets a second.
type deferral struct {
	// minPrecedence is the lowest precedence that is served, or zero if no stream is deferred.
	minPrecedence wire.Precedence
	// maxLoad limits the load of the streams that are served.
	maxLoad     float64
	sampleCount int
	// deficits holds, for each priority, a CUSUM test on the time by which its streams would fall behind if all lower ones were deferred.
	deficits map[int]time.Duration
	// mayBeStall is set while the neighbours lack CPU time too.
	mayBeStall bool
	// isEarly is set unless the shortage may be a stall, or children can detour around the node. Those wait for a longer backlog.
	isEarly bool
	// restoreTime is how long the node has kept up since it last fell behind.
	restoreTime time.Duration
	// The deficits and maxLoad are kept until holdEnd, because the node may have kept up only by deferring streams.
	holdEnd monotime.Time

	// isSaturated is set if the node has been saturated at every Step since sampledAt, and hasBacklog if work has waited at any.
	sampledAt               monotime.Time
	isSaturated, hasBacklog bool

	ratesSampledAt, reportedAt monotime.Time
	// The streams below shedPrecedence count as shed in reports. It is the highest minPrecedence
	// of the period that ended at reportedAt, and peakPrecedence that of the current one.
	shedPrecedence, peakPrecedence wire.Precedence
}

func (d *deferral) hasOutlastedStall() bool {
	return time.Duration(d.sampleCount)*capacityInterval >= maxStallDeficit
}

// isActive reports whether the node defers streams, or has just done so for longer than a stall.
func (d *deferral) isActive() bool { return d.minPrecedence > 0 || d.sampledAt < d.holdEnd }

// streamRate is the rate of a stream's sender, from the latest second in which the node kept up.
type streamRate struct {
	packetRate float64
	// epoch and next are the stream's at deferral.ratesSampledAt.
	epoch wire.Epoch
	next  uint64
}

// IsDeferred reports whether the node lacks the CPU time for the stream.
func (s *Stream) IsDeferred() bool { return s.precedence < s.engine.deferral.minPrecedence }

// isSaturated reports whether work has waited for the node, in its socket, behind a parent's window or at its inputs.
func (e *Engine) isSaturated() bool {
	return e.load.lag >= overloadLag || e.load.hasInputBacklog || (e.load.meanLag >= overloadLag && e.hasBlockedParent())
}

func (e *Engine) hasBlockedParent() bool {
	return slices.ContainsFunc(e.peers, func(p *peer) bool { return p.session != nil && p.session.IsPeerBlocked() })
}

func (e *Engine) updateDeferral(now monotime.Time, pause time.Duration) {
	d := &e.deferral
	// A long pause is a failure, and says nothing about the capacity.
	isSaturated := pause < plan.DetectionTime && e.isSaturated()
	d.isSaturated = d.isSaturated && isSaturated
	d.hasBacklog = d.isActive() && (d.hasBacklog || isSaturated || e.hasBlockedParent())
	elapsed := now.Sub(d.sampledAt)
	switch {
	case !d.isSaturated && !d.isActive():
		clear(d.deficits)
		if isSaturated {
			e.startCapacitySample(now)
		}
	case elapsed >= capacityInterval:
		e.selectDeferredStreams(elapsed)
		if d.minPrecedence > 0 && d.hasOutlastedStall() && d.isEarly {
			d.holdEnd = now.Add(overloadHoldTime)
		}
		e.startCapacitySample(now)
	}
	e.sampleRates(now, pause)
	e.reportShedStreams(now)
}

func (e *Engine) startCapacitySample(now monotime.Time) {
	e.deferral.sampledAt = now
	e.deferral.isSaturated, e.deferral.hasBacklog = true, false
	for _, stream := range e.timers {
		stream.takenCount = 0
	}
}

// selectDeferredStreams ends a sample that has lasted for elapsed.
func (e *Engine) selectDeferredStreams(elapsed time.Duration) {
	d := &e.deferral
	streams := slices.DeleteFunc(slices.Clone(e.timers), func(s *Stream) bool { return s.estimateLoad() == 0 })
	if len(streams) == 0 {
		d.minPrecedence = 0
		return
	}
	slices.SortFunc(streams, func(a, b *Stream) int { return cmp.Compare(b.precedence, a.precedence) })
	d.mayBeStall = e.areNeighborsContended()
	d.isEarly = !d.mayBeStall && !slices.ContainsFunc(streams, (*Stream).isRelayed)
	hasSeveralPriorities := streams[0].entry.Priority != streams[len(streams)-1].entry.Priority
	switch {
	case d.isSaturated:
		var throughput float64
		for _, stream := range streams {
			throughput += float64(stream.takenCount) * stream.countCopies() / elapsed.Seconds()
		}
		d.addShortfalls(streams, throughput, elapsed)
		if !d.isActive() {
			d.sampleCount = 0
		}
		d.restoreTime = 0
		d.sampleCount++
		d.maxLoad += (servedShare*throughput - d.maxLoad) / float64(min(d.sampleCount, maxSampleCount))
	case d.hasBacklog && (hasSeveralPriorities || d.hasOutlastedStall()):
		// The streams that are served catch up before more return, unless all are equals after a stall.
		d.restoreTime = 0
	case d.minPrecedence > 0:
		d.restoreTime += elapsed
		step := 2 * d.restoreTime.Seconds() * elapsed.Seconds() / (streamRestoreTime.Seconds() * streamRestoreTime.Seconds())
		d.maxLoad += step * sumLoads(streams)
	}
	d.minPrecedence = d.findMinPrecedence(streams)
}

// findMinPrecedence takes streams in descending order, and spares the first.
func (d *deferral) findMinPrecedence(streams []*Stream) wire.Precedence {
	highestPriority, lowestPriority := streams[0].entry.Priority, streams[len(streams)-1].entry.Priority
	load := streams[0].estimateLoad()
	for _, stream := range streams[1:] {
		load += stream.estimateLoad()
		priority := stream.entry.Priority
		isDue := d.deficits[priority] >= d.getMaxDeficit(priority == highestPriority) || (d.deficits[priority] > 0 && priority == lowestPriority && priority < highestPriority)
		if load > d.maxLoad && isDue {
			return stream.precedence + 1
		}
	}
	return 0
}

func (d *deferral) getMaxDeficit(isHighestPriority bool) time.Duration {
	switch {
	case d.isEarly:
		return maxSharedDeficit
	case isHighestPriority && d.mayBeStall:
		return maxStallDeficit
	}
	return plan.MaxGap
}

// addShortfalls takes streams in descending order. The limit of a deficit lets a recovery show soon.
func (d *deferral) addShortfalls(streams []*Stream, throughput float64, elapsed time.Duration) {
	if d.deficits == nil {
		d.deficits = map[int]time.Duration{}
	}
	if d.isEarly { // A saturated node that only just keeps up never drains its backlog.
		throughput *= servedShare
	}
	var load float64
	for index, stream := range streams {
		load += stream.estimateLoad()
		if priority := stream.entry.Priority; index+1 == len(streams) || streams[index+1].entry.Priority != priority {
			shortfall := time.Duration((1 - throughput/load) * float64(elapsed))
			limit := d.getMaxDeficit(priority == streams[0].entry.Priority) + capacityInterval
			d.deficits[priority] = min(max(d.deficits[priority]+shortfall, 0), limit)
		}
	}
}

func sumLoads(streams []*Stream) (load float64) {
	for _, stream := range streams {
		load += stream.estimateLoad()
	}
	return load
}

// estimateLoad returns the rate at which the stream's packets enter and leave the node.
func (s *Stream) estimateLoad() float64 { return s.rate.packetRate * s.countCopies() }

// countCopies omits the copies that yield in an overload.
func (s *Stream) countCopies() float64 {
	copyCount := 0
	if s.source != nil || slices.ContainsFunc(s.upstreams, func(u *upstream) bool { return u.isReliedOn }) {
		copyCount++
	}
	if s.source == nil && slices.ContainsFunc(s.routes, func(r *route) bool { return r.entry.Hitless && r.backup.upstream != nil && r.primary.upstream != nil }) {
		copyCount++
	}
	for _, branch := range s.branches {
		if branch.hasGuarantee() && !branch.isOptional && s.precedence >= branch.peer.session.GetPeerLoad().MinPrecedence {
			copyCount++
		}
	}
	if s.output != nil {
		copyCount += max(1, len(s.entry.Output.URLs)+len(s.entry.Output.SiteURLs))
	}
	return float64(copyCount)
}

// sampleRates leaves out each second in which the node was behind.
func (e *Engine) sampleRates(now monotime.Time, pause time.Duration) {
	d := &e.deferral
	if pause >= overloadLag || len(d.deficits) > 0 || e.load.isOverloaded() {
		d.ratesSampledAt = 0
		return
	}
	elapsed := now.Sub(d.ratesSampledAt)
	if elapsed < rateInterval {
		return
	}
	for _, stream := range e.timers {
		rate, next := &stream.rate, stream.log.Next()
		if d.ratesSampledAt != 0 && rate.epoch != 0 && rate.epoch == stream.epoch && next >= rate.next {
			sample := min(float64(next-rate.next)/elapsed.Seconds(), plan.OverheadFactor*stream.getNominalPacketRate())
			rate.packetRate = max(sample, (sample+rate.packetRate)/2) // A late parent lowers one sample.
		}
		rate.epoch, rate.next = stream.epoch, next
	}
	d.ratesSampledAt = now
}

func (s *Stream) getNominalPacketRate() float64 {
	const packetBits = 8 * 1316 // seven packets of a transport stream
	return float64(s.entry.RateBps) / packetBits
}

// reportShedStreams emits events at most once in plan.MaxGap, because the streams at the limit wait and return often.
func (e *Engine) reportShedStreams(now monotime.Time) {
	d := &e.deferral
	d.peakPrecedence = max(d.peakPrecedence, d.minPrecedence)
	if now.Sub(d.reportedAt) < plan.MaxGap {
		return
	}
	previous := d.shedPrecedence
	d.shedPrecedence = d.peakPrecedence
	d.peakPrecedence, d.reportedAt = 0, now
	if d.shedPrecedence == previous {
		return
	}
	for _, stream := range e.timers {
		if wasShed, isShed := stream.precedence < previous, stream.precedence < d.shedPrecedence; isShed && !wasShed {
			e.emitEvent(Event{Time: now, Kind: StreamShed, Stream: stream.number, Detail: stream.entry.ID})
		} else if wasShed && !isShed {
			e.emitEvent(Event{Time: now, Kind: StreamRestored, Stream: stream.number, Detail: stream.entry.ID})
		}
	}
}

func (e *Engine) listShedStreams() (numbers []uint32) {
	for _, stream := range e.timers {
		if stream.precedence < e.deferral.shedPrecedence && !stream.isContribution() && stream.estimateLoad() > 0 {
			numbers = append(numbers, stream.number)
		}
	}
	slices.Sort(numbers)
	return numbers
}
