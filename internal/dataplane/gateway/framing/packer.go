package framing

import (
	"encoding/binary"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/prefetch"
)

const (
	// MaxHoldTime is the longest that a message waits for others to share its packet.
	MaxHoldTime = 50 * time.Millisecond

	// overheadShare is the part of the stream's rate that headers may use. The
	// rest of the reservation's headroom stays free for repair and catch-up.
	overheadShare = 0.11
	// overheadBurstTime and minOverheadDepth size the bucket that meters headers.
	overheadBurstTime = 20 * time.Millisecond
	minOverheadDepth  = 4 * wire.PacketOverhead

	// minFillPercent is how full a packet must be to go out without a fragment of the next message.
	minFillPercent = 90
)

// Publisher takes the packets of a Packer. The payload is valid only during the call.
type Publisher interface {
	Publish(now monotime.Time, payload []byte)
}

// Packer turns messages into packets. A partly filled packet goes out at the next
// Flush while the stream's headers stay within overheadShare of its rate.
// Otherwise it waits for more messages, so a sender of small messages gets its
// full payload rate, and any other sender gets no added delay.
type Packer struct {
	publisher Publisher
	// packet is the open packet, or empty. Its capacity is the largest payload.
	packet        []byte
	base          Timestamp
	mark          nodeapi.Mark
	messageCount  uint16
	openedAt      monotime.Time
	overheadSize  int
	overheadLimit scheduler.Bucket
}

// NewPacker returns a Packer for a stream with the given MTU and rate.
func NewPacker(publisher Publisher, mtu int, rateBps int64) *Packer {
	packer := &Packer{publisher: publisher, packet: make([]byte, 0, wire.MaxPayloadSize(mtu))}
	packer.SetRate(rateBps)
	return packer
}

// PrefetchPacket prepares for an Append.
func (p *Packer) PrefetchPacket() { prefetch.Slice(p.packet[len(p.packet):cap(p.packet)]) }

// SetRate changes the stream's payload rate.
func (p *Packer) SetRate(rateBps int64) { p.overheadLimit.Rate = float64(rateBps) / 8 * overheadShare }

// SetMark sets the mark of the later messages. Unless it is zero, each packet starts with it.
func (p *Packer) SetMark(now monotime.Time, mark nodeapi.Mark) {
	if mark != p.mark && len(p.packet) > 0 {
		p.publish(now)
	}
	p.mark = mark
}

// Append adds a message of 1 to api.MaxMessageSize bytes, and publishes the packets that it fills.
func (p *Packer) Append(now monotime.Time, ingest Timestamp, message []byte) {
	fitsOnePacket := packetHeaderSize+recordHeaderSize+len(message) <= cap(p.packet)
	if fitsOnePacket && len(message) > p.getFreeSize() && len(p.packet)*100 >= cap(p.packet)*minFillPercent {
		p.publish(now)
	}
	// The end of a long message need not wait: even then its headers stay within overheadShare.
	maxOverheadSize := (len(message)/cap(p.packet) + 2) * (wire.PacketOverhead + packetHeaderSize + recordHeaderSize)
	if float64(maxOverheadSize) <= overheadShare*float64(len(message)) {
		defer p.publish(now)
	}
	partialKind, finalKind := kindFirstFragment, kindWhole
	for {
		p.openPacket(now, ingest)
		freeSize := p.getFreeSize()
		if len(message) <= freeSize {
			p.appendRecord(finalKind, ingest, message)
			p.messageCount++
			return
		}
		p.appendRecord(partialKind, ingest, message[:freeSize])
		message = message[freeSize:]
		partialKind, finalKind = kindMiddleFragment, kindLastFragment
	}
}

// AppendSignal adds a signal behind the messages so far.
func (p *Packer) AppendSignal(now monotime.Time, ingest Timestamp, signal Signal) {
	p.openPacket(now, ingest)
	p.appendRecord(kindSignal, ingest, []byte{byte(signal)})
}

// Flush publishes the open packet if it is due. Otherwise it returns when it will be.
func (p *Packer) Flush(now monotime.Time) monotime.Time {
	if len(p.packet) == 0 {
		return monotime.Never
	}
	p.refillOverheadLimit(now)
	dueAt := min(p.overheadLimit.GetReadyTime(), p.openedAt.Add(MaxHoldTime))
	if dueAt > now && len(p.packet)*100 < cap(p.packet)*minFillPercent {
		return dueAt
	}
	p.publish(now)
	return monotime.Never
}

// GetHoldTime returns for how long the open packet has waited.
func (p *Packer) GetHoldTime(now monotime.Time) time.Duration {
	if len(p.packet) == 0 {
		return 0
	}
	return now.Sub(p.openedAt)
}

// Reset discards the open packet.
func (p *Packer) Reset() { p.packet = p.packet[:0] }

// getFreeSize returns the size of the largest record that the open packet can take.
func (p *Packer) getFreeSize() int { return cap(p.packet) - len(p.packet) - recordHeaderSize }

// openPacket ensures an open packet that can take at least one byte with the given timestamp.
func (p *Packer) openPacket(now monotime.Time, ingest Timestamp) {
	if len(p.packet) > 0 && (p.getFreeSize() < 1 || ingest-p.base > maxTimestampDelta) {
		p.publish(now)
	}
	if len(p.packet) == 0 {
		p.base, p.openedAt, p.overheadSize = ingest, now, wire.PacketOverhead+packetHeaderSize
		p.packet = binary.BigEndian.AppendUint32(append(p.packet, version), uint32(ingest))
		if p.mark != 0 {
			p.appendRecord(kindMark, ingest, binary.BigEndian.AppendUint64(make([]byte, 0, markSize), uint64(p.mark)))
		}
	}
}

func (p *Packer) appendRecord(kind recordKind, ingest Timestamp, data []byte) {
	timeField := uint16(ingest - p.base)
	if len(p.packet) == packetHeaderSize {
		timeField = p.messageCount
	}
	p.packet = binary.BigEndian.AppendUint16(p.packet, uint16(kind)<<sizeBitCount|uint16(len(data)))
	p.packet = binary.BigEndian.AppendUint16(p.packet, timeField)
	p.packet = append(p.packet, data...)
	p.overheadSize += recordHeaderSize
}

func (p *Packer) publish(now monotime.Time) {
	// The debt is bounded, so that a period of tiny messages does not delay later ones.
	depth := p.refillOverheadLimit(now)
	p.overheadLimit.Tokens = max(p.overheadLimit.Tokens-float64(p.overheadSize), -depth)
	p.publisher.Publish(now, p.packet)
	p.packet = p.packet[:0]
}

func (p *Packer) refillOverheadLimit(now monotime.Time) (depth float64) {
	depth = max(p.overheadLimit.Rate*overheadBurstTime.Seconds(), minOverheadDepth)
	p.overheadLimit.Refill(now, depth)
	return depth
}
