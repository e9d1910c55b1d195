package bundle

import (
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// sender passes the datagrams for its own host to local, and all others to the packer.
// Those that segmentation offload would send together become one record.
type sender struct {
	conn  *conn
	local udpbatch.Sender
	// record holds the latest datagrams on route. pending is the next one, which the caller is filling, or empty.
	route   udpbatch.Route
	record  recordBuilder
	pending []byte
	buffer  [udpbatch.MaxDatagramSize]byte
}

// Allocate implements udpbatch.Sender.
func (s *sender) Allocate(route udpbatch.Route, size int) []byte {
	s.encodePending()
	if route.Destination.Addr() == s.conn.localIP {
		return s.local.Allocate(route, size)
	}
	if route != s.route || !route.MaySegment || !s.record.canAppend(size, s.conn.packer.maxBundleSize-headerSize) {
		s.submitRecord()
		s.route = route
	}
	s.pending = s.buffer[:size:size]
	return s.pending
}

// Flush implements udpbatch.Sender.
func (s *sender) Flush() {
	s.encodePending()
	s.submitRecord()
	s.local.Flush()
	s.conn.packer.sendDueBundles()
}

func (s *sender) encodePending() {
	if len(s.pending) > 0 {
		s.record.appendDatagram(s.pending)
		s.pending = s.pending[:0]
	}
}

func (s *sender) submitRecord() {
	if s.record.expandedSize == 0 {
		return
	}
	now := monotime.Now()
	encoded := s.record.finish(now.ConvertToHostClock())
	if headerSize+len(encoded) > s.conn.packer.maxBundleSize {
		s.conn.packer.sendDatagram(s.route, s.buffer[:s.record.datagramSize]) // It is the record's only one.
	} else {
		s.conn.packer.addRecord(now, s.route, encoded, s.record.expandedSize)
	}
	s.record.reset()
}
