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
	eventTimeLayout   = "2006-01-02T15:04:05.000Z"
)

func newEventsCommand() *cobra.Command {
	var flags apiFlags
	var limit int
	var shouldFollow bool
	cmd := &cobra.Command{
		Use:   "events",
		Short: "Print the log of changes, refusals, failures and failovers",
		Long: `Print the log of changes, refusals, failures and failovers, oldest first.

Each line has the time, the kind, the subject, the token that made the request and a
message. With --json each line is one JSON object.`,
		Example: "  treecast events --limit 20 --follow",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			apiClient, err := flags.newClient(cmd)
			if err != nil {
				return err
			}
			defer apiClient.Close()
			ctx, cancel := context.WithTimeout(cmd.Context(), flags.timeout)
			defer cancel()
			events, err := apiClient.ListEvents(ctx, limit)
			if err != nil {
				return err
			}
			writer := eventWriter{cmd: cmd, isJSON: flags.isJSON}
			if err := writer.writeEvents(events); err != nil || !shouldFollow {
				return err
			}
			return writer.followEvents(apiClient.WithRetryTimeout(flags.timeout))
		},
	}
	flags.addReadFlags(cmd)
	cmd.Flags().IntVar(&limit, "limit", 100, "number of past events to print")
	cmd.Flags().BoolVarP(&shouldFollow, "follow", "f", false, "print new events until interrupted, or until no manager responds for --timeout")
	return cmd
}

// eventWriter writes events to the output of cmd and reports gaps in their sequence.
type eventWriter struct {
	cmd          *cobra.Command
	isJSON       bool
	lastSequence uint64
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
		if w.lastSequence != 0 && event.Sequence > w.lastSequence+1 && event.Kind != api.EventClusterRestored {
			w.cmd.PrintErrf("%d events were dropped from the log before they were read\n", event.Sequence-w.lastSequence-1)
		}
		w.lastSequence = event.Sequence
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
