package restoration

import (
	"slices"
	"sync"
)

// Claim is one stream's demand on the idle capacity of a link.
type Claim struct {
	Stream   uint32
	Priority int32
	RateBps  int64
}

// Ledger divides what the plans leave of one direction of a link. A stream gets its whole rate or none. Higher
// priorities go first, and among equals the earlier claims. All the shards of a node may use it concurrently.
type Ledger struct {
	mutex      sync.Mutex
	plannedBps int64
	// claims is in the order in which they are served.
	claims []Claim
}

// AddPlanned takes a change of the rate of the primary branches and the active detours.
func (l *Ledger) AddPlanned(changeBps int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.plannedBps += changeBps
}

// HasRoom reports whether Admit would accept claim.
func (l *Ledger) HasRoom(claim Claim, capacityBps int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, hasRoom := l.findPosition(claim, capacityBps)
	return hasRoom
}

// Admit adds or updates a stream's claim if it fits, and otherwise removes it. The
// holder of a claim must repeat the call, because a detour or a higher priority can take its capacity.
func (l *Ledger) Admit(claim Claim, capacityBps int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index, hasRoom := l.findPosition(claim, capacityBps)
	if previous := l.findClaim(claim.Stream); previous >= 0 {
		l.claims = slices.Delete(l.claims, previous, previous+1)
		if previous < index {
			index--
		}
	}
	if hasRoom {
		l.claims = slices.Insert(l.claims, index, claim)
	}
	return hasRoom
}

// Release removes a stream's claim.
func (l *Ledger) Release(stream uint32) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := l.findClaim(stream); index >= 0 {
		l.claims = slices.Delete(l.claims, index, index+1)
	}
}

func (l *Ledger) findClaim(stream uint32) int {
	return slices.IndexFunc(l.claims, func(claim Claim) bool { return claim.Stream == stream })
}

// findPosition returns the index at which claim belongs, and whether the claims before it leave its rate.
func (l *Ledger) findPosition(claim Claim, capacityBps int64) (index int, hasRoom bool) {
	idleBps := max(capacityBps-l.plannedBps, 0)
	for ; index < len(l.claims); index++ {
		other := l.claims[index]
		if other.Priority < claim.Priority || (other.Stream == claim.Stream && other.Priority == claim.Priority) {
			break
		}
		if other.Stream != claim.Stream && other.RateBps <= idleBps {
			idleBps -= other.RateBps
		}
	}
	return index, claim.RateBps <= idleBps
}
