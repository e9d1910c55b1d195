package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/idlist"
)

const pollInterval = 50 * time.Millisecond

// pendingError describes why an awaited condition does not hold yet.
type pendingError string

func (e pendingError) Error() string { return string(e) }

func newPendingError(format string, arguments ...any) error {
	return pendingError(fmt.Sprintf(format, arguments...))
}

// pollUntil repeats check while it returns a pendingError. If ctx ends first, the
// error includes the last pendingError.
func pollUntil(ctx context.Context, check func() error) error {
	var pending pendingError
	for {
		err := check()
		if (ctx.Err() == nil || pending == "") && errors.As(err, &pending) {
			if err = ctxtime.Sleep(ctx, pollInterval); err == nil {
				continue
			}
		}
		if err != nil && ctx.Err() != nil && pending != "" {
			return fmt.Errorf("%w: %w", pending, ctx.Err())
		}
		return err
	}
}

// WaitUntilActive polls a stream until its state is active or ctx ends. Every message
// that is sent after it returns is delivered. For a booking, it waits until the start.
func (c *Client) WaitUntilActive(ctx context.Context, id string) (api.Stream, error) {
	var stream api.Stream
	err := pollUntil(ctx, func() (err error) {
		if stream, err = c.GetStream(ctx, id); err == nil && stream.State != api.StreamActive {
			return newPendingError("stream %s is admitted but still %s", id, stream.State)
		}
		return err
	})
	return stream, err
}

// WaitUntilReleased polls until a deleted stream has delivered what it accepted and holds no capacity, or ctx ends.
func (c *Client) WaitUntilReleased(ctx context.Context, id string) error {
	return pollUntil(ctx, func() error {
		status, err := c.GetStatus(ctx)
		if err == nil && slices.Contains(status.DrainingStreams, id) {
			return newPendingError("stream %s is deleted but still draining", id)
		}
		return err
	})
}

// WaitUntilDrained polls a drain until no stream is moving or ctx ends. Streams that cannot
// move may remain, so the caller must check SafeToPowerOff.
func (c *Client) WaitUntilDrained(ctx context.Context, target string) (api.Drain, error) {
	return c.WaitUntilDrainedAt(ctx, target, time.Time{})
}

// WaitUntilDrainedAt is WaitUntilDrained for the maintenance window that starts at startAt, unless that is zero.
func (c *Client) WaitUntilDrainedAt(ctx context.Context, target string, startAt time.Time) (api.Drain, error) {
	var drain api.Drain
	err := pollUntil(ctx, func() (err error) {
		if drain, err = c.GetDrainAt(ctx, target, startAt); err == nil && (drain.Drained || !drain.StartAt.IsZero()) && len(drain.MovingStreams) > 0 {
			summary := fmt.Sprintf("%d streams are still moving off %s (%s)", len(drain.MovingStreams), target, idlist.Format(drain.MovingStreams))
			return pendingError(strings.Join(append([]string{summary}, drain.Warnings...), "; "))
		}
		return err
	})
	return drain, err
}

// WaitUntilUp polls until target is up or ctx ends: a link, one link of a node, or every member of a risk group.
// Only reports that arrive after the call count.
func (c *Client) WaitUntilUp(ctx context.Context, target string) error {
	start := time.Now()
	return pollUntil(ctx, func() error {
		elapsed := time.Since(start)
		status, statusErr := c.GetStatus(ctx)
		links, linksErr := c.ListLinks(ctx)
		nodes, nodesErr := c.ListNodes(ctx)
		if err := cmp.Or(statusErr, linksErr, nodesErr); err != nil {
			return err
		}
		members := listMembers(nodes, links, target)
		if len(members) == 0 {
			return api.NewProblem(api.ProblemNotFound, "the topology has no node, link or risk group %q", target)
		}
		for _, id := range members {
			isUp := func(link api.Link) bool {
				return link.State == api.HealthUp && (link.ID == id || link.A == id || link.B == id)
			}
			if !slices.ContainsFunc(links, isUp) {
				return newPendingError("%s is not up", id)
			}
		}
		return checkReportAge(status, elapsed)
	})
}

// checkReportAge returns a pendingError if status rests on a report that is older than the wait, which has lasted for elapsed.
// That node may have stopped just before the wait.
func checkReportAge(status api.Status, elapsed time.Duration) error {
	if status.OldestReportAgeMs > elapsed.Milliseconds() {
		return newPendingError("a node has not reported for %d ms", status.OldestReportAgeMs)
	}
	return nil
}

// listMembers returns the ids of the nodes and links that target names.
func listMembers(nodes []api.Node, links []api.Link, target string) (ids []string) {
	for _, node := range nodes {
		if node.ID == target || slices.Contains(node.RiskGroups, target) {
			ids = append(ids, node.ID)
		}
	}
	a, b, _ := strings.Cut(target, ":")
	for _, link := range links {
		if link.ID == target || link.ID == b+":"+a || slices.Contains(link.RiskGroups, target) {
			ids = append(ids, link.ID)
		}
	}
	return ids
}

// WaitUntilHealthy polls until every manager is ready, every node and link is up and every
// stream is active and has recovered its protection, or ctx ends. It keeps polling while the managers are unreachable.
func (c *Client) WaitUntilHealthy(ctx context.Context) (api.Status, error) {
	var status api.Status
	start := time.Now()
	err := pollUntil(ctx, func() (err error) {
		for _, baseURL := range c.baseURLs {
			if err := c.sendAttempt(ctx, c.transport, http.MethodGet, baseURL+api.ReadinessPath, nil, nil).err; err != nil {
				return newPendingError("%s is not ready (%v)", baseURL, err)
			}
		}
		elapsed := time.Since(start)
		if status, err = c.GetStatus(ctx); err != nil {
			return err
		}
		for _, manager := range status.ManagerStates {
			if manager.State != api.ManagerUp {
				return newPendingError("manager %s is %s", manager.ID, manager.State)
			}
		}
		nodeCount := status.Relays.Down + status.Relays.Unknown + status.Gateways.Down + status.Gateways.Unknown
		linkCount := status.Links.Down + status.Links.Unknown
		if nodeCount+linkCount+status.InstallingStreamCount > 0 {
			return newPendingError("%d nodes and %d links are not up, and %d streams are installing", nodeCount, linkCount, status.InstallingStreamCount)
		}
		return cmp.Or(checkProtection(status), checkReportAge(status, elapsed))
	})
	return status, err
}

// WaitUntilProtected polls until every stream is active and has the protection that the relays and links in service allow, or ctx ends.
func (c *Client) WaitUntilProtected(ctx context.Context) error {
	return pollUntil(ctx, func() error {
		status, err := c.GetStatus(ctx)
		if err != nil {
			return err
		}
		return checkProtection(status)
	})
}

// WaitUntilInService is WaitUntilProtected after target has returned to service. Its links come up one at a time,
// so while a stream is exposed it also waits for each of them whose other end is in service.
func (c *Client) WaitUntilInService(ctx context.Context, target string) error {
	return pollUntil(ctx, func() error {
		links, linksErr := c.ListLinks(ctx)
		nodes, nodesErr := c.ListNodes(ctx)
		status, statusErr := c.GetStatus(ctx)
		if err := cmp.Or(linksErr, nodesErr, statusErr, checkProtection(status)); err != nil || status.ExposedStreamCount == 0 {
			return err
		}
		members := listMembers(nodes, links, target)
		for _, link := range links {
			isOnLink := func(id string) bool { return id == link.ID || id == link.A || id == link.B }
			isOutOfService := func(node api.Node) bool {
				return isOnLink(node.ID) && !slices.Contains(members, node.ID) && (node.State != api.HealthUp || node.Drained)
			}
			if link.State != api.HealthUp && !link.Drained && slices.ContainsFunc(members, isOnLink) && !slices.ContainsFunc(nodes, isOutOfService) {
				return newPendingError("link %s is not up, and %d streams are exposed", link.ID, status.ExposedStreamCount)
			}
		}
		return nil
	})
}

func checkProtection(status api.Status) error {
	if status.InstallingStreamCount+status.RecoveringStreamCount > 0 {
		return newPendingError("%d streams have not recovered their protection, and %d are installing", status.RecoveringStreamCount, status.InstallingStreamCount)
	}
	return nil
}
