package gateway

import (
	"cmp"
	"math"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/dataplane/recording"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

func (r *receiver) measure(now monotime.Time) api.ReceiverStatus {
	forwarded := r.stream.forwarder.Status()
	status := api.ReceiverStatus{
		State: r.delivered.getState(now), RateBps: r.delivered.sampleRate(now),
		Path: forwarded.Path, RepairCount: forwarded.RepairCount,
		MaxGapMs: float64(r.maxGap.Microseconds()) / 1000, LateCount: r.playout.Counters().LateCount,
		LowestCleanLatencyMs: math.Ceil(r.playout.Counters().MaxTransitTime.Seconds() * 1000),
	}
	failure := r.unpackErr
	var outputDropCount uint64
	for _, output := range r.listOutputs() {
		failure = cmp.Or(failure, output.openErr)
		var outputStatus api.OutputStatus
		measureOutput(output, &outputStatus)
		outputStatus.Error, output.unreportedError = cmp.Or(outputStatus.Error, output.unreportedError), ""
		outputDropCount += outputStatus.DropCount
		outputStatus.IsStandby = r.site != nil && !r.site.isSending && slices.Contains(r.site.outputs, output)
		if !slices.Contains(r.directOutputs, output) {
			outputStatus.DropCount += r.playout.Counters().DropCount
		}
		// Every receiver has a native output. It is listed only when it has been used.
		if outputStatus != (api.OutputStatus{URL: endpoint.SchemeNative}) {
			status.Outputs = append(status.Outputs, outputStatus)
		}
	}
	if failure != nil {
		status.State, status.Error = api.EndpointFailed, failure.Error()
	}
	r.recorder.FillStatus(now, &status)
	// Outputs only count their drops, so a run of those ends with a measurement that has none.
	r.outputDrops.record(outputDropCount > r.outputDropCount)
	r.outputDropCount = outputDropCount
	status.DiscontinuityCount = r.eventCount + r.playoutDrops.count + r.outputDrops.count
	if status.DiscontinuityCount > r.loggedDiscontinuityCount {
		r.loggedDiscontinuityCount = status.DiscontinuityCount
		r.stream.logger.Warn("stream had a discontinuity", "discontinuity_count", status.DiscontinuityCount)
	}
	return status
}

// isBuffering reports whether the playout buffer has yet to release the first message of the receiver, or of an output of this gateway.
func (r *receiver) isBuffering() bool {
	awaitsStart := func(output *streamOutput) bool { return r.releasedMark < output.start }
	return r.playout.Len() > 0 && (r.playout.GetLatestReleaseTime() == 0 || slices.ContainsFunc(r.timedOutputs, awaitsStart))
}

// measureOutput overwrites status.
func measureOutput(output *streamOutput, status *api.OutputStatus) {
	*status = api.OutputStatus{URL: output.getRedactedURL(), TakenBy: output.getTakerID()}
	if output.isOpen {
		output.handle.FillStatus(status)
	} else if output.openErr != nil {
		status.Error = output.openErr.Error()
	}
	status.DropCount += output.dropCount
}

// discontinuityCauses holds the events that are incidents of a receiver. The source gateway records its own drops.
var discontinuityCauses = map[Event]api.Cause{
	EventLoss: api.CauseNetworkLoss, EventSourceRestart: api.CauseGatewayDown, EventSourceSwitch: api.CauseSourceSwitch,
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
}

func (r *receiver) recordMessage(now monotime.Time, ingest framing.Timestamp) {
	message := recording.Message{Position: r.position, Ingest: uint32(ingest), Number: r.unpacker.GetMessageNumber()}
	if r.hasPlayout() {
		if message.PlayoutAt = r.playout.GetLatestPlayoutTime(); r.playout.Len() == 1 {
			r.recorder.RecordRelease(r.playout.GetLatestReleaseTime())
		}
	}
	r.recorder.RecordMessage(now, message)
}

func (r *receiver) recordEvent(now monotime.Time, event Event) {
	if event == EventEnd {
		r.recorder.Finish(now)
	} else if cause, isIncident := discontinuityCauses[event]; isIncident {
		r.recorder.RecordDiscontinuity(cause)
	}
}

func (r *receiver) sample(now monotime.Time) {
	recorder := &r.recorder
	if r.drain.hasEndSignal && r.stream.hasEnded {
		recorder.Drain(now)
	}
	recorder.Sample(now)
	start := max(r.set.sampledAt, recorder.createdAt)
	messageCount := takeIncrease(&recorder.sampledMessageCount, recorder.GetTotals().MessageCount)
	if dropCount := takeIncrease(&recorder.sampledDropCount, r.playout.Counters().DropCount); dropCount > 0 {
		recorder.RecordOutputFailure(start, now, dropCount, "the playout buffer was full")
	}

	// An SRT listener drops nothing while it has no peer. That is a failure only if no other output delivers the stream.
	unconnectedURL, isAccountedFor, absence := "", false, "no output and no native receiver"
	status := &r.set.sampledOutputStatus
	for _, output := range r.appendOutputs(make([]*streamOutput, 0, usualOutputCount)) {
		measureOutput(output, status)
		if status.Error != "" && output.isOpen && output.address.Scheme == endpoint.SchemeUDP {
			output.unreportedError = status.Error
		}
		if refusable, canRefuse := output.handle.(RefusableOutput); canRefuse && output.isOpen {
			previous := output.refusedAt
			if output.refusedAt = refusable.GetRefusalTime(); output.refusedAt > previous {
				recorder.RecordOutputFailure(cmp.Or(previous, start), output.refusedAt, refusable.TakeRefusedCount(), status.Error)
			}
		}
		switch dropCount, scheme := takeIncrease(&output.sampledDropCount, status.DropCount), output.address.Scheme; {
		case dropCount > 0:
			isAccountedFor = true
			recorder.RecordOutputFailure(start, now, dropCount, endpoint.RedactStreamIDs(cmp.Or(status.Error, status.URL+" dropped messages")))
		case status.TakenBy != "":
			absence = "stream " + status.TakenBy + " has taken its outputs"
		case scheme == endpoint.SchemeSRT && output.isOpen && now >= output.peerDeadline && status.ConnectionCount == 0:
			unconnectedURL = status.URL
		case scheme != endpoint.SchemeNative || status.ConnectionCount > 0:
			isAccountedFor = true
		}
	}
	switch {
	case isAccountedFor, !recorder.IsOnAir():
	case unconnectedURL == "":
		recorder.RecordNoOutput(start, now, absence)
	case recorder.IsPlaying(start):
		recorder.RecordOutputFailure(start, now, messageCount, endpoint.RedactStreamIDs("no decoder is connected to "+unconnectedURL))
	}
}
