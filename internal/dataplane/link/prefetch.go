package link

import (
	"unsafe"

	"github.com/palomar-broadcast/treecast/internal/prefetch"
)

// PrefetchLevelCount is the number of levels of Prefetch.
const PrefetchLevelCount = 3

// Prefetch loads what an iteration of the event loop uses. Each level follows the pointers that the one before has loaded.
func (s *Session) Prefetch(level int) {
	switch level {
	case 0:
		prefetch.Bytes(s, unsafe.Offsetof(s.initiator)+prefetch.LineSize)
		prefetch.Bytes(&s.responses, prefetch.LineSize)
		prefetch.Bytes(&s.segmentation, unsafe.Offsetof(s.replay)+unsafe.Sizeof(s.replay.highest)-unsafe.Offsetof(s.segmentation))
		prefetch.Bytes(&s.liveness, unsafe.Offsetof(s.reorder)+unsafe.Offsetof(s.reorder.samples)-unsafe.Offsetof(s.liveness))
		prefetch.Bytes(&s.mtu, unsafe.Sizeof(*s)-unsafe.Offsetof(s.mtu))
	case 1:
		prefetch.Value(s.keys.current)
		prefetch.Value(&s.replay.words[s.replay.highest/64%replayWordCount])
		prefetch.Value(&s.reorder.samples[s.reorder.newest])
		prefetch.Value(unsafe.SliceData(s.outbox.packets))
		prefetch.Value(unsafe.SliceData(s.outbox.frames))
		prefetch.Value(unsafe.SliceData(s.probe))
	default:
		if key := s.keys.current; key != nil {
			key.send.Prefetch()
			key.receive.Prefetch()
		}
	}
}
