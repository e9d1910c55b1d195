package leader

import (
	"context"
	"fmt"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// claimOwner stands for one request in a claimSet.
type claimOwner struct {
	// requested is the claim of the decision that is being staged, or nil.
	requested *admission.Claim
	// hasClaim saves most requests a release.
	hasClaim bool
}

// claimedError rejects a command that needs something that another request has claimed.
type claimedError struct {
	// released is closed when any claim ends.
	released <-chan struct{}
}

func (claimedError) Error() string {
	return "the request needs capacity or an address for which another request is moving or pre-empting streams"
}

// claimSet holds the claims of the requests that are between two commands. committer.mutex guards it.
type claimSet struct {
	claims   map[*claimOwner]*admission.Claim
	released chan struct{}
}

func newClaimSet() claimSet {
	return claimSet{claims: map[*claimOwner]*admission.Claim{}, released: make(chan struct{})}
}

// admitOutcome returns an error if outcome violates the claim of another owner. Otherwise it records owner.requested.
// A nil owner is never rejected.
func (s *claimSet) admitOutcome(owner *claimOwner, outcome Outcome) error {
	if owner == nil {
		return nil
	}
	if owner.requested != nil && !owner.requested.IsAvailable(outcome.Before) {
		return fmt.Errorf("%w: the request would no longer fit", state.ErrConflict)
	}
	var others []*admission.Claim
	for other, claim := range s.claims {
		if other != owner {
			others = append(others, claim)
		}
	}
	if admission.ViolatesClaims(others, outcome.Before, outcome.After, owner.requested) {
		return claimedError{s.released}
	}
	if owner.requested != nil {
		s.claims[owner], owner.hasClaim = owner.requested, true
	}
	return nil
}

// releaseClaim ends the claim of owner, if it has one.
func (c *committer) releaseClaim(owner *claimOwner) {
	if !owner.hasClaim {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.claims.claims, owner)
	close(c.claims.released)
	c.claims.released, owner.hasClaim = make(chan struct{}), false
}

// waitForClaims first releases the claim of owner, so two requests never wait for each other.
func (s *Session) waitForClaims(ctx context.Context, owner *claimOwner, cause claimedError) error {
	s.committer.releaseClaim(owner)
	select {
	case <-cause.released:
		return nil
	case <-s.lifetime.Done():
	case <-ctx.Done():
	}
	return api.NewProblem(api.ProblemOverloaded, "%v; retry later", cause)
}
