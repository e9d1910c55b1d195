// Package replica replicates a state machine over the managers. go.etcd.io/raft
// supplies the algorithm, without I/O. This package adds the transport with mutual
// TLS, checksummed storage, the detection of a stalled disk, backups with cluster
// epochs, and safety when a disk comes back empty or rolled back (I6, with package
// witness). node.go shows the path of every message.
//
// A command is witnessed before Raft commits it. Whatever a state machine has
// applied, on any replica, is therefore final.
package replica

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"syscall"
)

// ErrClosed is the result of Replica.Err after Close.
var ErrClosed = errors.New("the replica is closed")

// ErrUnreadableStorage is part of the error of Open for storage that is corrupt or has an unknown version.
var ErrUnreadableStorage = errors.New("unreadable storage")

// Replica is one member of the cluster. It is safe for concurrent use.
type Replica struct {
	node            *node
	membershipMutex sync.Mutex
	// promotionMutex makes a requested change wait for PromoteLearner, which would otherwise cause errChangeInProgress.
	promotionMutex sync.RWMutex
	role           roleCache
}

// Open verifies the stored state, restores the state machine from it and joins
// the cluster. With an empty data directory, the replica waits for a leader to
// contact it: only InitializeStorage creates a cluster.
func Open(config Config) (*Replica, error) {
	store, stored, err := openStorage(filepath.Join(config.DataDirectory, storageDirectoryName))
	if err != nil {
		if _, isSystemError := errors.AsType[syscall.Errno](err); !isSystemError && !errors.Is(err, errStorageLocked) {
			err = fmt.Errorf("%w: %w", ErrUnreadableStorage, err)
		}
		return nil, errors.Join(err, config.Listener.Close())
	}
	n, err := newNode(config.applyDefaults(), store, stored)
	if err != nil {
		return nil, errors.Join(err, config.Listener.Close(), store.Close())
	}
	n.start()
	return &Replica{node: n}, nil
}

// Done is closed when the replica has stopped: on Close, or because its disk or
// state machine failed. A stopped replica neither votes nor acknowledges.
func (r *Replica) Done() <-chan struct{} { return r.node.lifetime.Done() }

// Err returns why the replica stopped, or nil while it runs.
func (r *Replica) Err() error { return context.Cause(r.node.lifetime) }

// Close stops the replica and waits for its goroutines. It may be called more than once.
func (r *Replica) Close() error {
	// With the mutex, no event is still running that could start another goroutine.
	r.node.mutex.Lock()
	r.node.stop(ErrClosed)
	r.node.mutex.Unlock()
	r.node.tasks.Wait()
	r.node.witnesses.Close()
	return r.node.disk.storage.Close()
}

// WaitForLeadership blocks until this replica is the leader and has applied
// every committed entry. The context that it returns ends with that leadership.
func (r *Replica) WaitForLeadership(ctx context.Context) (context.Context, error) {
	for {
		elected := r.node.elected.getChannel()
		if leader := r.findReadyLeadership(); leader != nil {
			return leader.lifetime, nil
		}
		select {
		case <-elected:
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-r.Done():
			return nil, r.Err()
		}
	}
}

// findReadyLeadership returns nil unless this replica leads and has applied all entries of earlier terms.
func (r *Replica) findReadyLeadership() *leadership {
	r.node.mutex.Lock()
	defer r.node.mutex.Unlock()
	if r.node.isReadyLeader() {
		return r.node.leadership
	}
	return nil
}
