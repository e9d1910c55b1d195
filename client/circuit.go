package client

import (
	"context"

	"github.com/palomar-broadcast/treecast/api"
)

// TestLink measures the capacity, delay, loss and MTU of a link that may be on air. It takes up to a minute.
func (c *Client) TestLink(ctx context.Context, id string) (api.LinkTest, error) {
	return callJSON[api.LinkTest](ctx, c, request{route: api.RouteTestLink, id: id})
}

// DerateLink lowers the capacity of a link, and starts moving streams off it until the others fit.
func (c *Client) DerateLink(ctx context.Context, id string, spec api.DeratingSpec) (api.Derating, error) {
	return callJSON[api.Derating](ctx, c, request{route: api.RouteDerateLink, id: id, body: spec})
}

// EndDerating gives a link the capacity of the topology again.
func (c *Client) EndDerating(ctx context.Context, id string) (api.Derating, error) {
	return callJSON[api.Derating](ctx, c, request{route: api.RouteEndLinkDerating, id: id})
}

// GetDerating returns the progress of the derating of a link.
func (c *Client) GetDerating(ctx context.Context, id string) (api.Derating, error) {
	return callJSON[api.Derating](ctx, c, request{route: api.RouteGetLinkDerating, id: id})
}

// WaitUntilDerated polls a derating until no stream is moving or ctx ends. Streams that cannot
// move may remain, so the caller must check Fits.
func (c *Client) WaitUntilDerated(ctx context.Context, id string) (api.Derating, error) {
	var derating api.Derating
	err := pollUntil(ctx, func() (err error) {
		if derating, err = c.GetDerating(ctx, id); err == nil && len(derating.MovingStreams) > 0 {
			return newPendingError("%d streams are still moving off %s", len(derating.MovingStreams), id)
		}
		return err
	})
	return derating, err
}
