package forwarding

import (
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

func (s *Stream) receiveMarker(now monotime.Time, peer *peer, marker wire.Marker) {
	route := s.findRoute(marker.Generation)
	if route == nil || s.followUpstream(now, peer, marker.Next) == nil || marker.Serial <= route.markerSerial {
		return
	}
	route.forwardMarker(now, marker.Serial)
	if s.output != nil && !route.isConfirmed {
		route.isConfirmed = true
		s.engine.emitEvent(Event{Time: now, Kind: GenerationConfirmed, Peer: peer.id, Stream: s.number})
	}
}

// forwardMarker queues a marker for each subscriber of the generation. It replaces one that is still queued.
func (r *route) forwardMarker(now monotime.Time, serial uint64) {
	r.markerSerial = serial
	for index := range r.children {
		if arc := &r.children[index]; arc.demand.Active {
			branch := r.stream.findBranch(arc.peer)
			arc.hasMarker, branch.hasMarker = true, true
			branch.activate(now)
		}
	}
}

// sendMarkers sends the queued markers, and returns their size on the wire.
func (b *branch) sendMarkers(now monotime.Time) int {
	b.hasMarker = false
	frames := b.peer.sendBuffer[:0]
	next := b.stream.getPacketID(min(b.cursor.Next(), b.stream.log.Next()))
	for route, arc := range b.listSubscribedArcs() {
		if arc.hasMarker {
			arc.hasMarker = false
			frames = wire.Marker{Next: next, Generation: route.entry.Generation, Serial: route.markerSerial}.Append(frames)
		}
	}
	if len(frames) == 0 {
		return 0
	}
	return b.peer.session.Send(now, frames)
}
