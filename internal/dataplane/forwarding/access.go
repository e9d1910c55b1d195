package forwarding

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// A gateway that does not receive a stream yet cannot find its random-access points, and a relay cannot read it. So the
// source announces each one down both trees. A node that has heard of none asks its parents, who ask theirs.
// A taker without such points announces its packets instead, while it marks them with the start of a take.

const (
	// minAccessInterval bounds the announcements of a stream in which each picture is an access point.
	minAccessInterval = 100 * time.Millisecond
	// accessQueryInterval is the least time between two queries of a node for one stream.
	accessQueryInterval = 40 * time.Millisecond
)

// accessState is what a node knows of a stream's access points.
type accessState struct {
	// latest has a zero epoch until the first announcement. knownAt is when this node would have had that without a query.
	latest  wire.AccessPoint
	knownAt monotime.Time
	// first is the first announcement with the Start and the epoch of latest, and arrived at firstAt.
	first   wire.PacketID
	firstAt monotime.Time
	// nextQueryAt is when the node may ask its parents again.
	nextQueryAt monotime.Time
	// awaitedStart is the highest wire.AccessQuery.Start. The node passes it on until awaitedUntil, because the two trees form cycles.
	awaitedStart int64
	awaitedUntil monotime.Time
}

// MarkAccessPoint describes a message in the next packet that the source publishes, or in the one after it.
// mark is that of the message, and isPicture tells that it has a random-access point.
func (s *Stream) MarkAccessPoint(now monotime.Time, mark nodeapi.Mark, isPicture bool) {
	hasPictures := s.access.latest.IsPicture && now.Sub(s.access.knownAt) < nodeapi.MaxCutDelay
	if s.source == nil || s.source.accessEnd != 0 || (!isPicture && (hasPictures || len(s.entry.TakeStarts) == 0)) {
		return
	}
	s.source.accessEnd = s.getAcceptedEnd() + 1
	s.source.markedPoint = wire.AccessPoint{Start: max(int64(mark), s.source.markedPoint.Start), IsPicture: isPicture}
}

// announceAccessPoint follows the sealing of the marked packet. The announcement includes the previous one, which may have the tables of MPEG-TS.
func (s *Stream) announceAccessPoint(now monotime.Time, marked wire.PacketID) {
	s.source.accessEnd = 0
	point, latest := s.source.markedPoint, s.access.latest
	point.From = marked
	point.From.Sequence = max(marked.Sequence, 1) - 1
	isChanged := latest.From.Epoch != s.epoch || latest.Start != point.Start || latest.IsPicture != point.IsPicture
	if isChanged || now.Sub(s.access.knownAt) >= minAccessInterval {
		s.spreadAccessPoint(now, point)
	}
}

func (s *Stream) receiveAccessPoint(now monotime.Time, peer *peer, point wire.AccessPoint) {
	latest := s.access.latest.From
	isNew := point.From.Sequence > latest.Sequence || (point.From == latest && point.Start > s.access.latest.Start)
	if point.From.Epoch != latest.Epoch { // Two paths can disagree on the epoch for a while.
		isLater := point.From.Epoch.Supersedes(latest.Epoch) || (point.From.Epoch == s.epoch && !latest.Epoch.Supersedes(s.epoch))
		isNew = latest.Epoch == 0 || isLater || now.Sub(s.access.knownAt) >= epochTimeout+point.Age
	}
	if isNew && s.source == nil && s.findUpstream(peer) != nil && point.From.Epoch != 0 && point.From.Sequence <= maxSequence {
		s.spreadAccessPoint(now, point)
	}
}

// spreadAccessPoint records point, and sends it once to each child in the table.
func (s *Stream) spreadAccessPoint(now monotime.Time, point wire.AccessPoint) {
	s.access.knownAt = now.Add(-point.Age)
	if point.Start != s.access.latest.Start || point.From.Epoch != s.access.latest.From.Epoch {
		s.access.first = point.From
		s.access.firstAt = s.access.knownAt
	}
	s.access.latest = point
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
	if s.access.latest.From.Epoch == 0 && s.epoch != 0 && (s.source != nil || now.Sub(s.epochStartedAt) >= nodeapi.MaxCutDelay) {
		s.access.latest.From = s.getPacketID(0)
		s.access.knownAt = now.Add(-wire.MaxAccessPointAge)
	}
	return s.access.latest.From.Epoch != 0
}

func (s *Stream) receiveAccessQuery(now monotime.Time, peer *peer, query wire.AccessQuery) {
	if query.HasCut {
		s.childCutAt = now
		s.scheduleUpdate(now)
		return
	}
	s.awaitStart(now, query.Start)
	if !s.knowsAccessPoint(now) {
		s.queryAccessPoint(now)
		return
	}
	answer := s.access.latest
	answer.Age = now.Sub(s.access.knownAt)
	peer.control.enqueue(now, answer.Append(s.engine.sendBuffer[:0]))
}

// awaitStart tells the source that a gateway waits for start. A source that cannot reach the managers then asks its neighbours for its table.
func (s *Stream) awaitStart(now monotime.Time, start int64) {
	if start > s.access.awaitedStart {
		s.access.awaitedStart = start
		s.access.awaitedUntil = now.Add(nodeapi.MaxCutDelay)
	}
	switch {
	case start <= s.access.latest.Start || now >= s.access.awaitedUntil:
	case s.source == nil:
		s.queryAccessPoint(now)
	case !slices.Contains(s.entry.TakeStarts, nodeapi.Mark(start)) && s.engine.tableHandler != nil:
		s.engine.tableHandler.HandleUnknownDetour()
	}
}

func (s *Stream) queryAccessPoint(now monotime.Time) {
	if now < s.access.nextQueryAt {
		return
	}
	s.access.nextQueryAt = now.Add(accessQueryInterval)
	query := wire.AccessQuery{Stream: s.number}
	if now < s.access.awaitedUntil {
		query.Start = s.access.awaitedStart
	}
	for _, upstream := range s.upstreams {
		upstream.peer.control.enqueue(now, query.Append(s.engine.sendBuffer[:0]))
	}
}
