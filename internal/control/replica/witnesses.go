package replica

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/witness"
)

// witnessCheckInterval is how often the leader looks for witnesses that have restarted or stopped responding.
const witnessCheckInterval = 500 * time.Millisecond

var errCandidatesChanged = errors.New("the candidates changed during the selection of witnesses")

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

// ReleaseWitnesses returns once no quorum depends on relayIDs, or on a relay that is drained or has left the topology.
// This leader does not use relayIDs again. An error wraps ErrNotLeader.
func (r *Replica) ReleaseWitnesses(ctx context.Context, relayIDs ...string) error {
	l := r.findReadyLeadership()
	if l == nil {
		return ErrNotLeader
	}
	l.witnessMutex.Lock()
	for _, relay := range listRelayWitnesses(r.node.config.StateMachine) {
		if slices.Contains(relayIDs, relay.ID) {
			l.releasedRelays[relay.ID] = true
		}
	}
	l.witnessMutex.Unlock()
	for l.getCandidates().hasIneligibleMember() {
		if err := cmp.Or(l.updateWitnesses(), ctx.Err()); err != nil {
			return fmt.Errorf("%w: replace the witnesses: %s", ErrNotLeader, err.Error())
		}
	}
	return nil
}

// witnessCandidates holds the present witnesses, and the replicas and relays from which the next ones are selected.
type witnessCandidates struct {
	witness.Quorum
	relays []witness.Node
}

func (c witnessCandidates) hasIneligibleMember() bool {
	return slices.ContainsFunc(c.Members, func(member witness.Member) bool {
		return !slices.Contains(c.Replicas, member.Node) && !slices.Contains(c.relays, member.Node)
	})
}

// getCandidates waits for a change of the witnesses that is in progress.
func (l *leadership) getCandidates() witnessCandidates {
	l.witnessMutex.Lock()
	defer l.witnessMutex.Unlock()
	return l.getCandidatesLocked()
}

func (l *leadership) getCandidatesLocked() witnessCandidates {
	relays := slices.DeleteFunc(listRelayWitnesses(l.node.config.StateMachine), func(relay witness.Node) bool {
		return l.releasedRelays[relay.ID] || l.node.config.IsRelayDrained(relay.ID)
	})
	return witnessCandidates{Quorum: l.getQuorum(), relays: relays}
}

// updateWitnesses replaces the members, if necessary. It probes the candidates without witnessMutex, because that can take seconds.
func (l *leadership) updateWitnesses() error {
	for {
		candidates := l.getCandidates()
		if len(candidates.Replicas) == 1 && len(candidates.Members) == 0 {
			return nil // A sole replica has no other copy to catch up from.
		}
		next, err := l.node.witnesses.SelectMembers(l.lifetime, unpackTerm(l.term), candidates.Members, candidates.Replicas, candidates.relays)
		if err == nil {
			err = l.replaceMembers(candidates, next)
		}
		if !errors.Is(err, errCandidatesChanged) {
			return err
		}
	}
}

// replaceMembers changes to next, which was selected from candidates, by joint consensus.
func (l *leadership) replaceMembers(candidates witnessCandidates, next []witness.Member) error {
	l.witnessMutex.Lock()
	defer l.witnessMutex.Unlock()
	if !reflect.DeepEqual(candidates, l.getCandidatesLocked()) {
		return errCandidatesChanged
	}
	quorum := candidates.Quorum
	if slices.Equal(quorum.Members, next) {
		return nil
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
