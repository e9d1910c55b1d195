package client

import (
	"context"
	"net/url"
	"strconv"
	"time"

	"github.com/palomar-broadcast/treecast/api"
)

// HistoryFilter selects a part of the history. Each field is optional.
type HistoryFilter struct {
	From, To time.Time
	// Site selects one receiver.
	Site string
	// MaxIncidentCount replaces the manager's limit on the incidents of each stream.
	MaxIncidentCount int
}

func (f HistoryFilter) buildQuery() url.Values {
	query := buildOptionalQuery(map[string]string{api.QuerySite: f.Site}, map[string]time.Time{api.QueryFrom: f.From, api.QueryTo: f.To})
	if f.MaxIncidentCount != 0 {
		query.Set(api.QueryLimit, strconv.Itoa(f.MaxIncidentCount))
	}
	return query
}

// buildOptionalQuery omits each parameter that has its zero value.
func buildOptionalQuery(texts map[string]string, times map[string]time.Time) url.Values {
	query := url.Values{}
	for name, value := range texts {
		if value != "" {
			query.Set(name, value)
		}
	}
	for name, value := range times {
		if !value.IsZero() {
			query.Set(name, value.Format(time.RFC3339Nano))
		}
	}
	return query
}

// GetStreamHistory returns the incidents and the availability of a stream, which may be deleted. By default it covers the stream's life.
func (c *Client) GetStreamHistory(ctx context.Context, id string, filter HistoryFilter) (api.StreamHistory, error) {
	return callJSON[api.StreamHistory](ctx, c, request{route: api.RouteGetStreamHistory, id: id, query: filter.buildQuery()})
}

// ListStreamHistories returns the history of each stream that matches filter and all the
// "key" or "key=value" selectors in labels. By default it covers the last 24 hours.
func (c *Client) ListStreamHistories(ctx context.Context, labels []string, filter HistoryFilter) ([]api.StreamHistory, error) {
	query := filter.buildQuery()
	query[api.QueryLabel] = labels
	list, err := callJSON[api.StreamHistoryList](ctx, c, request{route: api.RouteListStreamHistory, query: query})
	return list.Streams, err
}

// GetLinkHistory returns the downtime of a link. from and to are optional.
func (c *Client) GetLinkHistory(ctx context.Context, id string, from, to time.Time) (api.LinkHistory, error) {
	return callJSON[api.LinkHistory](ctx, c, request{route: api.RouteGetLinkHistory, id: id, query: HistoryFilter{From: from, To: to}.buildQuery()})
}

// ListAlarms returns the faults that last now, critical ones first.
func (c *Client) ListAlarms(ctx context.Context) ([]api.Alarm, error) {
	list, err := callJSON[api.AlarmList](ctx, c, request{route: api.RouteListAlarms})
	return list.Alarms, err
}

// SearchEvents returns up to limit events of the last 90 days, oldest first. With a time in filter
// it returns the first that match, and otherwise the newest. For the next page, set filter.Since and
// after to the time and the sequence number of the last event. after is zero for the first page.
func (c *Client) SearchEvents(ctx context.Context, filter api.EventFilter, after uint64, limit int) ([]api.Event, error) {
	query := buildOptionalQuery(
		map[string]string{api.QueryStream: filter.Stream, api.QueryTarget: filter.Target, api.QueryLimit: strconv.Itoa(limit)},
		map[string]time.Time{api.QuerySince: filter.Since, api.QueryUntil: filter.Until})
	if after != 0 {
		query.Set(api.QueryAfter, strconv.FormatUint(after, 10))
	}
	list, err := callJSON[api.EventList](ctx, c, request{route: api.RouteListEvents, query: query})
	return list.Events, err
}
