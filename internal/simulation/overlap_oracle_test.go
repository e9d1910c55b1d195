package simulation

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const (
	oraclePeriod       = 10 * Period
	maxRestorationTime = time.Second
	// maxYieldTime is how long a restoration may stay on an arc that a guarantee has filled, or in a loop.
	maxYieldTime = 500 * time.Millisecond
	// maxLingerTime is how long a restoration may outlast its feed or its use.
	maxLingerTime = ReversionTime + time.Second
)

// restorationOracle checks I17. It takes over the checks of gaps and losses from the receivers.
type restorationOracle struct {
	network   *Network
	receivers map[*receiver]*receiverRecord
	// conditionStarts holds since when each condition that may last only briefly has held.
	conditionStarts, previousStarts map[condition]monotime.Time
	// restorationGaps holds the gaps of the receivers that neither tree reached, and that always had a path with room.
	restorationGaps []time.Duration
}

type condition struct {
	kind   string
	branch streamArc
}

type receiverRecord struct {
	// excusedAt is when the receiver last had no path with room, and minLag its lowest lag since.
	excusedAt monotime.Time
	minLag    time.Duration
	// advancedAt is when the receiver got the message before nextIndex.
	nextIndex  uint64
	advancedAt monotime.Time
	// isHit is set once a failure has been on its primary path, and isCutOff while it waits for a path outside both trees.
	isHit, isCutOff bool
	// suspendedAt is when its suspension was acknowledged, or zero.
	suspendedAt monotime.Time
}

func newRestorationOracle(network *Network) *restorationOracle {
	oracle := &restorationOracle{network: network, receivers: map[*receiver]*receiverRecord{}}
	for _, s := range network.streams {
		s.mayBreakPromises = true
		for _, r := range s.receivers {
			oracle.receivers[r] = &receiverRecord{advancedAt: network.now}
		}
	}
	return oracle
}

func (o *restorationOracle) checkSample(sample *pathSample) {
	o.previousStarts = o.conditionStarts
	o.conditionStarts = map[condition]monotime.Time{}
	isNeeded := map[uint32]bool{}
	for _, number := range slices.Sorted(maps.Keys(o.network.streams)) {
		if s := o.network.streams[number]; s.committed != nil {
			isNeeded[number] = o.checkReceivers(sample, s)
		} else { // A deleted stream drains until a manager releases it.
			isNeeded[number] = o.network.manager == nil && slices.Contains(sample.isUsable, false)
		}
	}
	restorations := slices.DeleteFunc(slices.Collect(maps.Keys(sample.branches)), func(branch streamArc) bool { return !sample.isOutsidePlan(branch) })
	slices.SortFunc(restorations, func(a, b streamArc) int { return cmp.Or(cmp.Compare(a.stream, b.stream), cmp.Compare(a.arc, b.arc)) })
	for _, branch := range restorations {
		ends, status := o.network.graph.Arc(branch.arc), sample.branches[branch]
		o.limitCondition("guaranteed restoration", branch, 0, status.Class <= scheduler.Degraded)
		o.limitCondition("restoration into a gateway", branch, 0, !o.network.graph.IsRelay(ends.To))
		o.limitCondition("restoration beyond idle capacity", branch, maxYieldTime, o.isOverbooked(sample, branch.arc))
		o.limitCondition("restoration loop", branch, maxYieldTime, o.isOnLoop(restorations, branch))
		o.limitCondition("restoration without a feed", branch, maxLingerTime, !sample.markFed(o.network.streams[branch.stream])[ends.From])
		o.limitCondition("needless restoration", branch, maxLingerTime, !isNeeded[branch.stream])
	}
}

func (o *restorationOracle) limitCondition(kind string, branch streamArc, limit time.Duration, holds bool) {
	if !holds {
		return
	}
	network, key := o.network, condition{kind, branch}
	o.conditionStarts[key] = cmp.Or(o.previousStarts[key], network.now)
	if duration := network.now.Sub(o.conditionStarts[key]); duration >= limit {
		network.recordViolation(kind, "stream %s on %s, for %v", network.streams[branch.stream].id, network.describeArc(branch.arc), duration)
	}
}

func (o *restorationOracle) isOverbooked(sample *pathSample, arc topology.ArcIndex) bool {
	neededBps := sample.loads[arc].PrimaryBps
	for _, claim := range sample.loads[arc].Claims {
		if claim.IsPlanned || sample.isOutsidePlan(streamArc{claim.Stream, arc}) {
			neededBps += claim.RateBps
		}
	}
	return neededBps > o.network.getReservableBps(arc)
}

func (o *restorationOracle) isOnLoop(restorations []streamArc, branch streamArc) bool {
	ends := o.network.graph.Arc(branch.arc)
	return o.network.graph.MarkReachable(ends.To, func(arc topology.ArcIndex) bool {
		return slices.Contains(restorations, streamArc{branch.stream, arc})
	})[ends.From]
}

// checkReceivers reports whether any receiver of the stream lacks a primary path.
func (o *restorationOracle) checkReceivers(sample *pathSample, s *stream) (isNeeded bool) {
	isRestorable, isPlanned := sample.markRestorable(s), sample.markPlanned(s)
	for _, id := range slices.Sorted(maps.Keys(s.receivers)) {
		r := s.receivers[id]
		record, site := o.receivers[r], r.site.index
		hasPrimaryPaths := sample.hasPrimaryPaths(s, site)
		isNeeded = isNeeded || !hasPrimaryPaths
		record.isHit = record.isHit || !hasPrimaryPaths
		switch {
		case record.suspendedAt != 0 && r.sentAt > record.suspendedAt:
			r.recordViolation("not suspended", "got a message that was sent %v after the suspension", r.sentAt.Sub(record.suspendedAt))
		case r.isRequired && !slices.Contains(s.committed.SuspendedReceivers, r.site.id):
			o.checkDelivery(r, record, isRestorable[site], isPlanned[site])
		}
	}
	return isNeeded
}

func (o *restorationOracle) checkDelivery(r *receiver, record *receiverRecord, isRestorable, isPlanned bool) {
	now := o.network.now
	lag := now.Sub(r.sentAt)
	if record.isHit && !isRestorable {
		record.excusedAt = now
		record.minLag = lag
	}
	record.minLag = min(record.minLag, lag)
	if r.nextIndex != record.nextIndex {
		if gap := now.Sub(record.advancedAt); record.isCutOff && record.excusedAt < record.advancedAt && gap > plan.DetectionTime {
			o.restorationGaps = append(o.restorationGaps, gap)
		}
		record.nextIndex = r.nextIndex
		record.advancedAt = now
		record.isCutOff = false
	}
	record.isCutOff = record.isCutOff || !isPlanned

	isReliable := r.stream.spec.Mode != api.ModeBestEffort
	switch gap := now.Sub(max(record.advancedAt, record.excusedAt)); {
	case !record.isHit && (gap > plan.MaxGap || r.lostAfter != 0):
		r.recordViolation("disturbed", "has a gap of %v or a loss, and no failure on its primary path", gap)
	case gap > maxRestorationTime:
		r.recordViolation("not restored", "has had a path with room and no message for %v", gap)
	case lag-record.minLag > maxRestorationTime+maxLatencyBeyondBurst:
		r.recordViolation("below its rate", "has fallen %v behind on a path with room", lag-record.minLag)
	case isReliable && r.lostAfter != 0 && record.excusedAt < r.lostAfter:
		r.recordViolation("lost in a restoration", "lacks the messages from %v ago", now.Sub(r.lostAfter))
	}
	r.lostAfter = 0
}
