package test

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/gatewaytest"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/udpio"
	"github.com/palomar-broadcast/treecast/test/harness"
)

const (
	videoFrameCount = 100
	srtPassphrase   = "topsecret123"
)

var frameChecksumPattern = regexp.MustCompile(`(?m), [0-9a-f]{32}$`)

func requirePrograms(t *testing.T, names ...string) {
	t.Helper()
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil {
			t.Skipf("%v (.ci/run installs it)", err)
		}
	}
}

func newProgram(ctx context.Context, name string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, name, arguments...)
	command.SysProcAttr, command.WaitDelay = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}, time.Second
	return command
}

// startProgram runs a command line until it exits or the test ends. wait returns its standard output.
func startProgram(t *testing.T, commandLine string, moreArguments ...string) (wait func() string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*harness.Timeout)
	words := append(strings.Fields(commandLine), moreArguments...)
	command := newProgram(ctx, words[0], words[1:]...)
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Start(); err != nil {
		t.Error(err)
	}
	t.Cleanup(func() {
		cancel()
		_ = command.Wait()
	})
	return func() string {
		if err := command.Wait(); err != nil {
			t.Fatalf("%s: %v\n%s", command, err, &stderr)
		}
		return stdout.String()
	}
}

func waitForStream(t testing.TB, cluster *harness.Cluster, id, condition string, isMet func(api.Stream) bool) (stream api.Stream) {
	t.Helper()
	harness.WaitUntil(t, "stream "+id+" "+condition, func() bool {
		var err error
		stream, err = cluster.Client.GetStream(t.Context(), id)
		return err == nil && stream.InputStatus != nil && isMet(stream)
	})
	return stream
}

func isOutputConnected(stream api.Stream) bool {
	return slices.ContainsFunc(stream.ReceiverStatus["east"].Outputs, func(output api.OutputStatus) bool { return output.ConnectionCount > 0 })
}

func waitUntilUDPPortIsBound(t *testing.T, address string) {
	t.Helper()
	entry := regexp.MustCompile(fmt.Sprintf(`: [0-9A-F]+:%04X `, netip.MustParseAddrPort(address).Port()))
	harness.WaitUntil(t, "a program listens on "+address, func() bool {
		sockets, _ := os.ReadFile("/proc/net/udp")
		return entry.Match(sockets)
	})
}

// findFreeRTPAddress also leaves the next port unused, for RTCP.
func findFreeRTPAddress(t *testing.T) string {
	t.Helper()
	defer harness.FindFreeUDPAddress(t)
	return harness.FindFreeUDPAddress(t)
}

func newEastSpec(rateMbps float64, input string, outputs ...string) api.StreamSpec {
	spec := api.StreamSpec{Source: "studio", Receivers: []string{"east"}, RateMbps: rateMbps, Input: input}
	if len(outputs) > 0 {
		spec.Outputs = map[string]api.URLList{"east": outputs}
	}
	return spec
}

func TestEveryFrameDecodesThroughRelayKill(t *testing.T) {
	requirePrograms(t, "ffmpeg")
	const ffmpeg = "ffmpeg -nostdin -loglevel error "
	clip, frameCount := filepath.Join(t.TempDir(), "clip.mp4"), strconv.Itoa(videoFrameCount)
	startProgram(t, ffmpeg+"-f lavfi -i testsrc2=size=640x360 -c:v libx264 -frames:v", frameCount, clip)()
	expected := frameChecksumPattern.FindAllString(startProgram(t, ffmpeg+"-i", clip, "-f", "framemd5", "-")(), -1)

	for _, test := range []struct{ scheme, format, options, gatewayOptions string }{
		{"udp", "mpegts", "", ""},
		{"rtp", "rtp_mpegts", "", ""},
		{"srt", "mpegts", "?passphrase=" + srtPassphrase, "&mode=listener"},
	} {
		t.Run(test.scheme, func(t *testing.T) {
			cluster := harness.StartCluster(t, harness.MeshTopology)
			outputAddress, monitorURL := findFreeRTPAddress(t), "udp://"+harness.FindFreeUDPAddress(t)
			input, output := test.scheme+"://"+findFreeRTPAddress(t)+test.options, test.scheme+"://"+outputAddress+test.options
			monitor := gatewaytest.OpenInput(t, udpio.NewDriver(), monitorURL)
			stream := cluster.CreateStream("video", newEastSpec(4, input+test.gatewayOptions, output+test.gatewayOptions, monitorURL))

			waitForDecoder := startProgram(t, ffmpeg+"-analyzeduration 500000 -i "+output+" -fps_mode passthrough -f framemd5 -frames:v", frameCount, "-")
			if test.scheme == "srt" {
				waitForStream(t, cluster, "video", "has a decoder", isOutputConnected)
			} else {
				waitUntilUDPPortIsBound(t, outputAddress)
			}
			startProgram(t, ffmpeg+"-re -stream_loop -1 -i", clip, "-c", "copy", "-f", test.format, input)
			harness.WaitUntil(t, "video arrives", func() bool { return monitor.PollStatus().Sender != "" })
			cluster.ApplyFault("kill", stream.Plan.Primary["east"])

			if decoded := frameChecksumPattern.FindAllString(waitForDecoder(), -1); len(decoded) != videoFrameCount || !slices.Equal(decoded, expected) {
				t.Errorf("the frames have checksums %q, expected %q", decoded, expected)
			}
		})
	}
}

func TestSRTLiveTransmitAsCallerAndListenerOnBothEnds(t *testing.T) {
	requirePrograms(t, "srt-live-transmit")
	cluster := harness.StartCluster(t, harness.MeshTopology)
	formatURL := func(address, mode string) string {
		return fmt.Sprintf("srt://%s?mode=%s&latency=200&passphrase=%s&streamid=cam", address, mode, srtPassphrase)
	}
	for programMode, gatewayMode := range map[string]string{"caller": "listener", "listener": "caller"} {
		t.Run(programMode, func(t *testing.T) {
			input, output := harness.FindFreeUDPAddress(t), harness.FindFreeUDPAddress(t)
			entry, exit := harness.FindFreeUDPAddress(t), harness.FindFreeUDPAddress(t)
			spec := newEastSpec(4, formatURL(input, gatewayMode), formatURL(output, gatewayMode))
			spec.LatencyMs = new(100.0)
			cluster.CreateStream(programMode, spec)
			startProgram(t, "srt-live-transmit -q", "udp://"+entry, formatURL(input, programMode))
			startProgram(t, "srt-live-transmit -q", formatURL(output, programMode), "udp://"+exit)
			waitForStream(t, cluster, programMode, "has both peers", func(s api.Stream) bool { return s.InputStatus.Sender != "" && isOutputConnected(s) })

			driver := udpio.NewDriver()
			sender, receiver := gatewaytest.OpenOutput(t, driver, "udp://"+entry), gatewaytest.OpenInput(t, driver, "udp://"+exit)
			messages := gatewaytest.BuildMessages(programMode, 40, 1316)
			sender.WriteMessages(messages...)
			receiver.ExpectMessages(messages...)
		})
	}
	visible := cluster.RunCommand("stream", "list", "--json") + cluster.RunCommand("events", "--json")
	for _, id := range []string{"studio", "east", "manager-1", "manager-2", "manager-3"} {
		visible += cluster.ReadLog(id)
	}
	if strings.Contains(visible, srtPassphrase) {
		t.Errorf("the passphrase is in an answer or a log:\n%s", visible)
	}
}
