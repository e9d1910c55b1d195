// Package schedule decides which stream has an address (I15), and opens, hands over and closes its endpoint.
// A start, an end, an extension, a handover, a pre-emption and a take only edit the schedule of the address.
package schedule

import "cmp"

// The schedule of an address is the set of the bindings that name it. Each is one interval:
// its stream's period, and a rank. This file decides which of them has the address (I15).

// decideAccess also returns the rival that keeps b from its address, if there is one.
func (b *Binding[T, Adapter, Owner]) decideAccess() (result access, holder *Binding[T, Adapter, Owner]) {
	if b.IsOver {
		return accessNone, nil
	}
	result = AccessGranted
	for _, rival := range b.Rivals {
		switch {
		case rival.IsOver || b.Precedes(rival):
		case rival.Precedes(b):
			if result != AccessQueued || rival.Precedes(holder) {
				result, holder = AccessQueued, rival
			}
		case !b.SharesAddress(rival):
		case rival.TakeRank > b.TakeRank && rival.CutRank > b.CutRank:
			return AccessDisplaced, rival
		case rival.TakeRank < b.TakeRank && rival.CutRank >= b.CutRank && result == AccessGranted:
			result, holder = AccessDisplaced, rival
		}
	}
	return result, holder
}

// Precedes reports whether other must wait until b is over. If neither precedes the other and their ranks are
// equal, both are granted: inputs may share a multicast group, and earlier releases let outputs share an address.
func (b *Binding[T, Adapter, Owner]) Precedes(other *Binding[T, Adapter, Owner]) bool {
	own, rival := b.Stream, other.Stream
	switch {
	case own.IsBookedBefore(&rival.Period):
		return !b.isTailTaken || b.TakeRank >= other.TakeRank || !b.SharesAddress(other) // a displaced stream does not return between two takes
	case rival.IsBookedBefore(&own.Period) || !own.HasEnded || (b.TakeRank != other.TakeRank && b.SharesAddress(other)):
		return false
	case b.IsOpen && other.IsOpen: // Concurrent streams have an endpoint each, as two callers of one SRT server do.
		return false
	}
	return !rival.HasEnded || cmp.Or(cmp.Compare(own.EndedAt, rival.EndedAt), cmp.Compare(own.Info.Number, rival.Info.Number)) < 0
}

// IsTakenBy reports whether rival is concurrent with b and has cut at a higher rank.
func (b *Binding[T, Adapter, Owner]) IsTakenBy(rival *Binding[T, Adapter, Owner]) bool {
	isConcurrent := !b.Stream.IsBookedBefore(&rival.Stream.Period) && !rival.Stream.IsBookedBefore(&b.Stream.Period)
	return isConcurrent && !rival.IsOver && rival.CutRank > b.TakeRank && b.SharesAddress(rival)
}

// FindTaker returns the binding that has taken the address from b, or nil.
func (b *Binding[T, Adapter, Owner]) FindTaker() *Binding[T, Adapter, Owner] {
	taker := b
	for taker.Access == AccessDisplaced && taker.Holder.TakeRank > taker.TakeRank {
		taker = taker.Holder
	}
	if taker == b {
		return nil
	}
	return taker
}

// GetTakerID returns api.OutputStatus.TakenBy.
func (b *Binding[T, Adapter, Owner]) GetTakerID() string {
	if taker := b.FindTaker(); taker != nil {
		return taker.Stream.Info.ID
	}
	return ""
}
