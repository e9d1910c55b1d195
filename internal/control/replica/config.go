package replica

import (
	"cmp"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"runtime"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/witness"
)

const (
	// tickInterval is the unit of the election and disk timers. They count ticks,
	// so a pause of this process or of its whole host counts only once.
	tickInterval = 50 * time.Millisecond
	// retryInterval separates attempts to reach a replica or the witnesses.
	retryInterval = 50 * time.Millisecond

	defaultSnapshotThreshold = 2048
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
	ClientTLS func(peerID string) *tls.Config
	// VerifyPeer, if set, is called for each message from a replica or a witness, so it must be
	// cheap. An error closes the connection, which is how a revocation reaches open connections.
	VerifyPeer   func(tls.ConnectionState) error
	StateMachine StateMachine
	// IsRelayDrained, if set, excludes a relay from the witnesses, so that it can be powered off. It is called from any goroutine.
	IsRelayDrained func(id string) bool
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// Dial opens connections to managers and relays. It defaults to a net.Dialer.
	Dial witness.DialFunc
	// ReadHostClock defaults to time.Now.
	ReadHostClock func() time.Time
	// SnapshotThreshold is the number of new log entries that triggers a snapshot.
	// Compaction keeps half as many. It defaults to 2,048.
	SnapshotThreshold uint64

	// beforeWrite, if set, is called before each write of the log. Tests block in it to stall the disk.
	beforeWrite func()
	// yieldProcessor defaults to runtime.Gosched. Tests sleep in it to overload the scheduler.
	yieldProcessor func()
}

func (c Config) applyDefaults() Config {
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.SnapshotThreshold = cmp.Or(c.SnapshotThreshold, defaultSnapshotThreshold)
	if c.Dial == nil {
		c.Dial = new(net.Dialer).DialContext
	}
	if c.IsRelayDrained == nil {
		c.IsRelayDrained = func(string) bool { return false }
	}
	if c.ReadHostClock == nil {
		c.ReadHostClock = time.Now
	}
	if c.yieldProcessor == nil {
		c.yieldProcessor = runtime.Gosched
	}
	if c.VerifyPeer == nil {
		c.VerifyPeer = func(tls.ConnectionState) error { return nil }
	}
	return c
}
