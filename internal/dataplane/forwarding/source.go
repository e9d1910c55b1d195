package forwarding

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// Markers start minMarkerInterval apart after a generation is installed, so that
	// it is confirmed quickly, and slow down to one of the other two intervals.
	minMarkerInterval  = 40 * time.Millisecond
	idleMarkerInterval = 200 * time.Millisecond
	busyMarkerInterval = time.Second
	// tailTimeout is the pause in the input after which a marker follows the last packet.
	tailTimeout = 60 * time.Millisecond
)

// source is the state that only the source gateway has.
type source struct {
	publishedAt, markerSentAt monotime.Time
	// isTailUnmarked is set while no marker has followed the newest packet.
	isTailUnmarked bool
	markerSerial   uint64
}

func (s *Stream) startSource(now monotime.Time) {
	var epoch wire.Epoch
	for epoch == 0 {
		if err := binary.Read(s.engine.config.Random, binary.BigEndian, &epoch); err != nil {
			panic(fmt.Errorf("forwarding: Config.Random failed: %w", err))
		}
	}
	s.source = &source{}
	s.startEpoch(now, wire.PacketID{Epoch: epoch})
}

// Publish numbers a packet and offers it to the children. It copies payload, which
// must fit wire.MaxPayloadSize for the stream's MTU. It does nothing unless the
// node is the stream's source.
func (s *Stream) Publish(now monotime.Time, payload []byte) {
	if s.source == nil {
		return
	}
	s.source.publishedAt, s.source.isTailUnmarked = now, true
	data := wire.Data{PacketID: s.getPacketID(s.log.Next()), Payload: payload}
	s.storePacket(now, data.Sequence, data.Append(s.engine.sendBuffer[:0]))
}

// sendMarkers starts a marker on every generation if one is due, and returns the next time to check.
func (s *Stream) sendMarkers(now monotime.Time) monotime.Time {
	source := s.source
	interval := busyMarkerInterval
	if now.Sub(source.publishedAt) >= tailTimeout {
		interval = idleMarkerInterval
		if source.isTailUnmarked {
			interval = 0
		}
	}
	for _, route := range s.routes {
		interval = min(interval, now.Sub(route.installedAt)/4)
	}
	if now.Sub(source.markerSentAt) >= interval {
		source.markerSentAt, source.isTailUnmarked = now, false
		source.markerSerial++
		for _, route := range s.routes {
			route.forwardMarker(now, source.markerSerial)
		}
	}
	// Aligned deadlines let all streams of a gateway share one wake-up.
	return now.Add(minMarkerInterval) - now%monotime.Time(minMarkerInterval)
}
