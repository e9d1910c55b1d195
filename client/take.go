package client

import (
	"context"
	"net/url"

	"github.com/palomar-broadcast/treecast/api"
)

// OutputFilter selects the outputs of ListOutputs. The zero value selects all.
type OutputFilter struct {
	// Sites holds ids and "KEY=VALUE" selectors, of which any may match.
	Sites []string
	// Stream selects the outputs that this stream has, carries or will carry.
	Stream string
}

// TakeStream switches the outputs that another stream has at the sites of spec to the stream id, at once or between
// two times. The sites need capacity for only the faster of the two. With WithDryRun it returns the takes and their pauses.
func (c *Client) TakeStream(ctx context.Context, id string, spec api.TakeSpec) (api.TakeResult, error) {
	spec.Receivers = append([]string{}, spec.Receivers...) // The API refuses null.
	return callJSON[api.TakeResult](ctx, c, request{route: api.RouteTakeStream, id: id, body: spec})
}

// ReleaseStream ends the takes of the stream id at receivers, or at every site if there are none, and cancels those that are booked there.
func (c *Client) ReleaseStream(ctx context.Context, id string, receivers ...string) (api.TakeResult, error) {
	return callJSON[api.TakeResult](ctx, c, request{route: api.RouteReleaseStream, id: id, body: api.ReleaseSpec{Receivers: receivers}})
}

// ListOutputs returns what each output is scheduled to carry, now and next.
func (c *Client) ListOutputs(ctx context.Context, filter OutputFilter) ([]api.Output, error) {
	query := url.Values{api.QuerySite: filter.Sites}
	if filter.Stream != "" {
		query.Set(api.QueryStream, filter.Stream)
	}
	list, err := callJSON[api.OutputList](ctx, c, request{route: api.RouteListOutputs, query: query})
	return list.Outputs, err
}
