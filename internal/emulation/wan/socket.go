package wan

import (
	"net/netip"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/prefetch"
)

// socket wraps a udpbatch.Conn, and passes each datagram that it reads through the link from its source.
type socket struct {
	udpbatch.Conn
	reader  *udpbatch.Reader
	network *Network
	unpack  Unpacker
	// index is 0, or the number of a sibling. Only the first socket has a siblingCount.
	index, siblingCount int
	// properties is the value of Network.properties that sources has.
	properties *[]nodeapi.Link

	sources []*source
	// deadlines holds, for each of sources, when it next has a datagram. Read thus touches no source that has none.
	deadlines        []monotime.Time
	sourcesByAddress map[netip.AddrPort][]*source
	// due is the result of the latest Read, and offered holds the retained messages that it aliases.
	due, offered  []udpbatch.Message
	isDequeueOnly bool
	// isDrained is set if the next Read starts an iteration of the event loop.
	isDrained bool
}

// source is the far end of a link.
type source struct {
	index   int
	key     string
	link    *Link
	address netip.AddrPort
	// retained messages stay in their read buffers until they can be due, which saves the link a copy.
	retained []retainedMessage
}

type retainedMessage struct {
	udpbatch.Message
	offerAt monotime.Time
}

// Listen is the udpbatch.ListenFunc of the one address that the network's links lead to.
// A datagram from an address without a link arrives unchanged.
func (n *Network) Listen(address string, options udpbatch.Options) (udpbatch.Conn, error) {
	options.Timestamps = true // A datagram enters its link when it reaches the kernel, however late it is read.
	reader := udpbatch.NewReader()
	conn, err := reader.ListenConn(address, options)
	if err != nil {
		return nil, err
	}
	return &socket{Conn: conn, reader: reader, network: n}, nil
}

// OpenSibling implements udpbatch.Conn. The sibling has its own datagrams in flight, and shares each link's queue.
func (s *socket) OpenSibling(reader *udpbatch.Reader, options udpbatch.Options, steering []unix.SockFilter) (udpbatch.Conn, error) {
	options.Timestamps = true
	conn, err := s.Conn.OpenSibling(reader, options, steering)
	if err != nil {
		return nil, err
	}
	s.siblingCount++
	sibling := &socket{Conn: conn, reader: reader, network: s.network, index: s.siblingCount}
	sibling.updateSources() // The queues keep their history from now on.
	return sibling, nil
}

// Read implements udpbatch.Conn.
func (s *socket) Read(now monotime.Time) ([]udpbatch.Message, bool) {
	if s.isDrained {
		s.prefetchSources()
	}
	for index := range s.offered {
		s.reader.Release(&s.offered[index])
	}
	s.due, s.offered = s.due[:0], s.offered[:0]
	s.updateSources()
	// Newer datagrams would be copied to queue behind those that are due, and an Offer
	// overwrites what Dequeue has returned. Every other Read may therefore only dequeue.
	if s.isDequeueOnly = !s.isDequeueOnly && s.dequeueDatagrams(now); s.isDequeueOnly {
		return s.due, false
	}
	messages, isDrained := s.Conn.Read(now)
	for index := range messages {
		if !s.acceptBundle(now, &messages[index]) {
			s.acceptMessage(now, &messages[index], index)
		}
	}
	for index, deadline := range s.deadlines {
		if deadline <= now {
			s.offerRetainedMessages(now, s.sources[index], now)
		}
	}
	s.dequeueDatagrams(now)
	s.isDrained = isDrained
	return s.due, isDrained
}

// prefetchSources lets the cache misses of an iteration overlap.
func (s *socket) prefetchSources() {
	s.isDrained = false
	for _, from := range s.sources {
		prefetch.Value(from)
	}
	for _, from := range s.sources {
		prefetch.Value(from.link)
		prefetch.Value(unsafe.SliceData(from.retained))
	}
	for _, from := range s.sources {
		prefetch.Value(from.link.circuit)
	}
}

// GetDeadline implements udpbatch.Conn.
func (s *socket) GetDeadline() monotime.Time {
	deadline := monotime.Never
	for _, next := range s.deadlines {
		deadline = min(deadline, next)
	}
	return deadline
}

func (s *socket) updateDeadline(from *source) {
	s.deadlines[from.index] = from.link.GetDeadline()
	if len(from.retained) > 0 {
		s.deadlines[from.index] = min(s.deadlines[from.index], from.retained[0].offerAt)
	}
}

// updateSources follows Network.SetLinks. It keeps the source of a removed link, which may have datagrams in flight.
func (s *socket) updateSources() {
	links := s.network.properties.Load()
	if links == s.properties {
		return
	}
	s.properties = links
	s.sourcesByAddress = map[netip.AddrPort][]*source{}
	for _, properties := range *links {
		key := properties.Key()
		index := slices.IndexFunc(s.sources, func(other *source) bool { return other.key == key })
		if index < 0 {
			index = len(s.sources)
			s.sources = append(s.sources, &source{index: index, key: key, link: s.network.openLink(s.index, key)})
			s.deadlines = append(s.deadlines, monotime.Never)
		}
		s.sources[index].link.Configure(properties)
		if s.unpack != nil { // A sender's shard holds back its bundles while it stalls.
			s.sources[index].link.allowLateOffers()
		}
		if address, err := netip.ParseAddrPort(properties.Address); err == nil {
			s.sources[index].address, s.sourcesByAddress[address] = address, append(s.sourcesByAddress[address], s.sources[index])
		}
	}
}

// acceptMessage takes the message at index of the latest read. A negative index means that the reader does not hold it.
func (s *socket) acceptMessage(now monotime.Time, message *udpbatch.Message, index int) {
	candidates := s.sourcesByAddress[message.Source]
	if len(candidates) != 1 {
		s.classifyDatagrams(now, candidates, message)
		return
	}
	from := candidates[0]
	datagramCount := len(message.Data) / max(message.SegmentSize, 1)
	offerAt := message.ArrivedAt.Add(from.link.GetTransitTime(len(message.Data) + (datagramCount+1)*wire.UDPOverhead))
	if (len(from.retained) > 0 || (now < offerAt && datagramCount > 1)) && index >= 0 && s.reader.Retain(index) {
		from.retained = append(from.retained, retainedMessage{Message: *message, offerAt: offerAt})
		s.deadlines[from.index] = min(s.deadlines[from.index], from.retained[0].offerAt)
		return
	}
	s.offerRetainedMessages(now, from, monotime.Never) // so that the order is kept
	s.offerMessage(now, from, message)
}

// classifyDatagrams passes each datagram of message through its own link among candidates.
// One without a link, such as a handshake request, arrives unchanged.
func (s *socket) classifyDatagrams(now monotime.Time, candidates []*source, message *udpbatch.Message) {
	classifier := s.network.classifier.Load()
	if len(candidates) == 0 || classifier == nil {
		s.due = append(s.due, *message)
		return
	}
	for datagram := range message.Datagrams() {
		key, single := (*classifier)(s.index, datagram), *message
		single.Data, single.SegmentSize = datagram, len(datagram)
		if index := slices.IndexFunc(candidates, func(from *source) bool { return from.key == key }); index >= 0 {
			s.offerMessage(now, candidates[index], &single)
		} else {
			s.due = append(s.due, single)
		}
	}
}

func (s *socket) offerRetainedMessages(now monotime.Time, from *source, maxOfferAt monotime.Time) {
	count := 0
	for ; count < len(from.retained) && from.retained[count].offerAt <= maxOfferAt; count++ {
		s.offerMessage(now, from, &from.retained[count].Message)
		s.offered = append(s.offered, from.retained[count].Message)
	}
	from.retained = slices.Delete(from.retained, 0, count)
	s.updateDeadline(from)
}

func (s *socket) offerMessage(now monotime.Time, from *source, message *udpbatch.Message) {
	if dueAt, isDue := from.link.OfferBatch(now, message.ArrivedAt, len(message.Data), message.SegmentSize); isDue {
		for datagram := range message.Datagrams() {
			prefetchHeader(datagram)
		}
		s.due = append(s.due, udpbatch.Message{Data: message.Data, SegmentSize: message.SegmentSize, Source: from.address, ArrivedAt: dueAt})
		return
	}
	if !from.link.enqueueBatch(message.ArrivedAt, message.Data, message.SegmentSize) {
		for datagram := range message.Datagrams() {
			if from.link.Offer(now, message.ArrivedAt, datagram) {
				prefetchHeader(datagram)
				s.deliverDatagram(from.link.lastDueAt, from, datagram)
			}
		}
	}
	s.deadlines[from.index] = min(s.deadlines[from.index], from.link.GetDeadline())
}

// prefetchHeader is for the datagrams of a retained message, which have left the cache.
func prefetchHeader(datagram []byte) {
	prefetch.Bytes(&datagram[0], uintptr(wire.Packet.GetPayloadOffset()))
}

// dequeueDatagrams reports whether the current Read has a message to return.
func (s *socket) dequeueDatagrams(now monotime.Time) bool {
	for index, deadline := range s.deadlines {
		if deadline > now {
			continue
		}
		from := s.sources[index]
		for dueAt := from.link.GetDeadline(); dueAt <= now; dueAt = from.link.GetDeadline() {
			s.deliverDatagram(dueAt, from, from.link.inFlight.pop())
		}
		s.updateDeadline(from)
	}
	return len(s.due) > 0
}

func (s *socket) deliverDatagram(dueAt monotime.Time, from *source, datagram []byte) {
	s.due = append(s.due, udpbatch.Message{Data: datagram, SegmentSize: len(datagram), Source: from.address, ArrivedAt: dueAt})
}
