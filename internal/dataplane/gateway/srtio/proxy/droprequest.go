package proxy

import (
	"maps"
	"time"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/packet"
)

const (
	// dropRequestMargin is the time, beyond the latency, in which the peer's application reads a repaired message.
	dropRequestMargin = 100 * time.Millisecond
	// A drop request has no acknowledgement, so it is repeated.
	dropRequestCount    = 5
	dropRequestInterval = 50 * time.Millisecond
)

// messageSpan identifies a message of several packets.
type messageSpan struct {
	number      uint32
	first, last circular.Number
}

type dropRequest struct {
	dueTime   time.Time
	sentCount int
}

// dropRequests holds the messages of which the peer may have only a part. libsrt
// never discards such a part by itself, and delivers nothing behind it. A drop
// request after the message's delivery time removes it, and does nothing if it was repaired.
type dropRequests map[messageSpan]*dropRequest

// scheduleDropRequests reads a loss report. Only the ends of each lost range can belong to a partial message.
func (s *session) scheduleDropRequests(datagram []byte) {
	var report packet.CIFNAK
	state := s.getHandshake()
	if !state.sent.HasHS || !state.received.HasHS || report.Unmarshal(datagram[srt.SRT_HEADER_SIZE:]) != nil {
		return
	}
	latency := time.Duration(max(state.sent.SRTHS.SendTSBPDDelay, state.received.SRTHS.RecvTSBPDDelay)) * time.Millisecond
	for _, sequence := range report.LostPacketSequenceNumber {
		if span, isFragment := s.fragments.findMessage(sequence); isFragment && s.dropRequests[span] == nil {
			s.dropRequests[span] = &dropRequest{dueTime: time.Now().Add(latency + dropRequestMargin)}
		}
	}
}

// sendDropRequests follows an acknowledgement, which shows that the path works.
func (s *session) sendDropRequests() {
	now := time.Now()
	maps.DeleteFunc(s.dropRequests, func(span messageSpan, request *dropRequest) bool {
		if now.After(request.dueTime) {
			// libsrt 1.5.1 drops the packets that it has by message number, and the missing ones by sequence number.
			for _, messageNumber := range []uint32{span.number, 0} {
				s.sendControl(packet.CTRLTYPE_DROPREQ, messageNumber,
					&packet.CIFDropReq{FirstPacketSequenceNumber: span.first, LastPacketSequenceNumber: span.last})
			}
			request.dueTime = now.Add(dropRequestInterval)
			request.sentCount++
		}
		return request.sentCount == dropRequestCount
	})
}
