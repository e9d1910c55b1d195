package admission_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/test/harness"
	"github.com/palomar-broadcast/treecast/test/managertest"
)

// buildLineup repeats the creates of events until it has count streams, each with an output at every receiver.
func buildLineup(events []workload.Event, count int, rateMbps float64) (lineup api.Lineup) {
	for index := 0; len(lineup.Streams) < count; index++ {
		if event := events[index%len(events)]; event.Op == workload.OpCreate {
			number := len(lineup.Streams)
			lineup.Streams = append(lineup.Streams, api.LineupStream{ID: fmt.Sprint("feed-", number), StreamSpec: api.StreamSpec{
				Source: event.Spec.Source, Receivers: event.Spec.Receivers, RateMbps: min(rateMbps, event.Spec.RateMbps), Protection: event.Spec.Protection,
				Input: fmt.Sprintf("srt://:%d?passphrase=lineup-secret", 40000+number), OutputTemplate: fmt.Sprintf("udp://{site}.example:%d", 40000+number),
				Labels: map[string]string{"event": "final"}, EndAt: time.Now().Add(time.Hour),
			}})
		}
	}
	return lineup
}

// BenchmarkLineup times each operation on a lineup of Palomar's streams, through the Go client and through the command.
func BenchmarkLineup(b *testing.B) {
	network, events := parsePalomarPeak(b)
	camera := events[0]
	camera.Spec.Receivers = camera.Spec.Receivers[:1]
	unprotected := slices.Clone(events)
	for index := range unprotected {
		unprotected[index].Spec.Protection = api.ProtectionNone
	}
	for _, test := range []struct {
		name   string
		events []workload.Event
		count  int
	}{{"cameras", []workload.Event{camera}, 24}, {"peak", events, 24}, {"peak", events, 500}, {"unprotected", unprotected, 500}} {
		events, count := test.events, test.count
		b.Run(fmt.Sprint(test.name, "=", count), func(b *testing.B) {
			c := startProcessCluster(b, managertest.Options{Topology: network, HasRelayWitnesses: true})
			lineup, selectors := buildLineup(events, count, 4), []string{"event=final"}
			measure := func(name string, call func() (any, error)) {
				start := time.Now()
				_, err := call()
				requireSuccess(b, err)
				b.ReportMetric(1000*time.Since(start).Seconds(), name+"-ms")
				c.WaitUntil("the streams are settled", func() bool {
					status := c.GetStatus()
					return status.InstallingStreamCount+len(status.DrainingStreams) == 0
				})
			}
			ctx := b.Context()
			measure("diff", func() (any, error) { return c.Client.WithDryRun().ApplyLineup(ctx, lineup, client.ApplyOptions{}) })
			measure("apply", func() (any, error) { return c.Client.ApplyLineup(ctx, lineup, client.ApplyOptions{}) })
			measure("unchanged", func() (any, error) { return c.Client.ApplyLineup(ctx, lineup, client.ApplyOptions{}) })
			measure("export", func() (any, error) { return c.Client.GetLineup(ctx) })
			measure("extend", func() (any, error) {
				return c.Client.UpdateStreams(ctx, api.StreamPatch{}, client.UpdateOptions{Labels: selectors, Extension: time.Hour})
			})
			directory := b.TempDir()
			configFile, lineupFile := filepath.Join(directory, config.ClusterFileName), filepath.Join(directory, "lineup.yaml")
			requireSuccess(b, config.WriteCluster(configFile, c.Config))
			runCommand := func(arguments ...string) (string, error) {
				result := harness.RunCommand(b, append(arguments, "--config", configFile)...)
				if result.ExitStatus != 0 {
					return "", fmt.Errorf("%v: %s", arguments, result.Stderr)
				}
				return result.Stdout, nil
			}
			measure("cli-export", func() (any, error) {
				text, err := runCommand("stream", "export")
				requireSuccess(b, err)
				return nil, os.WriteFile(lineupFile, []byte(strings.ReplaceAll(text, "?passphrase=REDACTED", "")), 0o600)
			})
			measure("cli-unchanged", func() (any, error) { return runCommand("stream", "apply", lineupFile) })
			measure("prune", func() (any, error) {
				return c.Client.ApplyLineup(ctx, api.Lineup{}, client.ApplyOptions{PruneLabels: selectors})
			})
			measure("cli-apply-wait", func() (any, error) { return runCommand("stream", "apply", lineupFile, "--wait") })
			if actual := c.GetStatus().StreamCount; actual != count {
				b.Errorf("%d streams exist, expected %d", actual, count)
			}
			b.ReportMetric(float64(c.GetStatus().Term-c.initialTerm), "elections")
			b.ReportMetric(0, "ns/op")
			c.measureMemory()
		})
	}
}
