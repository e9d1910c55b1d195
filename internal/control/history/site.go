package history

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/verdict"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// A booked input that is late by less than minInputDelay has no incident, like a pause of the same length.
const minInputDelay = time.Second

// siteSchedule tells what should have been on air at one receiver.
type siteSchedule struct {
	// due includes booked. The other two sets are disjoint from it.
	due, booked, suspended, preempted intervalSet
	// lent is the time in which a take has the outputs, and is disjoint from due too.
	lent intervalSet
	// preemptions names the displacing streams, in order of time.
	preemptions []incident
}

func (s *siteSchedule) getSchedule(at int64) verdict.Schedule {
	switch {
	case s.suspended.containsInstant(at):
		return verdict.Suspended
	case s.preempted.containsInstant(at):
		return verdict.Preempted
	case s.booked.containsInstant(at):
		return verdict.Booked
	case s.due.containsInstant(at):
		return verdict.OnDemand
	}
	return verdict.Unscheduled
}

// addDueTime takes periods in order, each with the version that applied in it.
func (s *siteSchedule) addDueTime(period interval, v version) {
	s.due = s.due.appendInterval(period)
	if v.StartAt != 0 {
		s.booked = s.booked.appendInterval(period)
	}
}

// collectSchedules returns the schedule of each site that the query selects.
func (b *streamBuilder) collectSchedules() map[string]*siteSchedule {
	schedules := map[string]*siteSchedule{}
	getSchedule := func(site string) *siteSchedule {
		if schedules[site] == nil {
			schedules[site] = &siteSchedule{}
		}
		return schedules[site]
	}
	for index, v := range b.versions {
		due, preempted := b.versions.splitPeriod(index, b.end)
		for _, site := range v.SuspendedSites {
			schedule := getSchedule(site)
			schedule.suspended = schedule.suspended.appendInterval(due).appendInterval(preempted)
		}
		for _, node := range v.Hops {
			if node.Site == "" {
				continue
			}
			schedule := getSchedule(node.Site)
			if _, isOnDemand := slices.BinarySearch(v.OnDemandSites, node.Site); isOnDemand {
				for _, part := range collectTakeTime(v.Takes, node.Site, due) {
					schedule.addDueTime(part, v)
				}
				continue
			}
			lent := collectTakeTime(v.Loans, node.Site, due)
			for _, part := range lent {
				schedule.lent = schedule.lent.appendInterval(part)
			}
			for _, part := range newIntervalSet(due).subtract(lent) {
				schedule.addDueTime(part, v)
			}
			if preempted.end > preempted.start {
				schedule.preempted = schedule.preempted.appendInterval(preempted)
				schedule.preemptions = append(schedule.preemptions, incident{interval: preempted, detail: "pre-empted by stream " + cmp.Or(v.PreemptedBy, v.PendingPreemptor)})
			}
		}
	}
	maps.DeleteFunc(schedules, func(site string, _ *siteSchedule) bool { return !b.query.selectsSite(site) })
	return schedules
}

// siteHistory is one stream at one receiver.
type siteHistory struct {
	*siteSchedule
	builder  *streamBuilder
	gateways []*gatewayHistory
	// onAir is the union of the gateways' onAir.
	onAir intervalSet
	// end is the time up to which every live gateway has uploaded its records.
	end int64
}

// segment is a period with one verdict.
type segment struct {
	interval
	verdict.Verdict
	// gateway decides the verdict. isRecorded tells that it has its own incident for any error.
	gateway    *gatewayHistory
	isRecorded bool
}

// addSite adds the incidents and the totals of one receiver.
func (b *streamBuilder) addSite(report *streamReport, id string, gatewayIDs []string, schedule *siteSchedule) {
	site := &siteHistory{siteSchedule: schedule, builder: b, end: b.query.Now.UnixNano()}
	for _, gatewayID := range gatewayIDs {
		g := b.buildGatewayHistory(gatewayID, schedule.due)
		site.gateways, site.onAir = append(site.gateways, g), site.onAir.union(g.onAir)
		if lastSeen := b.nodes.getNode(gatewayID).getLastSeen(); b.query.Now.UnixNano()-lastSeen < maxUploadDelay && !b.isDownNow(gatewayID) {
			site.end = min(site.end, lastSeen)
		}
	}
	site.preempted, site.suspended = site.extendUntilOnAir(site.preempted), site.extendUntilOnAir(site.suspended)
	site.extendOutputAbsences()

	incidents := site.listRecordedIncidents()
	var onAir, errored, unknown intervalSet
	for _, part := range site.listSegments() {
		if part.isNegligible() {
			continue
		}
		if (part.IsErrored() && !part.isRecorded) || part.Cause == api.CauseSuspended || part.Cause == api.CauseNoOutput {
			incidents = append(incidents, site.describeSegment(part))
		}
		switch {
		case part.IsErrored():
			onAir, errored = onAir.appendInterval(part.interval), errored.appendInterval(part.interval)
		case part.State == verdict.OnAir:
			onAir = onAir.appendInterval(part.interval)
		case part.State == verdict.Unknown:
			unknown = unknown.appendInterval(part.interval)
		}
	}
	b.addIncidents(report, id, mergeIncidents(incidents, func(a, b uint64) uint64 { return max(a, b) }))

	// The leader and the gateway see the start and the end of a stream at slightly different times.
	unknown = unknown.subtract(site.lent).clip(b.window).selectLong(time.Second)
	computeTotals := func(period interval) api.ReceiverHistory {
		return api.ReceiverHistory{
			OnAirSeconds: onAir.clip(period).countSeconds(), ErroredSeconds: errored.clip(period).countSeconds(),
			UnknownSeconds: int64(unknown.clip(period).sumDurations().Round(time.Second).Seconds()),
		}
	}
	if times := newIntervalSet(slices.Concat(site.due, site.suspended, onAir)...).clip(b.window); len(times) > 0 {
		report.Receivers[id] = report.Receivers[id].Add(computeTotals(b.window))
		b.addLabelTotals(report, computeTotals)
		report.includeTimes(times)
	}
}

// extendUntilOnAir adds to each of periods the time in which the stream is then installed again and fills its playout buffer.
func (s *siteHistory) extendUntilOnAir(periods intervalSet) (extended intervalSet) {
	for _, period := range periods {
		resumed := s.onAir.clip(interval{period.end, period.end + restartAllowance})
		if len(resumed) > 0 && s.builder.source.silent.clip(interval{period.end, resumed[0].start}).sumDurations() < minInputDelay {
			period.end = resumed[0].start
		}
		extended = extended.appendInterval(period)
	}
	return extended
}

// extendOutputAbsences continues a gateway's lack of outputs through its own faults, in which it records
// none, for as long as its partner has none either. A fault that can reach no decoder is no errored time.
func (s *siteHistory) extendOutputAbsences() {
	lacksOutput := func(g *gatewayHistory) bool {
		return len(g.faults) > 0 && g.faults[0].measured.Fault == api.CauseNoOutput
	}
	if len(s.gateways) != 2 || !lacksOutput(s.gateways[0]) || !lacksOutput(s.gateways[1]) {
		return
	}
	for index, g := range s.gateways {
		absence, partner := &g.faults[0].periods, s.gateways[1-index]
		shared := partner.faults[0].periods.subtract(partner.unused)
		for _, fault := range collectPeriods(g.incidents, g.isOwnFault) {
			if latest := absence.clip(interval{fault.start - second, fault.start + 1}); len(latest) > 0 {
				*absence = absence.union(shared.clip(interval{latest[len(latest)-1].end, fault.end}))
			}
		}
	}
}

// listRecordedIncidents returns the gateways' incidents. One that the site's other gateway can make up for ends
// when that delivers. If it does so from the start, the incident becomes a failover.
func (s *siteHistory) listRecordedIncidents() (incidents []incident) {
	for _, g := range s.gateways {
		var partnerDelivery, partnerEnd intervalSet
		for _, partner := range s.gateways {
			if partner != g {
				partnerDelivery = partnerDelivery.union(partner.onAir.subtract(collectPeriods(partner.incidents, partner.isOwnFault)))
				lacksOutput := func(fault *incident) bool { return fault.cause == api.CauseNoOutput }
				partnerDelivery = partnerDelivery.subtract(partner.unused.intersect(collectPeriods(partner.incidents, lacksOutput)))
				partnerEnd = partner.findTimeAfterPlayout(s.due)
			}
		}
		for _, fault := range g.incidents {
			takeover := intervalSet{{fault.start, fault.start + int64(plan.MaxGap)}}.subtract(partnerEnd)
			if g.isOwnFault(&fault) && len(takeover) > 0 && partnerDelivery.contains(takeover[0]) {
				fault.detail = fmt.Sprintf("%s at %s for %v; the site's other gateway delivered", fault.cause, g.id, fault.getDuration().Round(time.Millisecond))
				fault.cause, fault.end, fault.lostCount = api.CauseFailover, fault.start, 0
			} else if covered := partnerDelivery.clip(fault.interval).selectLong(plan.MaxGap); g.isOwnFault(&fault) && len(covered) > 0 {
				share := float64(covered[0].start-fault.start) / float64(fault.getDuration())
				fault.end, fault.lostCount, fault.isOngoing = covered[0].start, uint64(math.Ceil(share*float64(fault.lostCount))), false
			}
			if fault.cause != api.CauseNoOutput { // The verdict tells whether that applies to the site.
				incidents = append(incidents, fault)
			}
		}
	}
	return incidents
}

// listBoundaries returns, in order, each time at which an argument of verdict.Judge may change.
func (s *siteHistory) listBoundaries() (times []int64) {
	sets := []intervalSet{s.due, s.booked, s.suspended, s.preempted}
	for _, g := range s.gateways {
		sets = append(sets, g.known, g.onAir, g.waiting, g.finished, g.down, g.unused)
		for _, fault := range g.faults {
			sets = append(sets, fault.periods)
		}
		// A gateway that is on air records the effects of the source itself.
		source, offAir := &s.builder.source, g.known.subtract(g.onAir)
		for _, set := range []intervalSet{source.flowing, source.silent, source.stopped, source.down} {
			sets = append(sets, offAir.intersect(set))
		}
	}
	for _, set := range sets {
		for _, part := range set {
			times = append(times, min(part.start, s.end), min(part.end, s.end))
		}
	}
	slices.Sort(times)
	return slices.Compact(times)
}

// listSegments returns the verdict for all of the site's time, in order.
func (s *siteHistory) listSegments() (segments []segment) {
	times, measurements := s.listBoundaries(), make([]verdict.Gateway, len(s.gateways))
	for index := 1; index < len(times); index++ {
		next := segment{interval: interval{times[index-1], times[index]}}
		schedule, isOnAir := s.getSchedule(next.start), s.onAir.containsInstant(next.start)
		if schedule == verdict.Unscheduled && isOnAir { // The playout buffer outlasts the stream.
			schedule = verdict.OnDemand
		}
		source := s.builder.source.measure(next.start, schedule)
		for offset, g := range s.gateways {
			// The source was sending when the messages in a playout buffer were ingested.
			if measurements[offset] = g.measure(next.start); isOnAir || measurements[offset].IsSettling {
				source.Flow = verdict.Flowing
			}
			measurements[offset].IsUnused = g.unused.containsInstant(next.start)
		}
		var deciding int
		if next.Verdict, deciding = verdict.Judge(schedule, source, measurements...); schedule == verdict.OnDemand || schedule == verdict.Booked {
			next.gateway, next.isRecorded = s.gateways[deciding], measurements[deciding].Flow == verdict.Flowing
		}
		if last := len(segments) - 1; last >= 0 && segments[last].Verdict == next.Verdict && segments[last].isRecorded == next.isRecorded {
			segments[last].end = next.end
		} else {
			segments = append(segments, next)
		}
	}
	return segments
}

// isNegligible reports whether the segment is only the moment in which the source, the gateway and a native receiver start or stop in turn.
func (s segment) isNegligible() bool {
	switch {
	case s.Cause == api.CauseNoOutput:
	case !s.IsErrored(), s.isRecorded, s.Cause == api.CausePreempted:
		return false
	case s.IsSourceFault:
		return s.getDuration() < minInputDelay
	}
	return s.getDuration() < verdict.SettleTime
}

// describeSegment returns the incident for a verdict that follows from the schedule, or from the absence of messages.
func (s *siteHistory) describeSegment(part segment) incident {
	b := s.builder
	fault := incident{interval: part.interval, cause: part.Cause}
	// The last moments may have another verdict, because the source has not uploaded them yet.
	fault.isOngoing = b.end == b.query.Now.UnixNano() && (part.end == s.end || (part.end > s.end-maxUploadDelay &&
		s.getSchedule(part.start) == s.getSchedule(s.end-1) && !s.onAir.overlaps(interval{part.end, s.end})))
	switch {
	case part.Cause == api.CauseSuspended:
	case part.Cause == api.CausePreempted:
		fault.detail = findLatest(s.preemptions, part.end).detail
	case part.Cause == api.CauseNoOutput:
		absences := slices.DeleteFunc(slices.Clone(part.gateway.incidents), func(other incident) bool { return other.cause != part.Cause })
		fault.target, fault.detail = part.gateway.id, findLatest(absences, part.end).detail
	case part.Cause == api.CauseInputLost:
		fault.target = b.versions.getLatestLive().Source
		if silence := findLatest(b.source.silences, part.end); silence.touches(part.interval) {
			fault.detail = silence.paddingDetail
		}
	case part.IsSourceFault:
		fault.target, _ = b.source.findOutage(part.interval)
	case part.Cause == api.CauseGatewayDown:
		fault.target = part.gateway.id
	default:
		fault.target = part.gateway.findFailedLink(part.interval)
		lost := part.interval
		if backlog := part.gateway.measureFirstBacklog(part.end); backlog > plan.MaxGap {
			lost.end -= int64(backlog)
			if lost.getDuration() < plan.MaxGap {
				fault.cause = api.CauseLate
				break
			}
		}
		fault.lostCount = estimateLoss(b.source.getMessageRate("", part.start), lost)
	}
	return fault
}
