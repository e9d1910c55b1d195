package client

import (
	"context"
	"net/url"
	"strconv"
	"time"

	"github.com/palomar-broadcast/treecast/api"
)

// StreamFilter selects streams. The zero value selects all.
type StreamFilter struct {
	// Labels holds "key" or "key=value" selectors, all of which must match.
	Labels []string
	// Site selects the streams that a site sends or receives.
	Site string
	// State is an api.StreamState, or the api.EndpointState of the input.
	State string
	// Summary omits plans and the status of each receiver from the result.
	Summary bool
	// From and To, unless zero, select the streams that are on air at some time between them.
	From, To time.Time
	// After selects the ids that follow it, and Limit, unless zero, the first so many. A full page's last id is the After of the next.
	After string
	Limit int
}

// CreateStream admits a stream. Repeating the call with the same id and spec succeeds.
func (c *Client) CreateStream(ctx context.Context, id string, spec api.StreamSpec) (api.Stream, error) {
	return callJSON[api.Stream](ctx, c, request{route: api.RouteCreateStream, id: id, body: spec, query: c.buildDisplacementQuery()})
}

// GetStream returns one stream.
func (c *Client) GetStream(ctx context.Context, id string) (api.Stream, error) {
	return callJSON[api.Stream](ctx, c, request{route: api.RouteGetStream, id: id})
}

// UpdateStream changes a stream. A refused change leaves the stream as it was.
func (c *Client) UpdateStream(ctx context.Context, id string, patch api.StreamPatch) (api.Stream, error) {
	return callJSON[api.Stream](ctx, c, request{route: api.RouteUpdateStream, id: id, body: patch, query: c.buildDisplacementQuery()})
}

// DeleteStream deletes a stream and returns it. If the response to the attempt that
// deleted it was lost, the result has only the id.
func (c *Client) DeleteStream(ctx context.Context, id string) (api.Stream, error) {
	return callDelete(ctx, c, request{route: api.RouteDeleteStream, id: id}, api.Stream{ID: id})
}

// ListStreams returns the streams that filter selects, ordered by id.
func (c *Client) ListStreams(ctx context.Context, filter StreamFilter) ([]api.Stream, error) {
	query := url.Values{}
	for _, label := range filter.Labels {
		query.Add(api.QueryLabel, label)
	}
	if filter.Site != "" {
		query.Set(api.QuerySite, filter.Site)
	}
	if filter.State != "" {
		query.Set(api.QueryState, filter.State)
	}
	if filter.Summary {
		query.Set(api.QuerySummary, "true")
	}
	for name, bound := range map[string]time.Time{api.QueryFrom: filter.From, api.QueryTo: filter.To} {
		if !bound.IsZero() {
			query.Set(name, bound.Format(time.RFC3339Nano))
		}
	}
	if filter.After != "" {
		query.Set(api.QueryAfter, filter.After)
	}
	if filter.Limit != 0 {
		query.Set(api.QueryLimit, strconv.Itoa(filter.Limit))
	}
	list, err := callJSON[api.StreamList](ctx, c, request{route: api.RouteListStreams, query: query})
	return list.Streams, err
}
