package state

import (
	"slices"
	"sync/atomic"

	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// detourSumCache holds the last result of SumStreamDetours. All states with one graph share it.
type detourSumCache = atomic.Pointer[detourSum]

// detourSum is immutable.
type detourSum struct {
	outage  *coverage.Outage
	streams []*Stream
	// detours is parallel to streams, and total is indexed by arc.
	detours []plan.Reservations
	total   plan.Reservations
}

// SumStreamDetours returns the sum of ListStreamDetours over the streams that hold capacity, with one element for each arc.
// It visits only the streams that differ from those of the last call (I18). Callers must not modify the result.
func (s *State) SumStreamDetours() plan.Reservations {
	previous := s.detourSum.Load()
	if previous == nil || !slices.Equal(previous.outage.IDs(), s.outage.IDs()) {
		previous = &detourSum{total: make(plan.Reservations, s.graph.ArcCount())}
		for arc := range previous.total {
			previous.total[arc].Arc = topology.ArcIndex(arc)
		}
	}
	next := &detourSum{outage: s.outage, streams: s.streams, detours: make([]plan.Reservations, len(s.streams)), total: slices.Clone(previous.total)}
	offset := 0
	for index, stream := range s.streams {
		for offset < len(previous.streams) && previous.streams[offset] != stream && previous.streams[offset].compareKey(stream.ID, stream.Number) <= 0 {
			next.addDetours(previous.detours[offset], -1)
			offset++
		}
		if offset < len(previous.streams) && previous.streams[offset] == stream {
			next.detours[index] = previous.detours[offset]
			offset++
		} else {
			next.detours[index] = s.ListStreamDetours(stream, s.outage)
			next.addDetours(next.detours[index], 1)
		}
	}
	for _, detours := range previous.detours[offset:] {
		next.addDetours(detours, -1)
	}
	s.detourSum.Store(next)
	return next.total
}

func (d *detourSum) addDetours(detours plan.Reservations, sign int64) {
	for _, detour := range detours {
		d.total[detour.Arc].PrimaryBps += sign * detour.PrimaryBps
	}
}
