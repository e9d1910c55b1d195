package client

import (
	"context"
	"net/url"
	"strconv"
	"time"

	"github.com/palomar-broadcast/treecast/api"
)

// GetStatus returns a summary of the cluster.
func (c *Client) GetStatus(ctx context.Context) (api.Status, error) {
	return callJSON[api.Status](ctx, c, request{route: api.RouteGetStatus})
}

// ListEvents returns the newest limit events, oldest first.
func (c *Client) ListEvents(ctx context.Context, limit int) ([]api.Event, error) {
	query := url.Values{api.QueryLimit: {strconv.Itoa(limit)}}
	list, err := callJSON[api.EventList](ctx, c, request{route: api.RouteListEvents, query: query})
	return list.Events, err
}

// ListEventsAfter returns one page of the events that follow sequence, oldest first.
// If there is none, it waits up to maxWait, in whole seconds, for one. A failure ends the wait and starts the retry timeout.
func (c *Client) ListEventsAfter(ctx context.Context, sequence uint64, maxWait time.Duration) ([]api.Event, error) {
	query := url.Values{
		api.QueryAfter:       {strconv.FormatUint(sequence, 10)},
		api.QueryWaitSeconds: {strconv.Itoa(int(maxWait.Seconds()))},
	}
	call := request{route: api.RouteListEvents, query: query}
	list, err := callJSON[api.EventList](ctx, c.WithRetryTimeout(0), call)
	if err != nil && c.retryTimeout > 0 && isRetryable(err, true) {
		query.Del(api.QueryWaitSeconds) // Waiting must not use up the retry timeout.
		list, err = callJSON[api.EventList](ctx, c, call)
	}
	return list.Events, err
}

// CreateToken creates a token. Its secret is in this response only.
func (c *Client) CreateToken(ctx context.Context, spec api.TokenSpec) (api.Token, error) {
	return callJSON[api.Token](ctx, c, request{route: api.RouteCreateToken, body: spec})
}

// ListTokens returns the tokens without their secrets.
func (c *Client) ListTokens(ctx context.Context) ([]api.Token, error) {
	list, err := callJSON[api.TokenList](ctx, c, request{route: api.RouteListTokens})
	return list.Tokens, err
}

// RevokeToken deletes a token, and closes its senders, receivers and waiting requests.
func (c *Client) RevokeToken(ctx context.Context, name string) (api.Token, error) {
	return callDelete(ctx, c, request{route: api.RouteRevokeToken, id: name}, api.Token{TokenSpec: api.TokenSpec{Name: name}})
}

// GetBackup returns a backup of the managers' state. It contains secrets.
func (c *Client) GetBackup(ctx context.Context) ([]byte, error) {
	return c.sendRequest(ctx, request{route: api.RouteGetBackup})
}

// AddManager adds a replica to the cluster.
func (c *Client) AddManager(ctx context.Context, manager api.TopologyManager) (api.Status, error) {
	return callJSON[api.Status](ctx, c, request{route: api.RouteAddManager, id: manager.ID, body: manager})
}

// RemoveManager removes a replica from the cluster and revokes its credentials, until AddManager adds it again.
func (c *Client) RemoveManager(ctx context.Context, id string) (api.Status, error) {
	return callJSON[api.Status](ctx, c, request{route: api.RouteRemoveManager, id: id})
}

// RevokeManager revokes the id of a manager permanently, and removes it if it is a member.
func (c *Client) RevokeManager(ctx context.Context, id string) (api.Status, error) {
	return callJSON[api.Status](ctx, c, request{route: api.RouteRevokeManager, id: id})
}

// RevokeUnknownManager is RevokeManager that also accepts an id of which the cluster has no record.
func (c *Client) RevokeUnknownManager(ctx context.Context, id string) (api.Status, error) {
	return callJSON[api.Status](ctx, c, request{route: api.RouteRevokeManager, id: id, query: url.Values{api.QueryAllowUnknown: {"true"}}})
}

// RaiseClusterVersion sets the cluster version. It is refused unless every manager, relay and gateway supports version.
func (c *Client) RaiseClusterVersion(ctx context.Context, version uint32) (api.ClusterVersion, error) {
	return callJSON[api.ClusterVersion](ctx, c, request{route: api.RouteRaiseClusterVersion, body: api.ClusterVersion{ClusterVersion: version}})
}
