package client

import (
	"context"
	"fmt"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
)

// ListLinks returns each link's health, reservations and measured load.
func (c *Client) ListLinks(ctx context.Context) ([]api.Link, error) {
	list, err := callJSON[api.LinkList](ctx, c, request{route: api.RouteListLinks})
	return list.Links, err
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

// StartDrain starts moving every stream off target, which is a relay id or an "a:b" link.
func (c *Client) StartDrain(ctx context.Context, target string) (api.Drain, error) {
	return callJSON[api.Drain](ctx, c, newDrainRequest(target, api.RouteDrainNode, api.RouteDrainLink))
}

// EndDrain lets plans use target again.
func (c *Client) EndDrain(ctx context.Context, target string) (api.Drain, error) {
	return callJSON[api.Drain](ctx, c, newDrainRequest(target, api.RouteUndrainNode, api.RouteUndrainLink))
}

// GetDrain returns the progress of the drain of target.
func (c *Client) GetDrain(ctx context.Context, target string) (api.Drain, error) {
	return callJSON[api.Drain](ctx, c, newDrainRequest(target, api.RouteGetNodeDrain, api.RouteGetLinkDrain))
}

// WaitUntilDrained polls a drain until no stream is moving or ctx ends. Streams that cannot
// move may remain, so the caller must check SafeToPowerOff.
func (c *Client) WaitUntilDrained(ctx context.Context, target string) (api.Drain, error) {
	drain, err := pollUntil(ctx, c, newDrainRequest(target, api.RouteGetNodeDrain, api.RouteGetLinkDrain),
		func(drain api.Drain) bool { return len(drain.MovingStreams) == 0 || !drain.Drained })
	if err != nil {
		return drain, fmt.Errorf("wait until %s is drained: %w", target, err)
	}
	return drain, nil
}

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

// GetWhatIf predicts the effect of the failure of a relay or an "a:b" link.
func (c *Client) GetWhatIf(ctx context.Context, failure string) (api.WhatIf, error) {
	return callJSON[api.WhatIf](ctx, c, request{route: api.RouteGetWhatIf, id: failure})
}
