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
}{{api.CauseInputLost, 0}, {api.CauseOverRate, 5 * time.Second}, {api.CauseInputErrors, 5 * time.Second}, {api.CauseInputReplaced, 5 * time.Second}}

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
}

// Configure starts or stops the monitoring, as stream requires.
func (i *Input) Configure(now monotime.Time, log *Log, stream *nodeapi.Stream) {
	i.incidentKind = nodeapi.RecordInputIncident
	i.configure(now, log, nodeapi.RecordInputSpan, stream, !stream.IsScheduled && !stream.IsDeleted)
}

// RecordMessage notes a message of the sender, ahead of the policer. A pause of pauseLimit before it is an incident.
func (i *Input) RecordMessage(arrival monotime.Time, pauseLimit time.Duration) {
	if pause := arrival.Sub(i.lastArrival); !i.isOnAir {
		i.sender, i.resumedAt = "", arrival
		i.recordFirstMessage(arrival, arrival)
	} else if pause >= negligiblePause {
		if pause >= max(pauseLimit, minPauseLimit) {
			i.resumedAt, i.excludedTime = arrival, i.excludedTime+pause
			i.addFault(occurrence{cause: api.CauseInputLost, start: i.lastArrival, end: arrival, detail: silenceDetail})
		}
		i.setSilentSince(0)
	}
	i.lastArrival, i.lastDeparture = arrival, arrival
	i.totals.MessageCount++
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

// RecordErrors notes errors in the latest message.
func (i *Input) RecordErrors(errors api.InputErrorCounts) {
	i.addFault(occurrence{cause: api.CauseInputErrors, start: i.lastArrival, end: i.lastArrival, errors: errors, detail: "the input arrived with MPEG-TS or RTP errors"})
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
			fault.Detail, fault.IsRedundant = name+": "+silenceDetail, i.IsRedundant
		} else if series != nil && int64(now) < max(series.latest.StartAt+int64(minFaultTime), series.latest.EndAt+int64(kind.holdTime)) {
			fault.Detail, fault.IsRedundant = name+": "+series.latest.Detail, series.latest.IsRedundant
		}
		if fault.Detail != "" {
			faults = append(faults, fault)
		}
	}
	return faults
}
