package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

// catchUpInterval is the time between two attempts to copy a peer's entries while something waits for them.
const catchUpInterval = 200 * time.Millisecond

// catchUpProgress tells whose entries this process has copied. Its disk may have been empty or old at the start.
type catchUpProgress struct {
	mutex         sync.Mutex
	copiedPeerIDs []string
	// isComplete is set once every peer has been copied. A peer that joins later has nothing older.
	isComplete bool
}

func (p *catchUpProgress) recordCopy(peerID string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !slices.Contains(p.copiedPeerIDs, peerID) {
		p.copiedPeerIDs = append(p.copiedPeerIDs, peerID)
	}
}

func (p *catchUpProgress) resetCopies() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.copiedPeerIDs, p.isComplete = nil, false
}

// listPendingPeers returns the ids of the reachable peers that have not been copied. isCurrent tells that peers is the present membership.
func (p *catchUpProgress) listPendingPeers(peers []Peer, isCurrent bool) (ids []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isComplete {
		return nil
	}
	peers = slices.DeleteFunc(peers, func(peer Peer) bool { return slices.Contains(p.copiedPeerIDs, peer.ID) })
	p.isComplete = isCurrent && len(peers) == 0
	return listReachableIDs(peers)
}

func listReachableIDs(peers []Peer) (ids []string) {
	for _, peer := range peers {
		if !peer.IsUnreachable {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}

// ListPendingPeers returns the ids of the reachable peers whose entries this replica has yet to copy after its start or after corruption.
// The caller must know that Config.ListPeers is current.
func (a *Archive) ListPendingPeers() []string {
	return a.progress.listPendingPeers(a.config.ListPeers(), true)
}

// ReplicateBeforeRemoval blocks until two replicas other than removedID have the entries of every reachable one, or ctx ends.
// ownID names this replica.
func (a *Archive) ReplicateBeforeRemoval(ctx context.Context, ownID, removedID string) error {
	var lastError error
	for {
		err := a.requestPulls(ctx, ownID, removedID)
		if err == nil {
			return nil
		}
		if lastError == nil || ctx.Err() == nil {
			lastError = err
		}
		if ctxtime.Sleep(ctx, catchUpInterval) != nil {
			return lastError
		}
	}
}

func (a *Archive) requestPulls(ctx context.Context, ownID, removedID string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replicas := append(a.config.ListPeers(), Peer{ID: ownID})
	remaining := slices.DeleteFunc(slices.Clone(replicas), func(peer Peer) bool { return peer.IsUnreachable || peer.ID == removedID })
	results := make(chan error, len(remaining))
	listOtherIDs := func(excludedID string) []string {
		return slices.DeleteFunc(listReachableIDs(replicas), func(id string) bool { return id == excludedID })
	}
	pullLocally := sync.OnceValue(func() error { return a.pullFromPeers(ctx, listOtherIDs(ownID)) })
	for _, replica := range remaining {
		go func() {
			err := pullLocally()
			if replica.ID != ownID {
				sourceIDs := []string{ownID} // The other replicas may not reach each other.
				if err != nil {
					sourceIDs = listOtherIDs(replica.ID)
				}
				_, err = a.callPeer(ctx, replica, request{PullSourceIDs: sourceIDs})
			}
			if err != nil {
				err = fmt.Errorf("%s has not finished copying: %w", replica.ID, err)
			}
			results <- err
		}()
	}
	return waitForCopies(results)
}

// pullFromPeers returns nil once this replica has all that the peers with the given ids had at the call. It returns when ctx ends even if the disk has stalled.
func (a *Archive) pullFromPeers(ctx context.Context, ids []string) error {
	if err := a.repairer.Acquire(ctx, 1); err != nil {
		return err
	}
	result := make(chan error, 1)
	go func() {
		defer a.repairer.Release(1)
		var failures []error
		peers := a.config.ListPeers()
		for _, id := range ids {
			peer := Peer{ID: id, IsUnreachable: true}
			if index := slices.IndexFunc(peers, func(known Peer) bool { return known.ID == id }); index >= 0 {
				peer = peers[index]
			}
			failures = append(failures, a.pullChanges(ctx, peer))
		}
		result <- errors.Join(failures...)
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
