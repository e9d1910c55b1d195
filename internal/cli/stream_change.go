package cli

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
)

// streamFlags holds the flags that stream create and stream update share.
type streamFlags struct {
	apiFlags
	booking        bookingFlags
	outputTemplate string
	requestFile    string
	rateMbps       float64
	protection     string
	input          string
	outputs        []string
	labels         []string

	backupSource, backupInput, sourceMode string
	maxSkewMs                             float64

	allowExposed                     bool
	burstMs, latencyMs, maxLatencyMs float64
}

// addTo must be called after the command's own request flags are added, so that --file excludes them too.
// It returns the names of all the flags that describe the request.
func (f *streamFlags) addTo(cmd *cobra.Command) []string {
	flags := cmd.Flags()
	flags.Float64Var(&f.rateMbps, "rate-mbps", 0, "payload `rate` in Mbit/s, container overhead included")
	flags.StringVar(&f.protection, "protection", "", "`scheme`: shared (the default of a new stream), hitless, or none for one tree without a backup")
	flags.StringVar(&f.input, "input", "", "udp:// or srt:// `URL` at the source gateway; without one, use 'treecast send'")
	flags.StringVar(&f.backupSource, "backup-source", "", "`site` or gateway of a second input")
	flags.StringVar(&f.backupInput, "backup-input", "", "`URL` of the second input; in an update, an empty one removes it")
	flags.StringVar(&f.sourceMode, "source-mode", "", "`mode` for two inputs: switch (the default), or merge for identical RTP")
	flags.Float64Var(&f.maxSkewMs, "max-skew-ms", api.DefaultMaxSkewMs, "how far one merged input may lag behind the other, at most 500")
	flags.StringArrayVar(&f.outputs, "output", nil, "`SITE=URL` to which a receiving site, or one gateway of a pair, sends; repeatable")
	flags.StringArrayVar(&f.labels, "label", nil, "`KEY=VALUE`; repeatable")
	flags.BoolVar(&f.allowExposed, "allow-exposed", false, "admit the stream even if a receiver has no two disjoint paths")
	flags.Float64Var(&f.burstMs, "burst-ms", 0, "depth of the sender's token bucket (1000 for a new stream)")
	flags.Float64Var(&f.latencyMs, "latency-ms", 0, "playout latency; 0 releases at once (for a new stream, enough to hide a failover)")
	flags.Float64Var(&f.maxLatencyMs, "max-latency-ms", 0, "guaranteed limit from input to output, also through a failure; in an update, 0 removes it")

	flags.StringVar(&f.outputTemplate, "output-template", "", "output `URL` of each new receiver without --output, with {site} and {label.KEY} replaced")
	f.booking.addRequestFlags(cmd)

	var requestFlagNames []string
	flags.VisitAll(func(flag *pflag.Flag) { requestFlagNames = append(requestFlagNames, flag.Name) })
	flags.StringVar(&f.requestFile, "file", "", "JSON `file` with the request body, which keeps passphrases out of the process list")
	for _, name := range requestFlagNames {
		cmd.MarkFlagsMutuallyExclusive("file", name)
	}
	flags.BoolVar(&f.booking.mayPreempt, "preempt", false, "displace preemptible streams of lower priority if nothing else makes room")
	flags.BoolVar(&f.booking.takesOutputs, "take-outputs", false, "take the output addresses from the streams that have them, until this stream releases them")
	f.addChangeFlags(cmd, "the stream is active, unless it is scheduled or pre-empted")
	return append(requestFlagNames, "file", "take-outputs")
}

// parseOutputs adds the --output flags to outputs.
func (f *streamFlags) parseOutputs(outputs map[string]api.URLList) error {
	for index, output := range f.outputs {
		site, url, found := strings.Cut(output, "=")
		if !found || site == "" || strings.Contains(site, "/") {
			// The value is not quoted because it may hold a passphrase.
			return newUsageError("--output number %d must be SITE=URL", index+1)
		}
		outputs[site] = append(outputs[site], url)
	}
	return nil
}

func (f *streamFlags) parseLabels() (map[string]string, error) {
	labels := map[string]string{}
	for _, label := range f.labels {
		key, value, found := strings.Cut(label, "=")
		if !found || key == "" {
			return nil, newUsageError("--label is %q, must be KEY=VALUE", label)
		}
		if _, isRepeated := labels[key]; isRepeated {
			return nil, newUsageError("--label sets the key %q twice", key)
		}
		labels[key] = value
	}
	return labels, nil
}

// runChange submits a change, waits for it if --wait is set, and writes the stream.
func (f *streamFlags) runChange(cmd *cobra.Command, submit func(context.Context, *client.Client) (api.Stream, error)) error {
	return runAPICall(cmd, &f.apiFlags, writeStream, func(ctx context.Context, apiClient *client.Client) (api.Stream, error) {
		if f.booking.mayPreempt {
			apiClient = apiClient.WithPreemption()
		}
		if f.booking.takesOutputs {
			apiClient = apiClient.WithTakeOutputs()
		}
		stream, err := submit(ctx, apiClient)
		if err != nil || !f.isWaiting() || stream.State == api.StreamScheduled || stream.State == api.StreamPreempted {
			return stream, err
		}
		stream, err = apiClient.WaitUntilActive(ctx, stream.ID)
		return stream, wrapWaitError(err)
	})
}

// getIfSet returns a pointer to value if the flag name is on the command line, and otherwise nil.
func getIfSet[Value any](cmd *cobra.Command, name string, value Value) *Value {
	if cmd.Flags().Changed(name) {
		return &value
	}
	return nil
}

type streamCreateFlags struct {
	streamFlags
	spec       api.StreamSpec
	maxDelayMs float64
	duration   time.Duration
}

func newStreamCreateCommand() *cobra.Command {
	var flags streamCreateFlags
	cmd := &cobra.Command{
		Use:   "create ID --source SITE --receivers SITE,... --rate-mbps RATE",
		Short: "Admit a stream and reserve its primary and backup trees",
		Example: `  treecast stream create match-1 --source nyc-1 --receivers lax-1,chi-1 --rate-mbps 8 \
    --input udp://127.0.0.1:5000 --output lax-1=udp://127.0.0.1:6000 --wait
  treecast stream create final --source nyc-1 --receivers region=west --rate-mbps 8 \
    --start "2027-03-06 15:00" --duration 2h --output-template 'udp://{label.decoder}:6000'
  treecast stream create match-2 --file match-2.json --dry-run`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if err := flags.buildSpec(cmd); err != nil {
				return err
			}
			return flags.runChange(cmd, func(ctx context.Context, apiClient *client.Client) (api.Stream, error) {
				return apiClient.CreateStream(ctx, arguments[0], flags.spec)
			})
		},
	}
	cmd.Flags().StringVar(&flags.spec.Source, "source", "", "`site` or gateway that sends")
	cmd.Flags().StringSliceVar(&flags.spec.Receivers, "receivers", nil, "comma-separated `sites` that receive; KEY=VALUE selects the sites with that label")
	cmd.Flags().DurationVar(&flags.duration, "duration", 0, "time from the start to the end")
	cmd.Flags().StringVar((*string)(&flags.spec.Mode), "mode", "", "delivery `mode`: reliable (default) or best-effort")
	cmd.Flags().Float64Var(&flags.maxDelayMs, "max-delay-ms", 0, "limit on a receiver's primary path (default: near its shortest path)")
	flags.addTo(cmd)
	cmd.MarkFlagsMutuallyExclusive("end", "duration")
	return cmd
}

// buildSpec completes f.spec from the request file or from the flags.
func (f *streamCreateFlags) buildSpec(cmd *cobra.Command) (err error) {
	spec := &f.spec
	if f.requestFile != "" {
		return readRequestFile(f.requestFile, spec, false)
	}
	if missing := slices.DeleteFunc([]string{"source", "receivers", "rate-mbps"}, cmd.Flags().Changed); len(missing) > 0 {
		return newUsageError("missing --%s", strings.Join(missing, ", --"))
	}
	spec.RateMbps, spec.Protection, spec.Input = f.rateMbps, api.Protection(f.protection), f.input
	spec.BackupSource, spec.BackupInput, spec.SourceMode = f.backupSource, f.backupInput, api.SourceMode(f.sourceMode)
	spec.BurstMs = getIfSet(cmd, "burst-ms", f.burstMs)
	spec.MaxDelayMs = getIfSet(cmd, "max-delay-ms", f.maxDelayMs)
	spec.LatencyMs = getIfSet(cmd, "latency-ms", f.latencyMs)
	spec.MaxSkewMs = getIfSet(cmd, "max-skew-ms", f.maxSkewMs)
	spec.MaxLatencyMs, spec.AllowExposed = getIfSet(cmd, "max-latency-ms", f.maxLatencyMs), f.allowExposed
	if spec.Labels, err = f.parseLabels(); err != nil {
		return err
	}
	spec.Outputs, spec.OutputTemplate = map[string]api.URLList{}, f.outputTemplate
	return cmp.Or(f.parseOutputs(spec.Outputs), f.booking.completeSpec(cmd, spec, f.duration))
}

type streamUpdateFlags struct {
	streamFlags
	patch                         api.StreamPatch
	removedOutputs, removedLabels []string
	extension                     time.Duration
	etag                          string
	// selectors and selection apply to an update without an ID.
	selectors []string
	selection string
}

func newStreamUpdateCommand() *cobra.Command {
	var flags streamUpdateFlags
	cmd := &cobra.Command{
		Use:   "update {ID | --label KEY[=VALUE]}",
		Short: "Change a stream while it is on air",
		Long: `Change a stream while it is on air. Receivers that the change does not touch lose nothing.

--output replaces all the outputs under the site or gateway that it names. With --remove-outputs SITE,
an --output for one of its gateways moves the site's output, and the other gateway keeps its own.

Without an ID, --label selects the streams, and all or none of them are changed.`,
		Example: `  treecast stream update match-1 --add-receivers sfo-1 --output sfo-1=udp://127.0.0.1:6002 --wait
  treecast stream update match-1 --extend 30m
  treecast stream update --label event=final --extend 30m
  treecast stream update match-1 --rate-mbps 12 --dry-run`,
		Args:              flags.validateArguments,
		ValidArgsFunction: flags.completeArgument(listStreamIDs),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if err := flags.buildPatch(cmd); err != nil {
				return err
			}
			if len(arguments) == 0 {
				return flags.updateByLabel(cmd)
			}
			return flags.runChange(cmd, func(ctx context.Context, apiClient *client.Client) (api.Stream, error) {
				if err := flags.completeRemovedOutputs(ctx, apiClient); err != nil {
					return api.Stream{}, err
				}
				if cmd.Flags().Changed("extend") {
					return extendStream(ctx, apiClient, arguments[0], flags.etag, flags.patch, flags.extension)
				}
				return apiClient.UpdateStreamIfMatch(ctx, arguments[0], flags.etag, flags.patch)
			})
		},
	}
	cmd.Flags().StringSliceVar(&flags.patch.AddReceivers, "add-receivers", nil, "comma-separated `sites` to add")
	cmd.Flags().StringSliceVar(&flags.patch.RemoveReceivers, "remove-receivers", nil, "comma-separated `sites` to remove")
	cmd.Flags().StringSliceVar(&flags.removedOutputs, "remove-outputs", nil, "comma-separated `sites` whose outputs are removed, with those of their gateways")
	cmd.Flags().StringArrayVar(&flags.removedLabels, "remove-label", nil, "`key` of a label to remove; repeatable")
	cmd.Flags().BoolVar(&flags.patch.AutomaticLatency, "automatic-latency", false, "undo --latency-ms")
	cmd.Flags().DurationVar(&flags.extension, "extend", 0, "move the end by this much")
	cmd.Flags().BoolVar(&flags.patch.OpenEnded, "open-ended", false, "remove the end")
	cmd.MarkFlagsOneRequired(flags.addTo(cmd)...)
	cmd.MarkFlagsMutuallyExclusive("end", "extend", "open-ended")
	cmd.Flags().StringVar(&flags.etag, "if-match", "", "change the stream only if it still has this `etag`")
	addLineupSelectionFlag(cmd, &flags.selection)
	return cmd
}

// buildPatch completes f.patch from the request file or from the flags.
func (f *streamUpdateFlags) buildPatch(cmd *cobra.Command) error {
	patch := &f.patch
	if f.requestFile != "" {
		return readRequestFile(f.requestFile, patch, true)
	}
	// An unset shell variable gives an empty list, which would succeed without a change.
	for _, name := range []string{"add-receivers", "remove-receivers", "remove-outputs"} {
		if sites, _ := cmd.Flags().GetStringSlice(name); cmd.Flags().Changed(name) && len(sites) == 0 {
			return newUsageError("--%s is empty, must name a site", name)
		}
	}
	patch.RateMbps = getIfSet(cmd, "rate-mbps", f.rateMbps)
	patch.Input = getIfSet(cmd, "input", f.input)
	patch.BackupSource = getIfSet(cmd, "backup-source", f.backupSource)
	patch.BackupInput = getIfSet(cmd, "backup-input", f.backupInput)
	patch.SourceMode = getIfSet(cmd, "source-mode", api.SourceMode(f.sourceMode))
	patch.Protection = getIfSet(cmd, "protection", api.Protection(f.protection))
	patch.AllowExposed = getIfSet(cmd, "allow-exposed", f.allowExposed)
	patch.BurstMs = getIfSet(cmd, "burst-ms", f.burstMs)
	patch.LatencyMs = getIfSet(cmd, "latency-ms", f.latencyMs)
	patch.MaxSkewMs = getIfSet(cmd, "max-skew-ms", f.maxSkewMs)
	patch.MaxLatencyMs = getIfSet(cmd, "max-latency-ms", f.maxLatencyMs)
	labels, err := f.parseLabels()
	if err != nil {
		return err
	}
	patch.Labels, patch.Outputs = map[string]*string{}, map[string]api.URLList{}
	for _, key := range f.removedLabels {
		patch.Labels[key] = nil
	}
	for key, value := range labels {
		patch.Labels[key] = &value
	}
	for _, site := range f.removedOutputs {
		patch.Outputs[site] = nil
	}
	patch.OutputTemplate = f.outputTemplate
	return cmp.Or(f.parseOutputs(patch.Outputs), f.booking.completePatch(cmd, patch))
}

func (f *streamUpdateFlags) completeRemovedOutputs(ctx context.Context, apiClient *client.Client) error {
	if len(f.removedOutputs) == 0 {
		return nil
	}
	network, err := apiClient.GetTopology(ctx)
	f.removeGatewayOutputs(network.Sites)
	return err
}

// removeGatewayOutputs adds to f.patch the gateways of each site in --remove-outputs, unless --output moves the site's output to one of them.
func (f *streamUpdateFlags) removeGatewayOutputs(sites []api.TopologyNode) {
	hasNewOutput := func(gateway api.TopologyNode) bool { return len(f.patch.Outputs[gateway.ID]) > 0 }
	for _, site := range sites {
		if slices.Contains(f.removedOutputs, site.ID) && !slices.ContainsFunc(site.Gateways, hasNewOutput) {
			for _, gateway := range site.Gateways {
				f.patch.Outputs[gateway.ID] = nil
			}
		}
	}
}
