package recording

import (
	"cmp"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// minFaultTime lets the leader see even the shortest fault in the node's reports.
const minFaultTime = 3 * time.Second

// faultHoldTimes tells how long after its end an incident remains a nodeapi.InputFault.
var faultHoldTimes = []struct {
	cause    api.Cause
	holdTime time.Duration
}{
	{api.CauseInputDefect, 5 * time.Second}, {api.CauseInputLost, 0}, {api.CauseOverRate, 5 * time.Second},
	{api.CauseInputErrors, 5 * time.Second}, {api.CauseInputReplaced, 5 * time.Second},
}

const silenceDetail = "the encoder sent nothing"

// Input records what happens at one input of a source gateway. Call Configure before any other method.
type Input struct {
	span
	// IsRedundant is set while the receivers do not depend on this input.
	IsRedundant bool
	sender      string
	sampledAt   monotime.Time
	// resumedAt is the arrival of the first message after the latest silence.
	resumedAt monotime.Time
	// paddingAt is the arrival of the first message without a programme since lastArrival, or zero.
	// paddingDetail is set once those have become an incident.
	paddingAt     monotime.Time
	paddingDetail string
}

// Configure starts or stops the monitoring, as stream requires.
func (i *Input) Configure(now monotime.Time, log *Log, stream *nodeapi.Stream) {
	i.incidentKind = nodeapi.RecordInputIncident
	i.configure(now, log, nodeapi.RecordInputSpan, stream, !stream.IsScheduled && !stream.IsDeleted)
}

// RecordMessage notes a message with a programme, ahead of the policer. A pause of pauseLimit before it is an incident.
func (i *Input) RecordMessage(arrival monotime.Time, pauseLimit time.Duration) {
	if pause := arrival.Sub(i.lastArrival); !i.isOnAir {
		i.sender, i.resumedAt = "", arrival
		i.recordFirstMessage(arrival, arrival)
	} else if pause >= negligiblePause {
		if pause >= max(pauseLimit, minPauseLimit) {
			i.resumedAt, i.excludedTime = arrival, i.excludedTime+pause
			i.addFault(occurrence{cause: api.CauseInputLost, start: i.lastArrival, end: arrival, detail: i.describeSilence()})
		}
		i.setSilentSince(0)
	}
	i.lastArrival, i.lastDeparture = arrival, arrival
	i.paddingAt = 0
	i.paddingDetail = ""
	i.totals.MessageCount++
}

func (i *Input) describeSilence() string { return cmp.Or(i.paddingDetail, silenceDetail) }

// AssessPadding notes a message without a programme. It reports whether such messages have lasted for pauseLimit.
func (i *Input) AssessPadding(arrival monotime.Time, pauseLimit time.Duration) bool {
	i.paddingAt = cmp.Or(i.paddingAt, arrival)
	return arrival.Sub(i.paddingAt) >= max(pauseLimit, minPauseLimit)
}

// RecordPadding follows an AssessPadding that has returned true. isRedundant tells that the receivers get another input's programme.
func (i *Input) RecordPadding(arrival monotime.Time, detail string, isRedundant bool) {
	if !i.isOnAir { // The stream is due, because its sender has started.
		i.recordFirstMessage(i.paddingAt, i.paddingAt)
		i.lastArrival = i.paddingAt
		i.lastDeparture = i.paddingAt
	}
	i.paddingDetail = detail
	i.addLastingFault(occurrence{cause: api.CauseInputLost, start: i.lastArrival, end: arrival, detail: detail, isRedundant: isRedundant, hasPadding: true})
}

// RecordDefect notes a defect of the transport stream that has lasted from start to end.
func (i *Input) RecordDefect(start, end monotime.Time, detail string, isRedundant bool) {
	i.addLastingFault(occurrence{cause: api.CauseInputDefect, start: start, end: end, detail: detail, isRedundant: isRedundant})
}

// addLastingFault leaves out the time before the monitoring, and that of the latest incident, which may have had another effect.
func (i *Input) addLastingFault(fault occurrence) {
	if i.current == nil {
		return
	}
	fault.start = max(fault.start, monotime.Time(i.current.StartAt))
	if series := i.incidents[fault.cause]; series != nil {
		fault.start = max(fault.start, monotime.Time(series.latest.EndAt))
	}
	fault.start = min(fault.start, fault.end)
	i.addOccurrence(fault)
}

// Sample records a silence that has not ended yet, and a change of the sender's address, which may be empty.
func (i *Input) Sample(now monotime.Time, sender string) {
	previous := i.sampledAt
	if i.sampledAt = now; !i.isOnAir {
		return
	}
	// A gateway that was paused has not read its input yet, so only the silence until the previous sample is certain.
	if i.span.Sample(previous); now.Sub(i.lastArrival) < maxPauseLimit {
		i.setSilentSince(0)
	}
	if sender != "" && i.sender != "" && sender != i.sender {
		i.addFault(occurrence{cause: api.CauseInputReplaced, start: now, end: now, detail: "sender " + sender + " replaced " + i.sender})
	}
	i.sender = cmp.Or(sender, i.sender)
}

// RecordErrors notes errors in the latest message. detail names one of them.
func (i *Input) RecordErrors(errors api.InputErrorCounts, detail string) {
	i.addFault(occurrence{cause: api.CauseInputErrors, start: i.lastArrival, end: i.lastArrival, errors: errors, detail: detail})
}

// RecordDrops notes messages that reached the gateway but not the stream.
func (i *Input) RecordDrops(at monotime.Time, cause api.Cause, lostCount uint64, detail string) {
	if cause == api.CauseOverRate { // The message rate is that of the stream, not of its sender.
		i.firstCount = min(i.firstCount+lostCount, i.totals.MessageCount)
	}
	i.addFault(occurrence{cause: cause, start: at, end: at, lostCount: lostCount, detail: detail})
}

// RecordMergeLoss notes that both inputs of a merged stream lack the same packets.
func (i *Input) RecordMergeLoss(now monotime.Time) {
	i.addOccurrence(occurrence{
		cause: api.CauseInputErrors, start: now, end: now, errors: api.InputErrorCounts{SequenceErrorCount: 1}, detail: "both inputs lack the same RTP packets",
	})
}

// RecordSwitch notes that the stream has changed to this input. Each receiver records the gap that it saw.
func (i *Input) RecordSwitch(now monotime.Time, detail string) {
	i.addOccurrence(occurrence{cause: api.CauseSourceSwitch, start: now, end: now, detail: detail, isRedundant: true})
}

func (i *Input) addFault(fault occurrence) {
	fault.isRedundant = i.IsRedundant
	i.addOccurrence(fault)
}

// FillStatus sets status.OnAirMs. A gateway that was stalled has sent nothing meanwhile.
func (i *Input) FillStatus(now monotime.Time, status *api.InputStatus) {
	if status.State == api.EndpointOnAir && i.log != nil {
		status.OnAirMs = computeAgeMs(now, max(int64(i.resumedAt), i.log.run.StartAt))
	}
}

// AppendFaults appends the input's current faults. name starts the detail of each.
func (i *Input) AppendFaults(faults []nodeapi.InputFault, now monotime.Time, name string) []nodeapi.InputFault {
	if i.current == nil {
		return faults
	}
	for _, kind := range faultHoldTimes {
		fault := nodeapi.InputFault{Stream: i.template.StreamNumber, Cause: kind.cause}
		if series := i.incidents[kind.cause]; kind.cause == api.CauseInputLost && i.current.SilentSince != 0 {
			fault.Detail, fault.IsRedundant = name+": "+i.describeSilence(), i.IsRedundant
		} else if series != nil && int64(now) < max(series.latest.StartAt+int64(minFaultTime), series.latest.EndAt+int64(kind.holdTime)) {
			fault.Detail, fault.IsRedundant = name+": "+series.latest.Detail, series.latest.IsRedundant
		}
		if fault.Detail != "" {
			faults = append(faults, fault)
		}
	}
	return faults
}
