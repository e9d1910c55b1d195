package oracle

import (
	"slices"
	"time"
)

// Limits that the manual states.
const (
	// ActivationTime is how long after its answer a new plan carries its stream.
	ActivationTime = time.Second
	// RestorationTime is how long after the release of its capacity a pre-empted stream is on air again.
	RestorationTime = 5 * time.Second

	maxGap        = 300 * time.Millisecond
	maxRepeatTime = 20 * time.Millisecond
	// maxLateness is how long after its latency a message may arrive.
	maxLateness = 500 * time.Millisecond
	// catchUpTime is how long a gateway may need after its links have come up (I11).
	catchUpTime = 2 * time.Second
	// standbyTime is how long an input needs a signal before it can replace the other.
	standbyTime = time.Second
	// clockError bounds the error of a simulated gateway's copy of the managers' time.
	clockError = 30 * time.Millisecond
)

// interval includes both of its ends.
type interval struct{ start, end time.Duration }

func (i interval) contains(at time.Duration) bool { return i.start <= at && at <= i.end }
func (i interval) overlaps(other interval) bool   { return i.start <= other.end && other.start <= i.end }

// getTolerance returns how far a message's ingest time may be from its send time.
func (p *Programme) getTolerance() time.Duration { return clockError + p.Skew }

func (f *Fault) getInterval() interval { return interval{f.StartAt, f.EndAt + catchUpTime} }

// hitsInput reports whether f stops at least one input of programme.
func (f *Fault) hitsInput(programme *Programme) bool {
	return f.Programme == programme || slices.Contains(programme.Gateways, f.Gateway)
}

// hitsAll reports whether f leaves none of gateways.
func (f *Fault) hitsAll(gateways []string) bool {
	return !slices.ContainsFunc(gateways, func(id string) bool { return id != f.Gateway })
}

// outputRules holds the part of a Record that concerns one output.
type outputRules struct {
	output         *Output
	streams        []*Stream
	faults, drains []*Fault
	// maxDelay is the longest time from the sending of a message to its delivery. It is
	// that of the slowest stream, because a booking's messages wait behind its predecessor's.
	maxDelay time.Duration
}

func newOutputRules(record *Record, output *Output) *outputRules {
	r := &outputRules{output: output, faults: record.Faults, drains: record.Drains}
	for _, stream := range record.Streams {
		if slices.Contains(stream.Outputs, output) {
			r.streams, r.maxDelay = append(r.streams, stream), max(r.maxDelay, stream.MaxLatency+stream.Programme.Skew+maxLateness)
		}
	}
	return r
}

func (r *outputRules) hasFault(during interval, matches func(*Fault) bool) bool {
	return slices.ContainsFunc(r.faults, func(f *Fault) bool { return f.getInterval().overlaps(during) && matches(f) })
}

// hitsOutput reports whether f leaves the output no gateway for some message that programme has sent within sendTimes.
func (r *outputRules) hitsOutput(f *Fault, programme *Programme, sendTimes interval) bool {
	transfer, tolerance := r.output.Transfer, programme.getTolerance()
	if transfer == nil {
		return f.hitsAll(r.output.Gateways)
	}
	return (f.hitsAll(r.output.Gateways) && sendTimes.start <= transfer.AnsweredAt+tolerance) || (f.Gateway == transfer.Gateway && sendTimes.end >= transfer.SentAt-tolerance)
}

// computeSilentTakeTime returns for how much of pause a taker has had the output while a fault left it no input. A silent taker keeps its outputs.
func (r *outputRules) computeSilentTakeTime(pause interval) (silentTime time.Duration) {
	for _, taker := range r.streams {
		for _, fault := range r.faults {
			if taker.TakesOutputs && fault.hitsAll(taker.Programme.Gateways) {
				start, end := max(taker.Create.SentAt, taker.StartAt, fault.StartAt), min(taker.EndAt, taker.Delete.AnsweredAt, fault.getInterval().end)
				if start < end {
					silentTime = max(silentTime, min(pause.end, end+taker.MaxLatency)-max(pause.start, start))
				}
			}
		}
	}
	return silentTime
}

// findCarrier returns a stream that may have made delivery, or nil if the delivery is forbidden.
func (r *outputRules) findCarrier(delivery Delivery) *Stream {
	for _, stream := range r.streams {
		if stream.Programme == delivery.Programme && r.mayAccept(stream, delivery.getSendTime()) && !r.isBlackedOut(stream, delivery) {
			return stream
		}
	}
	return nil
}

func (d Delivery) getSendTime() time.Duration { return d.Programme.SentAt[d.Index] }

// mayAccept reports whether a message of sentAt can have been ingested while the stream was on air.
func (r *outputRules) mayAccept(s *Stream, sentAt time.Duration) bool {
	tolerance, endAt := s.Programme.getTolerance(), s.EndAt
	// A source that has stalled reads the message later, when it may have an extension that covers it.
	mayWait := r.hasFault(interval{sentAt, sentAt}, func(f *Fault) bool { return slices.Contains(s.Programme.Gateways, f.Gateway) })
	for _, change := range s.EndChanges {
		if (change.EndAt > endAt && (mayWait || sentAt >= change.SentAt-tolerance)) || sentAt > change.AnsweredAt+tolerance {
			endAt = change.EndAt
		}
	}
	startAt := max(s.Create.SentAt, s.StartAt) - tolerance
	return interval{startAt, min(endAt, s.Delete.AnsweredAt) + tolerance}.contains(sentAt)
}

// getMaxTransitTime returns by how much the sending of a message can precede the instant to which the stream's end applies.
func (s *Stream) getMaxTransitTime() time.Duration {
	if s.SwitchesAtReceiver {
		return maxGap
	}
	return 0
}

func (r *outputRules) isBlackedOut(stream *Stream, delivery Delivery) bool {
	return slices.ContainsFunc(stream.Blackouts, func(b *Blackout) bool {
		stoppedAt, sentAt := b.Stop.AnsweredAt, delivery.getSendTime()
		// A gateway that nothing reaches cannot know of the blackout, and may play what it has.
		isUninformed := slices.ContainsFunc(r.faults, func(f *Fault) bool {
			return f.IsCutOff && f.Gateway == delivery.Gateway && f.StartAt <= stoppedAt && delivery.At <= f.EndAt && sentAt <= stoppedAt
		})
		return slices.Contains(b.Outputs, r.output) && delivery.At > stoppedAt && sentAt < b.Resume.SentAt-stream.Programme.getTolerance() && !isUninformed
	})
}

// computeReadyTime returns from when a request that starts or restarts stream must have taken effect.
// P3 covers a stream only once it is active, so a fault during its setup postpones that.
func (r *outputRules) computeReadyTime(stream *Stream, request Request, setupTime time.Duration) time.Duration {
	readyAt := request.AnsweredAt + setupTime
	if programme := stream.Programme; programme.IsSwitched && len(programme.Gateways) == 1 && setupTime > 0 {
		readyAt = max(readyAt, request.AnsweredAt+standbyTime+maxGap) // It starts with a switch to its only encoder.
	}
	for _, fault := range r.faults {
		setup := interval{request.SentAt, readyAt}
		if fault.hitsInput(stream.Programme) && setupTime > 0 {
			setup.end += standbyTime
		}
		if fault.getInterval().overlaps(setup) && (setupTime > 0 || slices.Contains(stream.Programme.Gateways, fault.Gateway)) {
			readyAt = max(readyAt, fault.getInterval().end+setupTime)
		}
	}
	return readyAt
}

// isOnAir reports whether the requests oblige stream to deliver what it ingests at time at.
func (r *outputRules) isOnAir(stream *Stream, at time.Duration) bool {
	endAt := stream.EndAt
	for _, change := range stream.EndChanges {
		// Only an extension is complete with its answer. After a cancellation, the leader has yet to restore the victim.
		isInTime := change.AnsweredAt+change.SetupTime-ActivationTime < endAt-clockError
		if change.EndAt < endAt || isInTime || at >= r.computeReadyTime(stream, change.Request, change.SetupTime) {
			endAt = change.EndAt
		}
	}
	lifetime := interval{max(stream.StartAt, r.computeReadyTime(stream, stream.Create, ActivationTime)), min(endAt, stream.Delete.SentAt)}
	lifetime.end -= stream.getMaxTransitTime()
	return lifetime.contains(at) && !slices.ContainsFunc(stream.Blackouts, func(b *Blackout) bool {
		return slices.Contains(b.Outputs, r.output) && interval{b.Stop.SentAt - r.maxDelay, r.computeReadyTime(stream, b.Resume, b.SetupTime)}.contains(at)
	})
}

// isScheduled reports whether some stream must carry the message of sentAt, wherever its ingest time falls.
func (r *outputRules) isScheduled(programme *Programme, sentAt time.Duration) bool {
	tolerance := programme.getTolerance()
	// No stream is off air for less than twice the tolerance, but the time between two streams can be that short.
	step := time.Millisecond
	if slices.ContainsFunc(r.streams, func(s *Stream) bool {
		return s.Programme == programme && r.isOnAir(s, sentAt-tolerance) && r.isOnAir(s, sentAt+tolerance)
	}) {
		step = tolerance
	}
	for at := sentAt - tolerance; at <= sentAt+tolerance; at += step {
		if !slices.ContainsFunc(r.streams, func(s *Stream) bool { return s.Programme == programme && r.isOnAir(s, at) }) {
			return false
		}
	}
	return true
}

// isUnreachable reports whether a fault has left no gateway to ingest or to send the message of sentAt.
func (r *outputRules) isUnreachable(programme *Programme, sentAt time.Duration) bool {
	return r.hasFault(interval{sentAt, sentAt + maxGap}, func(f *Fault) bool { return f.hitsAll(programme.Gateways) }) ||
		r.hasFault(interval{sentAt, sentAt + r.maxDelay}, func(f *Fault) bool {
			return programme.IsUnprotected || r.hitsOutput(f, programme, interval{sentAt, sentAt})
		})
}

// mayBeDisplaced reports whether another programme can have the output when the message of sentAt is due.
func (r *outputRules) mayBeDisplaced(programme *Programme, sentAt time.Duration) bool {
	return slices.ContainsFunc(r.streams, func(taker *Stream) bool {
		take := interval{max(taker.Create.SentAt, taker.StartAt), min(taker.EndAt, taker.Delete.AnsweredAt) + taker.MaxLatency + maxLateness}
		for _, fault := range r.faults {
			// The output returns when the taker has drained, and an outage delays that.
			if outage := fault.getInterval(); outage.overlaps(take) && (fault.hitsAll(taker.Programme.Gateways) || r.hitsOutput(fault, taker.Programme, take)) {
				take.end += fault.EndAt - fault.StartAt
			}
		}
		return taker.TakesOutputs && taker.Programme != programme && take.overlaps(interval{sentAt, sentAt + r.maxDelay})
	})
}

func (r *outputRules) isRequired(programme *Programme, sentAt time.Duration) bool {
	return r.isScheduled(programme, sentAt) && !r.isUnreachable(programme, sentAt) && !r.mayBeDisplaced(programme, sentAt)
}
