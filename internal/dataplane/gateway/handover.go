package gateway

import "slices"

// Bookings that follow one another may use one address. The later one waits for it. If both have the same
// URL, the open socket passes on, so no datagram is lost between them and an SRT peer stays connected.

// isFollowedBy reports whether later is a booking that starts when or after s ends.
func (s *stream) isFollowedBy(later *stream) bool {
	return !s.endAt.IsZero() && !later.startAt.Before(s.endAt) && !later.isDeleted
}

// listInputBindings returns the inputs whose addresses the stream still needs.
func (s *stream) listInputBindings() (inputs []*binding[Input]) {
	for _, source := range s.appendInputs(nil) {
		if !s.isDeleted {
			inputs = append(inputs, source.input)
		}
	}
	return inputs
}

// listOutputBindings returns the outputs whose addresses the stream still needs.
func (s *stream) listOutputBindings() []*binding[Output] {
	if s.receiver == nil || (s.isDeleted && !s.receiver.drain.isActive) {
		return nil
	}
	return s.receiver.listOutputs()
}

func (g *Gateway) markWaitingEndpoints() {
	g.hasReleasedOutputs = false
	markWaitingBindings(g.streams, (*stream).listInputBindings)
	markWaitingBindings(g.streams, (*stream).listOutputBindings)
}

// markWaitingBindings sets binding.isWaiting. It closes a binding that opened before an earlier booking was added.
func markWaitingBindings[T interface{ Close() }](streams []*stream, listBindings func(*stream) []*binding[T]) {
	type holder struct {
		*binding[T]
		owner *stream
	}
	holders := map[uint16][]holder{}
	for _, s := range streams {
		if !s.endAt.IsZero() {
			for _, b := range listBindings(s) {
				holders[b.address.Port] = append(holders[b.address.Port], holder{b, s})
			}
		}
	}
	delete(holders, 0) // The native protocol has no address.
	for _, s := range streams {
		if s.startAt.IsZero() || s.isDeleted {
			continue
		}
		for _, b := range listBindings(s) {
			b.isWaiting = slices.ContainsFunc(holders[b.address.Port], func(h holder) bool {
				return h.owner.isFollowedBy(s) && (h.url == b.url || h.address.ConflictsWith(b.address))
			})
			if b.isWaiting && s.isScheduled {
				b.close()
				b.retryAt = 0
			}
		}
	}
}

// findSuccessor returns the next booking that waits for the URL of the open binding previous, or nil.
func findSuccessor[T interface{ Close() }](s *stream, previous *binding[T], listBindings func(*stream) []*binding[T]) (next *stream, waiting *binding[T]) {
	for _, other := range s.gateway.streams {
		if !previous.isOpen || !s.isFollowedBy(other) || (next != nil && next.startAt.Before(other.startAt)) {
			continue
		}
		for _, b := range listBindings(other) {
			if b.isWaiting && !b.isOpen && b.url == previous.url {
				next, waiting = other, b
			}
		}
	}
	return next, waiting
}

// takeHandle moves the open handle of previous to b, which belongs to owner.
func (b *binding[T]) takeHandle(previous *binding[T], owner *stream) {
	b.handle, b.info, b.isOpen, b.openErr = previous.handle, previous.info, true, nil
	previous.isOpen, previous.info = false, nil
	b.updateInfo(owner)
}

func (b *binding[T]) updateInfo(owner *stream) {
	if b.info != nil {
		*b.info = owner.info
	}
}

// handOverInput precedes the closeInput of a stream that has ended.
func (s *source) handOverInput() {
	next, waiting := findSuccessor(s.stream, s.input, (*stream).listInputBindings)
	if next == nil {
		return
	}
	if waiting.takeHandle(s.input, next); next.isScheduled || s.gateway.isHeld {
		return
	}
	successor := next.source
	if successor == nil || successor.input != waiting {
		successor = next.backup
	}
	// The two bookings share one reservation around this instant, so together they must behave like one sender.
	successor.held, s.held = s.held, successor.held
	successor.predecessor, successor.policer.fullAt = s, min(s.policer.fullAt, s.now.Add(successor.policer.burst))
}

// isBlocked reports whether records must wait in s.held: the gateway is held, or the previous booking's shaper has a backlog.
func (s *source) isBlocked() bool {
	if s.predecessor != nil && s.predecessor.forwarder.GetShaperDelay(s.now) == 0 {
		s.predecessor = nil
	}
	return s.gateway.isHeld || s.predecessor != nil
}

// handOverOutputs precedes the closeOutputs of a stream that has drained.
func (r *receiver) handOverOutputs() {
	if r.stream.endAt.IsZero() {
		return
	}
	r.gateway.hasReleasedOutputs = true
	for _, output := range r.listOutputs() {
		next, waiting := findSuccessor(r.stream, output, (*stream).listOutputBindings)
		if next == nil {
			continue
		}
		// An SRT peer must not stay connected to the standby gateway of a pair.
		if site := next.receiver.site; site == nil || site.isSending || !slices.Contains(site.outputs, waiting) {
			waiting.takeHandle(output, next)
		}
	}
}
