package simulation

import (
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const drainTimeout = 5 * time.Second

// stream is the sender of an admitted stream, and the receivers that check it.
type stream struct {
	sender
	network *Network
	id      string
	number  uint32
	// committed is nil once the stream is deleted, and spec then keeps its last value.
	committed *state.Stream
	spec      *api.StreamSpec
	// receivers holds every output that the stream has ever had, by the result of formatOutputID.
	receivers map[string]*receiver
	isExempt  bool

	reservedValue *state.Stream
	reservations  plan.Reservations
}

// Exempt waives P2 and P3 for a stream that overloads, or that several failures
// hit. Its receivers must still see no duplicate, reordering or silent gap.
func (n *Network) Exempt(streamID string) { n.getStream(streamID).isExempt = true }

// Reinstate ends the exemption of a stream, from its next message on.
func (n *Network) Reinstate(streamID string) {
	stream := n.getStream(streamID)
	stream.isExempt = false
	for _, receiver := range stream.receivers {
		receiver.requiredFrom, receiver.deliveredAt = stream.sentCount, 0
	}
}

// Finish stops the senders, checks that every receiver gets the rest, and returns Violations.
func (n *Network) Finish() []string {
	var receivers []*receiver
	for _, committed := range n.state.ListStreams() {
		stream := n.streams[committed.Number]
		if stream.loadFactor, stream.pendingCount = 0, 0; stream.sentCount == 0 && !stream.isExempt {
			n.recordViolation("never started", "stream %s", stream.id)
		}
		for _, id := range slices.Sorted(maps.Keys(stream.receivers)) {
			receivers = append(receivers, stream.receivers[id])
		}
	}
	n.RunUntil(drainTimeout, func() bool {
		receivers = slices.DeleteFunc(receivers, (*receiver).isComplete)
		return len(receivers) == 0
	})
	for _, receiver := range receivers {
		receiver.recordViolation("stalled", "has %d of %d messages", receiver.nextIndex, receiver.stream.sentCount)
	}
	return n.violations
}

func (n *Network) getStream(id string) *stream { return n.streams[n.state.FindStream(id).Number] }

// trackStreams follows the committed state. A receiver must get every message that
// is sent after its stream became active with it.
func (n *Network) trackStreams() {
	for _, stream := range n.streams {
		if current := n.state.FindStream(stream.id); current == nil || current.Number != stream.number {
			stream.committed, stream.isSending = nil, false
		}
	}
	for _, committed := range n.state.ListStreams() {
		tracked := n.streams[committed.Number]
		if tracked == nil {
			tracked = n.addStream(committed)
		}
		if tracked.committed != committed {
			tracked.committed, tracked.spec = committed, &committed.Spec
			tracked.trackSender()
			tracked.trackReceivers()
			if n.OnStreamChange != nil {
				n.OnStreamChange(committed)
			}
		}
	}
}

func (n *Network) addStream(committed *state.Stream) *stream {
	added := &stream{network: n, id: committed.ID, number: committed.Number, receivers: map[string]*receiver{}, sender: sender{loadFactor: 1}}
	for index := range added.payload {
		added.payload[index] = byte(n.random.Uint32())
	}
	source := n.getNode(committed.Spec.Source)
	n.streams[committed.Number], source.senders = added, append(source.senders, added)
	return added
}

func (s *stream) trackSender() {
	if s.committed.IsActive {
		s.isSending, s.input = true, newInputKey(s.number, must.Get(endpoint.ParseInput(s.spec.Input)))
	}
}

func (s *stream) trackReceivers() {
	current := make(map[*receiver]bool, len(s.spec.Receivers))
	for _, siteID := range s.spec.Receivers {
		current[s.getOrAddReceiver(siteID)] = true
		for _, url := range s.spec.Outputs[siteID] {
			receiver := s.getOrAddReceiver(formatOutputID(siteID, must.Get(endpoint.ParseOutput(url))))
			current[receiver], receiver.playoutLatency = true, state.ConvertMsToDuration(s.committed.LatencyMs())
		}
	}
	for _, receiver := range s.receivers {
		if !current[receiver] {
			receiver.isRequired = false
		} else if s.committed.IsActive && !receiver.isRequired {
			receiver.isRequired, receiver.requiredFrom, receiver.deliveredAt = true, s.sentCount, 0
		}
	}
}

func (s *stream) getOrAddReceiver(id string) *receiver {
	if s.receivers[id] == nil {
		s.receivers[id] = &receiver{stream: s, id: id}
	}
	return s.receivers[id]
}

// getReservations caches the reservations of the value that nodes installed last.
func (s *stream) getReservations(value *state.Stream) plan.Reservations {
	if s.reservedValue != value {
		s.reservedValue, s.reservations = value, value.ComputeReservations(s.network.graph)
	}
	return s.reservations
}
