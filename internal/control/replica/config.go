package replica

import (
	"cmp"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"time"

	"github.com/hashicorp/raft"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/witness"
)

const (
	// heartbeatTimeout is the silence after which a leader steps down. A follower
	// campaigns after one to three times this long, unless failoverMonitor is faster.
	heartbeatTimeout = time.Second
	// commitTimeout is how long an idle leader waits before it sends the commit
	// index, and so how far a watch on a follower lags.
	commitTimeout = 25 * time.Millisecond
	// retryInterval separates attempts to reach a follower or the witnesses.
	retryInterval = 50 * time.Millisecond

	defaultSnapshotThreshold = 2048
	snapshotCheckInterval    = time.Second
)

// StateMachine is the state that a Replica replicates. Apply, Snapshot and
// Restore are never called concurrently.
type StateMachine interface {
	// Apply executes a committed command and returns the result for Propose.
	// An error, such as an unknown command version, stops the replica.
	Apply(position nodeapi.Position, command []byte) (any, error)
	// Snapshot captures the state. The function that it returns writes that
	// state, and may run concurrently with later calls to Apply.
	Snapshot() (func(io.Writer) error, error)
	// Restore replaces the state with a snapshot that was taken at position.
	Restore(position nodeapi.Position, snapshot io.Reader) error
	// ListRelays returns the relays that may serve as witnesses. It is called from any goroutine.
	ListRelays() []api.TopologyNode
}

// Config holds the parameters of Open.
type Config struct {
	ID string
	// DataDirectory gets one subdirectory, "raft".
	DataDirectory string
	// Listener accepts plain TCP connections on the Raft address. Open takes ownership of it.
	Listener net.Listener
	// ServerTLS must accept only managers' certificates.
	ServerTLS *tls.Config
	// ClientTLS returns a configuration that accepts only the manager or relay peerID.
	ClientTLS    func(peerID string) *tls.Config
	StateMachine StateMachine
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// Dial opens connections to managers and relays. It defaults to a net.Dialer.
	Dial witness.DialFunc
	// SnapshotThreshold is the number of new log entries that triggers a snapshot.
	// Compaction keeps half as many. It defaults to 2,048.
	SnapshotThreshold uint64
}

func (c Config) applyDefaults() Config {
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.SnapshotThreshold = cmp.Or(c.SnapshotThreshold, defaultSnapshotThreshold)
	if c.Dial == nil {
		c.Dial = new(net.Dialer).DialContext
	}
	return c
}

func (c Config) buildRaftConfig() *raft.Config {
	config := raft.DefaultConfig()
	config.LocalID = raft.ServerID(c.ID)
	config.Logger = newRaftLogger(c.Logger)
	config.HeartbeatTimeout = heartbeatTimeout
	config.ElectionTimeout = heartbeatTimeout
	config.LeaderLeaseTimeout = heartbeatTimeout
	config.CommitTimeout = commitTimeout
	config.SnapshotInterval = snapshotCheckInterval
	config.SnapshotThreshold = c.SnapshotThreshold
	config.TrailingLogs = c.SnapshotThreshold / 2
	config.ShutdownOnRemove = false
	config.NoLegacyTelemetry = true
	return config
}
