package gateway

import "cmp"

// The schedule of an address is the set of the bindings that name it. Each is one interval:
// its stream's period, and a rank. This file decides which of them has the address (I15).

// decideAccess also returns the rival that keeps b from its address, if there is one.
func (b *binding[T, Owner]) decideAccess() (result access, holder *binding[T, Owner]) {
	if b.isOver {
		return accessNone, nil
	}
	result = accessGranted
	for _, rival := range b.rivals {
		switch {
		case rival.isOver || b.precedes(rival):
		case rival.precedes(b):
			if result != accessQueued || rival.precedes(holder) {
				result, holder = accessQueued, rival
			}
		case !b.sharesAddress(rival):
		case rival.takeRank > b.takeRank && rival.cutRank > b.cutRank:
			return accessDisplaced, rival
		case rival.takeRank < b.takeRank && rival.cutRank >= b.cutRank && result == accessGranted:
			result, holder = accessDisplaced, rival
		}
	}
	return result, holder
}

// precedes reports whether other must wait until b is over. If neither precedes the other and their ranks are
// equal, both are granted: inputs may share a multicast group, and earlier releases let outputs share an address.
func (b *binding[T, Owner]) precedes(other *binding[T, Owner]) bool {
	own, rival := b.stream, other.stream
	switch {
	case own.isBookedBefore(&rival.period):
		return !b.isTailTaken || b.takeRank >= other.takeRank || !b.sharesAddress(other) // a displaced stream does not return between two takes
	case rival.isBookedBefore(&own.period) || !own.hasEnded || (b.takeRank != other.takeRank && b.sharesAddress(other)):
		return false
	case b.isOpen && other.isOpen: // Concurrent streams have an endpoint each, as two callers of one SRT server do.
		return false
	}
	return !rival.hasEnded || cmp.Or(cmp.Compare(own.endedAt, rival.endedAt), cmp.Compare(own.info.Number, rival.info.Number)) < 0
}

// isTakenBy reports whether rival is concurrent with b and has cut at a higher rank.
func (b *binding[T, Owner]) isTakenBy(rival *binding[T, Owner]) bool {
	isConcurrent := !b.stream.isBookedBefore(&rival.stream.period) && !rival.stream.isBookedBefore(&b.stream.period)
	return isConcurrent && !rival.isOver && rival.cutRank > b.takeRank && b.sharesAddress(rival)
}

// getTakerID returns api.OutputStatus.TakenBy.
func (b *binding[T, Owner]) getTakerID() string {
	taker := b
	for taker.access == accessDisplaced && taker.holder.takeRank > taker.takeRank {
		taker = taker.holder
	}
	if taker == b {
		return ""
	}
	return taker.stream.info.ID
}
