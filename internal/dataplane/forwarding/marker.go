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

// queueMarkers passes the branch's markers to its peer, and returns their size. The
// markers of all streams share a datagram, because each short one ends a batch of the kernel.
func (b *branch) queueMarkers(now monotime.Time) (size int) {
	b.hasMarker = false
	peer, next := b.peer, b.stream.getPacketID(min(b.cursor.Next(), b.stream.log.Next()))
	for route, arc := range b.listSubscribedArcs() {
		if !arc.hasMarker {
			continue
		}
		if len(peer.markers)+wire.MarkerSize > peer.control.datagramSize {
			peer.sendMarkers(now)
		}
		if len(peer.markers) == 0 {
			size += wire.TransportOverhead
		}
		peer.markers = wire.Marker{Next: next, Generation: route.entry.Generation, Serial: route.markerSerial}.Append(peer.markers)
		arc.hasMarker, size = false, size+wire.MarkerSize
	}
	return size
}

func (p *peer) sendMarkers(now monotime.Time) {
	if len(p.markers) > 0 {
		p.session.Send(now, p.markers)
		p.markers = p.markers[:0]
	}
}
