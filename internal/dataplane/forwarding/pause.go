package forwarding

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/restoration"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// A node must tell a source that has nothing to send from a path that has failed. So the source announces
// each pause in its markers. It announces the end on the backup tree, because the primary tree may have failed meanwhile.

// pauseState is what a node knows of the source's pauses.
type pauseState struct {
	// isPaused is the source's state as of the marker with markerSerial.
	isPaused     bool
	markerSerial uint64
	// confirmedAt is when a marker of a pause last showed that the node lacks no packet.
	confirmedAt monotime.Time
	// resumedFrom is the first packet after the latest pause, which the primary tree should deliver at dueAt.
	resumedFrom wire.PacketID
	dueAt       monotime.Time
}

// supportsRestoration reports whether the cluster version is 4 or higher.
func (s *Stream) supportsRestoration() bool { return s.entry.BacklogAge > 0 }

// isIdle reports whether the node expects nothing but markers.
func (s *Stream) isIdle() bool { return s.pause.isPaused && s.findFirstNeeded() == s.log.Next() }

// getPacketTime returns when a parent last delivered a packet.
func (s *Stream) getPacketTime() (deliveredAt monotime.Time) {
	for _, upstream := range s.upstreams {
		deliveredAt = max(deliveredAt, upstream.advancedAt)
	}
	return deliveredAt
}

// getSilenceTimeout returns for how long a path that works may bring no progress.
func (s *Stream) getSilenceTimeout() time.Duration {
	if s.epoch == 0 || s.isIdle() {
		return epochTimeout
	}
	return restoration.NoticeTime
}

// isLive reports whether the node is still advancing with the source.
func (s *Stream) isLive(now monotime.Time) bool {
	return s.source != nil || (s.epoch != 0 && now.Sub(max(s.getPacketTime(), s.pause.confirmedAt)) < s.getSilenceTimeout())
}

// isAhead reports whether the node has packets that a node at position should have got by now.
// After a stall of the source, one path is merely the first to deliver.
func (s *Stream) isAhead(now monotime.Time, position wire.PacketID) bool {
	if !s.isLive(now) || !restoration.IsAhead(s.getPacketID(s.log.Next()), position) {
		return false
	}
	first := s.log.Base()
	if position.Epoch == s.epoch {
		first = max(first, position.Sequence)
	}
	return first == s.log.Next() || now.Sub(s.log.SeenAt(first)) >= plan.MaxLateness
}

// followPause takes a marker of the stream's epoch.
func (s *Stream) followPause(now monotime.Time, marker wire.Marker) {
	if marker.Serial > s.pause.markerSerial {
		s.pause.markerSerial = marker.Serial
		s.pause.isPaused = marker.IsPaused
	}
	if marker.IsPaused && s.findFirstNeeded() == s.log.Next() {
		s.pause.confirmedAt = now
	}
	if !s.isIdle() {
		s.engine.scheduleSilenceCheck(now.Add(restoration.NoticeTime))
	}
	if s.starvation.monitor != nil {
		s.scheduleUpdate(now)
	}
}

// announceResumption precedes the source's first packet after a pause or a stall.
func (s *Stream) announceResumption(now monotime.Time) {
	s.followResumption(wire.Resumed{First: s.getPacketID(s.log.Next()), MarkerSerial: s.source.markerSerial})
	s.repeatResumption(now, s.pause.resumedFrom)
}

// repeatResumption takes the position of a child that subscribes, whose link may have been down at the end of the pause.
func (s *Stream) repeatResumption(now monotime.Time, position wire.PacketID) {
	if s.source == nil || position.Epoch == 0 || position != s.pause.resumedFrom || !s.supportsRestoration() {
		return
	}
	for _, route := range s.routes {
		route.forwardResumption(now, wire.Resumed{First: position, MarkerSerial: s.pause.markerSerial})
	}
}

func (s *Stream) followResumption(resumed wire.Resumed) {
	if resumed.First.Epoch == s.epoch && resumed.MarkerSerial >= s.pause.markerSerial {
		s.pause.markerSerial = resumed.MarkerSerial
		s.pause.isPaused = false
	}
	s.pause.resumedFrom = resumed.First
}

func (s *Stream) receiveResumed(now monotime.Time, peer *peer, resumed wire.Resumed) {
	route := s.findRoute(resumed.Generation)
	if route == nil || s.source != nil || s.findUpstream(peer) == nil {
		return
	}
	resumed.Delay += peer.getHopDelay()
	if route.backup.isTo(peer) || (route.backup.upstream == nil && route.primary.isTo(peer)) {
		route.forwardResumption(now, resumed)
	}
	if !restoration.IsAhead(resumed.First, s.pause.resumedFrom) {
		return
	}
	s.followResumption(resumed)
	for _, rooted := range s.routes {
		if rooted.isRooted() {
			rooted.forwardResumption(now, resumed)
		}
	}
	s.pause.dueAt = now.Add(max(route.primaryDelay-resumed.Delay, 0))
	s.engine.scheduleSilenceCheck(now.Add(restoration.NoticeTime))
	if s.starvation.monitor != nil {
		s.scheduleUpdate(now)
	}
}

func (p *peer) getHopDelay() time.Duration { return p.entry.Delay + plan.HopTime }

// getPauseEnd returns when the latest pause ended at this node, or zero if the node lacks packets from before it.
func (s *Stream) getPauseEnd() monotime.Time {
	if first := s.pause.resumedFrom; first.Epoch == s.epoch && first.Sequence > s.findFirstNeeded() {
		return 0
	}
	return s.pause.dueAt
}

// forwardResumption includes the primary children that are subscribed, because both trees may cross one arc.
func (r *route) forwardResumption(now monotime.Time, resumed wire.Resumed) {
	if r.stream.engine.load.isOverloaded() {
		return // No node asks in an overload, in which a deferred stream pauses often.
	}
	resumed.Generation = r.entry.Generation
	frame := resumed.Append(r.stream.engine.sendBuffer[:0])
	for index := range r.children {
		if arc := &r.children[index]; arc.tree == wire.BackupTree || arc.demand.Active {
			arc.peer.control.enqueue(now, frame)
		}
	}
}
