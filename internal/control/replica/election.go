package replica

import (
	"context"
	"fmt"
	"sync"

	"github.com/hashicorp/raft"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/witness"
)

// claim is the one attempt to claim a term, which the vote requests to all peers share.
type claim struct {
	term      uint64
	getResult func() (*leadership, error)
}

// checkClaim reports whether a log that ends at last could lead, and changes nothing.
func (r *Replica) checkClaim(term uint64, last nodeapi.Position) error {
	quorum, err := r.findClaimQuorum(term, last)
	if err != nil {
		return err
	}
	// Raft ignores a denial, and the term in it, that arrives after the election timeout.
	ctx, cancel := context.WithTimeout(r.lifetime, heartbeatTimeout*9/10)
	defer cancel()
	return r.witnesses.CheckClaim(ctx, quorum, unpackTerm(term), last)
}

// claimTerm claims term for a log that ends at last. It returns the leadership
// that this replica has if it also wins the election.
func (r *Replica) claimTerm(term uint64, last nodeapi.Position) (*leadership, error) {
	r.mutex.Lock()
	if r.claim.term < term {
		r.claim = claim{term: term, getResult: sync.OnceValues(func() (*leadership, error) { return r.runClaim(term, last) })}
	}
	latest := r.claim
	r.mutex.Unlock()
	if latest.term != term {
		return nil, ErrNotLeader
	}
	return latest.getResult()
}

func (r *Replica) runClaim(term uint64, last nodeapi.Position) (*leadership, error) {
	quorum, err := r.findClaimQuorum(term, last)
	if err != nil {
		return nil, err
	}
	if err := r.witnesses.ClaimTerm(r.lifetime, quorum, unpackTerm(term), last); err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.claim.term != term {
		return nil, ErrNotLeader
	}
	if r.leadership != nil {
		r.leadership.end(ErrNotLeader)
	}
	r.leadership = newLeadership(r, term, quorum.Configuration)
	return r.leadership, nil
}

func (r *Replica) findClaimQuorum(term uint64, last nodeapi.Position) (witness.Quorum, error) {
	<-r.started
	if err := r.Err(); err != nil {
		return witness.Quorum{}, err
	}
	if epoch := unpackTerm(term).Epoch; last.Epoch < epoch {
		return witness.Quorum{}, fmt.Errorf("the log is from epoch %d, but the cluster is in epoch %d", last.Epoch, epoch)
	}
	configuration, err := r.findWitnesses(packCounter(last.Epoch, last.Index))
	return witness.Quorum{Configuration: configuration, Replicas: r.listVoters()}, err
}

// findWitnesses returns the last witness configuration in the log up to lastIndex, committed or not.
func (r *Replica) findWitnesses(lastIndex uint64) (witness.Configuration, error) {
	applied := r.applier.progress.Load()
	for index := lastIndex; index > max(applied.AppliedIndex, r.storage.getSnapshotIndex()); index-- {
		var entry raft.Log
		if err := r.storage.GetLog(index, &entry); err != nil {
			return witness.Configuration{}, fmt.Errorf("find the witness configuration: %w", err)
		}
		if format, isObsolete := decodeEntryHeader(&entry); format == witnessesFormat && !isObsolete {
			return decodeWitnesses(&entry)
		}
	}
	// A snapshot may have ended the search early, so applied may be out of date.
	return r.applier.progress.Load().Witnesses, nil
}

// watchElections runs each leadership that this replica wins, until the replica stops.
func (r *Replica) watchElections() {
	endPrevious := func() {}
	for {
		select {
		case <-r.Done():
			endPrevious()
			return
		case isLeader := <-r.raft.LeaderCh():
			// The channel drops unread values, so two elections may arrive without a loss between them.
			endPrevious()
			if isLeader {
				ctx, cancel := context.WithCancel(r.lifetime)
				endPrevious = cancel
				term := r.raft.CurrentTerm()
				r.tasks.Go(func() { r.runLeadership(ctx, term) })
			}
		}
	}
}

func (r *Replica) runLeadership(ctx context.Context, term uint64) {
	if len(r.listVoters()) == 1 {
		// A sole voter requests no votes. The barrier lets its log settle before the claim.
		if waitForFuture(ctx, func() raft.Future { return r.raft.Barrier(0) }) != nil {
			return
		}
		if _, err := r.claimTerm(term, r.storage.getLastPosition()); err != nil {
			r.stop(fmt.Errorf("claim term as the only replica: %w", err))
		}
	}
	if leader := r.findLeadership(term); leader != nil {
		leader.run(ctx)
	}
}

// findLeadership returns nil unless this replica has claimed term and has not stepped down.
func (r *Replica) findLeadership(term uint64) *leadership {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leadership == nil || r.leadership.term != term || r.leadership.lifetime.Err() != nil {
		return nil
	}
	return r.leadership
}

// findReadyLeadership returns nil unless this replica leads and has applied all entries of earlier terms.
func (r *Replica) findReadyLeadership() *leadership {
	if leader := r.findLeadership(r.raft.CurrentTerm()); leader != nil && leader.isReady.Load() && r.raft.State() == raft.Leader {
		return leader
	}
	return nil
}

// WaitForLeadership blocks until this replica is the leader and has applied
// every committed entry. The context that it returns ends with that leadership.
func (r *Replica) WaitForLeadership(ctx context.Context) (context.Context, error) {
	for {
		elected := r.elected.getChannel()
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
