package cli

import (
	"context"
	"encoding/json"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/test/harness"
	"github.com/palomar-broadcast/treecast/test/managertest"
)

// startSelectedCluster starts a manager with simulated nodes, selects it in the
// environment, and changes to an empty directory.
func startSelectedCluster(t *testing.T) *managertest.Cluster {
	t.Helper()
	network, err := topology.Parse("mesh", []byte(harness.MeshTopology))
	if err != nil {
		t.Fatal(err)
	}
	cluster := managertest.StartCluster(t, managertest.Options{Topology: network})
	path := filepath.Join(t.TempDir(), config.ClusterFileName)
	if err := config.WriteCluster(path, cluster.Config); err != nil {
		t.Fatal(err)
	}
	t.Setenv(clusterConfigVariable, path)
	t.Chdir(filepath.Dir(path))
	return cluster
}

func TestStreamCommands(t *testing.T) {
	startSelectedCluster(t)
	createTextFile(t, "spec.json", `{"source": "east", "receivers": ["west"], "rate_mbps": 3}`)
	const create = "stream create news --source studio --receivers east --rate-mbps "
	runCommandCases(t, []commandCase{
		{create + "8 --dry-run --wait", 0, "east studio > "},
		{"stream list --json --dir .", 0, `{ "streams": [] }`},
		{create + "500", 1, "highest rate that fits:"},
		{create + "-1", 2, "rate_mbps is -1"},
		{create + "NaN", 2, "NaN"},
		{create + "8 --latency-ms 0 --label event=a=b --output east=udp://127.0.0.1:6000 --wait", 0, "State: active"},
		{"stream show news", 0, "Latency: 0 ms (automatic: path"},
		{create + "9", 1, "news"},
		{"stream create sport --file spec.json --json", 0, `"rate_mbps": 3`},
		{"stream list --label event", 0, "0/1 - event=a=b"},
		{"stream list --site west --config cluster.json", 0, "LABELS sport"},
		{"__complete stream show ", 0, "news sport"},
		{"stream update news --add-receivers west --rate-mbps 6 --wait --json", 0, `"receivers": [ "east", "west" ], "rate_mbps": 6`},
		{"stream update news --remove-label event --remove-outputs east --json", 0, `"protection": "shared", "allow_exposed": false, "burst_ms"`},
		{"stream delete news --dry-run", 0, "news would be deleted"},
		{"stream delete news --wait", 0, "news is deleted"},
		{"stream show news", 1, "news"},
		{"events", 0, "stream-deleted news admin"},
		{"status --wait", 0, "Streams: 1 (0 installing, 0 exposed)"},
	})
	var problem api.Problem
	output := runCommandCases(t, []commandCase{{create + "500 --json", 1, "treecast:"}})
	if err := json.Unmarshal([]byte(output), &problem); err != nil || problem.Refusal == nil {
		t.Errorf("standard output is %q, expected a problem document with a refusal", output)
	}
}

func TestNetworkCommands(t *testing.T) {
	cluster := startSelectedCluster(t)
	exported := runCommandCases(t, []commandCase{
		{"stream create news --source studio --receivers east --rate-mbps 8 --wait", 0, "active"},
		{"link list", 0, "r1:r2 r2 up 3 100.00"},
		{"link derate r1:r3", 2, "either --capacity-mbps"},
		{"link derate r1:r3 --capacity-mbps 101", 2, "the topology's 100"},
		{"link derate east:r3 --capacity-mbps 5 --dry-run", 1, "r3 would be overbooked"},
		{"link derate r1:r3 --capacity-mbps 5 --wait", 0, "its reservations fit"},
		{"link derate r1:r3 --clear", 0, "r1:r3 is at the capacity of the topology"},
		{"link test r1:r9", 1, `no link "r1:r9"`},
		{"link drain r1", 2, "must be a link"},
		{"link drain r1:r3 --wait", 0, "r1:r3 is safe to power off"},
		{"link undrain r3:r1 --wait", 0, "r1:r3 is in service"},
		{"node drain r3 --dry-run", 1, "r3 would be unsafe"},
		{"node drain r3 --wait", 1, "r3 is unsafe"},
		{"node drain r3 --allow-exposed --wait", 0, "Exposed streams: news Blocked streams: - r3 is safe to power off"},
		{"node list", 0, "r3 relay up, drained"},
		{"node undrain r3 --wait", 0, "r3 is in service"},
		{"status", 0, "Streams: 1 (0 installing, 0 exposed)"},
		{"node drain r4 --allow-exposed --wait", 0, "Exposed streams: news"},
		{"node undrain r4", 0, "r4 is in service"},
		{"status --wait", 0, "Streams: 1 (0 installing, 0 exposed)"},
		{"node undrain r9 --wait", 1, `"r9"`},
		{"status", 0, "(up to cluster version 4) on 1 managers, 4 relays and 3 gateways"},
		{"cluster raise-version", 0, "The cluster version is 4."},
		{"cluster raise-version --to 5", 1, "not supported by, or no report has come from: east, manager-1"},
		{"cluster raise-version --to 0", 2, "must not be below"},
		{"node revoke west", 0, "west is revoked"},
		{"topology export", 0, "version: 1"},
	})
	createTextFile(t, "topology.yaml", strings.Replace(exported, "capacity_mbps: 100", "capacity_mbps: 200", 1))
	createTextFile(t, "stale.yaml", exported)
	runCommandCases(t, []commandCase{
		{"topology diff topology.yaml", 0, "~ link r1:r2 Changes: 1."},
		{"topology apply topology.yaml", 0, "Changes: 1. Resulting version: 2."},
		{"topology apply stale.yaml", 1, "version"},
	})
	cluster.Stop("manager-1")
	runCommandCases(t, []commandCase{{"status --timeout 100ms", 1, "manager"}})
}

func TestTokenCommands(t *testing.T) {
	startSelectedCluster(t)
	createTextFile(t, "viewer.token", runCommandCases(t, []commandCase{{"token create wall", 0, ""}}))
	runCommandCases(t, []commandCase{
		{"token list", 0, "wall viewer"},
		{"token create root --role root", 2, "role"},
		{"status --stale --token-file viewer.token", 0, "Leader: manager-1"},
		{"node drain r1 --token-file viewer.token", 1, "operator"},
		{"token revoke wall", 0, "wall is revoked"},
		{"status --token-file viewer.token", 1, "token"},
	})
}

func TestEventsFollowPrintsEachEventOnce(t *testing.T) {
	startSelectedCluster(t)
	runCommandCases(t, []commandCase{{"token create first", 0, ""}})
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	reader, writer := io.Pipe()
	statuses := make(chan int, 1)
	go func() {
		statuses <- Execute(ctx, []string{"events", "--follow", "--json"}, nil, writer, io.Discard)
		writer.Close()
	}()
	var previous, event api.Event
	for decoder := json.NewDecoder(reader); decoder.Decode(&event) == nil; previous = event {
		if event.Sequence != previous.Sequence+1 {
			t.Errorf("event %d follows event %d", event.Sequence, previous.Sequence)
		}
		if event.Kind == api.EventTokenCreated && event.Subject == "first" {
			runCommandCases(t, []commandCase{{"token revoke first", 0, ""}})
		} else if event.Kind == api.EventTokenRevoked {
			cancel()
		}
	}
	if status := <-statuses; status != exitSuccess {
		t.Errorf("exit status is %d after event %+v, expected 0 after the revocation", status, event)
	}
}

func TestStreamTextShowsMeasurements(t *testing.T) {
	stream := api.Stream{
		StreamSpec:  api.StreamSpec{Receivers: []string{"east"}, Outputs: map[string]api.URLList{"east": {"udp://a:1"}}},
		Plan:        api.Plan{Primary: map[string]string{"east": "r1", "r1": "studio"}},
		Warnings:    []string{"the sender exceeds its rate"},
		InputStatus: &api.InputStatus{State: api.EndpointOnAir, OfferedBps: 9_100_000, Sender: "encoder:1", PolicerDropCount: 7},
		ReceiverStatus: map[string]api.ReceiverStatus{"east": {
			State: api.EndpointOnAir, RateBps: 8_000_000, Path: "backup", RepairCount: 3, MaxGapMs: 41,
			Outputs: []api.OutputStatus{{URL: "udp://a:1", DropCount: 2, Error: "refused"}},
		}},
	}
	var text strings.Builder
	if err := writeStream(&text, stream); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{
		"on-air, 9.10 Mbit/s from encoder:1", "7 by the policer", "Warning: the sender exceeds its rate",
		"east on-air 8.00 backup 3 0 0 41", "east udp://a:1 0 2 refused", "east studio > r1 > east -",
	} {
		if !strings.Contains(strings.Join(strings.Fields(text.String()), " "), expected) {
			t.Errorf("output lacks %q:\n%s", expected, &text)
		}
	}
}

func TestMaintenanceWindowCommands(t *testing.T) {
	startSelectedCluster(t)
	runCommandCases(t, []commandCase{
		{"node drain r1 --start 2099-01-01T02:00:00Z --end 04:00", 0, "booked for a drain"},
		{"node drain r1 --start 2099-02-15T12:00:00Z --end 14:00", 0, "booked for a drain from 2099-02"},
		{"node drain r1 --wait", 0, "is safe to power off"},
		{"status", 0, "Drain: r1 Booked drain: r1, from"},
		{"node undrain r1 --wait", 0, "r1 is in service"},
		{"node undrain r1", 2, "one of the 2 maintenance windows"},
		{"node undrain r1 --start 2099-01-01T03:00:00Z", 1, "has no drain that starts at"},
		{"node undrain r1 --start 2099-01-01T02:00:00Z", 0, "r1 is in service"},
		{"node list", 0, "Booked drain: r1, from 2099-02"},
		{"link drain r1:r2 --start +24h", 0, "booked for a drain"},
		{"link list", 0, "Booked drain: r1:r2"},
	})
}

func TestDeletionOfASelection(t *testing.T) {
	startSelectedCluster(t)
	const create = "stream create --source studio --receivers east --rate-mbps 1 --label event=final "
	words := strings.Fields(runCommandCases(t, []commandCase{{create + "shown", 0, "shown"}, {"stream delete --label event --dry-run", 0, "--selection"}}))
	runCommandCases(t, []commandCase{
		{create + "newer", 0, "newer"},
		{"stream delete --label event --selection " + words[len(words)-1], 0, "shown is deleted"},
		{"stream delete --label event --selection x", 2, "selection is"},
		{`stream delete newer --if-match "1-0"`, 1, "has the ETag"},
	})
}

func TestWindowThatAllowsItsExposureIsBookedWithoutConflict(t *testing.T) {
	for _, allowExposed := range []bool{false, true} {
		window := api.Drain{StartAt: time.Now(), AllowExposed: allowExposed, ExposedStreams: []string{"match"}}
		if isBooked := isBookedWithoutConflict(window); isBooked != allowExposed {
			t.Errorf("isBookedWithoutConflict is %v with allow_exposed %v", isBooked, allowExposed)
		}
	}
}
