package history

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/archive"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// maxUploadDelay is how long after the fact the records of a live gateway may arrive. That time is not unknown yet.
const maxUploadDelay = 3 * second

// streamBuilder builds the history of one incarnation.
type streamBuilder struct {
	*reportBuilder
	versions incarnation
	// end is when the last version stopped applying, or now.
	end int64
	// sites is the result of incarnation.collectSites. records and pathFaults have the same keys.
	sites      map[string]string
	records    map[string][]*record
	pathFaults map[string][]incident
	source     sourceHistory
}

// siteIncident is an element of a report.
type siteIncident struct {
	*incident
	site string
}

// streamReport accumulates the incarnations of one id.
type streamReport struct {
	api.StreamHistory
	incidents []siteIncident
}

// includeTimes widens StartAt and EndAt to cover times.
func (r *streamReport) includeTimes(times intervalSet) {
	if !r.StartAt.IsZero() {
		times = times.union(intervalSet{{r.StartAt.UnixNano(), r.EndAt.UnixNano()}})
	}
	if len(times) > 0 {
		r.StartAt, r.EndAt = convertToTime(times[0].start), convertToTime(times[len(times)-1].end)
	}
}

// addIncarnation adds the incidents and the totals of versions to report. entries holds its gateways' records.
func (r *reportBuilder) addIncarnation(report *streamReport, versions incarnation, sites map[string]string, entries []archive.Entry) {
	b := &streamBuilder{reportBuilder: r, versions: versions, sites: sites, records: decodeRecords(entries)}
	maps.DeleteFunc(b.records, func(node string, _ []*record) bool {
		_, isInStream := sites[node]
		return !isInStream
	})
	b.end = b.findEnd()
	b.source, b.pathFaults = b.buildSourceHistory(), b.collectPathFaults()

	gateways := map[string][]string{}
	for _, node := range slices.Sorted(maps.Keys(sites)) {
		if site := sites[node]; site != "" && r.query.selectsSite(site) {
			gateways[site] = append(gateways[site], node)
		}
	}
	expected, preemptions := b.collectSchedules()
	for site, ids := range gateways {
		b.addSite(report, site, ids, newIntervalSet(expected[site]...), preemptions[site])
	}
	latest := versions.getLatestLive()
	if r.query.selectsSite(latest.SourceSite) {
		b.addIncidents(report, latest.SourceSite, b.source.redundantIncidents)
	}
	if report.Labels = latest.Labels; r.query.From.IsZero() && report.From.IsZero() {
		report.From = convertToTime(max(r.window.start, versions[0].At))
	}
	if r.query.To.IsZero() {
		report.To = convertToTime(b.end)
	}
}

// findEnd uses the records for a stream whose deletion has no version, because the leader failed before it stored one.
func (b *streamBuilder) findEnd() int64 {
	last := b.versions[len(b.versions)-1]
	if stream := b.state.FindStream(last.ID); stream != nil && stream.Number == last.Number {
		return b.query.Now.UnixNano()
	}
	end := last.At
	for _, records := range b.records {
		for _, stored := range records {
			end = max(end, stored.EndAt)
		}
	}
	return end
}

// collectSchedules returns when each site was a receiver, and when a pre-emption suspended that.
func (b *streamBuilder) collectSchedules() (expected map[string][]interval, preemptions map[string][]incident) {
	expected, preemptions = map[string][]interval{}, map[string][]incident{}
	for index, v := range b.versions {
		period := b.versions.getPeriod(index, b.end)
		for _, node := range v.Hops {
			switch periods := expected[node.Site]; {
			case node.Site == "" || period.end <= period.start:
			case v.PreemptedBy != "":
				fault := incident{interval: period, cause: api.CausePreempted, detail: "pre-empted by stream " + v.PreemptedBy, isOngoing: period.end == b.query.Now.UnixNano()}
				preemptions[node.Site] = append(preemptions[node.Site], fault)
			case len(periods) > 0 && periods[len(periods)-1].end >= period.start:
				periods[len(periods)-1].end = period.end
			default:
				expected[node.Site] = append(periods, period)
			}
		}
	}
	return expected, preemptions
}

// addSite adds one receiver. A site with two gateways is errored by the network only while neither delivers.
func (b *streamBuilder) addSite(report *streamReport, site string, gatewayIDs []string, expected intervalSet, incidents []incident) {
	errored := collectPeriods(incidents, func(*incident) bool { return true })
	onAir, window := errored, b.window
	var known, delivered intervalSet
	histories, deliveries := make([]*gatewayHistory, len(gatewayIDs)), make([]intervalSet, len(gatewayIDs))
	for index, id := range gatewayIDs {
		g := b.buildGatewayHistory(id, expected)
		histories[index], deliveries[index] = g, g.onAir.subtract(collectPeriods(g.incidents, g.isOwnFault))
		onAir, known, delivered = onAir.union(g.onAir), known.union(g.known), delivered.union(deliveries[index])
		errored = errored.union(collectPeriods(g.incidents, func(fault *incident) bool { return fault.cause != api.CauseFailover && !g.isOwnFault(fault) }))
		if lastSeen := b.nodes.getNode(id).getLastSeen(); b.query.Now.UnixNano()-lastSeen < maxUploadDelay && !b.isDownNow(id) {
			window.end = min(window.end, lastSeen)
		}
	}
	for index, g := range histories {
		for other, delivery := range deliveries {
			if other != index {
				g.maskOwnFaults(delivery)
			}
		}
		incidents = append(incidents, g.incidents...)
	}
	b.addIncidents(report, site, mergeIncidents(incidents, func(a, b uint64) uint64 { return max(a, b) }))

	onAir = onAir.clip(window)
	totals := report.Receivers[site]
	totals.OnAirSeconds += onAir.countSeconds()
	totals.ErroredSeconds += onAir.subtract(delivered).union(errored.intersect(onAir)).countSeconds()
	// The leader and the gateway see the start and the end of a stream at slightly different times.
	totals.UnknownSeconds += int64(expected.clip(window).subtract(known).selectLong(time.Second).sumDurations().Round(time.Second).Seconds())
	if totalSeconds := totals.OnAirSeconds + totals.UnknownSeconds; totalSeconds > 0 {
		totals.Availability = float64(totals.OnAirSeconds-totals.ErroredSeconds) / float64(totalSeconds)
	}
	if totals != (api.ReceiverHistory{}) || expected.overlaps(b.window) {
		report.Receivers[site] = totals
		report.includeTimes(expected.union(onAir).clip(b.window))
	}
}

// isOwnFault reports whether the site's other gateway can make up for fault.
func (g *gatewayHistory) isOwnFault(fault *incident) bool {
	return fault.isNetworkFault() || (fault.cause == api.CauseGatewayDown && fault.target == g.id)
}

// maskOwnFaults turns each fault that began while the site's other gateway delivered into a failover.
func (g *gatewayHistory) maskOwnFaults(partnerDelivery intervalSet) {
	for index := range g.incidents {
		fault := &g.incidents[index]
		if g.isOwnFault(fault) && partnerDelivery.contains(interval{fault.start, fault.start + int64(plan.MaxGap)}) {
			fault.detail = fmt.Sprintf("%s at %s for %v; the site's other gateway delivered", fault.cause, g.id, fault.getDuration().Round(time.Millisecond))
			fault.cause, fault.end, fault.lostCount = api.CauseFailover, fault.start, 0
		}
	}
}

func (b *streamBuilder) addIncidents(report *streamReport, site string, incidents []incident) {
	for index := range incidents {
		if incidents[index].touches(b.window) {
			report.incidents = append(report.incidents, siteIncident{&incidents[index], site})
		}
	}
}
