package forwarding

import (
	"unsafe"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/prefetch"
)

const (
	// maxBatchSize keeps the state of a batch's streams within a first-level cache.
	maxBatchSize    = 24
	streamCacheSize = 512
	// sinkPrefetchSize is how much of a Sink a delivery is expected to touch.
	sinkPrefetchSize = 3 * prefetch.LineSize
)

// receivedPacket is a stream packet whose header the link has authenticated.
type receivedPacket struct {
	wire.PacketHeader
	// sealed is the end of datagram.
	datagram, sealed []byte
	stream           *Stream
}

// receiveBatch passes the collected packets to their streams. A node has hundreds of
// streams and each has about one packet in a batch, so their state is rarely in the
// cache. Each pass prefetches what the next one reads. See journal/forwarding-cost.md.
func (e *Engine) receiveBatch(now monotime.Time, peer *peer) {
	batch := e.batch[:e.batchSize]
	e.batchSize = 0
	for index := range batch {
		e.streamCache[batch[index].Stream%streamCacheSize].Prefetch()
	}
	for index := range batch {
		packet := &batch[index]
		if packet.stream = e.findCachedStream(packet.Stream); packet.stream != nil {
			packet.stream.prefetchDependencies(packet.Sequence, packet.sealed[0])
		}
	}
	for index := range batch {
		if stream := batch[index].stream; stream != nil && stream.output != nil {
			stream.output.sink.Prefetch()
		}
	}
	for index := range batch {
		if packet := &batch[index]; packet.stream != nil {
			packet.stream.receivePacket(now, peer, packet)
		}
	}
}

// findCachedStream is FindStream with one memory access in the common case.
func (e *Engine) findCachedStream(number uint32) *Stream {
	cached := &e.streamCache[number%streamCacheSize]
	if *cached == nil || (*cached).number != number {
		*cached = e.streams[number]
	}
	return *cached
}

// Prefetch prepares for a packet of the stream, which may be nil.
func (s *Stream) Prefetch() { prefetch.Bytes(s, unsafe.Offsetof(Stream{}.entry)) }

// PrefetchPublish follows Prefetch, and prepares for a Publish.
func (s *Stream) PrefetchPublish() {
	if s.source != nil {
		s.prefetchDependencies(s.log.Next(), s.source.keyNumber)
	}
}

func (s *Stream) prefetchDependencies(sequence uint64, keyNumber uint8) {
	s.keys.Prefetch(keyNumber)
	if s.output != nil {
		prefetch.Referent(s.output.sink, sinkPrefetchSize)
		return
	}
	s.log.Prefetch(sequence)
	for _, branch := range s.branches {
		prefetch.Value(branch)
	}
}
