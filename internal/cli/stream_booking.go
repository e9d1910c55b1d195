package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
)

// bookingFlags holds the flags of stream create and stream update that concern time and priority.
type bookingFlags struct {
	priority                                int
	isPreemptible, mayPreempt, takesOutputs bool
}

func (f *bookingFlags) addRequestFlags(cmd *cobra.Command) {
	addWindowFlags(cmd, "the stream")
	cmd.Flags().IntVar(&f.priority, "priority", 0, "orders pre-emption, re-protection and shedding; the higher wins")
	cmd.Flags().BoolVar(&f.isPreemptible, "preemptible", false, "let a request with --preempt and a higher priority displace the stream")
}

// completeSpec sets the times and the priority of spec. duration is the value of --duration.
func (f *bookingFlags) completeSpec(cmd *cobra.Command, spec *api.StreamSpec, duration time.Duration) (err error) {
	spec.Priority, spec.Preemptible = f.priority, f.isPreemptible
	if spec.StartAt, spec.EndAt, err = getWindowFlags(cmd); cmd.Flags().Changed("duration") {
		spec.EndAt = cmp.Or(spec.StartAt, time.Now()).Add(duration)
	}
	return err
}

func (f *bookingFlags) completePatch(cmd *cobra.Command, patch *api.StreamPatch) (err error) {
	patch.Priority, patch.Preemptible = getIfSet(cmd, "priority", f.priority), getIfSet(cmd, "preemptible", f.isPreemptible)
	patch.StartAt, patch.EndAt, err = getWindowFlags(cmd)
	return err
}

// extendStream sends an absolute end with If-Match, so neither a retry nor a concurrent update makes it extend by another amount.
func extendStream(ctx context.Context, apiClient *client.Client, id, etag string, patch api.StreamPatch, extension time.Duration) (api.Stream, error) {
	stream, err := apiClient.GetStream(ctx, id)
	if err != nil {
		return stream, err
	}
	if stream.EndAt.IsZero() {
		return stream, newUsageError("--extend is %v, but stream %s has no end; set one with --end", extension, id)
	}
	patch.EndAt = stream.EndAt.Add(extension)
	return apiClient.UpdateStreamIfMatch(ctx, id, cmp.Or(etag, stream.ETag), patch)
}

func addBookingFields(table textTable, stream api.Stream) {
	addField := func(name, value string) {
		if value != "" {
			table.addRow(name, value)
		}
	}
	addField("Start:", formatLocalTime(stream.StartAt, timeLayout))
	addField("End:", formatLocalTime(stream.EndAt, timeLayout))
	if stream.Priority != 0 || stream.Preemptible {
		addField("Priority:", fmt.Sprintf("%d (preemptible: %v)", stream.Priority, stream.Preemptible))
	}
	addField("Pre-empted by:", stream.PreemptedBy)
	addField("Pre-empted from:", formatLocalTime(stream.PreemptAt, timeLayout))
	addField("Pre-empts:", strings.Join(stream.PreemptedStreams, ", "))
	addField("Takes outputs from:", strings.Join(stream.TakenFrom, ", "))
	addField("Takes sites:", formatIDList(stream.TakenSites))
	addField("Suspended:", formatIDList(stream.SuspendedReceivers))
	addField("Suspended labels:", formatIDList(stream.SuspendedSelectors))
}

// formatStreamState appends the next of a booking's times to its state.
func formatStreamState(stream api.Stream) string {
	const layout = "2006-01-02 15:04 MST"
	switch {
	case stream.State == api.StreamScheduled:
		return appendCause(string(stream.State), "from "+formatLocalTime(stream.StartAt, layout))
	case !stream.EndAt.IsZero():
		return appendCause(string(stream.State), "ends "+formatLocalTime(stream.EndAt, layout))
	}
	return string(stream.State)
}
