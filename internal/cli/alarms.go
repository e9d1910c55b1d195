package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
)

func newAlarmsCommand() *cobra.Command {
	var flags apiFlags
	cmd := &cobra.Command{
		Use:     "alarms",
		Short:   "List the faults that last now, critical ones first",
		Example: "  treecast alarms",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return runAPICall(cmd, &flags, writeAlarms, func(ctx context.Context, apiClient *client.Client) (api.AlarmList, error) {
				alarms, err := apiClient.ListAlarms(ctx)
				return api.AlarmList{Alarms: alarms}, err
			})
		},
	}
	flags.addReadFlags(cmd)
	return cmd
}

func writeAlarms(output io.Writer, list api.AlarmList) error {
	if len(list.Alarms) == 0 {
		_, err := fmt.Fprintln(output, "No alarm is active.")
		return err
	}
	table := newTextTable(output, "SEVERITY", "KIND", "STREAM", "TARGET", "SINCE", "MESSAGE")
	for _, alarm := range list.Alarms {
		since := ""
		if !alarm.Since.IsZero() {
			since = formatReportTime(alarm.Since)
		}
		table.addRow(alarm.Severity, alarm.Kind, alarm.Stream, alarm.Target, since, alarm.Message)
	}
	return table.flush()
}
