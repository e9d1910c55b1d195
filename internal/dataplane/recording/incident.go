package recording

import (
	"cmp"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// Occurrences of one cause that are less than mergeDistance apart are one incident.
	mergeDistance = 500 * time.Millisecond
	// One cause starts at most incidentBurst incidents at once, and then one in each incidentInterval.
	// Further occurrences extend the latest incident, which bounds the records of a flapping stream.
	incidentBurst    = 100
	incidentInterval = time.Minute
)

// incidentSeries holds the incidents of one cause.
type incidentSeries struct {
	latest *entry
	// fullAt is when the token bucket of new incidents is full again.
	fullAt monotime.Time
}

// occurrence is one observation of a fault.
type occurrence struct {
	cause      api.Cause
	start, end monotime.Time
	lostCount  uint64
	errors     api.InputErrorCounts
	detail     string
	// isRedundant and hasPadding are the fields of a nodeapi.HistoryRecord.
	isRedundant, hasPadding bool
}

// addOccurrence starts an incident, or extends the latest one of the same cause.
func (s *span) addOccurrence(fault occurrence) {
	if s.current == nil {
		return
	}
	if s.incidents == nil {
		s.incidents = map[api.Cause]*incidentSeries{}
	}
	series := s.incidents[fault.cause]
	if series == nil {
		series = &incidentSeries{}
		s.incidents[fault.cause] = series
	}
	if !series.mustExtend(fault) {
		record := s.template
		record.Kind, record.IsOpen, record.Cause, record.IsRedundant = s.incidentKind, false, fault.cause, fault.isRedundant
		series.latest, series.fullAt = s.log.addEntry(record, fault.start), max(series.fullAt, fault.start).Add(incidentInterval)
		s.totals.IncidentCount++
	}
	incident := series.latest
	incident.EndAt, incident.Detail = max(incident.EndAt, int64(fault.end)), cmp.Or(fault.detail, incident.Detail)
	incident.HasPadding = incident.HasPadding || fault.hasPadding
	incident.LostCount += fault.lostCount
	incident.Errors.Add(fault.errors)
	s.totals.LostCount += fault.lostCount
	s.log.markChanged(incident)
}

func (i *incidentSeries) mustExtend(fault occurrence) bool {
	if i.latest == nil || i.latest.IsRedundant != fault.isRedundant {
		return false
	}
	isOtherDefect := fault.cause == api.CauseInputDefect && fault.detail != i.latest.Detail
	isAdjacent := fault.start.Sub(monotime.Time(i.latest.EndAt)) < mergeDistance
	return (isAdjacent && !isOtherDefect) || i.fullAt.Sub(fault.start) >= incidentBurst*incidentInterval
}
