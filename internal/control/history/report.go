package history

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/archive"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/label"
)

const (
	// MaxStreamCount bounds the streams in one report.
	MaxStreamCount = 5000
	// maxVersionCount bounds the memory of a search by label or site.
	maxVersionCount = 200_000
)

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
}

func (q Query) getWindow(store Store) interval {
	return interval{max(convertToNanoseconds(q.From), store.GetHorizon()), min(convertToNanoseconds(cmp.Or(q.To, q.Now)), q.Now.UnixNano())}
}

func (q Query) selectsSite(site string) bool { return q.Site == "" || q.Site == site }

// reportBuilder holds what the streams of one report share.
type reportBuilder struct {
	state   *state.State
	query   Query
	window  interval
	nodes   network
	outages map[string][]nodeOutage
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
	if len(incarnations) == 0 || incarnations[0][0].ID != id {
		return api.StreamHistory{}, api.NewProblem(api.ProblemNotFound, "stream %.80q does not exist and has no history", id)
	}
	if query.From.IsZero() && query.To.IsZero() {
		incarnations = incarnations[len(incarnations)-1:]
	}
	histories, err := buildHistories(ctx, store, current, incarnations, query)
	if err != nil {
		return api.StreamHistory{}, err
	}
	return histories[0], nil
}

// ListStreamHistories returns the history of each stream that had query.Labels and the receiver query.Site at some time of the query.
func ListStreamHistories(ctx context.Context, store Store, current *state.State, query Query) ([]api.StreamHistory, error) {
	window := query.getWindow(store)
	selected := archive.Range{Prefix: versionPrefix, MinEndAt: window.start, MaxEndAt: window.end + int64(versionLifetime), Limit: maxVersionCount}
	results, err := store.Scan(ctx, []archive.Range{selected})
	if err != nil {
		return nil, err
	}
	incarnations := slices.DeleteFunc(groupVersions(decodeEntries[version](results[0])), func(versions incarnation) bool {
		for index, v := range versions {
			due, preempted := versions.splitPeriod(index, window.end)
			if (due.touches(window) || preempted.touches(window)) && label.MatchAll(v.Labels, query.Labels) &&
				(slices.Contains(v.SuspendedSites, query.Site) || slices.ContainsFunc(v.Hops, func(node hop) bool { return query.selectsSite(node.Site) })) {
				return false
			}
		}
		return true
	})
	if len(results[0]) >= maxVersionCount || len(incarnations) > MaxStreamCount {
		return nil, api.NewProblem(api.ProblemInvalid,
			"the period has more than %d selected streams or %d changes of streams; shorten it with from and to", MaxStreamCount, maxVersionCount)
	}
	return buildHistories(ctx, store, current, incarnations, query)
}

// buildHistories returns one history for each id. incarnations is in order of id.
func buildHistories(ctx context.Context, store Store, current *state.State, incarnations []incarnation, query Query) ([]api.StreamHistory, error) {
	builder := &reportBuilder{state: current, query: query, window: query.getWindow(store), outages: map[string][]nodeOutage{}}
	var ranges []archive.Range
	sites, allSites := make([]map[string]string, len(incarnations)), map[string]string{}
	for index, versions := range incarnations {
		sites[index] = versions.collectSites()
		maps.Copy(allSites, sites[index])
		prefix := formatStreamKey(streamRecordPrefix, versions[0].ID, versions[0].Number)
		ranges = append(ranges, archive.Range{Prefix: prefix, MinEndAt: builder.window.start - openRecordAge})
	}
	nodeIDs := slices.Collect(maps.Keys(allSites))
	results, err := store.Scan(ctx, append(ranges, listNetworkRanges(nodeIDs, builder.window.start)...))
	if err != nil {
		return nil, err
	}
	builder.nodes = newNetwork(nodeIDs, results[len(ranges):])

	histories := []api.StreamHistory{}
	for index := 0; index < len(incarnations); {
		report := &streamReport{StreamHistory: api.StreamHistory{ID: incarnations[index][0].ID, Receivers: map[string]api.ReceiverHistory{}}}
		for ; index < len(incarnations) && incarnations[index][0].ID == report.ID; index++ {
			builder.addIncarnation(report, incarnations[index], sites[index], results[index])
		}
		histories = append(histories, builder.completeReport(report))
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
	return report.StreamHistory
}

func (r *reportBuilder) isDownNow(id string) bool {
	node, found := r.state.Graph().FindNode(id)
	return found && r.state.Outage().ContainsNode(node)
}

func (r *reportBuilder) listOutages(id string) []nodeOutage {
	if _, isListed := r.outages[id]; !isListed {
		r.outages[id] = r.nodes.listOutages(id, r.query.Now.UnixNano(), r.isDownNow(id))
	}
	return r.outages[id]
}
