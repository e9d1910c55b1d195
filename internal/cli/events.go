package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
)

const (
	eventPollDuration = 25 * time.Second
	eventPageSize     = 5000
	eventTimeLayout   = "2006-01-02T15:04:05.000Z"
)

func newEventsCommand() *cobra.Command {
	var flags apiFlags
	var limit int
	var shouldFollow bool
	var filter api.EventFilter
	cmd := &cobra.Command{
		Use:   "events",
		Short: "Print the log of changes, refusals, failures and failovers",
		Long: `Print the log of changes, refusals, failures and failovers, oldest first.

Each line has the time, the kind, the subject, the token that made the request and a
message. With --json each line is one JSON object.

The filters search the last 90 days. With --since or --until, and without --limit,
every event that matches is printed.`,
		Example: "  treecast events --limit 20 --follow\n  treecast events --stream match-1 --since 2h",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			apiClient, err := flags.newClient(cmd)
			if err != nil {
				return err
			}
			defer apiClient.Close()
			ctx, cancel := context.WithTimeout(cmd.Context(), flags.timeout)
			defer cancel()
			writer := eventWriter{cmd: cmd, isJSON: flags.isJSON, filter: filter}
			if err := writer.writePastEvents(ctx, apiClient, limit); err != nil || !shouldFollow {
				return err
			}
			return writer.followEvents(apiClient.WithRetryTimeout(flags.timeout))
		},
	}
	flags.addReadFlags(cmd)
	cmd.Flags().IntVar(&limit, "limit", 100, "number of past events to print")
	cmd.Flags().StringVar(&filter.Stream, "stream", "", "print only the events of the stream with this `id`")
	cmd.Flags().StringVar(&filter.Target, "target", "", "print only the events of the node, link, manager or token with this `id`")
	cmd.MarkFlagsMutuallyExclusive("stream", "target")
	cmd.Flags().String("since", "", "print the events from this `time` on: "+pastTimeSyntax)
	cmd.Flags().String("until", "", "print the events before this `time`")
	bindPastRange(cmd, "since", "until", &filter.Since, &filter.Until)
	cmd.Flags().BoolVarP(&shouldFollow, "follow", "f", false, "print new events until interrupted, or until no manager responds for --timeout")
	return cmd
}

// eventWriter writes events to the output of cmd and reports gaps in their sequence.
type eventWriter struct {
	cmd          *cobra.Command
	isJSON       bool
	filter       api.EventFilter
	lastSequence uint64
}

func (w *eventWriter) writePastEvents(ctx context.Context, apiClient *client.Client, limit int) error {
	if w.filter == (api.EventFilter{}) {
		events, err := apiClient.ListEvents(ctx, limit)
		return cmp.Or(err, w.writeEvents(events))
	}
	// followEvents continues from the newest event, whether or not that matches.
	newest, err := apiClient.ListEvents(ctx, 1)
	if len(newest) > 0 {
		w.lastSequence = newest[0].Sequence
	}
	hasPages := !w.cmd.Flags().Changed("limit") && (!w.filter.Since.IsZero() || !w.filter.Until.IsZero())
	if hasPages {
		limit = eventPageSize
	}
	for filter, after, hasMore := w.filter, uint64(0), true; hasMore && err == nil; {
		var events []api.Event
		events, err = apiClient.SearchEvents(ctx, filter, after, limit)
		for _, event := range events {
			filter.Since, after, w.lastSequence = event.Time, event.Sequence, max(w.lastSequence, event.Sequence)
			err = cmp.Or(err, w.writeEvent(event))
		}
		hasMore = hasPages && len(events) == limit
	}
	return err
}

func (w *eventWriter) followEvents(apiClient *client.Client) error {
	for {
		events, err := apiClient.ListEventsAfter(w.cmd.Context(), w.lastSequence, eventPollDuration)
		if errors.Is(w.cmd.Context().Err(), context.Canceled) {
			return nil
		}
		if err := cmp.Or(err, w.writeEvents(events)); err != nil {
			return err
		}
	}
}

func (w *eventWriter) writeEvents(events []api.Event) error {
	for _, event := range events {
		if w.lastSequence != 0 && event.Sequence > w.lastSequence+1 && event.Kind != api.EventClusterRestored && !event.IsFiltered {
			w.cmd.PrintErrf("%d events were dropped from the log before they were read\n", event.Sequence-w.lastSequence-1)
		}
		if w.lastSequence = event.Sequence; !w.filter.Matches(event) {
			continue
		}
		if err := w.writeEvent(event); err != nil {
			return err
		}
	}
	return nil
}

func (w *eventWriter) writeEvent(event api.Event) error {
	if w.isJSON {
		return json.NewEncoder(w.cmd.OutOrStdout()).Encode(event)
	}
	_, err := fmt.Fprintf(w.cmd.OutOrStdout(), "%s  %-16s  %-12s  %-8s  %s\n", event.Time.UTC().Format(eventTimeLayout), event.Kind,
		escapeText(cmp.Or(event.Subject, "-")), escapeText(cmp.Or(event.Actor, "-")), escapeText(event.Message))
	return err
}
