package replica

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/witness"
)

// witnessCheckInterval is how often the leader looks for witnesses that have restarted or stopped responding.
const witnessCheckInterval = 500 * time.Millisecond

// maintainWitnesses announces the leadership and then keeps the witness set filled with live processes.
func (l *leadership) maintainWitnesses() error {
	if err := l.finishPreviousTerms(); err != nil {
		return err
	}
	l.handleEvent(func() { l.isReady, l.node.catchUp.caughtUpAt = true, time.Now() })
	l.node.elected.broadcast()
	for {
		if err := l.updateWitnesses(); err != nil {
			return err
		}
		if ctxtime.Sleep(l.lifetime, witnessCheckInterval) != nil {
			return context.Cause(l.lifetime)
		}
	}
}

func (l *leadership) getQuorum() witness.Quorum {
	l.node.mutex.Lock()
	defer l.node.mutex.Unlock()
	return l.quorum
}

// finishPreviousTerms applies the inherited log and completes an inherited change of witnesses.
func (l *leadership) finishPreviousTerms() error {
	// Repeating the configuration acts as a barrier.
	inherited := l.getQuorum().Configuration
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
	quorum := l.getQuorum()
	if len(quorum.Replicas) == 1 {
		return nil // A sole replica has no other copy to catch up from.
	}
	relays := listRelayWitnesses(l.node.config.StateMachine)
	next, err := l.node.witnesses.SelectMembers(l.lifetime, unpackTerm(l.term), quorum.Members, quorum.Replicas, relays)
	if err != nil || slices.Equal(quorum.Members, next) {
		return err
	}
	if 2*len(next) <= len(quorum.Replicas) {
		// This leader is probably isolated, and must not make later elections depend on itself.
		return l.confirmTerm(l.lifetime)
	}
	if err := l.commitWitnesses(witness.Configuration{Members: quorum.Members, Next: next}); err != nil {
		return err
	}
	l.node.config.Logger.Info("witnesses changed", "witnesses", listMemberIDs(next))
	return l.commitWitnesses(witness.Configuration{Members: next})
}

// commitWitnesses puts configuration into effect and commits it. The previous one must be committed or equal.
func (l *leadership) commitWitnesses(configuration witness.Configuration) error {
	payload, err := json.Marshal(configuration)
	if err != nil {
		return fmt.Errorf("encode witness configuration: %w", err)
	}
	return l.commitEntry(l.lifetime, encodeEntryData(witnessesFormat, payload), func(uint64) { l.quorum.Configuration = configuration }).err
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
