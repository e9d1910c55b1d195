package player

import (
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

// bookingTolerance is how long after a booking's start its sender begins, and how long before
// its end the sender stops. The gateways must carry every message in between, with or without a manager.
const bookingTolerance = 250 * time.Millisecond

// acceptBooking records the times, the priority and the victims of an acknowledged request.
func (s *streamPlayer) acceptBooking(event workload.Event, stream api.Stream) {
	if event.StartSeconds > 0 {
		s.traffic.startAt = s.startedAt + event.StartOffset() + bookingTolerance
	}
	if event.EndSeconds > 0 {
		s.traffic.endAt = s.startedAt + event.EndOffset()
	} else if stream.EndAt.IsZero() {
		s.traffic.endAt = 0
	}
	s.updateHistory(func(h *history.History) {
		request, spec := &h.Requests[s.requestIndex], &s.traffic.record.Spec
		request.EndAt, request.Priority = s.traffic.endAt, stream.Priority
		spec.Priority, spec.Preemptible = min(spec.Priority, stream.Priority), spec.Preemptible || stream.Preemptible
		if stream.Protection == api.ProtectionNone {
			spec.Protection = api.ProtectionNone
		}
		latestKeys := map[string]uint32{}
		for _, other := range h.Streams {
			if slices.Contains(stream.PreemptedStreams, other.ID) {
				latestKeys[other.ID] = other.Key
			}
		}
		request.VictimKeys = slices.Sorted(maps.Values(latestKeys))
	})
}

// startEndTimer returns a channel that signals when the sender of a booking must stop, or nil.
func (s *streamPlayer) startEndTimer() <-chan time.Time {
	if s.traffic == nil || s.traffic.endAt == 0 {
		return nil
	}
	return time.After(s.traffic.endAt - bookingTolerance - s.cluster.Clock.Now())
}
