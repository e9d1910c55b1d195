package forwarding

import (
	"math"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// acknowledgeTimeout is how long a parent that is up may ignore a subscription.
	acknowledgeTimeout = 500 * time.Millisecond
	// detourTimeout is the silence after which a node stops relying on its detour.
	detourTimeout = 600 * time.Millisecond

	// A recovered primary parent has a trial period in which to reach the log's
	// position. What it lags by becomes a gap, and a lag that comes from a backlog
	// shrinks, so the period grows only slowly: to lenientTrialTime in about 1.5 s.
	firstTrialTime = 50 * time.Millisecond
	// A trial of at least lenientTrialTime passes even if the lag changed during it.
	lenientTrialTime = 250 * time.Millisecond
	maxTrialTime     = time.Second
	// A period is the sum of the failed ones over trialDivisor, and above lenientTrialTime over lenientTrialDivisor.
	trialDivisor        = 5
	lenientTrialDivisor = 20
	// A steady lag changes by one packet in steadyLagDivisor. A backlog drains faster than that, even at its guarantee.
	steadyLagDivisor = 32
)

// detourLevel tells whether a node uses its own detour, and with which entitlement.
type detourLevel uint8

const (
	noDetour detourLevel = iota
	// tentativeDetour runs on idle capacity, so a false suspicion takes nothing from a real failure.
	tentativeDetour
	// guaranteedDetour runs on the spare capacity that is reserved for the failure.
	guaranteedDetour
)

// detour is the state of a node's own failover in one generation.
type detour struct {
	level     detourLevel
	startedAt monotime.Time
	// The trial of a recovered primary parent runs while trialTime is positive.
	trialStartedAt             monotime.Time
	trialTime, failedTrialTime time.Duration
	// trialSequence is the log's position at the start of the trial, and trialLag how far behind it the parent was.
	trialSequence, trialLag uint64
}

// getRequiredLevel returns the detour that the primary parent's health calls for.
func (r *route) getRequiredLevel(now monotime.Time) detourLevel {
	switch parent := r.primary.upstream.peer; {
	case parent.health == link.Down && now >= parent.rejoinEnd:
		return guaranteedDetour
	case parent.health != link.Up, r.primary.isIgnored(now):
		return tentativeDetour
	}
	return noDetour
}

// updateDetour starts, upgrades or drops the detour, and returns the time of its next timer.
func (r *route) updateDetour(now monotime.Time, hasDependents bool) monotime.Time {
	// Without dependents, a detour would draw capacity that is reserved for the node's children.
	if !hasDependents || r.primary.upstream == nil || r.backup.upstream == nil || r.entry.DetourHops == 0 || r.stream.engine.isIsolated() {
		r.setDetourLevel(now, noDetour)
		return monotime.Never
	}
	required := r.getRequiredLevel(now)
	r.setDetourLevel(now, max(r.detour.level, required))
	if r.detour.level != noDetour && required == noDetour && r.primary.isAccepted {
		if !r.wasSuspicionFalse() {
			return r.runTrial(now)
		}
		r.setDetourLevel(now, noDetour)
	}
	r.detour.trialTime = 0
	if end := r.primary.upstream.peer.rejoinEnd; now < end {
		return end
	}
	return monotime.Never
}

// wasSuspicionFalse reports whether the primary parent has kept the subscription and
// delivered every packet that the node knows of. Dropping the detour then causes no gap.
func (r *route) wasSuspicionFalse() bool {
	return r.detour.level == tentativeDetour && r.primary.activatedAt < r.detour.startedAt &&
		r.primary.upstream.next >= r.stream.log.Next() && len(r.stream.repair.holes) == 0
}

// runTrial drops the detour once the primary parent keeps pace with it: the parent
// is neither falling behind nor still catching up.
func (r *route) runTrial(now monotime.Time) monotime.Time {
	d, parent, next := &r.detour, r.primary.upstream, r.stream.log.Next()
	lag := next - min(next, parent.next)
	hasDelivered := parent.receivedAt > d.trialStartedAt
	isSteady := max(lag, d.trialLag)-min(lag, d.trialLag) <= 1+(next-d.trialSequence)/steadyLagDivisor
	switch end := d.trialStartedAt.Add(d.trialTime); {
	case d.trialTime == 0:
		d.trialTime, d.failedTrialTime = firstTrialTime, 0
	case now < end:
		return end
	case hasDelivered && (lag == 0 || (parent.next >= d.trialSequence && (isSteady || d.trialTime >= lenientTrialTime))):
		r.setDetourLevel(now, noDetour)
		return monotime.Never
	case hasDelivered:
		d.failedTrialTime += d.trialTime
		d.trialTime = max(firstTrialTime, min(d.failedTrialTime/trialDivisor, lenientTrialTime), min(d.failedTrialTime/lenientTrialDivisor, maxTrialTime))
	}
	d.trialStartedAt, d.trialSequence, d.trialLag = now, next, lag
	return now.Add(d.trialTime)
}

func (r *route) setDetourLevel(now monotime.Time, level detourLevel) {
	if (level == noDetour) != (r.detour.level == noDetour) {
		event := Event{Time: now, Kind: DetourStopped, Peer: r.entry.PrimaryParent, Stream: r.stream.number}
		if level != noDetour {
			event.Kind = DetourStarted
			r.stream.engine.counters.DetourCount++
		}
		r.detour = detour{startedAt: now}
		r.stream.engine.emitEvent(event)
	}
	r.detour.level = level
}

// isDetourWorking reports whether the node gets the stream around a failed
// primary parent. Its subscription to that parent is then a reversion subscription.
func (r *route) isDetourWorking(now monotime.Time) bool {
	if r.detour.level != guaranteedDetour {
		return false
	}
	parent := r.backup.upstream
	return parent.peer.health != link.Down && now.Sub(max(parent.receivedAt, r.detour.startedAt)) < detourTimeout
}

// addDetourDemand merges the node's own detour into the demand that it passes on.
func (r *route) addDetourDemand(demand wire.Demand) wire.Demand {
	hops := uint8(min(r.entry.DetourHops, math.MaxUint8))
	if r.detour.level >= tentativeDetour {
		demand.Hops = max(demand.Hops, hops)
	}
	if r.detour.level == guaranteedDetour {
		demand.GuaranteedHops = max(demand.GuaranteedHops, hops)
	}
	demand.Active = demand.Hops > 0
	return demand
}
