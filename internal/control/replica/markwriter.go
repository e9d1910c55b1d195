package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/witness"
)

// saveTimeout is how long a leader tries to reach the witnesses before it steps
// down in favour of a replica that may reach them.
const saveTimeout = 1500 * time.Millisecond

// markWriter saves a leader's positions on the witnesses. One round at a time
// serves all the entries and reads that are waiting when it starts.
type markWriter struct {
	lifetime   context.Context
	term       uint64
	localID    string
	client     *witness.Client
	listVoters func() []witness.Node
	wakeups    chan struct{}
	roundEnded condition

	mutex          sync.Mutex
	configuration  witness.Configuration
	matchIndices   map[string]uint64 // The last entry of this term that each replica has stored.
	witnessedIndex uint64
	// Rounds are numbered from 1. requiredRound is the highest that a read waits for.
	startedRound, finishedRound, requiredRound uint64
}

func (w *markWriter) getConfiguration() witness.Configuration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.configuration
}

func (w *markWriter) setConfiguration(configuration witness.Configuration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.configuration = configuration
}

// recordMatch notes that followerID has stored the log up to index. Responses
// can be out of order, because Raft goes on replicating to a removed member for a while.
func (w *markWriter) recordMatch(followerID string, index uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// Raft stores an entry locally before it sends it.
	for _, id := range []string{followerID, w.localID} {
		w.matchIndices[id] = max(w.matchIndices[id], index)
	}
}

// waitUntilWitnessed blocks until a majority has stored the log up to index and the witnesses have saved that.
func (w *markWriter) waitUntilWitnessed(index uint64) error {
	return w.waitUntil(w.lifetime, func() bool { return w.witnessedIndex >= index })
}

// confirmTerm blocks until a round that started after this call has succeeded.
func (w *markWriter) confirmTerm(ctx context.Context) error {
	w.mutex.Lock()
	round := w.startedRound + 1
	w.requiredRound = round
	w.mutex.Unlock()
	return w.waitUntil(ctx, func() bool { return w.finishedRound >= round })
}

// waitUntil evaluates isSatisfied under the mutex after each round.
func (w *markWriter) waitUntil(ctx context.Context, isSatisfied func() bool) error {
	w.wake()
	for {
		roundEnded := w.roundEnded.getChannel()
		w.mutex.Lock()
		satisfied := isSatisfied()
		w.mutex.Unlock()
		if satisfied {
			return nil
		}
		select {
		case <-roundEnded:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-w.lifetime.Done():
			return context.Cause(w.lifetime)
		}
	}
}

func (w *markWriter) wake() {
	select {
	case w.wakeups <- struct{}{}:
	default:
	}
}

// writeMarks runs rounds on demand until the leadership ends or a round fails.
func (w *markWriter) writeMarks() error {
	for {
		select {
		case <-w.lifetime.Done():
			return context.Cause(w.lifetime)
		case <-w.wakeups:
			if err := w.runRound(); err != nil {
				return fmt.Errorf("save the commit position: %w", err)
			}
		}
	}
}

func (w *markWriter) runRound() error {
	w.mutex.Lock()
	quorum := witness.Quorum{Configuration: w.configuration, Replicas: w.listVoters()}
	index := max(w.witnessedIndex, w.findMajorityIndex(quorum.Replicas))
	if index == w.witnessedIndex && w.requiredRound <= w.finishedRound {
		w.mutex.Unlock()
		return nil
	}
	w.startedRound++
	round := w.startedRound
	w.mutex.Unlock()

	if err := w.saveIndex(quorum, index); err != nil {
		return err
	}
	w.mutex.Lock()
	w.witnessedIndex, w.finishedRound = index, round
	w.mutex.Unlock()
	w.roundEnded.broadcast()
	return nil
}

// findMajorityIndex returns the highest index that a majority of voters has
// stored. A higher mark could name an entry that no surviving replica has.
func (w *markWriter) findMajorityIndex(voters []witness.Node) uint64 {
	if len(voters) == 0 {
		return 0
	}
	indices := make([]uint64, len(voters))
	for i, voter := range voters {
		indices[i] = w.matchIndices[voter.ID]
	}
	slices.Sort(indices)
	return indices[(len(indices)-1)/2]
}

func (w *markWriter) saveIndex(quorum witness.Quorum, index uint64) error {
	var position nodeapi.Position
	if index > 0 {
		position = unpackPosition(w.term, index)
	}
	ctx, cancel := context.WithTimeout(w.lifetime, saveTimeout)
	defer cancel()
	for {
		err := w.client.SavePosition(ctx, quorum, unpackTerm(w.term), position)
		if !errors.Is(err, witness.ErrNoQuorum) || ctxtime.Sleep(ctx, retryInterval) != nil {
			return err
		}
	}
}

func (w *markWriter) getMatchIndex(replicaID string) uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.matchIndices[replicaID]
}
