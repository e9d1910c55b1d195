package relayload

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	subscribeInterval = 200 * time.Millisecond
	// maxSubscriptionCount fit one datagram.
	maxSubscriptionCount = 30
	// keyedPacketCount packets start a stream with its key.
	keyedPacketCount = 3
)

// zeroPayload is every packet's payload. Its first byte is the number of its key.
var zeroPayload [wire.MaxFramesSize]byte

// neighborLane is one session of a neighbor, with its streams.
type neighborLane struct {
	session *link.Session
	// sent holds a source's streams, and unconfirmed the numbers of those that a sink still has to subscribe to.
	sent         []sentStream
	unconfirmed  map[uint32]bool
	subscribedAt monotime.Time
}

type sentStream struct {
	number       uint32
	messageBytes int
	// packetRate is in packets a second at the table's rate. phase spreads the packets of streams with equal rates.
	packetRate, phase float64
	nextSequence      uint64
}

func (l *neighborLane) sendSubscriptions(now monotime.Time) {
	if len(l.unconfirmed) == 0 || now.Sub(l.subscribedAt) < subscribeInterval {
		return
	}
	l.subscribedAt = now
	var frames []byte
	count := 0
	for number := range l.unconfirmed {
		request := wire.Subscribe{From: wire.PacketID{Stream: number}, Generation: 1, Serial: 1, Demand: wire.Demand{Active: true}, IsReceiver: true}
		frames = request.Append(frames)
		count++
		if count%maxSubscriptionCount == 0 || count == len(l.unconfirmed) {
			l.session.Send(now, frames)
			frames = frames[:0]
		}
	}
}

func (l *neighborLane) receiveFrames(now monotime.Time, frames []byte) {
	var replies []byte
	for len(frames) > 0 {
		frameType, frame, rest, _ := wire.SplitFrame(frames)
		switch frameType {
		case wire.FrameSubscribe:
			request := wire.ParseSubscribe(frame)
			replies = wire.SubscribeAck{Stream: request.From.Stream, Generation: request.Generation, Serial: request.Serial}.Append(replies)
		case wire.FrameSubscribeAck:
			delete(l.unconfirmed, wire.ParseSubscribeAck(frame).Stream)
		}
		frames = rest
	}
	if len(replies) > 0 {
		l.session.Send(now, replies)
		l.session.Flush(0)
	}
}

// sendPackets brings each stream to the packets of progressSeconds at its table's rate.
func (l *neighborLane) sendPackets(now monotime.Time, progressSeconds float64) {
	for index := range l.sent {
		s := &l.sent[index]
		for end := uint64(s.phase + progressSeconds*s.packetRate); s.nextSequence < end; s.nextSequence++ {
			header := wire.PacketHeader{PacketID: wire.PacketID{Stream: s.number, Epoch: 1, Sequence: s.nextSequence}, HasKey: s.nextSequence < keyedPacketCount}
			l.session.SendPacket(now, &header, zeroPayload[:s.messageBytes+wire.SealOverhead])
		}
	}
}
