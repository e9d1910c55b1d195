package gateway

import (
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// An output that was added or resumed must get no message that was ingested earlier, however late that
// arrives (I15). So for some seconds after such a start, the source marks each packet with the start's
// time. It marks only what arrives after it has learned of the start, so no clock error lets an earlier message
// pass. Once the start is older than any message can be, a receiver needs no mark.

// managerClock converts between this gateway's clock and the managers'. The zero value does not know the managers' time.
type managerClock struct {
	// origin is the managers' time at the origin of this gateway's clock.
	origin time.Time
}

// convertToLocal returns now if t is zero or the managers' time is unknown.
func (c managerClock) convertToLocal(now monotime.Time, t time.Time) monotime.Time {
	if c.origin.IsZero() || t.IsZero() {
		return now
	}
	return monotime.Time(t.Sub(c.origin))
}

// limitMark returns the lower of mark and the managers' time at t. If no neighbour
// knows that time, no manager has run since they all started, so mark is old.
func (c managerClock) limitMark(mark nodeapi.Mark, t monotime.Time) nodeapi.Mark {
	if c.origin.IsZero() {
		return mark
	}
	return min(mark, nodeapi.Mark(c.origin.UnixNano())+nodeapi.Mark(t))
}

// computeMaxAge bounds how old a message seems to a receiver. It can wait in the source's hold queue and then in a log.
func computeMaxAge(info *StreamInfo) time.Duration {
	return 2*(info.Burst+maxHoldTime) + nodeapi.MaxClockError
}

// isTooOldForMarks reports whether a message may precede the latest start, and has waited at its source for longer than computeMaxAge allows.
// The queues limit bytes, so that happens to a sender below the stream's rate. A receiver would take the message for a later one.
func (s *source) isTooOldForMarks(arrival monotime.Time) bool {
	return s.now.Sub(arrival) > s.pipeline.info.Burst+maxHoldTime && s.computeReceiveTime(arrival) < s.pipeline.marks.certainAt
}

// markWriter chooses the marks of a stream at its source.
type markWriter struct {
	knownStart
	// earlier holds the starts that the messages in a BufferingInput may still need, oldest first.
	earlier []knownStart
	// contributedAt is the latest arrival in recordContribution.
	contributedAt monotime.Time
	isConfigured  bool
}

type knownStart struct {
	start nodeapi.Mark
	// The messages that arrive from certainAt on follow start. learnedAt is zero for the start in the stream's first entry.
	certainAt, learnedAt monotime.Time
}

func (w *markWriter) configure(now monotime.Time, clock managerClock, start nodeapi.Mark, inputLatency time.Duration) {
	if w.isConfigured && start != w.start {
		if w.earlier = append(w.earlier, w.knownStart); inputLatency == 0 || start < w.start { // A restore can lower the start.
			w.earlier = nil
		}
		for len(w.earlier) > 1 && now.Sub(w.earlier[1].certainAt) > inputLatency {
			w.earlier = w.earlier[1:]
		}
		w.certainAt, w.learnedAt = min(now, clock.convertToLocal(now, time.Unix(0, int64(start))).Add(nodeapi.MaxClockError)), now
		w.certainAt = max(w.certainAt, w.contributedAt+1) // that message may be unpublished, and of any age
	}
	w.start, w.isConfigured = start, true
}

// recordContribution takes a message of a backup source on which the stream depends. Only its mark tells whether it follows a start.
func (w *markWriter) recordContribution(arrival monotime.Time, mark nodeapi.Mark) {
	if w.contributedAt = arrival; mark < w.start {
		w.certainAt, w.earlier = arrival+1, nil
	}
}

// getMark returns zero for a message that needs no mark.
func (w *markWriter) getMark(arrival monotime.Time, clock managerClock, info *StreamInfo) nodeapi.Mark {
	known := w.knownStart
	for index := len(w.earlier) - 1; index >= 0 && arrival < known.certainAt; index-- {
		known = w.earlier[index]
	}
	if known.start == 0 || arrival < known.certainAt {
		return 0
	}
	oldest := arrival.Add(-computeMaxAge(info) - nodeapi.MaxClockError)
	if known.learnedAt <= oldest && clock.limitMark(known.start, oldest) == known.start {
		return 0
	}
	return known.start
}

const (
	// driftDivisor allows for 1,000 ppm, which exceeds the drift between two working clocks.
	driftDivisor = 1000
	// A timestamp that differs from the previous one by more than maxTimestampStep may have wrapped.
	maxTimestampStep = time.Minute
	timestampPeriod  = (1 << 32) * time.Microsecond
)

// isTimestampWrap reports whether the apparent delay of a message is instead a pause of its source for whole timestamp periods.
func isTimestampWrap(delay time.Duration) bool {
	pause := delay.Round(timestampPeriod)
	return pause > 0 && (delay-pause).Abs() < maxTimestampStep+pause/driftDivisor
}

// markReader bounds the ingest times of a stream's messages at a receiver.
type markReader struct {
	// mark is the bound for the latest message. It need not exceed latestStart, the latest start among the receiver's outputs.
	mark, latestStart nodeapi.Mark
	// undelayedArrival is when that message would have arrived without queueing, repair or a pause of this gateway.
	undelayedArrival monotime.Time
	timestamp        framing.Timestamp
	epoch            uint32
}

// observe takes the next message. sourceMark is that of its packet.
func (r *markReader) observe(now monotime.Time, epoch uint32, ingest framing.Timestamp, sourceMark nodeapi.Mark, clock managerClock, info *StreamInfo) {
	if step := time.Duration(int32(ingest-r.timestamp)) * time.Microsecond; epoch == r.epoch && step.Abs() < maxTimestampStep {
		if expectedAt := r.undelayedArrival.Add(step + step.Abs()/driftDivisor); expectedAt < now && !isTimestampWrap(now.Sub(expectedAt)) {
			now = expectedAt
		}
	}
	r.undelayedArrival, r.timestamp, r.epoch = now, ingest, epoch
	if r.mark = max(r.mark, sourceMark); r.mark < r.latestStart {
		r.mark = max(r.mark, clock.limitMark(r.latestStart, now.Add(-computeMaxAge(info))))
	}
}
