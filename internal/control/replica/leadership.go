package replica

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/witness"
)

// witnessCheckInterval is how often the leader looks for witnesses that have restarted or stopped responding.
const witnessCheckInterval = 500 * time.Millisecond

// leadership is one term that this replica has claimed. Once lifetime has ended,
// the transport makes Raft step down.
type leadership struct {
	*markWriter
	replica *Replica
	end     context.CancelCauseFunc
	// isReady is set once all entries of earlier terms are applied.
	isReady atomic.Bool
}

func newLeadership(r *Replica, term uint64, witnesses witness.Configuration) *leadership {
	lifetime, end := context.WithCancelCause(r.lifetime)
	return &leadership{replica: r, end: end, markWriter: &markWriter{
		lifetime:      lifetime,
		term:          term,
		localID:       r.config.ID,
		client:        r.witnesses,
		listVoters:    r.listVoters,
		wakeups:       make(chan struct{}, 1),
		configuration: witnesses,
		matchIndices:  map[string]uint64{},
	}}
}

// run blocks until ctx ends, which means that Raft has stepped down, or until the witnesses fail.
func (l *leadership) run(ctx context.Context) {
	defer context.AfterFunc(ctx, func() { l.end(raft.ErrLeadershipLost) })()
	l.replica.tasks.Go(func() { l.end(l.writeMarks()) })
	l.end(l.maintainWitnesses())
	l.replica.config.Logger.Info("leadership ended", "term", unpackTerm(l.term).Number, "cause", context.Cause(l.lifetime))
}

// maintainWitnesses announces the leadership and then keeps the witness set filled with live processes.
func (l *leadership) maintainWitnesses() error {
	if err := l.finishPreviousTerms(); err != nil {
		return err
	}
	l.replica.catchUpIndex.Store(l.replica.applier.progress.Load().AppliedIndex)
	l.isReady.Store(true)
	l.replica.elected.broadcast()
	for {
		if err := l.updateWitnesses(); err != nil {
			return err
		}
		l.wake() // A membership change may have completed a majority without a new response.
		if ctxtime.Sleep(l.lifetime, witnessCheckInterval) != nil {
			return context.Cause(l.lifetime)
		}
	}
}

// finishPreviousTerms applies the inherited log and completes an inherited change of witnesses.
func (l *leadership) finishPreviousTerms() error {
	// Repeating the configuration acts as a barrier. Unlike raft.Barrier, it also
	// reaches the followers' appliers, which is how they detect that they have caught up.
	inherited := l.getConfiguration()
	if err := l.commitWitnesses(inherited); err != nil {
		return err
	}
	switch {
	case len(inherited.Next) > 0:
		return l.commitWitnesses(witness.Configuration{Members: inherited.Next})
	case len(inherited.Members) == 0:
		return l.updateWitnesses() // Until there are members, the cluster tolerates no failure.
	}
	return nil
}

// updateWitnesses replaces the members, if necessary, by joint consensus.
func (l *leadership) updateWitnesses() error {
	voters := l.listVoters()
	if len(voters) == 1 {
		return nil // A sole replica has no other copy to catch up from.
	}
	relays := listRelayWitnesses(l.replica.config.StateMachine)
	current := l.getConfiguration().Members
	next, err := l.client.SelectMembers(l.lifetime, unpackTerm(l.term), current, voters, relays)
	if err != nil || slices.Equal(current, next) {
		return err
	}
	if 2*len(next) <= len(voters) {
		// This leader is probably isolated, and must not make later elections depend on itself.
		return l.confirmTerm(l.lifetime)
	}
	if err := l.commitWitnesses(witness.Configuration{Members: current, Next: next}); err != nil {
		return err
	}
	l.replica.config.Logger.Info("witnesses changed", "witnesses", listMemberIDs(next))
	return l.commitWitnesses(witness.Configuration{Members: next})
}

// commitWitnesses puts configuration into effect and then commits it. The previous one must be committed or equal.
func (l *leadership) commitWitnesses(configuration witness.Configuration) error {
	data, err := json.Marshal(configuration)
	if err != nil {
		return fmt.Errorf("encode witness configuration: %w", err)
	}
	l.setConfiguration(configuration)
	_, err = l.commitEntry(l.lifetime, witnessesFormat, data)
	return err
}

func listRelayWitnesses(machine StateMachine) []witness.Node {
	var relays []witness.Node
	for _, relay := range machine.ListRelays() {
		if relay.Address != "" {
			relays = append(relays, witness.Node{ID: relay.ID, Address: relay.Address})
		}
	}
	return relays
}

func listMemberIDs(members []witness.Member) []string {
	ids := make([]string, len(members))
	for index, member := range members {
		ids[index] = member.ID
	}
	return ids
}
