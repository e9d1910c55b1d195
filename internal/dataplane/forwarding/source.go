package forwarding

import (
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	// Markers start minMarkerInterval apart after a generation is installed, so that it is
	// confirmed quickly, and slow down to idleMarkerInterval within confirmationTime.
	minMarkerInterval  = 40 * time.Millisecond
	idleMarkerInterval = 8 * link.IdleHelloInterval
	busyMarkerInterval = time.Second
	markerAgeDivisor   = 4
	confirmationTime   = markerAgeDivisor * idleMarkerInterval
	// tailTimeout is the pause in the input after which a marker follows the last packet.
	tailTimeout = 60 * time.Millisecond

	// A node that leaves a stream can read it from the network only until the source
	// replaces its key.
	keyLifetime = 10 * time.Second
	// Below cluster version 4, a node may hold only two keys. A key then outlasts several retentions, so a log never needs three.
	legacyRetentionsPerKey = 3
)

// source is the state that only the source gateway has.
type source struct {
	shaper                    shaper
	publishedAt, markerSentAt monotime.Time
	// isTailUnmarked is set while no marker has announced the pause after the newest packet.
	isTailUnmarked bool
	// awaitsPause is set while the stream has a timer of its own for that marker.
	awaitsPause  bool
	markerSerial uint64
	keyNumber    uint8
	keyExpiresAt monotime.Time
	// accessEnd is the sequence after a packet that MarkAccessPoint has marked, or zero. markedPoint describes that packet.
	accessEnd   uint64
	markedPoint wire.AccessPoint
}

// StartPublishing makes the node the origin of a new epoch. A stream with one source gateway does
// that by itself. With two, the holder of their lease calls it with the lease's term.
func (s *Stream) StartPublishing(now monotime.Time, term uint32) {
	s.StopPublishing(now)
	s.source = &source{shaper: newShaper(&s.engine.pool)}
	s.source.shaper.configure(s.computeReservedBps(), s.entry.Burst)
	s.startEpoch(now, wire.PacketID{Epoch: wire.NewEpoch(term, s.engine.DrawRandom())})
	s.scheduleUpdate(now)
}

// StopPublishing drops what the shaper holds. The node then gets the stream from its parents, like a relay.
func (s *Stream) StopPublishing(now monotime.Time) {
	if s.source != nil {
		s.source.shaper.queue.Reset(0)
		s.positionedAt, s.source = s.source.publishedAt, nil
		s.scheduleUpdate(now)
	}
}

// IsPublishing reports whether the node is the stream's origin.
func (s *Stream) IsPublishing() bool { return s.source != nil }

// GetEpoch returns the epoch that the node follows, or zero.
func (s *Stream) GetEpoch() wire.Epoch { return s.epoch }

// GetReceiveTime returns when a packet or marker of the current epoch last arrived from a parent, or zero.
func (s *Stream) GetReceiveTime() monotime.Time { return s.receivedAt }

// GetShaperDelay returns how long the oldest packet in the shaper has waited.
func (s *Stream) GetShaperDelay(now monotime.Time) time.Duration {
	if s.source == nil || s.source.shaper.countPackets() == 0 {
		return 0
	}
	queue := &s.source.shaper.queue
	return now.Sub(queue.SeenAt(queue.Base()))
}

// Publish passes a packet to the stream's shaper, from which it goes to the children.
// It copies payload, which must fit wire.MaxPayloadSize for the stream's MTU. It does
// nothing unless the node is the stream's source.
func (s *Stream) Publish(now monotime.Time, payload []byte) { s.PublishBacklog(now, now, payload) }

// PublishBacklog is Publish for a packet whose last message reached the input at arrivedAt.
func (s *Stream) PublishBacklog(now, arrivedAt monotime.Time, payload []byte) {
	// A plan allows for a path that is plan.MaxLateness late, so the rest of a longer wait counts as a burst (I13).
	arrivedAt = max(arrivedAt, now.Add(-plan.MaxLateness))
	s.takenCount++
	switch {
	case s.source == nil:
	case s.source.shaper.admit(now, arrivedAt, payload):
		s.sealPacket(now, payload)
	case s.source.shaper.countPackets() == 1:
		s.scheduleUpdate(now)
	}
}

// sealPacket numbers and encrypts a packet, and offers it to the children.
func (s *Stream) sealPacket(now monotime.Time, payload []byte) {
	if !s.source.isTailUnmarked {
		s.scheduleUpdate(now.Add(tailTimeout))
	}
	if s.source.awaitsPause {
		s.scheduleUpdate(now) // which saves that wake-up
	}
	if now.Sub(s.source.publishedAt) >= tailTimeout {
		s.announceResumption(now)
	}
	s.source.publishedAt, s.source.isTailUnmarked = now, true
	if now >= s.source.keyExpiresAt {
		s.replaceKey(now)
	}
	id := s.getPacketID(s.log.Next())
	s.storePacket(now, id.Sequence, s.keys.Seal(s.engine.payloadBuffer[:0], &s.engine.keyWorkspace, s.source.keyNumber, id, payload))
	if id.Sequence+1 == s.source.accessEnd {
		s.announceAccessPoint(now, id)
	}
}

func (s *Stream) replaceKey(now monotime.Time) {
	key := wire.Key{Number: s.source.keyNumber + 1}
	s.engine.readRandom(key.Secret[:])
	s.keys.Add(key)
	lifetime := keyLifetime
	if s.entry.BacklogAge == 0 {
		lifetime = max(lifetime, legacyRetentionsPerKey*s.getRetention())
	}
	s.source.keyNumber, s.source.keyExpiresAt = key.Number, now.Add(lifetime)
}

// DrawRandom returns a number from Config.Random.
func (e *Engine) DrawRandom() uint32 {
	var encoded [4]byte
	e.readRandom(encoded[:])
	return binary.BigEndian.Uint32(encoded[:])
}

func (e *Engine) readRandom(buffer []byte) {
	if _, err := io.ReadFull(e.config.Random, buffer); err != nil {
		panic(fmt.Errorf("forwarding: Config.Random failed: %w", err))
	}
}

// sendMarkers starts a marker on every generation if one is due, and returns the next time to check.
func (s *Stream) sendMarkers(now monotime.Time) monotime.Time {
	source := s.source
	interval := busyMarkerInterval
	pausedAt := source.publishedAt.Add(tailTimeout)
	if now >= pausedAt {
		interval = idleMarkerInterval
		if source.isTailUnmarked {
			interval = 0
		}
	}
	for _, route := range s.routes {
		interval = min(interval, now.Sub(route.installedAt)/markerAgeDivisor)
	}
	if now.Sub(source.markerSentAt) >= interval-link.IdleHelloInterval/2 {
		source.markerSentAt = now
		source.markerSerial++
		s.pause.isPaused = now >= pausedAt
		source.isTailUnmarked = !s.pause.isPaused
		for _, route := range s.routes {
			route.forwardMarker(now, source.markerSerial, false)
		}
		s.forwardGraftMarker(now, source.markerSerial, false)
	}
	// Aligned deadlines let all streams of a gateway share one wake-up.
	if interval == idleMarkerInterval {
		return getNextIdleTick(source.markerSentAt.Add(idleMarkerInterval - link.IdleHelloInterval/2))
	}
	deadline := now.Add(minMarkerInterval).Truncate(minMarkerInterval)
	source.awaitsPause = now < pausedAt && pausedAt < deadline
	if source.awaitsPause {
		return pausedAt
	}
	return deadline
}
