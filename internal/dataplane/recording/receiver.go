package recording

import (
	"cmp"
	"math"
	"time"
	"unsafe"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/prefetch"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

const (
	// latenessTolerance is the stall that any decoder's input buffer absorbs.
	latenessTolerance = 20 * time.Millisecond
	// A span gets a new mark when its delay has changed by markTolerance.
	markTolerance = 200 * time.Millisecond
	// maxPacketDistance exceeds the number of packets that the largest message needs.
	maxPacketDistance = 256
)

// Message describes a message that arrives at a receiving gateway.
type Message struct {
	Position streampos.Position
	// PlayoutAt is zero without a playout buffer.
	PlayoutAt monotime.Time
	// Ingest is the source gateway's clock in microseconds, and Number its count of messages. Both wrap.
	Ingest uint32
	Number uint16
}

func (m Message) getIngestTime() nodeapi.IngestTime {
	return nodeapi.IngestTime(m.Position.Epoch)<<32 | nodeapi.IngestTime(m.Ingest)
}

// Receiver records one stream as the outputs of a gateway get it. Call Configure before any other method.
type Receiver struct {
	// The fields before span.log are those that each message touches.
	latest Message
	// pendingCause is the cause of a discontinuity that follows latest.
	pendingCause api.Cause
	// lateness is the part of the current delay behind the playout time that incidents have covered.
	lateness time.Duration
	// hasYielded is set from RecordYield to the next message.
	hasYielded bool
	span

	// baseline is the first message since the latest loss, which was number baselineCount.
	baseline          streampos.Position
	baselineCount     uint64
	messagesPerPacket float64
	isSuspended       bool
	hasHadSpan        bool
	// playsCheckpoint is set if the first span begins with the messages of the previous process.
	playsCheckpoint bool
}

// Restart tells how a receiver continues the previous process of its gateway.
type Restart struct {
	// IsResumed is set if it gets every message that follows, and HasMessages if its playout buffer has some already.
	IsResumed, HasMessages bool
}

// Configure starts or stops the monitoring, as stream requires. restart applies to the first span.
func (r *Receiver) Configure(now monotime.Time, log *Log, stream *nodeapi.Stream, restart Restart) {
	r.incidentKind, r.isSuspended = nodeapi.RecordReceiverIncident, stream.Output.IsSuspended
	r.configure(now, log, nodeapi.RecordReceiverSpan, stream, !stream.Output.IsSuspended)
	if !r.hasHadSpan && r.current != nil {
		r.hasHadSpan = true
		r.current.IsResumed = restart.IsResumed
		r.playsCheckpoint = restart.IsResumed && restart.HasMessages
	}
}

// RecordDiscontinuity notes that the next message does not follow the latest one.
func (r *Receiver) RecordDiscontinuity(cause api.Cause) {
	if r.pendingCause == "" || r.pendingCause == api.CauseNetworkLoss {
		r.pendingCause = cause
	}
}

// RecordRelease notes when the latest message really left. In a paced backlog that is after its playout time.
func (r *Receiver) RecordRelease(at monotime.Time) { r.lastDeparture = max(r.lastDeparture, at) }

// PrefetchMessage prepares for RecordMessage.
func (r *Receiver) PrefetchMessage() {
	prefetch.Bytes(r, unsafe.Offsetof(r.log))
}

// RecordMessage notes a message that arrives now.
func (r *Receiver) RecordMessage(now monotime.Time, message Message) {
	departure := max(now, message.PlayoutAt)
	switch {
	case r.hasYielded && r.current != nil:
		r.hasYielded = false
		r.Stop(departure)
		r.current = r.log.addEntry(r.template, now)
		r.startPlaying(now, departure, message)
	case !r.isOnAir:
		r.startPlaying(now, departure, message)
	case r.pendingCause != "" || message.Number != r.latest.Number+1 || message.Position.Epoch != r.latest.Position.Epoch:
		r.recordInterruption(departure, message)
	default:
		arrivalInterval, ingestInterval := now.Sub(r.lastArrival), time.Duration(int32(message.Ingest-r.latest.Ingest))*time.Microsecond
		r.excludedTime += arrivalInterval - ingestInterval
		if max(arrivalInterval, ingestInterval) >= negligiblePause {
			r.recordPause(now, message)
		}
	}
	if message.PlayoutAt >= now {
		r.lateness = 0
	} else if lateness := now.Sub(message.PlayoutAt); message.PlayoutAt != 0 && lateness > r.lateness+latenessTolerance {
		r.addOccurrence(occurrence{cause: api.CauseLate, start: now.Add(r.lateness - lateness), end: now})
		r.lateness = lateness
	}
	r.latest, r.lastArrival, r.lastDeparture = message, now, departure
	r.totals.MessageCount++
}

func (r *Receiver) startPlaying(now, departure monotime.Time, message Message) {
	if r.current == nil {
		return
	}
	if r.current.FirstIngest = message.getIngestTime(); r.current.IsResumed && r.playsCheckpoint && departure > now {
		r.current.OnAirAt = r.current.StartAt
	}
	r.recordFirstMessage(now, departure)
	r.pendingCause, r.lateness, r.baseline, r.baselineCount = "", 0, message.Position, r.totals.MessageCount
}

// Sample records a silence that has not ended yet, and a change of the delay. Call it several times a second.
func (r *Receiver) Sample(now monotime.Time) {
	r.lacksOutput = false
	r.span.Sample(now)
	if !r.isOnAir {
		return
	}
	span, ingest := r.current, r.latest.getIngestTime()
	// A stream that starts with a backlog shows only later that its first message is already due.
	if int64(r.lastArrival) < span.OnAirAt {
		firstDeparture := r.lastDeparture.Add(-time.Duration(int32(ingest-span.FirstIngest)) * time.Microsecond)
		span.OnAirAt = min(span.OnAirAt, int64(max(firstDeparture, r.lastArrival)))
	}
	if change, isComparable := ingest.ComputeAddedDelay(span.MarkIngest, r.lastDeparture.Sub(monotime.Time(span.MarkAt))); !isComparable || change.Abs() > markTolerance {
		span.MarkIngest, span.MarkAt = ingest, int64(r.lastDeparture)
		r.log.markChanged(span)
	}
}

// recordPause handles a message that follows the latest one, but not soon. Their timestamps tell whether the encoder or the network paused.
func (r *Receiver) recordPause(now monotime.Time, message Message) {
	r.setSilentSince(0)
	elapsed := now.Sub(r.lastArrival)
	addedDelay, _ := message.getIngestTime().ComputeAddedDelay(r.latest.getIngestTime(), elapsed)
	if pause := elapsed - addedDelay; pause >= negligiblePause && r.assessPause(pause) {
		r.addOccurrence(occurrence{cause: api.CauseInputLost, start: r.lastDeparture, end: min(r.lastDeparture.Add(pause), max(now, message.PlayoutAt, r.lastDeparture))})
	}
	if message.PlayoutAt == 0 && addedDelay > plan.MaxGap {
		r.addOccurrence(occurrence{cause: api.CauseLate, start: now.Add(-addedDelay), end: now})
	}
}

// recordInterruption handles a message that may not follow the latest one.
func (r *Receiver) recordInterruption(departure monotime.Time, message Message) {
	r.setSilentSince(0)
	fault := occurrence{cause: r.pendingCause, start: r.lastDeparture, end: max(departure, r.lastDeparture)}
	duration := fault.end.Sub(fault.start)
	switch {
	case message.Position.Epoch == r.latest.Position.Epoch:
		if fault.lostCount = r.countLostMessages(message); fault.lostCount > 0 {
			fault.cause = cmp.Or(fault.cause, api.CauseNetworkLoss)
		}
	case fault.cause == api.CauseGatewayDown:
		fault.lostCount = uint64(float64(r.computeMessageRate()) * duration.Seconds())
	case fault.cause == api.CauseNetworkLoss:
		fault.lostCount = r.estimateLossBeforeReplay(message, duration)
	case duration > plan.MaxGap: // A merged stream normally changes its source gateway without a gap.
		fault.cause = cmp.Or(fault.cause, api.CauseSourceSwitch)
	}
	if fault.cause != "" {
		r.excludedTime += duration
		if r.addOccurrence(fault); message.PlayoutAt != 0 {
			r.lateness = departure.Sub(message.PlayoutAt)
		}
	}
	r.pendingCause, r.baseline, r.baselineCount = "", message.Position, r.totals.MessageCount
}

// countLostMessages returns the number of messages between the latest one and message. The
// numbers give that modulo 65,536, and the count of the lost packets selects the multiple.
func (r *Receiver) countLostMessages(message Message) uint64 {
	if packetCount := r.latest.Position.GetSequence() - r.baseline.GetSequence(); packetCount > maxPacketDistance {
		r.messagesPerPacket = float64(r.totals.MessageCount-1-r.baselineCount) / float64(packetCount)
	}
	const modulus = math.MaxUint16 + 1
	remainder := float64(message.Number - r.latest.Number - 1)
	estimate := r.messagesPerPacket * float64(message.Position.GetSequence()-r.latest.Position.GetSequence())
	return uint64(remainder + modulus*max(0, math.Round((estimate-remainder)/modulus)))
}

// estimateLossBeforeReplay returns the number of messages between the latest one and message, which is the first of a
// merge's new source gateway. The gap in the output, outputGap, bounds the effect of a change of the ingest clock.
func (r *Receiver) estimateLossBeforeReplay(message Message, outputGap time.Duration) uint64 {
	ingestGap := time.Duration(int32(message.Ingest-r.latest.Ingest)) * time.Microsecond
	intervalCount := float64(r.computeMessageRate()) * min(ingestGap.Abs(), outputGap).Seconds()
	return uint64(max(1, math.Round(intervalCount)-1))
}

// RecordOutputFailure notes that an output did not deliver lostCount messages between start and end.
func (r *Receiver) RecordOutputFailure(start, end monotime.Time, lostCount uint64, detail string) {
	r.addOccurrence(occurrence{cause: api.CauseOutputFailed, start: start, end: end, lostCount: lostCount, detail: detail})
}

// RecordNoOutput notes that the stream had no output between start and end.
// If the span stops before the next Sample, it had none until its end.
func (r *Receiver) RecordNoOutput(start, end monotime.Time, detail string) {
	if start == end {
		return
	}
	r.addOccurrence(occurrence{cause: api.CauseNoOutput, start: start, end: end, detail: detail})
	r.lacksOutput = true
}

// RecordYield replaces Sample while the gateway does not receive the stream, because a take has its outputs.
// The span stays on air, and the next message starts a new one.
func (r *Receiver) RecordYield(start, end monotime.Time) {
	if r.current == nil {
		return
	}
	if !r.isOnAir {
		r.recordFirstMessage(start, start)
	}
	r.setSilentSince(0)
	r.excludedTime += end.Sub(max(r.lastArrival, r.firstArrival))
	r.lastArrival = end
	r.lastDeparture = end
	r.hasYielded = true
	r.lacksOutput = false
}

// IsPlaying reports whether messages are flowing, and the first of them has left the playout buffer.
func (r *Receiver) IsPlaying(now monotime.Time) bool {
	return r.IsOnAir() && int64(now) > r.current.OnAirAt
}

// IsSilent reports whether the stream is monitored, and no message is leaving the gateway.
func (r *Receiver) IsSilent(now monotime.Time) bool {
	return r.current != nil && !r.IsPlaying(now) && (r.isOnAir || now > r.lastDeparture)
}

// faultDetails holds the causes that only a receiver can observe, in their order of precedence, with a default for the detail.
var faultDetails = []struct {
	cause  api.Cause
	detail string
}{{api.CauseOutputFailed, ""}, {api.CauseNetworkLoss, "messages were lost"}, {api.CauseLate, "messages arrived after their playout time"}, {api.CauseNoOutput, ""}}

// FillStatus adds the current silence, or else an incident that has just ended or still lasts, so that alarms and history agree.
func (r *Receiver) FillStatus(now monotime.Time, status *api.ReceiverStatus) {
	if r.isSuspended { // The leader may still use this status just after the receiver has resumed.
		status.FaultMs = computeAgeMs(now, int64(now))
	}
	if r.current == nil {
		return
	}
	if status.State == api.EndpointWaiting || status.State == api.EndpointLost {
		status.FaultMs = computeAgeMs(now, max(r.current.StartAt, int64(r.lastArrival)))
		return
	}
	for _, kind := range faultDetails {
		if series := r.incidents[kind.cause]; series != nil && int64(now) < series.latest.EndAt+int64(minFaultTime) {
			status.Cause, status.CauseDetail, status.FaultMs = kind.cause, cmp.Or(series.latest.Detail, kind.detail), computeAgeMs(now, series.latest.StartAt)
			if kind.detail != "" && r.log.hasStalledDuring(series.latest) {
				status.Cause, status.CauseDetail = api.CauseGatewayDown, "the gateway was stalled"
			}
			return
		}
	}
}

// computeAgeMs returns at least 1, because zero stands for an unknown age.
func computeAgeMs(now monotime.Time, start int64) int64 {
	return max(1, now.Sub(monotime.Time(start)).Milliseconds())
}
