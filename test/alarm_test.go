package test

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/testwait"
	"github.com/palomar-broadcast/treecast/test/harness"
)

func listStreamAlarms(t *testing.T, cluster *harness.Cluster, id string) []api.Alarm {
	return slices.DeleteFunc(must.Get(cluster.Client.ListAlarms(t.Context())), func(alarm api.Alarm) bool { return alarm.Stream != id })
}

// startEncoder sends 50 datagrams a second to address from a new port, until stop is called or the test ends.
func startEncoder(t *testing.T, address string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	connection := must.Get(net.Dial("udp", address))
	go func() {
		defer connection.Close()
		for ctxtime.Sleep(ctx, 20*time.Millisecond) == nil {
			_, _ = connection.Write(make([]byte, 100)) // The input may not be open yet.
		}
	}()
	return cancel
}

// newUDPSpec returns a stream from studio to east, whose decoder stays open until the test ends, and the address of its input.
func newUDPSpec(t *testing.T) (api.StreamSpec, string) {
	decoder, input := must.Get(net.ListenPacket("udp", "127.0.0.1:0")), harness.FindFreeUDPAddress(t)
	t.Cleanup(func() { _ = decoder.Close() })
	outputs := map[string]api.URLList{"east": {"udp://" + decoder.LocalAddr().String()}}
	return api.StreamSpec{Source: "studio", Receivers: []string{"east"}, RateMbps: 1, LatencyMs: new(500.0), Input: "udp://" + input, Outputs: outputs}, input
}

func TestSiteThatIsOffAirIsNeverGreen(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.MeshTopology)
	t.Run("booking without an encoder", func(t *testing.T) {
		spec, _ := newUDPSpec(t)
		spec.StartAt, spec.EndAt = time.Now().Add(time.Second), time.Now().Add(time.Hour)
		cluster.CreateStream("booking", spec)
		waitForAlarm(t, cluster, api.AlarmInputLost, "booking")
		if alarms := listStreamAlarms(t, cluster, "booking"); len(alarms) != 1 || alarms[0].Severity != api.SeverityCritical || alarms[0].Since.Sub(spec.StartAt).Abs() > time.Second {
			t.Errorf("the alarms are %+v, expected a critical one since %v", alarms, spec.StartAt)
		}
		report := waitForIncident(t, cluster, "booking", api.CauseInputLost)
		if first := report.Incidents[0]; first.StartAt.Sub(spec.StartAt).Abs() > 200*time.Millisecond || !first.IsOngoing || report.Receivers["east"].ErroredSeconds == 0 {
			t.Errorf("the report is %+v, expected errored time from %v until now", report, spec.StartAt)
		}
	})
	t.Run("SRT listener without a decoder, and a site without an output", func(t *testing.T) {
		spec, input := newUDPSpec(t)
		spec.Receivers, spec.Outputs["east"] = []string{"east", "west"}, api.URLList{"srt://" + harness.FindFreeUDPAddress(t) + "?mode=listener"}
		cluster.CreateStream("listener", spec)
		startEncoder(t, input)
		waitForAlarm(t, cluster, api.AlarmOutputFailed, "listener")
		waitForAlarm(t, cluster, api.AlarmNoOutput, "listener")
		if stream := must.Get(cluster.Client.GetStream(t.Context(), "listener")); stream.OnAirReceiverCount != 0 {
			t.Errorf("the receivers are %+v, expected none on air", stream.ReceiverStatus)
		}
		if totals := waitForIncident(t, cluster, "listener", api.CauseNoOutput).Receivers["west"]; totals.OnAirSeconds > 0 {
			t.Errorf("the site without an output has the totals %+v, expected no time on air", totals)
		}
	})
	t.Run("template for a later receiver", func(t *testing.T) {
		cluster.CreateStream("template", api.StreamSpec{Source: "studio", Receivers: []string{"east"}, RateMbps: 1, OutputTemplate: "srt://" + harness.FindFreeUDPAddress(t) + "?streamid={site}"})
		stream := must.Get(cluster.Client.UpdateStream(t.Context(), "template", api.StreamPatch{AddReceivers: []string{"west"}}))
		if urls := stream.Outputs["west"]; len(urls) != 1 || !strings.HasSuffix(urls[0], "streamid=west") {
			t.Errorf("the outputs are %v, expected one from the template for west", stream.Outputs)
		}
	})
	t.Run("unreachable gateway", func(t *testing.T) {
		spec, input := newUDPSpec(t)
		cluster.CreateStream("cut", spec)
		cutAt := time.Now().Truncate(time.Millisecond)
		cluster.ApplyFault("cut", "east:r3")
		cluster.ApplyFault("cut", "east:r4")
		startEncoder(t, input)
		waitForAlarm(t, cluster, api.AlarmLinkDown, "east:r3")
		waitForAlarm(t, cluster, api.AlarmNodeUnreachable, "east")
		waitForIncident(t, cluster, "cut", api.CauseNetworkLoss)
		status := must.Get(cluster.Client.GetStream(t.Context(), "cut")).ReceiverStatus["east"]
		if !strings.Contains(status.Error, "unreachable") || !strings.Contains(status.Error, "east:r3, east:r4") || status.Cause != api.CauseNetworkLoss {
			t.Errorf("the receiver's status is %+v, expected it to name both links", status)
		}
		for _, alarm := range must.Get(cluster.Client.ListAlarms(t.Context())) {
			if alarm.Since.IsZero() || (strings.HasPrefix(alarm.Target, "east:") && alarm.Since.Before(cutAt)) || alarm.Kind == api.AlarmNodeDown {
				t.Errorf("alarm %+v has no start or one before the cut at %v, or calls a running node down", alarm, cutAt)
			}
		}
	})
}

func TestStandbyFaultsAreWarningsAndSwitchesAreRecorded(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.MeshTopology)
	for _, backupSource := range []string{"studio", "west"} {
		t.Run("backup at "+backupSource, func(t *testing.T) {
			id, backupInput := "backup-at-"+backupSource, harness.FindFreeUDPAddress(t)
			spec, input := newUDPSpec(t)
			spec.BackupSource, spec.BackupInput = backupSource, "udp://"+backupInput
			cluster.CreateStream(id, spec)
			stopPrimary := startEncoder(t, input)
			waitForStream(t, cluster, id, "is on air", func(stream api.Stream) bool { return stream.OnAirReceiverCount == 1 })
			stopStandby := startEncoder(t, backupInput)
			waitForStream(t, cluster, id, "has a standby", func(stream api.Stream) bool {
				// Without any input status yet, HasDeadStandby is false too.
				return stream.BackupInputStatus != nil && stream.BackupInputStatus.State == api.EndpointOnAir && !stream.HasDeadStandby()
			})
			stopStandby()
			startEncoder(t, backupInput)
			waitForAlarm(t, cluster, api.AlarmInputReplaced, id)
			if alarms := listStreamAlarms(t, cluster, id); alarms[0].Severity != api.SeverityWarning {
				t.Errorf("after a restart of the standby encoder the alarms are %+v, expected only warnings", alarms)
			}

			stopPrimary()
			const expected = "from the primary to the backup input: the primary input had no programme"
			waitForEvents(t, cluster, api.EventFilter{Stream: id}, api.EventInputSwitched)
			if events := cluster.RunCommand("events", "--stream", id); !strings.Contains(events, expected) {
				t.Errorf("no event says %q:\n%s", expected, events)
			}
			harness.WaitUntil(t, "the receiver's incident has the switch's direction and cause", func() bool {
				return slices.ContainsFunc(waitForIncident(t, cluster, id, api.CauseSourceSwitch).Incidents, func(incident api.Incident) bool {
					return incident.Site == "east" && incident.Detail == expected
				})
			})
		})
	}
}

func TestLostQuorumHasEvents(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.MeshTopology)
	leader := cluster.ApplyFault("kill", "leader")
	waitForEvents(t, cluster, api.EventFilter{Target: leader}, api.EventManagerDown)
	cluster.ApplyFault("restart", leader)
	cluster.ApplyFault("kill", "managers")
	lostAt := time.Now()
	time.Sleep(4 * time.Second)
	cluster.ApplyFault("restart", "managers")
	waitForEvents(t, cluster, api.EventFilter{Since: lostAt.Add(-2 * time.Second)}, api.EventQuorumLost, api.EventQuorumRestored)
}

func TestPrometheusAlertNamesTheStream(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("prometheus"); err != nil {
		t.Skip("prometheus is not installed")
	}
	cluster, directory := harness.StartCluster(t, harness.MeshTopology), t.TempDir()
	var targets []string
	for _, url := range cluster.Config.API {
		targets = append(targets, strconv.Quote(strings.TrimPrefix(url, "https://")))
	}
	// This keeps the shipped intervals and rules, and replaces the example's targets.
	shipped, _, _ := strings.Cut(string(must.Get(os.ReadFile("../packaging/prometheus/prometheus.yml"))), "scrape_configs:")
	settings := strings.Replace(shipped, "alerts.yml", must.Get(filepath.Abs("../packaging/prometheus/alerts.yml")), 1) + fmt.Sprintf(`scrape_configs:
  - {job_name: treecast-manager, scheme: https, tls_config: {ca_file: %q}, authorization: {credentials_file: %q}, static_configs: [{targets: [%s]}]}
`, cluster.Config.CAFile, cluster.Config.TokenFile, strings.Join(targets, ", "))
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	_ = listener.Close()
	server := exec.CommandContext(t.Context(), "prometheus", "--config.file", harness.WriteFile(t, "prometheus.yml", []byte(settings)),
		"--storage.tsdb.path", directory, "--web.listen-address", listener.Addr().String())
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() })
	hasResult := func(query string) bool {
		response, err := http.PostForm("http://"+listener.Addr().String()+"/api/v1/query", url.Values{"query": {query}})
		if err != nil {
			return false
		}
		defer response.Body.Close()
		var answer struct{ Data struct{ Result []any } }
		return json.NewDecoder(response.Body).Decode(&answer) == nil && len(answer.Data.Result) > 0
	}

	spec, input := newUDPSpec(t)
	cluster.CreateStream("news", spec)
	startEncoder(t, input)
	must.Get(cluster.Client.CreateStream(t.Context(), "tomorrow", api.StreamSpec{
		Source: "studio", Receivers: []string{"east"}, RateMbps: 1, StartAt: time.Now().Add(24 * time.Hour), EndAt: time.Now().Add(25 * time.Hour),
	}))
	harness.WaitUntil(t, "Prometheus has the stream on air", func() bool { return hasResult(`treecast_stream_receivers_on_air{stream="news"} == 1`) })
	if hasResult(`ALERTS{stream="news"}`) || !hasResult(`treecast_streams{state="active"} == 1`) {
		t.Error("the clean stream has an alert, or the booking counts as active")
	}
	failedAt := time.Now()
	cluster.RunCommand("stream", "update", "news", "--output", "east=udp://"+harness.FindFreeUDPAddress(t))
	testwait.PollUntil(t, 30*time.Second, 100*time.Millisecond, "an alert names the stream", func() bool {
		return hasResult(`ALERTS{alertstate="firing", severity="critical", kind="output-failed", stream="news", target="east"}`)
	})
	t.Logf("the alert fired %v after the fault", time.Since(failedAt).Round(time.Millisecond))
}
