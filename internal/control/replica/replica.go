// Package replica replicates a state machine over the managers with
// hashicorp/raft. It adds what that library lacks: mutual TLS, checksummed
// storage that stops on a failure, backups with cluster epochs, and safety when
// a disk comes back empty or rolled back (I6, with package witness).
//
// A command is witnessed before Raft commits it. Whatever a state machine has
// applied, on any replica, is therefore final.
package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/raft"

	"github.com/palomar-broadcast/treecast/internal/witness"
)

const (
	cachedEntryCount      = 64
	pooledConnectionCount = 3
)

// ErrClosed is the result of Replica.Err after Close.
var ErrClosed = errors.New("the replica is closed")

// Replica is one member of the cluster. It is safe for concurrent use.
type Replica struct {
	config    Config
	warnings  *raftLogger
	storage   *storage
	applier   *applier
	witnesses *witness.Client
	raft      *raft.Raft
	// started is closed once raft is set. Raft calls the transport from goroutines that start earlier.
	started chan struct{}

	lifetime  context.Context
	stop      context.CancelCauseFunc
	tasks     sync.WaitGroup
	closeOnce sync.Once

	// catchUpIndex is the first commit index that this process received from a leader.
	catchUpIndex    atomic.Uint64
	elected         condition
	membershipMutex sync.Mutex

	mutex      sync.Mutex
	claim      claim
	leadership *leadership
}

// Open verifies the stored state, restores the state machine from it and joins
// the cluster. With an empty data directory, the replica waits for a leader to
// contact it: only InitializeStorage creates a cluster.
func Open(config Config) (*Replica, error) {
	config = config.applyDefaults()
	r := &Replica{config: config, warnings: newRaftLogger(config.Logger), started: make(chan struct{})}
	r.lifetime, r.stop = context.WithCancelCause(context.Background())
	r.applier = newApplier(config.StateMachine, r.stop)

	var err error
	if r.storage, err = openStorage(filepath.Join(config.DataDirectory, storageDirectoryName), r.stop); err != nil {
		return nil, errors.Join(err, config.Listener.Close())
	}
	if err := r.start(); err != nil {
		r.stop(err)
		return nil, errors.Join(err, config.Listener.Close(), r.storage.Close())
	}
	return r, nil
}

func (r *Replica) start() error {
	if err := raiseStoredTerm(r.storage); err != nil {
		return err
	}
	log, err := raft.NewLogCache(cachedEntryCount, r.storage)
	if err != nil {
		return fmt.Errorf("create the log cache: %w", err)
	}
	localWitness := witness.NewHandler(r.storage.getLastPosition)
	r.witnesses = witness.NewClient(r.config.ID, localWitness, r.config.Dial, r.config.ClientTLS)
	streams := newNetwork(r.lifetime, r.config, localWitness)
	gates := &transport{replica: r, requests: make(chan raft.RPC, 1)}
	gates.monitor = &failoverMonitor{transport: gates, replica: r}
	gates.NetworkTransport = raft.NewNetworkTransportWithConfig(&raft.NetworkTransportConfig{
		Stream: streams, MaxPool: pooledConnectionCount, Timeout: networkTimeout, Logger: r.warnings,
	})
	if r.raft, err = raft.NewRaft(r.config.buildRaftConfig(), r.applier, log, r.storage, r.storage, gates); err != nil {
		return errors.Join(fmt.Errorf("start Raft: %w", cmp.Or(r.Err(), err)), gates.Close())
	}
	close(r.started)
	r.tasks.Go(func() { r.stop(streams.serve()) })
	r.tasks.Go(gates.forwardRequests)
	r.tasks.Go(gates.monitor.run)
	r.tasks.Go(r.watchElections)
	r.tasks.Go(r.limitReplaySize)
	return nil
}

// Done is closed when the replica has stopped: on Close, or because its disk or
// state machine failed. A stopped replica neither votes nor acknowledges.
func (r *Replica) Done() <-chan struct{} { return r.lifetime.Done() }

// Err returns why the replica stopped, or nil while it runs.
func (r *Replica) Err() error { return context.Cause(r.lifetime) }

// Close stops the replica and waits for its goroutines.
func (r *Replica) Close() (err error) {
	r.closeOnce.Do(func() {
		r.stop(ErrClosed)
		err = r.raft.Shutdown().Error() // This closes the transport too.
		r.tasks.Wait()
		r.witnesses.Close()
		err = errors.Join(err, r.storage.Close())
	})
	return err
}
