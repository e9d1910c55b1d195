package output

import (
	"cmp"
	"math"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/dataplane/recording"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// NeedsGateway reports whether the site's outputs would lose messages without this gateway, although its partner could send them.
// On a drained gateway that includes the time for which a decoder still plays what was sent before a handover.
func (r *Receiver) NeedsGateway(now monotime.Time) bool {
	return slices.ContainsFunc(r.sites, func(site *siteOutputs) bool {
		isHolder := site.lease.IsHolder() || !site.lease.IsAcknowledged()
		return site.eligible != eligibleSelf && ((isHolder && !site.isIdle()) || (r.env.IsDrained && now < site.lingerEndAt))
	})
}

// Measure ends a sampling interval of the rate.
func (r *Receiver) Measure(now monotime.Time) api.ReceiverStatus {
	forwarded := r.stream.Forwarder.Status()
	status := api.ReceiverStatus{
		State: r.delivered.GetState(now), RateBps: r.delivered.SampleRate(now),
		Path: forwarded.Path, RepairCount: forwarded.RepairCount,
		MaxGapMs: float64(r.maxGap.Microseconds()) / 1000, LateCount: r.playout.Counters().LateCount,
		LowestCleanLatencyMs: math.Ceil(r.playout.Counters().MaxTransitTime.Seconds() * 1000),
	}
	if r.forwarder.HasYielded() { // Its outputs tell why it has no messages.
		status.State = api.EndpointOnAir
	}
	failure := r.unpackErr
	var outputDropCount uint64
	for _, output := range r.ListOutputs() {
		failure = cmp.Or(failure, output.OpenErr)
		var outputStatus api.OutputStatus
		measureOutput(output, &outputStatus)
		outputStatus.Error, output.unreportedError = cmp.Or(outputStatus.Error, output.unreportedError), ""
		outputDropCount += outputStatus.DropCount
		outputStatus.IsStandby = output.site != nil && !output.site.isSending
		outputStatus.IsTakerSilent = r.Recorder.takerSilence.isFailure && output.hasSilentTaker(now)
		if !slices.Contains(r.directOutputs, output) {
			outputStatus.DropCount += r.playout.Counters().DropCount
		}
		// Every receiver has a native output. It is listed only when it has been used.
		isUsed := outputStatus.ConnectionCount > 0 || outputStatus.DropCount > 0 || outputStatus.Error != "" || outputStatus.IsStandby || outputStatus.TakenBy != ""
		if !output.isIdle() && (isUsed || outputStatus.URL != endpoint.SchemeNative) {
			outputStatus.SRTConnections = driver.ListSRTConnections(output.Handle)
			status.Outputs = append(status.Outputs, outputStatus)
		}
	}
	if failure != nil {
		status.State, status.Error = api.EndpointFailed, failure.Error()
	}
	r.Recorder.FillStatus(now, &status)
	// Outputs only count their drops, so a run of those ends with a measurement that has none.
	r.outputDrops.Record(outputDropCount > r.outputDropCount)
	r.outputDropCount = outputDropCount
	status.DiscontinuityCount = r.eventCount + r.playoutDrops.Count + r.outputDrops.Count
	if status.DiscontinuityCount > r.loggedDiscontinuityCount {
		r.loggedDiscontinuityCount = status.DiscontinuityCount
		r.stream.Logger.Warn("stream had a discontinuity", "discontinuity_count", status.DiscontinuityCount)
	}
	return status
}

// IsBuffering reports whether the playout buffer has yet to release the first message of the receiver, or of an output of this gateway.
func (r *Receiver) IsBuffering() bool {
	awaitsStart := func(output *Interval) bool { return r.releasedMark < output.start }
	isGaining := func(site *siteOutputs) bool { return site.eligible == eligibleSelf && !site.isSending }
	if slices.ContainsFunc(r.sites, isGaining) {
		return true
	}
	return r.playout.Len() > 0 && (r.playout.GetLatestReleaseTime() == 0 || slices.ContainsFunc(r.timedOutputs, awaitsStart))
}

// measureOutput overwrites status.
func measureOutput(output *Interval, status *api.OutputStatus) {
	*status = api.OutputStatus{URL: output.GetRedactedURL(), TakenBy: output.GetTakerID()}
	if output.IsOpen {
		output.Handle.FillStatus(status)
	} else if output.OpenErr != nil {
		status.Error = output.OpenErr.Error()
	}
	status.DropCount += output.dropCount
}

// discontinuityCauses holds the events that are incidents of a receiver. The source gateway records its own drops.
var discontinuityCauses = map[driver.Event]api.Cause{
	driver.EventLoss: api.CauseNetworkLoss, driver.EventSourceRestart: api.CauseGatewayDown, driver.EventSourceSwitch: api.CauseSourceSwitch,
}

// usualOutputCount is the number of a receiver's outputs that a sample lists without an allocation.
const usualOutputCount = 8

// receiverRecorder is the part of a receiver that writes the delivery history.
type receiverRecorder struct {
	recording.Receiver
	createdAt           monotime.Time
	sampledMessageCount uint64
	// sampledDropCount is that of the playout buffer.
	sampledDropCount uint64
	takerSilence     takerSilence
}

func (r *Receiver) recordMessage(now monotime.Time, ingest framing.Timestamp) {
	message := recording.Message{Position: r.position, Ingest: uint32(ingest), Number: r.unpacker.GetMessageNumber()}
	if r.hasPlayout() {
		if message.PlayoutAt = r.playout.GetLatestPlayoutTime(); r.playout.Len() == 1 {
			r.Recorder.RecordRelease(r.playout.GetLatestReleaseTime())
		}
	}
	r.Recorder.RecordMessage(now, message)
}

func (r *Receiver) recordEvent(now monotime.Time, event driver.Event) {
	if event == driver.EventEnd {
		r.Recorder.Finish(now)
	} else if cause, isIncident := discontinuityCauses[event]; isIncident {
		r.Recorder.RecordDiscontinuity(cause)
	}
}

func (r *Receiver) sample(now monotime.Time) {
	recorder := &r.Recorder
	if r.drain.hasEndSignal && r.stream.HasEnded {
		recorder.Drain(now)
	}
	start := max(r.set.sampledAt, recorder.createdAt)
	outputs := r.appendOutputs(make([]*Interval, 0, usualOutputCount))
	absentSince := r.sampleTakers(start, now, outputs)
	if r.forwarder.HasYielded() && !r.hasMessages() {
		recorder.RecordYield(start, now)
		recorder.RecordNoOutput(absentSince, now, "a take has its outputs")
		return
	}
	recorder.Sample(now)
	messageCount := pipeline.TakeIncrease(&recorder.sampledMessageCount, recorder.GetTotals().MessageCount)
	if dropCount := pipeline.TakeIncrease(&recorder.sampledDropCount, r.playout.Counters().DropCount); dropCount > 0 {
		recorder.RecordOutputFailure(start, now, dropCount, "the playout buffer was full")
	}

	// An SRT listener drops nothing while it has no peer. That is a failure only if no other output delivers the stream.
	unconnectedURL, isAccountedFor, absence := "", false, "no output and no native receiver"
	status := &r.set.sampledOutputStatus
	for _, output := range outputs {
		measureOutput(output, status)
		if status.Error != "" && output.IsOpen && output.Address.Scheme == endpoint.SchemeUDP {
			output.unreportedError = status.Error
		}
		if refusable, canRefuse := output.Handle.(driver.RefusableOutput); canRefuse && output.IsOpen {
			previous := output.refusedAt
			if output.refusedAt = refusable.GetRefusalTime(); output.refusedAt > previous {
				recorder.RecordOutputFailure(cmp.Or(previous, start), output.refusedAt, refusable.TakeRefusedCount(), status.Error)
			}
		}
		switch dropCount, scheme := pipeline.TakeIncrease(&output.SampledDropCount, status.DropCount), output.Address.Scheme; {
		case dropCount > 0:
			isAccountedFor = true
			recorder.RecordOutputFailure(start, now, dropCount, endpoint.RedactStreamIDs(cmp.Or(status.Error, status.URL+" dropped messages")))
		case output.isIdle():
		case status.TakenBy != "":
			absence = "stream " + status.TakenBy + " has taken its outputs"
		case scheme == endpoint.SchemeSRT && output.IsOpen && now >= output.peerDeadline && status.ConnectionCount == 0:
			unconnectedURL = status.URL
		case scheme != endpoint.SchemeNative || status.ConnectionCount > 0:
			isAccountedFor = true
		}
	}
	switch {
	case isAccountedFor, !recorder.IsOnAir():
	case unconnectedURL == "":
		recorder.RecordNoOutput(absentSince, now, absence)
	case recorder.IsPlaying(start):
		recorder.RecordOutputFailure(start, now, messageCount, endpoint.RedactStreamIDs("no decoder is connected to "+unconnectedURL))
	}
}
