package proxy

import (
	"encoding/binary"
	"sync"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"
)

// The second word of a data packet holds flags and the message number.
const (
	messageWordOffset = 4
	timestampOffset   = 8
	lastPacketFlag    = 1 << 30
	retransmittedFlag = 1 << 26
)

// fragment is the position of a packet in its message. The zero value is a whole message.
type fragment struct {
	index, lastIndex uint8
	// messageWord and timestamp are copied from the packet's header. They are 0 until it is sent.
	messageWord, timestamp uint32
}

// fragmentTable joins the packets of a message that exceeds the segment size.
//
// In live mode, libsrt delivers nothing more once the head of its buffer is a packet
// that does not start a message, or a message whose end is missing. So every packet
// keeps its flag "first", and a missing end is replaced when gosrt has given it up.
// journal/gateway-srt.md has the alternatives that failed.
type fragmentTable struct {
	mutex sync.Mutex
	// entries is indexed by sequence number. It is nil until a message needs two packets.
	entries *[MaxBufferedPacketCount]fragment
}

func (t *fragmentTable) recordPacket(sequence uint32, entry fragment) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.entries == nil && entry.lastIndex > 0 {
		t.entries = new([MaxBufferedPacketCount]fragment)
	}
	if t.entries != nil {
		t.entries[sequence%MaxBufferedPacketCount] = entry
	}
}

// markPacket corrects the header of a data packet, which gosrt has marked as a whole message with its own number.
func (t *fragmentTable) markPacket(datagram []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.entries == nil {
		return
	}
	entry := &t.entries[binary.BigEndian.Uint32(datagram)%MaxBufferedPacketCount]
	word := binary.BigEndian.Uint32(datagram[messageWordOffset:])
	if entry.index < entry.lastIndex {
		word &^= lastPacketFlag
	}
	// Message number 0 is reserved, so the subtraction stops at 1 after a wrap.
	word -= min(uint32(entry.index), word&packet.MAX_MESSAGENUMBER-1)
	binary.BigEndian.PutUint32(datagram[messageWordOffset:], word)
	entry.messageWord, entry.timestamp = word, binary.BigEndian.Uint32(datagram[timestampOffset:])
}

// replaceDropRequest returns the datagram of a drop request, unless the first packet that it gives up
// continues a message. It then returns a packet with one byte of padding in its place, so
// the peer gets a truncated message. The peer's next loss report repeats the rest of the range.
func (t *fragmentTable) replaceDropRequest(datagram []byte) []byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var request packet.CIFDropReq
	if t.entries == nil || request.Unmarshal(datagram[srt.SRT_HEADER_SIZE:]) != nil {
		return datagram
	}
	missing := request.FirstPacketSequenceNumber
	previous := t.entries[missing.Dec().Val()%MaxBufferedPacketCount]
	if previous.index == previous.lastIndex || previous.messageWord == 0 {
		return datagram
	}
	word := previous.messageWord | retransmittedFlag
	if previous.index+1 == previous.lastIndex {
		word |= lastPacketFlag
	}
	padding := make([]byte, srt.SRT_HEADER_SIZE+1)
	binary.BigEndian.PutUint32(padding, missing.Val())
	binary.BigEndian.PutUint32(padding[messageWordOffset:], word)
	binary.BigEndian.PutUint32(padding[timestampOffset:], previous.timestamp)
	copy(padding[destinationOffset:], datagram[destinationOffset:srt.SRT_HEADER_SIZE])
	return padding
}
