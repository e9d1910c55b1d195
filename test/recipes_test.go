package test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/harness"
)

// recipe runs the shell blocks of one section of docs/using/recipes.md on the page's network, with free ports.
type recipe struct {
	*harness.Cluster
	t         *testing.T
	blocks    []string
	directory string
	// addresses maps each address on the page to its replacement.
	addresses map[string]string
}

func listCodeBlocks(text, language string) (blocks []string) {
	for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(text, -1) {
		blocks = append(blocks, match[1])
	}
	return blocks
}

func startRecipe(t *testing.T, heading string) *recipe {
	page := string(must.Get(os.ReadFile("../docs/using/recipes.md")))
	_, section, _ := strings.Cut(page, "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	r := &recipe{Cluster: harness.StartCluster(t, listCodeBlocks(page, "yaml")[0]), t: t, directory: t.TempDir(), addresses: map[string]string{}}
	r.blocks = listCodeBlocks(regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllStringFunc(section, func(address string) string {
		if r.addresses[address] == "" {
			r.addresses[address] = harness.FindFreeUDPAddress(t)
		}
		return r.addresses[address]
	}), "sh")
	must.Get(0, os.Symlink(harness.GetBinary(t), filepath.Join(r.directory, "treecast")))
	must.Get(0, os.Symlink(r.Directory, filepath.Join(r.directory, "cluster")))
	t.Cleanup(func() {
		if len(r.blocks) > 0 && !t.Failed() {
			t.Errorf("the test has not run the block %q", r.blocks[0])
		}
	})
	r.WaitUntilHealthy()
	return r
}

func (r *recipe) runNextBlock() string {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), harness.Timeout)
	defer cancel()
	shell := newProgram(ctx, "bash", "-e", "-o", "pipefail", "-c", r.blocks[0])
	shell.Dir = r.directory
	shell.Env = append(os.Environ(), "PATH="+r.directory+":"+os.Getenv("PATH"), "TREECAST_CONFIG=cluster/cluster.json")
	output, err := shell.CombinedOutput()
	if err != nil {
		r.t.Fatalf("%s: %v:\n%s", r.blocks[0], err, output)
	}
	r.blocks = r.blocks[1:]
	return string(output)
}

// measureDelay returns the median time from the page's input port to its output port, and requires every datagram.
func (r *recipe) measureDelay(inputPort, outputPort string) time.Duration {
	r.t.Helper()
	ctx := r.t.Context()
	decoder := must.Get(new(net.ListenConfig).ListenPacket(ctx, "udp", r.addresses["127.0.0.1:"+outputPort]))
	defer decoder.Close()
	encoder := must.Get(new(net.Dialer).DialContext(ctx, "udp", r.addresses["127.0.0.1:"+inputPort]))
	defer encoder.Close()
	must.Get(0, decoder.SetDeadline(time.Now().Add(harness.Timeout)))
	delays := make([]time.Duration, 3)
	for index := range delays {
		sentAt := time.Now()
		must.Get(encoder.Write([]byte("frame")))
		if _, _, err := decoder.ReadFrom(make([]byte, 16)); err != nil {
			r.t.Fatalf("port %s: %v", outputPort, err)
		}
		delays[index] = time.Since(sentAt)
	}
	slices.Sort(delays)
	return delays[len(delays)/2]
}

func TestRecipeForRegionalSwitching(t *testing.T) {
	r := startRecipe(t, "Regional switching")
	decoders := map[string]*taggedDecoder{}
	for site, port := range map[string]string{"bos": "6001", "bwi": "6002", "hou": "6003"} {
		socket := must.Get(new(net.ListenConfig).ListenPacket(t.Context(), "udp", r.addresses["127.0.0.1:"+port]))
		decoders[site] = startTaggedDecoder(t, socket.(*net.UDPConn))
	}
	expectRuns := func(bos, bwi string) {
		t.Helper()
		for site, expected := range map[string]string{"bos": bos, "bwi": bwi, "hou": "N"} {
			decoders[site].expectRuns(t, "output of "+site, expected)
		}
	}
	r.runNextBlock()
	startTaggedEncoderAt(t, 'N', r.addresses["127.0.0.1:5001"])
	startTaggedEncoderAt(t, 'G', r.addresses["127.0.0.1:5002"])
	expectRuns("N", "N")
	if _, err := r.Client.UpdateStream(t.Context(), "game", api.StreamPatch{AddReceivers: []string{"bos"}}); !api.IsProblem(err, api.ProblemRefused) {
		t.Fatalf("a second feed for bos returned %v, expected a refusal", err)
	}
	output := r.runNextBlock()
	if !regexp.MustCompile(`(?s)pause for up to \d+ ms.*bos +\S+ +network +game.*hou +\S+ +network +network`).MatchString(output) {
		t.Errorf("expected the pause, the game at bos and the network feed at hou:\n%s", output)
	}
	expectRuns("NG", "NG")
	r.runNextBlock()
	expectRuns("NG", "NGN")
	r.runNextBlock()
	expectRuns("NGN", "NGN")
	if alarms := must.Get(r.Client.ListAlarms(t.Context())); slices.ContainsFunc(alarms, func(alarm api.Alarm) bool { return alarm.Stream == "network" }) {
		t.Errorf("the alarms are %+v, expected none for the network feed", alarms)
	}
	r.runNextBlock()
	expectRuns("NGNGN", "NGNGN")
}

func TestRecipeForRemoteProduction(t *testing.T) {
	const tolerance = 20 * time.Millisecond // The paths differ by 40 ms.
	r := startRecipe(t, "Remote production with aligned feeds")
	r.runNextBlock()
	delays := []time.Duration{r.measureDelay("5001", "6001"), r.measureDelay("5002", "6002"), r.measureDelay("5003", "6003")}
	if t.Log(delays); slices.Max(delays)-slices.Min(delays) > tolerance {
		t.Errorf("the feeds have the delays %v, expected them within %v", delays, tolerance)
	}
	before := must.Get(r.Client.GetStream(t.Context(), "wide"))
	if len(before.Warnings) > 0 {
		t.Errorf("the warnings are %q, expected a latency that hides a failover", before.Warnings)
	}
	r.runNextBlock()
	if actual := must.Get(r.Client.GetStream(t.Context(), "commentary")).EndAt.Sub(before.EndAt); actual != 30*time.Minute {
		t.Errorf("the end has moved by %v, expected 30m", actual)
	}
	if diff := r.RunCommand("stream", "diff", filepath.Join(r.directory, "show.yaml")); !strings.Contains(diff, "Changes: 0. Unchanged streams: 3.") {
		t.Errorf("the exported file differs: %s", diff)
	}
	r.runNextBlock()
}

func TestRecipeForAVenue(t *testing.T) {
	r := startRecipe(t, "A venue")
	links := r.runNextBlock()
	// The columns are the delay, the capacity, the primary rate and the spare rate.
	if !regexp.MustCompile(`(?s)nyc +up +2 +1000.00 +881.25 +0.00 .*phl +up, backup only +1 +50.00 +0.00 +35.25 `).MatchString(links) {
		t.Errorf("expected 25 primary trees on the fibre, and one backup tree on the other circuit:\n%s", links)
	}
	if alarms := r.RunCommand("alarms"); strings.Contains(alarms, string(api.AlarmExposed)) {
		t.Errorf("expected no exposure:\n%s", alarms)
	}
	r.measureDelay("5001", "6001")
	r.runNextBlock()
	r.measureDelay("5001", "6001")
}
