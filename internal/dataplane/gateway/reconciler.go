package gateway

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

// bindingSet holds the schedules of all the input addresses, or all the output addresses, of a gateway.
type bindingSet[T closer, Owner any] struct {
	bindings []*binding[T, Owner]
	// handOver moves the owner's state with an open endpoint, or refuses that.
	handOver func(from, to *binding[T, Owner]) bool
}

// add inserts b into the schedule of its address. It has no access until the next reconcile.
func (s *bindingSet[T, Owner]) add(b *binding[T, Owner]) {
	for _, other := range s.bindings {
		if b.isRivalOf(other) {
			b.rivals, other.rivals = append(b.rivals, other), append(other.rivals, b)
		}
	}
	s.bindings = append(s.bindings, b)
}

// isRivalOf reports whether the two bindings name one address, or cannot be open together because of a source port.
func (b *binding[T, Owner]) isRivalOf(other *binding[T, Owner]) bool {
	hasSourcePort := b.address.Socket.LocalPort != 0 || other.address.Socket.LocalPort != 0
	return b.sharesAddress(other) || (hasSourcePort && b.address.ConflictsBySourcePort(other.address))
}

// sharesAddress is false for rivals by a source port alone. Their take ranks belong to different addresses, and do not compare.
func (b *binding[T, Owner]) sharesAddress(other *binding[T, Owner]) bool {
	return b.address.Port != 0 && b.address.Port == other.address.Port && (b.url == other.url || b.address.SharesAddress(other.address))
}

// reconcile makes the open endpoints match the schedules. It depends on no event, so it may run at any time.
//
// An endpoint whose binding must not have it passes to one that needs it, if handOver agrees. No datagram
// is then lost and an SRT peer stays connected. Otherwise it closes. binding.ensureOpen opens those that are missing.
func (s *bindingSet[T, Owner]) reconcile() {
	for _, b := range s.bindings {
		b.isTailTaken = b.stream.hasEnded && (b.isTailTaken || slices.ContainsFunc(b.rivals, b.isTakenBy))
	}
	for _, b := range s.bindings {
		previous := b.access
		b.access, b.holder = b.decideAccess()
		if b.access != previous && !b.isRemoved {
			b.activateOwner()
		}
	}
	for _, b := range s.bindings {
		if b.needsEndpoint() {
			continue
		}
		for _, rival := range b.rivals {
			adopter := b.findAdopter(rival.address)
			if b.isOpen && !rival.isOpen && rival.needsEndpoint() && (adopter != nil || rival.address.Equal(b.address)) && s.handOver(b, rival) {
				if adopter != nil {
					adopter.Adopt(rival.address)
				}
				rival.openEndpoint, b.openEndpoint, rival.openErr = b.openEndpoint, openEndpoint[T]{}, nil
				rival.activateOwner()
			}
		}
		b.close()
	}
	isRemoved := func(b *binding[T, Owner]) bool { return b.isRemoved }
	s.bindings = slices.DeleteFunc(s.bindings, isRemoved)
	for _, b := range s.bindings {
		if b.rivals = slices.DeleteFunc(b.rivals, isRemoved); b.isOpen {
			*b.info = b.stream.info
		}
	}
}

// findAdopter returns the endpoint of b if that is an AdoptingInput which can serve address, and otherwise nil.
func (b *binding[T, Owner]) findAdopter(address endpoint.Endpoint) AdoptingInput {
	if input, isAdopting := any(b.handle).(AdoptingInput); isAdopting && b.isOpen && input.CanAdopt(address) {
		return input
	}
	return nil
}
