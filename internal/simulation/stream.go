package simulation

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	// A payload is its index, its send time, and filler.
	payloadSize  = 1316
	fillerOffset = 16
	drainTimeout = 5 * time.Second
)

// stream is an evenly paced sender, without a policer, and the receivers that check it.
type stream struct {
	network *Network
	id      string
	number  uint32
	// committed is nil once the stream is deleted.
	committed *state.Stream
	receivers map[string]*receiver
	isExempt  bool

	// The sender starts when the stream first becomes active.
	isSending     bool
	policedBps    int64
	loadFactor    float64
	pendingCount  float64
	sentCount     uint64
	payload       [payloadSize]byte
	reservedValue *state.Stream
	reservations  plan.Reservations
}

// SetLoad makes a stream's sender send factor times its rate.
func (n *Network) SetLoad(streamID string, factor float64) { n.getStream(streamID).loadFactor = factor }

// SendBurst makes a stream's sender send, at once, what its rate allows in duration.
func (n *Network) SendBurst(streamID string, duration time.Duration) {
	stream := n.getStream(streamID)
	stream.pendingCount += stream.countPackets(duration)
}

// Exempt waives P2 and P3 for a stream that overloads, or that several failures
// hit. Its receivers must still see no duplicate, reordering or silent gap.
func (n *Network) Exempt(streamID string) { n.getStream(streamID).isExempt = true }

// Reinstate ends the exemption of a stream, from its next packet on.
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
		if stream.loadFactor = 0; stream.sentCount == 0 && !stream.isExempt {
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
		receiver.recordViolation("stalled", "has %d of %d packets", receiver.nextIndex, receiver.stream.sentCount)
	}
	return n.violations
}

func (n *Network) getStream(id string) *stream { return n.streams[n.state.FindStream(id).Number] }

// trackStreams follows the committed state. A receiver must get every packet that
// is sent after its stream became active with it.
func (n *Network) trackStreams() {
	for _, stream := range n.streams {
		if current := n.state.FindStream(stream.id); current == nil || current.Number != stream.number {
			stream.committed = nil
		}
	}
	for _, committed := range n.state.ListStreams() {
		tracked := n.streams[committed.Number]
		if tracked == nil {
			tracked = &stream{network: n, id: committed.ID, number: committed.Number, receivers: map[string]*receiver{}, loadFactor: 1}
			for index := range tracked.payload {
				tracked.payload[index] = byte(n.random.Uint32())
			}
			n.streams[committed.Number] = tracked
		}
		if tracked.committed != committed {
			tracked.committed = committed
			tracked.trackReceivers()
			if n.OnStreamChange != nil {
				n.OnStreamChange(committed)
			}
		}
	}
}

func (s *stream) trackReceivers() {
	for id, receiver := range s.receivers {
		if !slices.Contains(s.committed.Spec.Receivers, id) {
			receiver.isRequired = false
		}
	}
	s.isSending = s.isSending || s.committed.IsActive
	for _, id := range s.committed.Spec.Receivers {
		if s.receivers[id] == nil {
			s.receivers[id] = &receiver{stream: s, id: id}
		}
		if receiver := s.receivers[id]; s.committed.IsActive && !receiver.isRequired {
			receiver.isRequired, receiver.requiredFrom, receiver.deliveredAt = true, s.sentCount, 0
		}
	}
}

// getReservations caches the reservations of the value that nodes installed last.
func (s *stream) getReservations(value *state.Stream) plan.Reservations {
	if s.reservedValue != value {
		s.reservedValue, s.reservations = value, value.ComputeReservations(s.network.graph)
	}
	return s.reservations
}

func (n *node) attachEndpoints(stream *stream, entry nodeapi.Stream) {
	if entry.Output != nil {
		n.engine.FindStream(entry.Number).SetSink(stream.receivers[n.id])
	}
	if entry.Input != nil {
		if stream.policedBps = entry.RateBps; !slices.Contains(n.senders, stream) {
			n.senders = append(n.senders, stream)
		}
	}
}

func (s *stream) countPackets(duration time.Duration) float64 {
	return float64(s.policedBps) * duration.Seconds() / (8 * payloadSize)
}

func (s *stream) sendPackets(now monotime.Time, engine *forwarding.Engine) {
	source := engine.FindStream(s.number)
	if source == nil || !s.isSending {
		return
	}
	for s.pendingCount += s.loadFactor * s.countPackets(Period); s.pendingCount >= 1; s.pendingCount-- {
		binary.BigEndian.PutUint64(s.payload[:], s.sentCount)
		binary.BigEndian.PutUint64(s.payload[8:], uint64(s.network.now))
		source.Publish(now, s.payload[:])
		s.sentCount++
	}
}
