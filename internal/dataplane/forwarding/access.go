package forwarding

import (
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// A gateway that does not receive a stream yet cannot find its random-access points, and a relay cannot read it. So the
// source announces each one down both trees. A node that has heard of none asks its parents, who ask theirs.

const (
	// minAccessInterval bounds the announcements of a stream in which each picture is an access point.
	minAccessInterval = 100 * time.Millisecond
	// accessQueryInterval is the least time between two queries of a node for one stream.
	accessQueryInterval = 40 * time.Millisecond
)

// accessState is what a node knows of a stream's access points.
type accessState struct {
	// latest has a zero epoch until the first announcement. knownAt is when this node would have had that without a query.
	latest  wire.PacketID
	knownAt monotime.Time
	// nextQueryAt is when the node may ask its parents again.
	nextQueryAt monotime.Time
}

// MarkAccessPoint declares that a decoder can start in the next packet that the source publishes, or in the one after it.
func (s *Stream) MarkAccessPoint() {
	if s.source != nil && s.source.accessEnd == 0 {
		s.source.accessEnd = s.getAcceptedEnd() + 1
	}
}

// announceAccessPoint follows the sealing of the marked packet. The announcement includes the previous one, which may have the tables of MPEG-TS.
func (s *Stream) announceAccessPoint(now monotime.Time, marked wire.PacketID) {
	s.source.accessEnd = 0
	if s.access.latest.Epoch != s.epoch || now.Sub(s.access.knownAt) >= minAccessInterval {
		marked.Sequence = max(marked.Sequence, 1) - 1
		s.spreadAccessPoint(now, wire.AccessPoint{From: marked})
	}
}

func (s *Stream) receiveAccessPoint(now monotime.Time, peer *peer, point wire.AccessPoint) {
	latest := s.access.latest
	isNew := point.From.Sequence > latest.Sequence
	if point.From.Epoch != latest.Epoch { // Two paths can disagree on the epoch for a while.
		isNew = latest.Epoch == 0 || point.From.Epoch == s.epoch || now.Sub(s.access.knownAt) >= epochTimeout+point.Age
	}
	if isNew && s.source == nil && s.findUpstream(peer) != nil && point.From.Epoch != 0 && point.From.Sequence <= maxSequence {
		s.spreadAccessPoint(now, point)
	}
}

// spreadAccessPoint records point, and sends it once to each child in the table.
func (s *Stream) spreadAccessPoint(now monotime.Time, point wire.AccessPoint) {
	s.access.latest = point.From
	s.access.knownAt = now.Add(-point.Age)
	isInformed := map[*peer]bool{}
	for _, route := range s.routes {
		for _, arc := range route.children {
			if !isInformed[arc.peer] {
				arc.peer.control.enqueue(now, point.Append(s.engine.sendBuffer[:0]))
			}
			isInformed[arc.peer] = true
		}
	}
	if s.IsCutPending() {
		s.scheduleUpdate(now)
	}
}

// knowsAccessPoint reports whether s.access is valid. A node that would have had an announcement by now records that the stream has none.
func (s *Stream) knowsAccessPoint(now monotime.Time) bool {
	if s.access.latest.Epoch == 0 && s.epoch != 0 && (s.source != nil || now.Sub(s.epochStartedAt) >= nodeapi.MaxCutDelay) {
		s.access.latest = s.getPacketID(0)
		s.access.knownAt = now.Add(-wire.MaxAccessPointAge)
	}
	return s.access.latest.Epoch != 0
}

func (s *Stream) receiveAccessQuery(now monotime.Time, peer *peer, query wire.AccessQuery) {
	if query.HasCut {
		s.childCutAt = now
		s.scheduleUpdate(now)
		return
	}
	if !s.knowsAccessPoint(now) {
		s.queryAccessPoint(now)
		return
	}
	answer := wire.AccessPoint{From: s.access.latest, Age: now.Sub(s.access.knownAt)}
	peer.control.enqueue(now, answer.Append(s.engine.sendBuffer[:0]))
}

func (s *Stream) queryAccessPoint(now monotime.Time) {
	if now < s.access.nextQueryAt {
		return
	}
	s.access.nextQueryAt = now.Add(accessQueryInterval)
	for _, upstream := range s.upstreams {
		upstream.peer.control.enqueue(now, wire.AccessQuery{Stream: s.number}.Append(s.engine.sendBuffer[:0]))
	}
}
