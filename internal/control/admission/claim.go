package admission

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// Claim is what a create or update will hold after its last command. The leader keeps that free
// from the request's first command on, so a request that has moved or stopped a stream is not refused afterwards.
type Claim struct {
	decidedAt time.Time
	// result is the state after the last command, without a ledger.
	result    *state.State
	requester *state.Stream
	// holdings has the final holding of each stream that the request changes, by id.
	holdings map[string]ledger.Holding
	// toleratedConflict is the result of measureConflict on the state of the decision.
	toleratedConflict int64
}

// simulateRemainder runs decision and its retries on a copy of the state. It returns the request's refusal, or its Claim.
func (in Input) simulateRemainder(decision Decision) (*Claim, error) {
	basis, requesterID := in.State, decision.requesterID
	in.State, in.isSimulated = basis.Clone(), true
	err := in.State.Apply(state.PendingPosition, decision.Command)
	for err == nil && decision.Retry != nil {
		if _, err = Execute(in, listConfirmations(in.State, decision.Await)); err == nil {
			decision, err = Execute(in, decision.Retry)
		}
	}
	if err != nil {
		return nil, err
	}
	claim := &Claim{decidedAt: in.Now, result: in.State, requester: new(*in.State.FindStream(requesterID)), holdings: map[string]ledger.Holding{}}
	if basis.FindStream(requesterID) == nil {
		claim.requester.Number = 0 // Another create may get the simulated number.
	}
	for _, diff := range in.State.ListStreamDiffs(basis) {
		if diff.After != nil {
			holding := diff.After.ComputeHolding(basis.Graph())
			holding.Key = 0
			claim.holdings[diff.After.ID] = holding
		}
	}
	claim.toleratedConflict = claim.measureConflict(basis, buildClaimedLedger(basis, claim))
	return claim, nil
}

func listConfirmations(current *state.State, streamIDs []string) (progress recordProgress) {
	for _, id := range subtractIDs(streamIDs, nil) {
		for _, stream := range current.ListStreamsWithID(id) {
			if !stream.IsActive {
				progress = append(progress, newConfirmation(stream))
			}
		}
	}
	return progress
}

// IsAvailable reports whether current has room for the claim, as the state of its decision had.
func (c *Claim) IsAvailable(current *state.State) bool {
	return c.measureConflict(current, buildClaimedLedger(current, c)) <= c.toleratedConflict
}

// ViolatesClaims reports whether the command that leads from before to after takes something from one of claims.
// added is the claim of the command's own request, or nil.
func ViolatesClaims(claims []*Claim, before, after *state.State, added *Claim) bool {
	if len(claims) == 0 {
		return false
	}
	all := claims
	if added != nil {
		if all = append(slices.Clip(claims), added); slices.ContainsFunc(claims, added.sharesStreamOrAddress) {
			return true
		}
	}
	ledgerAfter, getLedgerBefore := buildClaimedLedger(after, all...), sync.OnceValue(func() *ledger.Ledger { return buildClaimedLedger(before, claims...) })
	return slices.ContainsFunc(claims, func(claim *Claim) bool {
		conflict := claim.measureConflict(after, ledgerAfter)
		return claim.losesVictim(before, after) || (conflict > 0 && conflict > claim.measureConflict(before, getLedgerBefore()))
	})
}

// losesVictim reports whether a stream that the request has pre-empted holds capacity for longer in after.
// buildClaimedLedger cannot show that, because it replaces the stream's holding.
func (c *Claim) losesVictim(before, after *state.State) bool {
	for id := range c.holdings {
		victim, changed := before.FindStream(id), after.FindStream(id)
		if victim != nil && changed != nil && victim.PreemptedBy == c.requester.ID && (changed.PreemptedBy == "" || changed.PreemptAt.After(victim.PreemptAt)) {
			return true
		}
	}
	return false
}

func (c *Claim) sharesStreamOrAddress(other *Claim) bool {
	for id := range c.holdings {
		if _, isShared := other.holdings[id]; isShared {
			return true
		}
	}
	return slices.ContainsFunc(other.result.ListNewCollisions(c.decidedAt, c.requester), func(collision state.Collision) bool { return collision.Other.ID == other.requester.ID })
}

// buildClaimedLedger returns the ledger of current after the requests of claims have completed.
func buildClaimedLedger(current *state.State, claims ...*Claim) *ledger.Ledger {
	editor := ledger.NewEditor(current.Ledger())
	for _, claim := range claims {
		if claim.result.TopologyVersion() != current.TopologyVersion() {
			continue
		}
		for id, holding := range claim.holdings {
			if stored := current.FindStream(id); stored != nil || id == claim.requester.ID {
				editor.RemoveHolding(stored.ComputeHolding(current.Graph()))
				editor.AddHolding(holding)
			}
		}
	}
	return editor.Result
}

// measureConflict returns a number that rises whenever the claim loses capacity in claimed, or loses an address, a relay or a link in current.
func (c *Claim) measureConflict(current *state.State, claimed *ledger.Ledger) int64 {
	if c.result.TopologyVersion() != current.TopologyVersion() {
		return math.MaxInt64
	}
	conflict := int64(len(current.ListNewCollisions(c.decidedAt, c.requester)))
	for id, holding := range c.holdings {
		if checkNewDrains(c.result, current, c.result.FindStream(id).Generations) != nil {
			conflict++
		}
		for _, shortfall := range claimed.ListShortfallsOf(holding) {
			conflict += shortfall.Bps
		}
	}
	return conflict
}
