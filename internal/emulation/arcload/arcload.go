// Package arcload computes whether a stream fits the idle capacity of an arc (I17).
// The checkers of the emulator and of the simulation share it.
package arcload

import (
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
)

// Claim is the rate that one stream takes on an arc outside its primary tree.
type Claim struct {
	Stream   uint32
	Priority int
	RateBps  int64
	// IsPlanned is set for a detour with reserved spare capacity.
	IsPlanned bool
}

// Load is what the streams take on one arc at one time. The zero value is an idle arc.
type Load struct {
	PrimaryBps int64
	Claims     []Claim
}

// AddBranch adds a branch on the arc, and reports whether it has become one of Claims.
// Standby feeds and opportunistic detours yield to every rate, so they add nothing.
func (l *Load) AddBranch(branch forwarding.BranchStatus) bool {
	switch branch.Class {
	case scheduler.Opportunistic, scheduler.Standby:
		return false
	case scheduler.Primary:
		l.PrimaryBps += branch.RateBps
		return false
	}
	l.Claims = append(l.Claims, Claim{
		Stream: branch.Stream, Priority: branch.Priority, RateBps: branch.RateBps, IsPlanned: branch.Class <= scheduler.Degraded,
	})
	return true
}

// HasRoom reports whether request fits into reservableBps beside the guarantees and the restorations of other
// streams. A restoration of a lower priority must yield, so it does not count.
func (l Load) HasRoom(request Claim, reservableBps int64) bool {
	neededBps := l.PrimaryBps + request.RateBps
	for _, claim := range l.Claims {
		if claim.Stream != request.Stream && (claim.IsPlanned || claim.Priority >= request.Priority) {
			neededBps += claim.RateBps
		}
	}
	return neededBps <= reservableBps
}
