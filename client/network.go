package client

import (
	"context"
	"net/url"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
)

// ListLinks returns each link's health, reservations and measured load.
func (c *Client) ListLinks(ctx context.Context) ([]api.Link, error) {
	return c.ListLinksAt(ctx, time.Time{})
}

// ListNodes returns the health and load of each relay and gateway.
func (c *Client) ListNodes(ctx context.Context) ([]api.Node, error) {
	list, err := callJSON[api.NodeList](ctx, c, request{route: api.RouteListNodes})
	return list.Nodes, err
}

// RevokeNode makes the managers and the neighbours of a node reject its credentials.
func (c *Client) RevokeNode(ctx context.Context, id string) (api.Node, error) {
	return callJSON[api.Node](ctx, c, request{route: api.RouteRevokeNode, id: id})
}

// DrainOptions modifies a drain.
type DrainOptions struct {
	// AllowExposed also moves the streams that lose protection without the target.
	AllowExposed bool
	// StartAt and EndAt, unless zero, book the drain for a maintenance window.
	StartAt, EndAt time.Time
}

// StartDrain starts moving every stream off target, which is a relay, a link or a risk group.
func (c *Client) StartDrain(ctx context.Context, target string, options DrainOptions) (api.Drain, error) {
	call := newDrainRequest(target, api.RouteDrainNode, api.RouteDrainLink)
	call.query = buildTimeQuery(map[string]time.Time{api.QueryStartAt: options.StartAt, api.QueryEndAt: options.EndAt})
	if options.AllowExposed {
		call.query.Set(api.QueryAllowExposed, "true")
	}
	return callJSON[api.Drain](ctx, c, call)
}

// EndDrain ends the drain of target that is in force, or else cancels its only maintenance window.
func (c *Client) EndDrain(ctx context.Context, target string) (api.Drain, error) {
	drain, err := c.GetDrain(ctx, target)
	if err != nil {
		return drain, err
	}
	if drain.Drained && len(drain.Drains) > 1 {
		return c.EndDrainAt(ctx, target, drain.StartAt) // Otherwise a retry after a lost response would also end the next one.
	}
	return callJSON[api.Drain](ctx, c, newDrainRequest(target, api.RouteUndrainNode, api.RouteUndrainLink))
}

// EndDrainAt ends or cancels the maintenance window of target that starts at startAt. The zero Time selects the drain without a start.
func (c *Client) EndDrainAt(ctx context.Context, target string, startAt time.Time) (api.Drain, error) {
	call := newDrainRequest(target, api.RouteUndrainNode, api.RouteUndrainLink)
	call.query = url.Values{api.QueryStartAt: {startAt.Format(time.RFC3339)}}
	return callDelete(ctx, c, call, api.Drain{Target: target})
}

// GetDrain returns the progress of the drain of target that is in force, or else of its next maintenance window.
func (c *Client) GetDrain(ctx context.Context, target string) (api.Drain, error) {
	return callJSON[api.Drain](ctx, c, newDrainRequest(target, api.RouteGetNodeDrain, api.RouteGetLinkDrain))
}

// GetDrainAt is GetDrain for the maintenance window that starts at startAt, unless that is zero.
func (c *Client) GetDrainAt(ctx context.Context, target string, startAt time.Time) (api.Drain, error) {
	call := newDrainRequest(target, api.RouteGetNodeDrain, api.RouteGetLinkDrain)
	call.query = buildTimeQuery(map[string]time.Time{api.QueryStartAt: startAt})
	return callJSON[api.Drain](ctx, c, call)
}

// newDrainRequest may select either route, because the managers accept any target on both.
func newDrainRequest(target string, nodeRoute, linkRoute api.Route) request {
	if strings.Contains(target, ":") {
		return request{route: linkRoute, id: target}
	}
	return request{route: nodeRoute, id: target}
}

// GetTopology returns the topology and its version.
func (c *Client) GetTopology(ctx context.Context) (api.Topology, error) {
	return callJSON[api.Topology](ctx, c, request{route: api.RouteGetTopology})
}

// ApplyTopology replaces the topology and returns the difference.
func (c *Client) ApplyTopology(ctx context.Context, topology api.Topology) (api.TopologyDiff, error) {
	return callJSON[api.TopologyDiff](ctx, c, request{route: api.RouteApplyTopology, body: topology})
}

// GetWhatIf predicts the effect of the failure of a node, a link or a risk group, or of several whose ids commas separate.
func (c *Client) GetWhatIf(ctx context.Context, failure string) (api.WhatIf, error) {
	return callJSON[api.WhatIf](ctx, c, request{route: api.RouteGetWhatIf, id: failure})
}
