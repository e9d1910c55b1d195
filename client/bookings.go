package client

import (
	"context"
	"net/url"
	"time"

	"github.com/palomar-broadcast/treecast/api"
)

// WithPreemption returns a copy of c whose creates and updates may displace preemptible streams of lower priority.
func (c *Client) WithPreemption() *Client {
	derived := *c
	derived.mayPreempt = true
	return &derived
}

// WithTakeOutputs returns a copy of c whose creates and updates take their output addresses from the streams that have them.
func (c *Client) WithTakeOutputs() *Client {
	derived := *c
	derived.takesOutputs = true
	return &derived
}

func (c *Client) buildDisplacementQuery() url.Values {
	query := url.Values{}
	if c.mayPreempt {
		query.Set(api.QueryPreempt, "true")
	}
	if c.takesOutputs {
		query.Set(api.QueryTakeOutputs, "true")
	}
	return query
}

// UpdateStreamIfMatch is UpdateStream that fails with api.ProblemPrecondition unless the stream has the given ETag. An empty etag matches any.
func (c *Client) UpdateStreamIfMatch(ctx context.Context, id, etag string, patch api.StreamPatch) (api.Stream, error) {
	derived := *c
	derived.ifMatch = etag
	return derived.UpdateStream(ctx, id, patch)
}

// DeleteStreams deletes the streams that match all of the "key" or "key=value" selectors, and returns
// their summaries. If the response to the attempt that deleted them was lost, the result is empty.
func (c *Client) DeleteStreams(ctx context.Context, selectors ...string) ([]api.Stream, error) {
	deletion, err := c.DeleteSelectedStreams(ctx, "", selectors...)
	return deletion.Streams, err
}

// DeleteSelectedStreams is DeleteStreams for only the streams of the dry run that returned selection, unless that is empty. It spares
// the streams created since, and fails with api.ProblemPrecondition if the set of older streams that match has changed.
func (c *Client) DeleteSelectedStreams(ctx context.Context, selection string, selectors ...string) (api.StreamDeletion, error) {
	query := url.Values{api.QueryLabel: selectors}
	if selection != "" {
		query.Set(api.QuerySelection, selection)
	}
	return callJSON[api.StreamDeletion](ctx, c, request{route: api.RouteDeleteStreams, query: query})
}

// DeleteStreamIfMatch is DeleteStream with the condition of UpdateStreamIfMatch.
func (c *Client) DeleteStreamIfMatch(ctx context.Context, id, etag string) (api.Stream, error) {
	derived := *c
	derived.ifMatch = etag
	return derived.DeleteStream(ctx, id)
}

// ListLinksAt is ListLinks with the reservations at a future time, or now if t is zero.
func (c *Client) ListLinksAt(ctx context.Context, t time.Time) ([]api.Link, error) {
	list, err := callJSON[api.LinkList](ctx, c, request{route: api.RouteListLinks, query: buildTimeQuery(map[string]time.Time{api.QueryAt: t})})
	return list.Links, err
}

// buildTimeQuery omits the times that are zero.
func buildTimeQuery(times map[string]time.Time) url.Values {
	query := url.Values{}
	for name, t := range times {
		if !t.IsZero() {
			query.Set(name, t.Format(time.RFC3339Nano))
		}
	}
	return query
}
