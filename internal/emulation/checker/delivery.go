package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

// receiverChecker verifies what one receiver got (P2, P3, P4).
type receiverChecker struct {
	*checker
	stream       *history.Stream
	subscription *history.Subscription
	sent         history.Transmission
	receptions   []history.Reception
	// No promise applies in exemptions, and no limit on latency in overloads.
	exemptions, overloads intervalSet
	// exemptionsByReason holds the parts of exemptions.
	exemptionsByReason []exemption
	// suspensions holds the parts of exemptions in which P5 does not apply either.
	suspensions intervalSet
	// disconnections holds the times in which the receiver had no path to the source.
	disconnections intervalSet
	// listings holds the stream's entries in the snapshots and its answers, in order of time.
	listings []history.Listing
	// A CPU loss may interrupt delivery in cpuInterruptions, and add latency in cpuBacklogs.
	cpuInterruptions, cpuBacklogs intervalSet
	// bursts holds the times in which the sender's bursts may add to the latency.
	bursts                        intervalSet
	switchovers, lossySwitchovers intervalSet
	primaryFailureTimes           []time.Duration
}

func (c *checker) checkDeliveries() {
	transmissions, receptions, listings := c.MergeTransmissions(), c.GroupReceptions(), c.groupListings()
	gaps := c.GroupGaps()
	paths := newConnectivity(c.History, c.timeline.Failures, workload.Fault.BlocksPackets)
	c.healthyPaths = newConnectivity(c.History, c.timeline.Failures, workload.Fault.ReducesThroughput)
	c.mergeRelayIsolations()
	for _, stream := range c.Streams {
		c.allOverloads = append(c.allOverloads, stream.Overloads...)
	}
	for _, stream := range c.Streams {
		failures := c.listPlanFailures(stream, listings[stream.ID])
		r := receiverChecker{
			checker: c, stream: stream, sent: transmissions[stream.Key],
			overloads: listBacklogTimes(stream, stream.Overloads), bursts: listBacklogTimes(stream, stream.Bursts),
			switchovers: listSwitchovers(failures), primaryFailureTimes: listPrimaryFailureTimes(failures, listings[stream.ID]),
			cpuInterruptions: c.listCPULossEffects(history.CPURecoveryTime), cpuBacklogs: c.listCPULossEffects(cpuLossDrainTime),
		}
		r.listings = slices.Concat(stream.Answers, listings[stream.ID])
		slices.SortStableFunc(r.listings, func(a, b history.Listing) int { return cmp.Compare(a.At, b.At) })
		exemptions := c.listExemptions(stream, failures, listings[stream.ID])
		if count := r.sent.CompliantDropCount; count > 0 {
			c.addViolation(Violation{Promise: "P2", Kind: Policed, Stream: stream.ID}, c.Run.End, "the policer dropped %d messages that were within the rate", count)
		}
		for _, subscription := range stream.Subscriptions {
			r.subscription, r.receptions = subscription, receptions[subscription.Key]
			r.exemptions, r.exemptionsByReason = nil, append([]exemption{{"the receiver's gateway had failed", c.listGatewayOutages(subscription.Site), false}}, exemptions...)
			r.disconnections = paths.listDisconnections(stream.Spec.Source, subscription.Site)
			r.suspensions = nil
			for _, exempt := range r.exemptionsByReason {
				r.exemptions = append(r.exemptions, exempt.times...)
				if !exempt.mayHavePath {
					r.suspensions = append(r.suspensions, exempt.times...)
				}
			}
			r.lossySwitchovers = listLossySwitchovers(failures, r.receptions)
			r.checkReceiver()
			r.measureConnectedGaps(gaps[subscription.Key])
			r.trackDeliveryExercise()
		}
	}
}

func (r *receiverChecker) checkReceiver() {
	for index, reception := range r.receptions {
		r.checkIntegrity(reception)
		r.checkRemoval(reception)
		r.checkTiming(reception)
		for _, loss := range reception.Losses {
			r.checkLoss(loss.Count, loss.Sent)
		}
		if index > 0 {
			r.checkGap(history.Interval{Start: r.receptions[index-1].LastAt, End: reception.FirstAt}, 0)
		}
	}
	switch active := r.subscription.Active; {
	case active.Start == history.Never:
		r.checkActivation()
	case len(r.receptions) == 0:
		if r.checkEnd(active); active.Duration() > transitTime+r.sent.MaxSpacing && !r.exemptions.covers(active) {
			r.reportViolation(NeverStarted, active, "no message arrived in the %.1f s after the stream was active", active.Duration().Seconds())
		}
	default:
		r.checkStart()
		silence := history.Interval{Start: r.receptions[len(r.receptions)-1].LastAt, End: active.End}
		if r.checkEnd(silence); silence.Duration() > r.getGapLimit() && !r.exemptions.covers(silence) {
			r.reportViolation(NeverResumed, silence, "delivery stopped %.1f s before the sender did", silence.Duration().Seconds())
		}
	}
}

func (r *receiverChecker) checkActivation() {
	waiting := history.Interval{Start: r.subscription.AdmittedAt, End: r.subscription.Active.End}
	if waiting.Duration() > controlTimeout && r.wasControlAvailable(waiting.End) && !r.exemptions.contains(waiting.End) {
		r.reportViolation(NeverStarted, waiting, "the stream was not active %.1f s after admission", waiting.Duration().Seconds())
	}
}

func (r *receiverChecker) checkStart() {
	first := r.receptions[0]
	waiting := history.Interval{Start: r.subscription.Active.Start, End: max(r.subscription.Active.Start, first.FirstAt)}
	r.checkGap(waiting, min(first.MinLatency, transitTime))
	r.checkLoss(r.subscription.CountMissingAtStart(r.receptions), waiting)
}

// checkEnd requires the sender's last messages at a receiver that stayed until the end of the run.
func (r *receiverChecker) checkEnd(silence history.Interval) {
	if count := r.subscription.CountMissingAtEnd(r.sent, r.receptions); count > 0 && !r.subscription.IsRemoved {
		silence.Start = min(silence.Start, silence.End)
		r.checkLoss(count, silence)
		r.recordFinalSilence(silence)
		if r.exemptions.covers(silence) {
			r.checkRestorationGap(silence)
		}
	}
}

func (r *receiverChecker) checkIntegrity(reception history.Reception) {
	r.result.DuplicateCount += reception.DuplicateCount
	r.result.ReorderedCount += reception.ReorderedCount
	if r.stream.Spec.Mode == api.ModeBestEffort {
		reception.SilentGapCount = 0
	}
	for _, defect := range []struct {
		kind   Kind
		count  uint64
		format string
	}{
		{Duplicated, reception.DuplicateCount, "%d messages arrived more than once"},
		{Reordered, reception.ReorderedCount, "%d messages arrived after later ones"},
		{Corrupted, reception.CorruptCount, "%d messages differ from those sent"},
		{Misdelivered, reception.ForeignCount, "%d messages belong to another stream"},
		{UnannouncedLoss, reception.SilentGapCount, "%d gaps in the sequence had no discontinuity"},
	} {
		if defect.count > 0 {
			r.addViolation(r.newViolation("P3", defect.kind), reception.LastAt, defect.format, defect.count)
		}
	}
}

// checkRemoval verifies that an acknowledged removal took effect (I10).
func (r *receiverChecker) checkRemoval(reception history.Reception) {
	// clockError allows for a sender on another host than the player.
	const clockError = 50 * time.Millisecond
	if removedAt := r.subscription.RemovedAt; removedAt > 0 && reception.LastSentAt > removedAt+clockError {
		r.addViolation(r.newViolation("P1", NotRemoved), removedAt,
			"a message that was sent %d ms after the acknowledged removal of the receiver still arrived", (reception.LastSentAt - removedAt).Milliseconds())
	}
}

// checkTiming verifies gaps and rate. A receiver that gets less than the rate sees its latency
// grow. A switchover may add one gap and one longer path, and a burst its own length.
func (r *receiverChecker) checkTiming(reception history.Reception) {
	for _, gap := range reception.LongGaps {
		r.checkGap(gap, 0)
	}
	for _, delay := range reception.Delays {
		limit := history.MaxGap
		if r.switchovers.contains(delay.Start) {
			limit += history.MaxGap
		}
		if r.bursts.contains(delay.Start) {
			limit += r.stream.GetBurst()
		}
		if delay.MaxExtraLatency > limit && !r.overloads.contains(delay.Start) && !r.exemptions.contains(delay.Start) && !r.cpuBacklogs.covers(delay.Interval) {
			r.reportViolation(Starved, delay.Interval, "delivery fell %d ms behind the sender", delay.MaxExtraLatency.Milliseconds())
		}
	}
}

// getGapLimit is history.MaxGap, except for a rate so low that even the smallest messages are far apart.
func (r *receiverChecker) getGapLimit() time.Duration {
	return history.MaxGap + max(0, r.sent.MaxSpacing-history.MaxMessageSpacing)
}

func (r *receiverChecker) checkGap(gap history.Interval, allowance time.Duration) {
	switch {
	case gap.Duration() <= r.getGapLimit()+allowance || gap.Start >= r.subscription.Active.End:
	case slices.Concat(r.exemptions, r.cpuInterruptions).covers(gap):
		r.checkRestorationGap(gap)
	default:
		r.reportViolation(LongGap, gap, "no message arrived for %d ms", gap.Duration().Milliseconds())
	}
}

func (r *receiverChecker) checkLoss(count uint64, sent history.Interval) {
	isReliable := r.stream.Spec.Mode != api.ModeBestEffort
	if isReliable && !slices.Concat(r.suspensions, r.disconnections.addTransit()).covers(sent) {
		r.result.ConnectedLostCount += count
	}
	switch {
	case count == 0:
	case r.exemptions.covers(sent) && isReliable && !r.isLossExcused(sent):
		r.result.ReliableLostCount += count
		r.addViolation(r.newViolation("P5", Lost), sent.Start, "%d reliable messages never arrived, although a path had idle capacity", count)
	case r.exemptions.covers(sent):
		index := slices.IndexFunc(r.exemptionsByReason, func(exempt exemption) bool { return slices.ContainsFunc(exempt.times, sent.Overlaps) })
		r.result.ExemptLostCount += count
		r.result.ExemptLostCounts[r.exemptionsByReason[index].reason] += count
	case isReliable:
		r.result.ReliableLostCount += count
		r.addViolation(r.newViolation("P3", Lost), sent.Start, "%d reliable messages never arrived", count)
	default:
		if r.result.BestEffortLostCount += count; !slices.Concat(r.lossySwitchovers, r.cpuInterruptions).covers(sent) {
			r.reportViolation(Lost, sent, "%d best-effort messages were lost outside a switchover", count)
		}
	}
}

// reportViolation attributes an interruption to the promise that covers its circumstances.
func (r *receiverChecker) reportViolation(kind Kind, interval history.Interval, format string, arguments ...any) {
	promise := "P2"
	if slices.ContainsFunc(r.switchovers, interval.Overlaps) {
		promise = "P3"
	} else if !r.timeline.HasQuorum(interval) {
		promise = "P4"
	}
	violation := r.newViolation(promise, kind)
	violation.DurationSeconds = interval.Duration().Round(time.Millisecond).Seconds()
	r.addViolation(violation, interval.Start, format, arguments...)
}

func (r *receiverChecker) newViolation(promise string, kind Kind) Violation {
	return Violation{Promise: promise, Kind: kind, Stream: r.stream.ID, Receiver: r.subscription.Site}
}
