package schedule

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

// Set holds the schedules of all the input addresses, or all the output addresses, of a gateway.
type Set[T closer, Adapter, Owner any] struct {
	bindings []*Binding[T, Adapter, Owner]
	// HandOver moves the owner's state with an open endpoint, or refuses that.
	HandOver func(from, to *Binding[T, Adapter, Owner]) bool
}

// Add inserts b into the schedule of its address. It has no access until the next reconcile.
func (s *Set[T, Adapter, Owner]) Add(b *Binding[T, Adapter, Owner]) {
	for _, other := range s.bindings {
		if b.isRivalOf(other) {
			b.Rivals, other.Rivals = append(b.Rivals, other), append(other.Rivals, b)
		}
	}
	s.bindings = append(s.bindings, b)
}

// isRivalOf reports whether the two bindings name one address, or cannot be open together because of a source port.
func (b *Binding[T, Adapter, Owner]) isRivalOf(other *Binding[T, Adapter, Owner]) bool {
	hasSourcePort := b.Address.Socket.LocalPort != 0 || other.Address.Socket.LocalPort != 0
	return b.SharesAddress(other) || (hasSourcePort && b.Address.ConflictsBySourcePort(other.Address))
}

// SharesAddress is false for rivals by a source port alone. Their take ranks belong to different addresses, and do not compare.
func (b *Binding[T, Adapter, Owner]) SharesAddress(other *Binding[T, Adapter, Owner]) bool {
	return b.Address.Port != 0 && b.Address.Port == other.Address.Port && (b.URL == other.URL || b.Address.SharesAddress(other.Address))
}

// Reconcile makes the open endpoints match the schedules. It depends on no event, so it may run at any time.
//
// An endpoint whose binding must not have it passes to one that needs it, if HandOver agrees. No datagram
// is then lost and an SRT peer stays connected. Otherwise it closes. binding.ensureOpen opens those that are missing.
func (s *Set[T, Adapter, Owner]) Reconcile() {
	for _, b := range s.bindings {
		b.isTailTaken = b.Stream.HasEnded && (b.isTailTaken || slices.ContainsFunc(b.Rivals, b.IsTakenBy))
	}
	for _, b := range s.bindings {
		previous := b.Access
		b.Access, b.Holder = b.decideAccess()
		if b.Access != previous && !b.IsRemoved {
			b.ActivateOwner()
		}
	}
	for _, b := range s.bindings {
		if b.NeedsEndpoint() {
			continue
		}
		for _, rival := range b.Rivals {
			adopter := b.FindAdopter(rival.Address)
			if b.IsOpen && !rival.IsOpen && rival.NeedsEndpoint() && (adopter != nil || rival.Address.Equal(b.Address)) && s.HandOver(b, rival) {
				if adopter != nil {
					adopter.Adopt(rival.Address)
				}
				rival.Endpoint, b.Endpoint, rival.OpenErr = b.Endpoint, Endpoint[T, Adapter]{}, nil
				rival.ActivateOwner()
			}
		}
		b.close()
	}
	isRemoved := func(b *Binding[T, Adapter, Owner]) bool { return b.IsRemoved }
	s.bindings = slices.DeleteFunc(s.bindings, isRemoved)
	for _, b := range s.bindings {
		if b.Rivals = slices.DeleteFunc(b.Rivals, isRemoved); b.IsOpen {
			*b.info = b.Stream.Info
		}
	}
}

// FindAdopter returns the endpoint of b if that is an AdoptingInput which can serve address, and otherwise nil.
func (b *Binding[T, Adapter, Owner]) FindAdopter(address endpoint.Endpoint) driver.AdoptingInput {
	if input, isAdopting := any(b.Handle).(driver.AdoptingInput); isAdopting && b.IsOpen && input.CanAdopt(address) {
		return input
	}
	return nil
}
