package history

import (
	"maps"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/archive"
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
	// totalsByLabel is keyed by "key=value". It becomes LabelTotals unless that follows from Labels.
	totalsByLabel map[string]api.ReceiverHistory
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
// laterVersions starts with the next version, if versions lacks the newest.
func (r *reportBuilder) addIncarnation(report *streamReport, versions incarnation, sites map[string]string, entries, laterVersions []archive.Entry) {
	b := &streamBuilder{reportBuilder: r, versions: versions, sites: sites, records: decodeRecords(entries)}
	maps.DeleteFunc(b.records, func(node string, _ []*record) bool {
		_, isInStream := sites[node]
		return !isInStream
	})
	b.end = b.findEnd(decodeEntries[version](laterVersions))
	b.source, b.pathFaults = b.buildSourceHistory(), b.collectPathFaults()

	gateways := map[string][]string{}
	for _, node := range slices.Sorted(maps.Keys(sites)) {
		if site := sites[node]; site != "" && r.query.selectsSite(site) {
			gateways[site] = append(gateways[site], node)
		}
	}
	for site, schedule := range b.collectSchedules() {
		b.addSite(report, site, gateways[site], schedule)
	}
	latest := versions.getLatestLive()
	if r.query.selectsSite(latest.SourceSite) {
		b.addIncidents(report, latest.SourceSite, b.source.redundantIncidents)
	}
	report.Labels = latest.Labels
	if from := convertToTime(max(r.window.start, versions[0].At)); r.query.From.IsZero() && (report.From.IsZero() || from.Before(report.From)) {
		report.From = from
	}
	if r.query.To.IsZero() {
		report.To = convertToTime(b.end)
	}
}

// findEnd uses the records for a stream whose deletion has no version, because the leader failed before it stored one.
func (b *streamBuilder) findEnd(laterVersions []version) int64 {
	last := b.versions[len(b.versions)-1]
	if stream := b.state.FindStream(last.ID); stream != nil && stream.Number == last.Number {
		return b.query.Now.UnixNano()
	}
	if len(laterVersions) > 0 {
		return laterVersions[0].At
	}
	end := last.At
	for _, records := range b.records {
		for _, stored := range records {
			end = max(end, stored.EndAt)
		}
	}
	return end
}

// addLabelTotals adds one receiver's totals to each label, for the time in which the stream had it.
// Labels change at a whole second, so that no second counts twice.
func (b *streamBuilder) addLabelTotals(report *streamReport, computeTotals func(interval) api.ReceiverHistory) {
	labels, start := b.versions[0].Labels, b.window.start
	addPeriod := func(end int64) {
		totals := computeTotals(interval{start, min(end, b.window.end)})
		for key, value := range labels {
			if start <= b.window.end && end > b.window.start {
				report.totalsByLabel[key+"="+value] = report.totalsByLabel[key+"="+value].Add(totals)
			}
		}
		start = max(start, end)
	}
	for _, v := range b.versions {
		if len(v.Hops) > 0 && !maps.Equal(v.Labels, labels) {
			addPeriod(v.At - v.At%second)
			labels = v.Labels
		}
	}
	addPeriod(b.window.end)
}

func (b *streamBuilder) addIncidents(report *streamReport, site string, incidents []incident) {
	for index := range incidents {
		if incidents[index].touches(b.window) {
			report.incidents = append(report.incidents, siteIncident{&incidents[index], site})
		}
	}
}
