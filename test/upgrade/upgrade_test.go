// Package upgrade starts this build on the files that a released build has stored.
package upgrade

import (
	"context"
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/test/harness"
)

// These are the addresses of the recorded stream "feed".
const feedInput, feedOutput = "127.77.2.1:29002", "127.77.2.3:29003"

var managerIDs = []string{"manager-1", "manager-2", "manager-3"}

func TestMain(m *testing.M) { harness.RunTests(m) }

func TestStoredDataOfEachReleaseOpensWhole(t *testing.T) {
	for clusterVersion, commit := range []string{"c0872c7", "79b422b", "78c6add", "dbaeebd"} {
		t.Run(commit, func(t *testing.T) {
			checkFixture(extractFixture(t, "testdata/"+commit+".tar.gz", uint32(clusterVersion)))
		})
	}
}

// versionsPerEpoch is the step by which a restore raises the topology's version.
const versionsPerEpoch = 1_000_000_000

// The subtests share the relays and gateways, and each starts and stops its own managers.
func checkFixture(f fixture) {
	if f.clusterVersion > 0 {
		f.startNodes(pki.RoleGateway, "north-a", "north-b")
	}
	f.startNodes(pki.RoleRelay, "r1", "r2", "r3")
	f.startNodes(pki.RoleGateway, "studio", "east", "west")
	runSubtest := func(name string, test func(fixture)) {
		f.t.Run(name, func(t *testing.T) {
			subtest := f
			subtest.t = t
			test(subtest)
		})
	}

	runSubtest("bundles and tables", fixture.expectDelivery)

	runSubtest("snapshots and logs", func(f fixture) {
		stopFuncs := f.startManagers()
		admin := f.expectRecordedState()
		if f.clusterVersion > 0 {
			f.expectRecordedHistory(admin)
		}
		f.raiseVersionAfterRestart(admin, stopFuncs)
		if version := must.Get(admin.GetStatus(f.t.Context())).ClusterVersion; version != nodeapi.MaxClusterVersion {
			f.t.Errorf("the cluster version is %d, expected %d", version, nodeapi.MaxClusterVersion)
		}
	})

	runSubtest("backup", func(f fixture) {
		for _, id := range managerIDs {
			if err := os.RemoveAll(filepath.Join(config.GetBundleDirectory(f.clusterDirectory, id), "data")); err != nil {
				f.t.Fatal(err)
			}
		}
		nodeFile := config.GetNodeFile(f.clusterDirectory, managerIDs[0])
		if result := harness.RunCommand(f.t, "restore", "--config", nodeFile, filepath.Join(f.directory, "treecast.backup")); result.ExitStatus != 0 {
			f.t.Fatalf("restore: %+v", result)
		}
		f.startManagers()
		f.expectRecordedState()
	})
}

// raiseVersionAfterRestart ends an upgrade as a script does: it restarts the last manager, and raises the version as soon as the status has it up.
func (f fixture) raiseVersionAfterRestart(admin *client.Client, stopFuncs map[string]func()) {
	ctx, cancel := context.WithTimeout(f.t.Context(), harness.Timeout)
	defer cancel()
	leader := must.Get(admin.GetStatus(ctx)).Leader
	follower := managerIDs[(slices.Index(managerIDs, leader)+1)%len(managerIDs)]
	stopFuncs[follower]()
	harness.WaitUntil(f.t, "the leader lacks the build of "+follower, func() bool {
		return !slices.ContainsFunc(must.Get(admin.GetStatus(ctx)).Builds, func(build api.BuildCount) bool { return build.ManagerCount == len(managerIDs) })
	})
	f.startManager(follower)
	harness.WaitUntil(f.t, "every manager is up", func() bool {
		return !slices.ContainsFunc(must.Get(admin.GetStatus(ctx)).ManagerStates, func(manager api.ManagerStatus) bool { return manager.State != api.ManagerUp })
	})
	if _, err := admin.RaiseClusterVersion(ctx, nodeapi.MaxClusterVersion); err != nil {
		f.t.Fatalf("raising the version with every manager up returned %v", err)
	}
}

// expectRecordedState compares the API's responses with those of the released build, and then changes a stream.
func (f fixture) expectRecordedState() *client.Client {
	ctx, cancel := context.WithTimeout(f.t.Context(), harness.Timeout)
	defer cancel()
	admin := f.newClient("cluster/admin.token")

	streams := must.Get(admin.ListStreams(ctx, client.StreamFilter{}))
	expectEqual(f, "streams", streams, readExpected[api.StreamList](f, "stream.json")[0].Streams, func(stream api.Stream) any {
		stream.InputStatus, stream.ReceiverStatus, stream.OnAirReceiverCount, stream.ErroredReceiverCounts = nil, nil, 0, nil
		stream.Plan.PrimaryLinks, stream.Plan.BackupLinks, stream.ETag, stream.MaxSkewMs = nil, nil, "", nil // A released build lacks them.
		stream.BackupInputStatus = nil
		return stream
	})
	expectEqual(f, "links", must.Get(admin.ListLinks(ctx)), readExpected[api.LinkList](f, "link.json")[0].Links, func(link api.Link) any {
		link.AToB.MeasuredBps, link.BToA.MeasuredBps = 0, 0
		link.AToB.UsableBps, link.BToA.UsableBps = 0, 0 // The released build lacks it.
		return []any{link.TopologyLink, link.Drained, link.AToB, link.BToA}
	})
	expectEqual(f, "nodes", must.Get(admin.ListNodes(ctx)), readExpected[api.NodeList](f, "node.json")[0].Nodes, func(node api.Node) any {
		return []any{node.TopologyNode, node.Drained, node.Revoked, node.StreamCount}
	})
	expectEqual(f, "tokens", must.Get(admin.ListTokens(ctx)), readExpected[api.TokenList](f, "token.json")[0].Tokens, selectAllFields)
	expectedTopology := readExpected[api.Topology](f, "topology.json")
	expectedTopology[0].Version = max(expectedTopology[0].Version, must.Get(admin.GetStatus(ctx)).Epoch*versionsPerEpoch)
	expectEqual(f, "topology", []api.Topology{must.Get(admin.GetTopology(ctx))}, expectedTopology, selectAllFields)
	events, expectedEvents := must.Get(admin.ListEvents(ctx, 1000)), readExpected[api.Event](f, "events.json")
	expectEqual(f, "events", events[:min(len(events), len(expectedEvents))], expectedEvents, selectAllFields)

	if status, err := f.newClient("expected/valid.token").GetStatus(ctx); err != nil || status.ClusterVersion != f.clusterVersion {
		f.t.Errorf("a valid token got cluster version %d and %v, expected version %d", status.ClusterVersion, err, f.clusterVersion)
	}
	if _, err := f.newClient("expected/revoked.token").GetStatus(ctx); !api.IsProblem(err, api.ProblemUnauthenticated) {
		f.t.Errorf("a revoked token got %v, expected a 401", err)
	}

	must.Get(admin.UpdateStream(ctx, "feed", api.StreamPatch{RateMbps: new(3.0)}))
	must.Get(admin.WaitUntilActive(ctx, "feed"))
	f.expectDelivery()
	return admin
}

// expectRecordedHistory requires the incidents that the managers had stored, and a later one that was only in a gateway's spool.
func (f fixture) expectRecordedHistory(admin *client.Client) {
	recorded := readExpected[api.StreamHistory](f, "history.json")[0]
	var incidents []api.Incident
	harness.WaitUntil(f.t, "the history has the spooled failure of the output", func() bool {
		incidents = must.Get(admin.GetStreamHistory(f.t.Context(), "feed", client.HistoryFilter{})).Incidents
		return slices.ContainsFunc(incidents, func(incident api.Incident) bool {
			delay := incident.StartAt.Sub(recorded.To)
			return incident.Cause == api.CauseOutputFailed && delay > 0 && delay < time.Second
		})
	})
	for _, expected := range recorded.Incidents {
		if !expected.IsOngoing && !slices.Contains(incidents, expected) {
			f.t.Errorf("the incidents %+v lack %+v", incidents, expected)
		}
	}
}

func (f fixture) expectDelivery() {
	output := must.Get(new(net.ListenConfig).ListenPacket(f.t.Context(), "udp", feedOutput))
	defer output.Close()
	message, buffer := strings.Repeat(f.t.Name(), 4), make([]byte, 1500)
	harness.WaitUntil(f.t, "stream feed delivers a message", func() bool {
		must.Get(output.WriteTo([]byte(message), must.Get(net.ResolveUDPAddr("udp", feedInput))))
		_ = output.SetReadDeadline(time.Now().Add(100 * time.Millisecond)) // It fails only for a closed socket.
		size, _, _ := output.ReadFrom(buffer)
		return string(buffer[:size]) == message
	})
}

func selectAllFields[Document any](document Document) any { return document }

func expectEqual[Document any](f fixture, name string, actual, expected []Document, selectStoredFields func(Document) any) {
	f.t.Helper()
	if len(actual) != len(expected) || len(expected) == 0 {
		f.t.Fatalf("%s: there are %d, expected %d", name, len(actual), len(expected))
	}
	for index := range expected {
		actualText, expectedText := must.Get(json.Marshal(selectStoredFields(actual[index]))), must.Get(json.Marshal(selectStoredFields(expected[index])))
		if string(actualText) != string(expectedText) {
			f.t.Errorf("%s: got\n%s, expected\n%s", name, actualText, expectedText)
		}
	}
}
