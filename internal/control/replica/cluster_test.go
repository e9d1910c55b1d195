package replica

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/pki/pkitest"
	"github.com/palomar-broadcast/treecast/internal/testwait"
	"github.com/palomar-broadcast/treecast/internal/witness"
)

const (
	testSnapshotThreshold = 40
	// settleTime is enough for many elections. Like all durations in these tests, it is virtual.
	settleTime = 8 * time.Second
)

// testCluster runs real replicas and witnesses, with TLS and disks, on a testNetwork.
type testCluster struct {
	t         *testing.T
	directory string
	authority *pkitest.Authority
	network   *testNetwork
	members   []api.TopologyManager
	relays    []api.TopologyNode

	replicas     map[string]*Replica
	machines     map[string]*listMachine
	relayServers map[string]*http.Server
	// relayDelay is the time.Duration that a relay takes for each request.
	relayDelay atomic.Int64
	// adjustConfig, if set, changes the configuration of each replica that starts.
	adjustConfig func(*Config)
	// acknowledged lists the commands that every replica must end up with.
	acknowledged []string
}

// runClusterTest runs test on a new cluster of the replicas m1, m2, ... and the relays r1, r2, ...
func runClusterTest(t *testing.T, replicaCount, relayCount int, test func(*testing.T, *testCluster)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{
			t: t, directory: t.TempDir(), authority: pkitest.NewAuthority(t), network: newTestNetwork(),
			replicas: map[string]*Replica{}, machines: map[string]*listMachine{}, relayServers: map[string]*http.Server{},
			acknowledged: []string{"bootstrap"},
		}
		defer c.stopAll()
		for number := 1; number <= relayCount; number++ {
			id := fmt.Sprint("r", number)
			c.relays = append(c.relays, api.TopologyNode{ID: id, Address: id + ":1"})
			c.startRelays(id)
		}
		for number := 1; number <= replicaCount; number++ {
			c.members = append(c.members, makeMember(fmt.Sprint("m", number)))
		}
		for _, member := range c.members {
			c.require(InitializeStorage(c.getDataDirectory(member.ID), member.ID, &Bootstrap{Members: c.members, Command: []byte("bootstrap")}))
			c.startReplicas(member.ID)
		}
		c.commit("first")
		c.waitForConvergence()
		test(t, c)
	})
}

func makeMember(id string) api.TopologyManager {
	return api.TopologyManager{ID: id, Address: id + ":1", RaftAddress: id + ":2"}
}

func (c *testCluster) require(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) getDataDirectory(id string) string { return filepath.Join(c.directory, id) }

func (c *testCluster) buildConfig(id string) Config {
	credentials := c.authority.IssueCredentials(id, pki.RoleManager)
	return Config{
		ID:            id,
		DataDirectory: c.getDataDirectory(id),
		ServerTLS:     credentials.NewServerTLSConfig(pki.RoleManager),
		ClientTLS:     func(peerID string) *tls.Config { return credentials.NewClientTLSConfig(pki.FormatServerName(peerID)) },
		StateMachine:  &listMachine{relays: c.relays},
		Logger:        slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("replica", id),
		Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
			return c.network.dial(ctx, id, address)
		},
		SnapshotThreshold: testSnapshotThreshold,
	}
}

func (c *testCluster) openReplica(id string) error {
	config := c.buildConfig(id)
	machine := &listMachine{relays: c.relays}
	config.Listener, config.StateMachine = c.network.listen(id), machine
	if c.adjustConfig != nil {
		c.adjustConfig(&config)
	}
	opened, err := Open(config)
	if err == nil {
		c.replicas[id], c.machines[id] = opened, machine
	}
	return err
}

func (c *testCluster) startReplicas(ids ...string) {
	c.t.Helper()
	for _, id := range ids {
		c.require(c.openReplica(id))
	}
}

func (c *testCluster) stopReplicas(ids ...string) {
	c.t.Helper()
	for _, id := range ids {
		c.require(c.replicas[id].Close())
		c.network.disconnectHost(id)
		delete(c.replicas, id)
	}
}

// restartWithConfig restarts every replica with a changed configuration.
func (c *testCluster) restartWithConfig(adjustConfig func(*Config)) {
	c.t.Helper()
	c.adjustConfig = adjustConfig
	for _, member := range c.members {
		c.stopReplicas(member.ID)
		c.startReplicas(member.ID)
	}
	c.waitForConvergence()
	time.Sleep(witnessCheckInterval)
}

func (c *testCluster) startRelays(ids ...string) {
	for _, id := range ids {
		handler := witness.NewHandler(func() nodeapi.Position { return nodeapi.Position{} })
		server := &http.Server{
			Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				time.Sleep(time.Duration(c.relayDelay.Load()))
				handler.ServeHTTP(response, request)
			}),
			ReadHeaderTimeout: time.Second,
			ErrorLog:          slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug),
		}
		c.relayServers[id] = server
		serverTLS := c.authority.IssueCredentials(id, pki.RoleRelay).NewServerTLSConfig(pki.RoleManager)
		listener := tls.NewListener(c.network.listen(id), serverTLS)
		go func() { _ = server.Serve(listener) }()
	}
}

func (c *testCluster) stopRelays(ids ...string) {
	for _, id := range ids {
		_ = c.relayServers[id].Close()
		c.network.disconnectHost(id)
	}
}

func (c *testCluster) listRelayIDs() []string {
	var ids []string
	for _, relay := range c.relays {
		ids = append(ids, relay.ID)
	}
	return ids
}

func (c *testCluster) stopAll() {
	for id := range c.replicas {
		c.stopReplicas(id)
	}
	c.stopRelays(c.listRelayIDs()...)
	time.Sleep(2 * time.Minute) // Requests and idle connections time out.
}

// saveDisk copies the disk of a stopped replica, and returns a function that rolls it back to that copy.
func (c *testCluster) saveDisk(id string) (rollBack func()) {
	saved := c.t.TempDir()
	c.require(os.CopyFS(saved, os.DirFS(c.getDataDirectory(id))))
	return func() {
		c.eraseDisk(id)
		c.require(os.CopyFS(c.getDataDirectory(id), os.DirFS(saved)))
	}
}

func (c *testCluster) eraseDisk(id string) { c.require(os.RemoveAll(c.getDataDirectory(id))) }

func (c *testCluster) waitUntil(description string, isSatisfied func() bool) {
	c.t.Helper()
	testwait.PollUntil(c.t, 2*settleTime, 5*time.Millisecond, description, isSatisfied)
}

// findLeader returns the id of the leader with the highest term, or "".
func (c *testCluster) findLeader() (leaderID string) {
	var highestTerm uint64
	for id, running := range c.replicas {
		if status := running.GetStatus(); status.IsLeader && status.Term > highestTerm {
			leaderID, highestTerm = id, status.Term
		}
	}
	return leaderID
}

// waitForLeader returns the ids of the leader and of the other running replicas.
func (c *testCluster) waitForLeader() (leaderID string, followerIDs []string) {
	c.t.Helper()
	c.waitUntil("a leader is elected", func() bool { leaderID = c.findLeader(); return leaderID != "" })
	for id := range c.replicas {
		if id != leaderID {
			followerIDs = append(followerIDs, id)
		}
	}
	slices.Sort(followerIDs)
	return leaderID, followerIDs
}

func (c *testCluster) requireNoLeader() {
	c.t.Helper()
	for deadline := time.Now().Add(settleTime); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		if id := c.findLeader(); id != "" {
			c.t.Fatalf("%s became the leader with commands %q, expected no leader", id, c.machines[id].listCommands())
		}
	}
}

func (c *testCluster) commit(command string) nodeapi.Position {
	c.t.Helper()
	leaderID, _ := c.waitForLeader()
	result, position, err := c.replicas[leaderID].Propose(c.t.Context(), []byte(command))
	c.require(err)
	c.acknowledged = append(c.acknowledged, command)
	if result != len(c.acknowledged) {
		c.t.Fatalf("%s has commands %q, expected %q", leaderID, c.machines[leaderID].listCommands(), c.acknowledged)
	}
	return position
}

// commitUntilCompacted commits commands until every running replica has taken a snapshot.
func (c *testCluster) commitUntilCompacted() {
	c.t.Helper()
	for number := range testSnapshotThreshold {
		c.commit(fmt.Sprint("filler-", number))
	}
	for id, running := range c.replicas {
		c.waitUntil(id+" compacts its log", func() bool {
			firstIndex, err := running.node.log.FirstIndex()
			return err == nil && firstIndex > testSnapshotThreshold/2
		})
	}
}

// waitForConvergence waits until each running replica is current and has exactly the acknowledged commands.
func (c *testCluster) waitForConvergence() {
	c.t.Helper()
	for id, running := range c.replicas {
		c.waitUntil(fmt.Sprintf("%s has commands %q", id, c.acknowledged), func() bool {
			return running.IsCurrent() && slices.Equal(c.machines[id].listCommands(), c.acknowledged)
		})
	}
}
