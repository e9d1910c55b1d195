package forwarding

import (
	"math"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// markerQueue holds the newest marker that an arc has yet to send.
//
// A marker at every receiver confirms a generation, and the managers then release the
// previous one. So an arc's first marker stays behind the packets that preceded it,
// which may need the previous generation's rate. Later markers overtake the backlog.
type markerQueue struct {
	hasMarker, hasSequence bool
	// sequence is the packet that followed the arc's first marker.
	sequence uint64
	// sentNext is the Next of the latest marker that has left.
	sentNext wire.PacketID
}

func (s *Stream) receiveMarker(now monotime.Time, peer *peer, marker wire.Marker) {
	route := s.findRoute(marker.Generation)
	if route == nil && marker.Generation != wire.GraftGeneration {
		return
	}
	upstream := s.followUpstream(now, peer, marker.Next)
	if upstream == nil {
		return
	}
	s.followPause(now, marker)
	if route == nil {
		s.holdDetours(now, upstream)
		s.forwardGraftMarker(now, marker.Serial, true)
		return
	}
	if !s.followPlannedMarker(now, upstream) {
		return
	}
	s.forwardGraftMarker(now, marker.Serial, false)
	if route.primary.upstream == upstream {
		route.followPrimaryMarker(now, marker)
	}
	if marker.Serial <= route.markerSerial {
		return
	}
	// The end of the other path would be a gap as long as its lead, so this marker must confirm nothing.
	if marker.IsLate && marker.Next.Sequence < s.log.Next() {
		return
	}
	route.forwardMarker(now, marker.Serial, marker.IsLate)
	for _, rooted := range s.routes {
		// A generation can start at a source gateway whose partner now originates the stream.
		if rooted.isRooted() && marker.Serial > rooted.markerSerial {
			rooted.forwardMarker(now, marker.Serial, marker.IsLate)
		}
	}
	if s.output != nil && !route.isConfirmed {
		route.isConfirmed = true
		s.engine.emitEvent(Event{Time: now, Kind: GenerationConfirmed, Peer: peer.id, Stream: s.number})
	}
}

func (r *route) followPrimaryMarker(now monotime.Time, marker wire.Marker) {
	if marker.IsPaused {
		r.primaryDelay = marker.Delay + r.primary.upstream.peer.getHopDelay()
	}
	if r.starvedAt != 0 && r.stream.hasRecovered(now, r.primary.upstream, r.starvedAt) {
		r.starvedAt = 0
		r.stream.scheduleUpdate(now)
	}
}

// forwardMarker queues a marker for each subscriber of the generation. It replaces one that is still queued.
func (r *route) forwardMarker(now monotime.Time, serial uint64, isLate bool) {
	r.markerSerial, r.isMarkerLate = serial, isLate
	for index := range r.children {
		if arc := &r.children[index]; arc.demand.Active {
			branch := r.stream.findBranch(arc.peer)
			if !arc.markers.hasSequence {
				arc.markers.hasSequence, arc.markers.sequence = true, r.stream.getAcceptedEnd()
			}
			if !branch.hasMarker || arc.markers.sequence < branch.markerSequence {
				branch.markerSequence = arc.markers.sequence
			}
			arc.markers.hasMarker, branch.hasMarker = true, true
			branch.activate(now)
		}
	}
}

// forwardGraftMarker queues a marker without a generation for each graft. One that has crossed a graft goes to the planned children too.
func (s *Stream) forwardGraftMarker(now monotime.Time, serial uint64, hasCrossedGraft bool) {
	if serial <= s.crossedMarkerSerial || (serial <= s.graftMarkerSerial && !hasCrossedGraft) {
		return
	}
	s.graftMarkerSerial = max(s.graftMarkerSerial, serial)
	if hasCrossedGraft {
		s.crossedMarkerSerial = serial
	}
	for _, branch := range s.branches {
		if hasCrossedGraft || branch.graft.isActive {
			branch.queueGraftMarker(now)
		}
	}
}

func (b *branch) queueGraftMarker(now monotime.Time) {
	b.hasMarker, b.hasGraftMarker = true, true
	b.markerSequence = 0
	b.activate(now)
}

// getAcceptedEnd returns the sequence after the packets that the node has, including those in a source's shaper.
func (s *Stream) getAcceptedEnd() uint64 {
	if s.source != nil {
		return s.log.Next() + s.source.shaper.countPackets()
	}
	return s.log.Next()
}

// clearMarkers forgets the markers of an epoch that has ended.
func (s *Stream) clearMarkers() {
	s.pause.isPaused = false
	s.pause.markerSerial, s.graftMarkerSerial, s.crossedMarkerSerial = 0, 0, 0
	for _, route := range s.routes {
		route.markerSerial, route.isMarkerLate = 0, false
		for index := range route.children {
			route.children[index].markers = markerQueue{}
		}
	}
	for _, branch := range s.branches {
		branch.hasMarker, branch.hasGraftMarker = false, false
	}
}

func (b *branch) isMarkerDue() bool { return b.hasMarker && b.cursor.Next() >= b.markerSequence }

// queueMarkers passes the markers that are due to the peer, and returns their size. The
// markers of all streams share a datagram, because each short one ends a batch of the kernel.
func (b *branch) queueMarkers(now monotime.Time) (size int) {
	b.hasMarker, b.markerSequence = false, math.MaxUint64
	peer, next := b.peer, b.stream.getPacketID(min(b.cursor.Next(), b.stream.log.Next()))
	isLate := b.cursor.HasBacklogSince(&b.stream.log, now.Add(-plan.MaxLateness))
	if b.hasGraftMarker {
		b.hasGraftMarker = false
		size += peer.queueMarker(now, wire.Marker{Next: next, Serial: b.stream.graftMarkerSerial, IsPaused: b.stream.pause.isPaused}, now)
	}
	for route, arc := range b.listSubscribedArcs() {
		if !arc.markers.hasMarker {
			continue
		}
		if b.cursor.Next() < arc.markers.sequence {
			b.hasMarker, b.markerSequence = true, min(b.markerSequence, arc.markers.sequence)
			continue
		}
		marker := wire.Marker{
			Next: next, Generation: route.entry.Generation, Serial: route.markerSerial,
			IsLate: isLate || route.isMarkerLate, IsPaused: b.stream.pause.isPaused, Delay: route.primaryDelay,
		}
		dueAt := now
		// The pacer is charged now, so a marker that waited could join a later burst and exceed a declared one.
		if arc.markers.sentNext == next && now.Sub(route.installedAt) >= confirmationTime && peer.entry.BurstBytes == 0 {
			dueAt = getNextIdleTick(now - 1) // The marker of a silent stream only repeats what the child knows.
		}
		size += peer.queueMarker(now, marker, dueAt)
		arc.markers.sentNext = next
		arc.markers.hasMarker, b.hasSentMarker = false, true
	}
	return size
}

// queueMarker returns the size that marker adds on the wire.
func (p *peer) queueMarker(now monotime.Time, marker wire.Marker, dueAt monotime.Time) (size int) {
	if len(p.markers)+wire.MarkerSize > p.control.datagramSize {
		p.sendMarkers(now)
	}
	if len(p.markers) == 0 {
		size = p.getTransportOverhead()
		p.markersDueAt = dueAt
	}
	p.markersDueAt = min(p.markersDueAt, dueAt)
	previousSize := len(p.markers)
	p.markers = marker.Append(p.markers)
	return size + len(p.markers) - previousSize
}

// sendDueMarkers returns when it must run again.
func (p *peer) sendDueMarkers(now monotime.Time) monotime.Time {
	if len(p.markers) > 0 && now < p.markersDueAt {
		return p.markersDueAt
	}
	p.sendMarkers(now)
	return monotime.Never
}

func (p *peer) sendMarkers(now monotime.Time) {
	if len(p.markers) > 0 {
		p.session.Send(now, p.markers)
		p.markers = p.markers[:0]
	}
}
