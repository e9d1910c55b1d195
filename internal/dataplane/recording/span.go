package recording

import (
	"cmp"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// A pause of the sender is an incident if it lasts pauseFactor times its longest recent one, within these limits.
	minPauseLimit = 300 * time.Millisecond
	maxPauseLimit = time.Second
	pauseFactor   = 3
	// A pause below negligiblePause cannot affect that limit, and one is recent for pauseWindow.
	negligiblePause = minPauseLimit / pauseFactor
	pauseWindow     = 10 * time.Second

	// A span records its message rate after firstRateTime on air, and again whenever that time has grown by rateTimeFactor.
	firstRateTime  = 2 * time.Second
	rateTimeFactor = 8
)

// Totals holds the counters of an Input or a Receiver.
type Totals struct {
	MessageCount, LostCount, IncidentCount uint64
}

// span is the part that an Input and a Receiver share: the record of the period in which they are monitored.
type span struct {
	// Each message touches the fields up to isOnAir.
	lastArrival monotime.Time
	// lastDeparture is when the latest message leaves the gateway.
	lastDeparture monotime.Time
	// excludedTime is the time since firstArrival minus the time in which the source ingested the messages.
	// It grows in an outage, and is negative after a backlog.
	excludedTime time.Duration
	totals       Totals
	isOnAir      bool

	log      *Log
	template nodeapi.HistoryRecord
	// current is nil while the stream is not expected to flow.
	current      *entry
	finishedAt   monotime.Time
	incidentKind nodeapi.RecordKind
	incidents    map[api.Cause]*incidentSeries
	// lacksOutput tells that the latest sample of a Receiver found no output.
	lacksOutput bool

	firstArrival   monotime.Time
	firstCount     uint64
	nextRateTime   time.Duration
	longestPause   time.Duration
	longestPauseAt monotime.Time
}

func (s *span) configure(now monotime.Time, log *Log, kind nodeapi.RecordKind, stream *nodeapi.Stream, isExpected bool) {
	s.log, s.template = log, nodeapi.HistoryRecord{Kind: kind, StreamID: stream.ID, StreamNumber: stream.Number, IsOpen: true}
	if !isExpected {
		s.Stop(now)
	} else if s.current == nil && !stream.IsDeleted {
		s.current = log.addEntry(s.template, now)
	}
}

// Stop ends the monitoring at the given time.
func (s *span) Stop(at monotime.Time) {
	if series := s.incidents[api.CauseNoOutput]; s.lacksOutput && series != nil {
		s.addOccurrence(occurrence{cause: api.CauseNoOutput, start: monotime.Time(series.latest.EndAt), end: at})
	}
	s.lacksOutput = false
	if s.current != nil {
		s.current.MessageRate = s.computeMessageRate()
		s.log.closeEntry(s.current, at)
	}
	s.current, s.isOnAir = nil, false
}

// Drain ends the monitoring once the latest message has left the gateway.
func (s *span) Drain(now monotime.Time) { s.Stop(max(now, s.lastDeparture)) }

// Finish notes that the sender has no more to send, so that the silence that follows is no incident.
func (s *span) Finish(now monotime.Time) {
	if s.isOnAir {
		s.Drain(now)
		s.current, s.finishedAt = s.log.addEntry(s.template, now), now
	}
}

// HasFinished reports whether no message has followed a Finish.
func (s *span) HasFinished() bool { return s.finishedAt != 0 && !s.isOnAir }

// IsOnAir reports whether messages are flowing.
func (s *span) IsOnAir() bool { return s.isOnAir && s.current.SilentSince == 0 }

// GetTotals returns the counters.
func (s *span) GetTotals() Totals { return s.totals }

func (s *span) recordFirstMessage(arrival, departure monotime.Time) {
	if s.current == nil {
		return
	}
	s.isOnAir, s.firstArrival, s.firstCount, s.excludedTime, s.nextRateTime = true, arrival, s.totals.MessageCount, 0, firstRateTime
	s.current.OnAirAt, s.current.PlayoutDelay = cmp.Or(s.current.OnAirAt, int64(departure)), departure.Sub(arrival)
	s.log.markChanged(s.current)
}

// Sample records a silence that has not ended yet. Call it several times a second.
func (s *span) Sample(now monotime.Time) {
	if !s.isOnAir {
		return
	}
	if now.Sub(s.lastArrival) >= maxPauseLimit && now.Sub(s.lastDeparture) >= minPauseLimit {
		s.setSilentSince(s.lastDeparture)
	}
	if onAirTime := s.lastArrival.Sub(s.firstArrival); onAirTime >= s.nextRateTime {
		s.current.MessageRate, s.nextRateTime = s.computeMessageRate(), rateTimeFactor*onAirTime
		s.log.markChanged(s.current)
	}
}

func (s *span) setSilentSince(start monotime.Time) {
	if s.current.SilentSince != int64(start) {
		s.current.SilentSince = int64(start)
		s.log.markChanged(s.current)
	}
}

func (s *span) computeMessageRate() float32 {
	flowingTime := s.lastArrival.Sub(s.firstArrival) - s.excludedTime
	if !s.isOnAir || flowingTime <= 0 {
		return 0
	}
	return float32(float64(s.totals.MessageCount-s.firstCount) / flowingTime.Seconds())
}

// assessPause reports whether a pause that follows the latest message is an incident. Encoders
// that send in bursts pause regularly, so the first second on air only shows what is normal.
func (s *span) assessPause(pause time.Duration) bool {
	if s.lastArrival.Sub(s.longestPauseAt) > pauseWindow {
		s.longestPause = 0
	}
	hasBaseline := s.lastArrival.Sub(s.firstArrival) >= maxPauseLimit
	if pause >= maxPauseLimit || (hasBaseline && pause >= max(minPauseLimit, pauseFactor*s.longestPause)) {
		s.excludedTime += pause
		return true
	}
	if pauseFactor*pause > s.longestPause {
		s.longestPause, s.longestPauseAt = max(s.longestPause, pause), s.lastArrival
	}
	return false
}
