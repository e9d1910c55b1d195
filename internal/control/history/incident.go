package history

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/palomar-broadcast/treecast/api"
)

// incident is an api.Incident of one gateway, while a report is being built.
type incident struct {
	interval
	// cause is empty for a silence that the receiver could not classify, because no message followed it.
	cause          api.Cause
	target, detail string
	// paddingDetail is detail for a source's silence in which messages without a programme arrived.
	paddingDetail string
	lostCount     uint64
	errors        api.InputErrorCounts
	isOngoing     bool
}

func newIncident(stored *record) incident {
	fault := incident{
		interval: interval{stored.StartAt, stored.EndAt}, cause: stored.Cause, target: stored.Node,
		detail: stored.Detail, lostCount: stored.LostCount, errors: stored.Errors,
	}
	if stored.HasPadding {
		fault.paddingDetail = stored.Detail
	}
	return fault
}

// isNetworkFault reports whether messages were lost or late on their way.
func (i *incident) isNetworkFault() bool {
	return i.cause == api.CauseNetworkLoss || i.cause == api.CauseLate
}

func (i *incident) convertToAPI(site string) api.Incident {
	return api.Incident{
		StartAt: convertToTime(i.start), DurationMs: i.getDuration().Milliseconds(), Site: site, Cause: i.cause, Target: i.target,
		LostCount: i.lostCount, InputErrorCounts: i.errors, Detail: i.detail, IsOngoing: i.isOngoing,
	}
}

func sortIncidents(incidents []incident) {
	slices.SortFunc(incidents, func(a, b incident) int { return cmp.Compare(a.start, b.start) })
}

// findLatest returns the last of the sorted incidents that starts before the given time, or the zero incident.
func findLatest(incidents []incident, before int64) incident {
	if count := sort.Search(len(incidents), func(index int) bool { return incidents[index].start >= before }); count > 0 {
		return incidents[count-1]
	}
	return incident{}
}

// collectPeriods returns the time of the selected incidents. One without a duration still marks its instant.
func collectPeriods(incidents []incident, isSelected func(*incident) bool) intervalSet {
	var periods []interval
	for index := range incidents {
		if fault := &incidents[index]; isSelected(fault) {
			periods = append(periods, interval{fault.start, max(fault.end, fault.start+1)})
		}
	}
	return newIntervalSet(periods...)
}

// mergeIncidents sorts incidents, and joins those with one cause and target that are less than
// mergeDistance apart. combineLosses returns the loss of the joined incident.
func mergeIncidents(incidents []incident, combineLosses func(a, b uint64) uint64) []incident {
	const mergeDistance = second / 4
	type series struct {
		cause          api.Cause
		target, defect string
	}
	sortIncidents(incidents)
	merged, latestIndices := incidents[:0], map[series]int{}
	for _, next := range incidents {
		key := series{cause: next.cause, target: next.target}
		if next.cause == api.CauseInputDefect {
			key.defect = next.detail
		}
		if index, found := latestIndices[key]; found && next.start < merged[index].end+mergeDistance {
			latest := &merged[index]
			latest.end, latest.lostCount = max(latest.end, next.end), combineLosses(latest.lostCount, next.lostCount)
			latest.detail, latest.isOngoing = cmp.Or(latest.detail, next.detail), latest.isOngoing || next.isOngoing
		} else {
			latestIndices[key], merged = len(merged), append(merged, next)
		}
	}
	return merged
}

// estimateLoss returns the number of messages that a stream has in period.
func estimateLoss(messageRate float32, period interval) uint64 {
	return uint64(max(0, math.Round(float64(messageRate)*period.getDuration().Seconds())))
}
