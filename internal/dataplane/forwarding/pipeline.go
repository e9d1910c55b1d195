package forwarding

import (
	"unsafe"

	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/prefetch"
)

const (
	// pipelineDepth is the number of packets that follow one before its stream gets it.
	pipelineDepth   = 4
	streamCacheSize = 4096
	// sinkPrefetchSize is how much of a Sink a delivery is expected to touch.
	sinkPrefetchSize = 10 * prefetch.LineSize
)

// receivedPacket is a stream packet whose header the link has authenticated.
type receivedPacket struct {
	wire.PacketHeader
	// sealed is a part of datagram.
	datagram, sealed []byte
	stream           *Stream
}

// pipeline holds packets between their authentication and their stream. A node has hundreds
// of streams and each has about one packet in a batch, so their state is rarely in the cache.
// Each stage prefetches what the next one reads, while the cipher works on other packets.
// See journal/forwarding-cost.md.
type pipeline struct {
	packets                [2 * pipelineDepth]receivedPacket
	packetCount, stepCount uint
}

func (p *pipeline) addPacket() *receivedPacket {
	p.packetCount++
	return p.getPacket(0)
}

// getPacket returns the packet that has passed stageCount stages, or nil.
func (p *pipeline) getPacket(stageCount uint) *receivedPacket {
	if index := p.stepCount - stageCount; index < p.packetCount {
		return &p.packets[index%uint(len(p.packets))]
	}
	return nil
}

func (e *Engine) advancePipeline(now monotime.Time, peer *peer) {
	if packet := e.pipeline.getPacket(1); packet != nil {
		if stream := e.streamCache[packet.Stream%streamCacheSize]; stream != nil {
			stream.Prefetch()
			stream.keys.PrefetchKey(packet.sealed[0])
		}
	}
	if packet := e.pipeline.getPacket(2); packet != nil {
		if packet.stream = e.findCachedStream(packet.Stream); packet.stream != nil {
			packet.stream.prefetchDependencies(packet.Sequence, packet.sealed[0])
			packet.stream.prefetchUpstream(peer)
		}
	}
	if packet := e.pipeline.getPacket(3); packet != nil && packet.stream != nil {
		if output := packet.stream.output; output != nil {
			output.sink.Prefetch()
		}
		prefetch.Slice(packet.sealed)
	}
	if packet := e.pipeline.getPacket(pipelineDepth); packet != nil && packet.stream != nil {
		packet.stream.receivePacket(now, peer, packet)
	} else if packet != nil {
		peer.passPacket(packet)
	}
	e.pipeline.stepCount++
}

func (e *Engine) flushPipeline(now monotime.Time, peer *peer) {
	for e.pipeline.packetCount > 0 && e.pipeline.stepCount < e.pipeline.packetCount+pipelineDepth {
		e.advancePipeline(now, peer)
	}
	e.pipeline.packetCount, e.pipeline.stepCount = 0, 0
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
		prefetch.Value(s.source)
		s.prefetchDependencies(s.log.Next(), s.source.keyNumber)
	}
}

func (s *Stream) prefetchDependencies(sequence uint64, keyNumber uint8) {
	s.keys.PrefetchCipher(keyNumber)
	if s.output != nil {
		prefetch.Referent(s.output.sink, sinkPrefetchSize)
		return
	}
	s.log.Prefetch(sequence)
	for _, branch := range s.branches {
		prefetch.Value(branch)
	}
}

func (s *Stream) prefetchUpstream(from *peer) {
	if s.firstUpstream.peer != from {
		for _, upstream := range s.upstreams {
			prefetch.Value(upstream)
		}
	}
}

// Prefetch implements scheduler.Sender.
func (b *branch) Prefetch(level int) {
	switch level {
	case 0:
		prefetch.Bytes(b.stream, unsafe.Offsetof(Stream{}.cache))
	case 1:
		b.stream.log.Prefetch(b.cursor.Next())
	default:
		prefetch.Value(unsafe.SliceData(b.stream.log.Get(b.cursor.Next()))) // The session prefetches the rest.
	}
}

// PrefetchLinks precedes an iteration of the event loop. On a shared host no state is still in the cache after
// a sleep, and the iteration would miss each link's lines one by one. See journal/cold-memory.md.
func (e *Engine) PrefetchLinks() {
	prefetch.Bytes(e, unsafe.Offsetof(e.streamCache))
	prefetch.Value(&e.pipeline)
	for _, peer := range e.peers {
		prefetch.Bytes(peer, unsafe.Offsetof(peer.sendBuffer))
	}
	for level := range link.PrefetchLevelCount {
		for _, peer := range e.peers {
			if peer.session != nil {
				peer.session.Prefetch(level)
			}
		}
	}
}
