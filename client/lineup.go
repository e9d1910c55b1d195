package client

import (
	"context"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/palomar-broadcast/treecast/api"
)

// ApplyOptions adjusts ApplyLineup. The zero value deletes nothing.
type ApplyOptions struct {
	// PruneLabels, unless empty, deletes the streams that match all of these "key" or "key=value" selectors and that the lineup omits.
	PruneLabels []string
	// Selection, unless empty, is that of a dry run. The call fails with api.ProblemPrecondition if one of its streams has changed since.
	Selection string
}

// UpdateOptions selects the streams of UpdateStreams.
type UpdateOptions struct {
	// Labels holds at least one "key" or "key=value" selector. All must match.
	Labels []string
	// Extension, unless zero, moves the end of each stream.
	Extension time.Duration
	// Selection is as in ApplyOptions.
	Selection string
}

// GetLineup returns the specifications of the streams that match all of the "key" or "key=value" selectors, without their secrets.
func (c *Client) GetLineup(ctx context.Context, selectors ...string) (api.Lineup, error) {
	return callJSON[api.Lineup](ctx, c, request{route: api.RouteGetLineup, query: buildLineupQuery(selectors, "")})
}

// ApplyLineup creates and updates the streams of lineup, all or none. A URL keeps the secrets that lineup omits.
// With WithDryRun it returns the differences. Planning can take seconds, so for this call and
// UpdateStreams, the retry timeout starts again after the first attempt with an unknown outcome.
func (c *Client) ApplyLineup(ctx context.Context, lineup api.Lineup, options ApplyOptions) (api.LineupDiff, error) {
	query := buildLineupQuery(options.PruneLabels, options.Selection)
	if len(options.PruneLabels) > 0 {
		query.Set(api.QueryPrune, "true")
	}
	lineup.Streams = append([]api.LineupStream{}, lineup.Streams...) // The API refuses null.
	return callJSON[api.LineupDiff](ctx, c, request{route: api.RouteApplyLineup, query: query, body: lineup, isSlow: true})
}

// UpdateStreams applies patch to the streams that options selects, all or none.
func (c *Client) UpdateStreams(ctx context.Context, patch api.StreamPatch, options UpdateOptions) (api.LineupDiff, error) {
	query := buildLineupQuery(options.Labels, options.Selection)
	if options.Extension != 0 {
		query.Set(api.QueryExtendSeconds, strconv.FormatFloat(options.Extension.Seconds(), 'f', -1, 64))
	}
	return callJSON[api.LineupDiff](ctx, c, request{route: api.RouteUpdateStreams, query: query, body: patch, isSlow: true})
}

// WaitUntilApplied polls until no stream of diff is installing or draining, or ctx ends. It does not wait for the start of a booking.
func (c *Client) WaitUntilApplied(ctx context.Context, diff api.LineupDiff) error {
	isChanged := func(id string) bool {
		return slices.ContainsFunc(diff.Changes, func(change api.LineupChange) bool { return change.ID == id })
	}
	return pollUntil(ctx, func() error {
		installing, err := c.ListStreams(ctx, StreamFilter{State: string(api.StreamInstalling), Summary: true})
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(installing, func(stream api.Stream) bool { return isChanged(stream.ID) }); index >= 0 {
			return newPendingError("stream %s is admitted but still installing", installing[index].ID)
		}
		status, err := c.GetStatus(ctx)
		if index := slices.IndexFunc(status.DrainingStreams, isChanged); index >= 0 {
			return newPendingError("stream %s is deleted but still draining", status.DrainingStreams[index])
		}
		return err
	})
}

func buildLineupQuery(selectors []string, selection string) url.Values {
	query := url.Values{api.QueryLabel: selectors}
	if selection != "" {
		query.Set(api.QuerySelection, selection)
	}
	return query
}
