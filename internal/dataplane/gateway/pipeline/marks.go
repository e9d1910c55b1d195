package pipeline

import (
	"math"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// An output that was added or resumed must get no message that was ingested earlier, however late that
// arrives (I15). So for some seconds after such a start, the source marks each packet with the start's
// time. It marks only what arrives after it has learned of the start, so no clock error lets an earlier message
// pass. Once the start is older than any message can be, a receiver needs no mark.

// managerClock converts between this gateway's clock and the managers'. The zero value does not know the managers' time.
type managerClock struct {
	// Origin is the managers' time at the origin of this gateway's clock.
	Origin time.Time
}

// ConvertToLocal returns now if t is zero or the managers' time is unknown.
func (c managerClock) ConvertToLocal(now monotime.Time, t time.Time) monotime.Time {
	if c.Origin.IsZero() || t.IsZero() {
		return now
	}
	return monotime.Time(t.Sub(c.Origin))
}

// limitMark returns the lower of mark and the managers' time at t. If no neighbour
// knows that time, no manager has run since they all started, so mark is old.
func (c managerClock) limitMark(mark nodeapi.Mark, t monotime.Time) nodeapi.Mark {
	if c.Origin.IsZero() {
		return mark
	}
	return min(mark, nodeapi.Mark(c.Origin.UnixNano())+nodeapi.Mark(t))
}

// ComputeMaxAge bounds how old a message seems to a receiver. It can wait in the source's hold queue and then in a log.
func ComputeMaxAge(info *driver.StreamInfo) time.Duration {
	return 2*(info.Burst+max(MaxHoldTime, info.BacklogAge)) + nodeapi.MaxClockError
}

// MarkWriter chooses the marks of a stream at its source.
type MarkWriter struct {
	knownStart
	// earlier holds the starts that the messages in a BufferingInput may still need, oldest first.
	earlier []knownStart
	// contributedAt is the latest arrival in RecordContribution.
	contributedAt monotime.Time
	isConfigured  bool
	// TakeStarts is nodeapi.Stream.TakeStarts. A message that arrives before takesCertainAt may precede the latest one that is due.
	TakeStarts     []nodeapi.Mark
	takesCertainAt monotime.Time
}

type knownStart struct {
	start nodeapi.Mark
	// The messages that arrive from CertainAt on follow start. learnedAt is zero for the start in the stream's first entry.
	CertainAt, learnedAt monotime.Time
}

// Configure takes the latest start in the table, and the highest latency of the inputs.
func (w *MarkWriter) Configure(now monotime.Time, clock managerClock, start nodeapi.Mark, inputLatency time.Duration) {
	if w.isConfigured && start != w.start {
		if w.earlier = append(w.earlier, w.knownStart); inputLatency == 0 || start < w.start { // A restore can lower the start.
			w.earlier = nil
		}
		for len(w.earlier) > 1 && now.Sub(w.earlier[1].CertainAt) > inputLatency {
			w.earlier = w.earlier[1:]
		}
		w.CertainAt, w.learnedAt = min(now, clock.ConvertToLocal(now, time.Unix(0, int64(start))).Add(nodeapi.MaxClockError)), now
		w.CertainAt = max(w.CertainAt, w.contributedAt+1) // that message may be unpublished, and of any age
	}
	w.start, w.isConfigured = start, true
}

// RecordContribution takes a message of a backup source on which the stream depends. Only its mark tells whether it follows a start.
func (w *MarkWriter) RecordContribution(arrival monotime.Time, clock managerClock, mark nodeapi.Mark) {
	if mark < w.findTakeStart(arrival, clock) {
		w.takesCertainAt = arrival + 1
	}
	if w.contributedAt = arrival; mark < w.start {
		w.CertainAt, w.earlier = arrival+1, nil
	}
}

// findTakeStart returns the latest start of a take that is due at arrival, or zero.
func (w *MarkWriter) findTakeStart(arrival monotime.Time, clock managerClock) nodeapi.Mark {
	if len(w.TakeStarts) == 0 || clock.Origin.IsZero() {
		return 0
	}
	dueCount, _ := slices.BinarySearch(w.TakeStarts, clock.limitMark(math.MaxInt64, arrival)+1)
	if dueCount == 0 {
		return 0
	}
	return w.TakeStarts[dueCount-1]
}

// GetMark returns zero for a message that needs no mark. A BufferingInput has received it at receivedAt, and passed
// it on at arrival. A take does not wait for that latency, and it starts on the source's copy of the managers' time.
func (w *MarkWriter) GetMark(receivedAt, arrival monotime.Time, clock managerClock, info *driver.StreamInfo) nodeapi.Mark {
	start := w.findTakeStart(arrival, clock)
	isCertain := receivedAt >= w.CertainAt && arrival >= w.takesCertainAt
	if start > w.start && isCertain && clock.limitMark(start, arrival.Add(-ComputeMaxAge(info)-nodeapi.MaxClockError)) < start {
		return start
	}
	return w.getOutputMark(receivedAt, clock, info)
}

func (w *MarkWriter) getOutputMark(arrival monotime.Time, clock managerClock, info *driver.StreamInfo) nodeapi.Mark {
	known := w.knownStart
	for index := len(w.earlier) - 1; index >= 0 && arrival < known.CertainAt; index-- {
		known = w.earlier[index]
	}
	if known.start == 0 || arrival < known.CertainAt {
		return 0
	}
	oldest := arrival.Add(-ComputeMaxAge(info) - nodeapi.MaxClockError)
	if known.learnedAt <= oldest && clock.limitMark(known.start, oldest) == known.start {
		return 0
	}
	return known.start
}

const (
	// driftDivisor allows for 1,000 ppm, which exceeds the drift between two working clocks.
	driftDivisor = 1000
	// MaxTimestampStep is the largest difference from the previous timestamp at which one cannot have wrapped.
	MaxTimestampStep = time.Minute
	timestampPeriod  = (1 << 32) * time.Microsecond
)

// isTimestampWrap reports whether the apparent delay of a message is instead a pause of its source for whole timestamp periods.
func isTimestampWrap(delay time.Duration) bool {
	pause := delay.Round(timestampPeriod)
	return pause > 0 && (delay-pause).Abs() < MaxTimestampStep+pause/driftDivisor
}

// MarkReader bounds the ingest times of a stream's messages at a receiver.
type MarkReader struct {
	// Mark is the bound for the latest message. It need not exceed LatestStart, the latest start among the receiver's outputs.
	Mark, LatestStart nodeapi.Mark
	// UndelayedArrival is when that message would have arrived without queueing, repair or a pause of this gateway.
	UndelayedArrival monotime.Time
	timestamp        framing.Timestamp
	epoch            uint32
}

// Observe takes the next message. sourceMark is that of its packet.
func (r *MarkReader) Observe(now monotime.Time, epoch uint32, ingest framing.Timestamp, sourceMark nodeapi.Mark, clock managerClock, info *driver.StreamInfo) {
	if step := time.Duration(int32(ingest-r.timestamp)) * time.Microsecond; epoch == r.epoch && step.Abs() < MaxTimestampStep {
		if expectedAt := r.UndelayedArrival.Add(step + step.Abs()/driftDivisor); expectedAt < now && !isTimestampWrap(now.Sub(expectedAt)) {
			now = expectedAt
		}
	}
	r.UndelayedArrival, r.timestamp, r.epoch = now, ingest, epoch
	if r.Mark = max(r.Mark, sourceMark); r.Mark < r.LatestStart {
		r.Mark = max(r.Mark, clock.limitMark(r.LatestStart, now.Add(-ComputeMaxAge(info))))
	}
}
