package history

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/archive"
	"github.com/palomar-broadcast/treecast/internal/control/scope"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/label"
)

// versionPageSize is the number of versions whose streams a report on several holds in memory at one time.
const versionPageSize = 500

// Query selects a part of the history.
type Query struct {
	// From and To default to the oldest record and to Now.
	Now, From, To time.Time
	// Site, unless empty, selects one receiver.
	Site string
	// Labels holds "key" and "key=value" selectors, which must all match.
	Labels []string
	// MaxIncidentCount applies to each stream.
	MaxIncidentCount int
	// Scope, unless nil, limits the streams, the sites and the incidents' details.
	Scope *scope.Scope
}

// getWindow truncates From and To like convertToTime, so that a report's totals are those of the period that it states.
func (q Query) getWindow(store Store) interval {
	from, to := q.From.Truncate(time.Millisecond), q.To.Truncate(time.Millisecond)
	return interval{max(convertToNanoseconds(from), store.GetHorizon()), min(convertToNanoseconds(cmp.Or(to, q.Now)), q.Now.UnixNano())}
}

func (q Query) selectsSite(site string) bool {
	return (q.Site == "" || q.Site == site) && q.Scope.HasSite(site)
}

// reportBuilder holds what the streams of one report share.
type reportBuilder struct {
	store  Store
	state  *state.State
	query  Query
	window interval
	// nodes is nil until the first stream. It has the links' records of the nodes in loadedNodeIDs.
	nodes         network
	loadedNodeIDs map[string]bool
	outages       map[string][]nodeOutage
}

func newReportBuilder(store Store, current *state.State, query Query) *reportBuilder {
	return &reportBuilder{store: store, state: current, query: query, window: query.getWindow(store), loadedNodeIDs: map[string]bool{}, outages: map[string][]nodeOutage{}}
}

// BuildStreamHistory returns the history of the stream with the given id. Without query.From and
// query.To it covers the latest stream with that id, and otherwise all that had it in that time.
func BuildStreamHistory(ctx context.Context, store Store, current *state.State, id string, query Query) (api.StreamHistory, error) {
	results, err := store.Scan(ctx, []archive.Range{{Prefix: versionPrefix + id + separator}})
	if err != nil {
		return api.StreamHistory{}, err
	}
	incarnations := groupVersions(decodeEntries[version](results[0]))
	if stream := current.FindStream(id); stream != nil && !slices.ContainsFunc(incarnations, func(i incarnation) bool { return i[0].Number == stream.Number }) {
		unstored := newVersion(current.Graph(), stream)
		unstored.At = query.Now.UnixNano() - 1
		incarnations = append(incarnations, incarnation{unstored})
	}
	incarnations = slices.DeleteFunc(incarnations, func(versions incarnation) bool { return !query.seesIncarnation(current, versions) })
	if len(incarnations) == 0 || incarnations[0][0].ID != id {
		return api.StreamHistory{}, api.NewProblem(api.ProblemNotFound, "stream %.80q does not exist and has no history", id)
	}
	if sortIncarnations(incarnations, current); query.From.IsZero() && query.To.IsZero() {
		incarnations = incarnations[len(incarnations)-1:]
	}
	histories, err := newReportBuilder(store, current, query).buildHistories(ctx, incarnations)
	if err != nil {
		return api.StreamHistory{}, err
	}
	return histories[0], nil
}

// VisitStreamHistories calls visit, in order of id, with the history of each stream that had query.Labels and the
// receiver query.Site at some time of the query. Its memory does not grow with the number of streams.
func VisitStreamHistories(ctx context.Context, store Store, current *state.State, query Query, visit func(api.StreamHistory) error) error {
	builder := newReportBuilder(store, current, query)
	page := archive.Range{Prefix: versionPrefix, MinEndAt: builder.window.start, MaxEndAt: builder.window.end + int64(versionLifetime), Limit: versionPageSize}
	var pending []version
	for isLastPage := false; !isLastPage; {
		results, err := store.Scan(ctx, []archive.Range{page})
		if err = cmp.Or(context.Cause(ctx), err); err != nil {
			return err
		}
		// Beyond the limit, the union lacks the entries of a replica that has reached it.
		entries := results[0][:min(len(results[0]), versionPageSize)]
		pending = append(pending, decodeEntries[version](entries)...)
		completeCount := len(pending)
		if isLastPage = len(entries) < versionPageSize; !isLastPage {
			page.Start = entries[len(entries)-1].Key + "\x00"
			// The next page may have more versions of the last id.
			completeCount = max(0, slices.IndexFunc(pending, func(v version) bool { return v.ID == pending[len(pending)-1].ID }))
		}
		incarnations := slices.DeleteFunc(groupVersions(pending[:completeCount]), builder.isExcluded)
		sortIncarnations(incarnations, current)
		histories, err := builder.buildHistories(ctx, incarnations)
		for index := 0; err == nil && index < len(histories); index++ {
			err = visit(histories[index])
		}
		if err != nil {
			return err
		}
		pending = slices.Delete(pending, 0, completeCount)
	}
	return nil
}

// sortIncarnations orders incarnations by id, and puts the one that existed last at the end. After a restore, that need not have the highest number.
func sortIncarnations(incarnations []incarnation, current *state.State) {
	getLastTime := func(versions incarnation) int64 {
		if stream := current.FindStream(versions[0].ID); stream != nil && stream.Number == versions[0].Number {
			return math.MaxInt64
		}
		return versions.getLatestLive().At
	}
	slices.SortStableFunc(incarnations, func(a, b incarnation) int {
		return cmp.Or(strings.Compare(a[0].ID, b[0].ID), cmp.Compare(getLastTime(a), getLastTime(b)))
	})
}

// isExcluded reports whether no version has the query's labels and site within its time.
func (r *reportBuilder) isExcluded(versions incarnation) bool {
	for index, v := range versions {
		due, preempted := versions.splitPeriod(index, r.window.end)
		if (due.touches(r.window) || preempted.touches(r.window)) && label.MatchAll(v.Labels, r.query.Labels) &&
			(slices.Contains(v.SuspendedSites, r.query.Site) || slices.ContainsFunc(v.Hops, func(node hop) bool { return r.query.selectsSite(node.Site) })) {
			return !r.query.seesIncarnation(r.state, versions)
		}
	}
	return true
}

// buildHistories returns one history for each id. incarnations is in order of id.
func (r *reportBuilder) buildHistories(ctx context.Context, incarnations []incarnation) ([]api.StreamHistory, error) {
	if len(incarnations) == 0 {
		return nil, nil
	}
	// The first half of ranges selects the records. The second selects each incarnation's first version after the query's time.
	ranges := make([]archive.Range, 2*len(incarnations))
	var newNodeIDs []string
	sites := make([]map[string]string, len(incarnations))
	for index, versions := range incarnations {
		sites[index] = versions.collectSites()
		for id := range sites[index] {
			if !r.loadedNodeIDs[id] {
				r.loadedNodeIDs[id], newNodeIDs = true, append(newNodeIDs, id)
			}
		}
		prefix := formatStreamKey(streamRecordPrefix, versions[0].ID, versions[0].Number)
		ranges[index] = archive.Range{Prefix: prefix, MinEndAt: r.window.start - openRecordAge}
		prefix = formatStreamKey(versionPrefix, versions[0].ID, versions[0].Number)
		ranges[len(incarnations)+index] = archive.Range{Prefix: prefix, Start: prefix + formatNumbers(uint64(versions[len(versions)-1].At)+1), Limit: 1}
	}
	if ranges = append(ranges, listLinkRanges(newNodeIDs, r.window.start)...); r.nodes == nil {
		ranges = append(ranges, runRange)
	}
	results, err := r.store.Scan(ctx, ranges)
	if err != nil {
		return nil, err
	}
	if r.nodes == nil {
		r.nodes = newNetwork(results[len(results)-1])
	}
	r.nodes.addLinkRecords(newNodeIDs, results[2*len(incarnations):])

	var histories []api.StreamHistory
	for index := 0; index < len(incarnations); {
		report := &streamReport{StreamHistory: api.StreamHistory{ID: incarnations[index][0].ID, Receivers: map[string]api.ReceiverHistory{}}}
		report.totalsByLabel = map[string]api.ReceiverHistory{}
		for ; index < len(incarnations) && incarnations[index][0].ID == report.ID; index++ {
			r.addIncarnation(report, incarnations[index], sites[index], results[index], results[len(incarnations)+index])
		}
		histories = append(histories, r.completeReport(report))
	}
	return histories, nil
}

func (r *reportBuilder) completeReport(report *streamReport) api.StreamHistory {
	slices.SortFunc(report.incidents, func(a, b siteIncident) int {
		if a.start != b.start {
			return cmp.Compare(a.start, b.start)
		}
		return cmp.Or(strings.Compare(a.site, b.site), cmp.Compare(a.cause, b.cause))
	})
	report.OmittedIncidentCount = max(0, len(report.incidents)-r.query.MaxIncidentCount)
	report.Incidents = make([]api.Incident, 0, len(report.incidents)-report.OmittedIncidentCount)
	for _, fault := range report.incidents[report.OmittedIncidentCount:] {
		report.Incidents = append(report.Incidents, fault.convertToAPI(fault.site))
	}
	report.From, report.To = cmp.Or(report.From, convertToTime(r.window.start)), cmp.Or(report.To, convertToTime(r.window.end))
	if !maps.Equal(report.totalsByLabel, api.NewStreamHistoryList([]api.StreamHistory{report.StreamHistory}).LabelTotals) {
		report.LabelTotals = report.totalsByLabel
	}
	r.query.Scope.RedactHistory(&report.StreamHistory)
	return report.StreamHistory
}

func (r *reportBuilder) isDownNow(id string) bool {
	node, found := r.state.Graph().FindNode(id)
	return found && r.state.Outage().ContainsNode(node)
}

func (r *reportBuilder) listOutages(id string) []nodeOutage {
	if outages, isListed := r.outages[id]; isListed {
		return outages
	}
	if _, found := r.state.Graph().FindNode(id); found {
		r.outages[id] = r.nodes.listOutages(id, r.query.Now.UnixNano(), r.isDownNow(id))
	} else {
		r.outages[id] = r.nodes.listRemovedOutages(id)
	}
	return r.outages[id]
}
