package proxy

import (
	"encoding/binary"
	"sync"

	"github.com/datarhei/gosrt/packet"
)

// The second word of a data packet holds flags and the message number.
const (
	messageWordOffset  = 4
	firstPacketFlag    = 1 << 31
	lastPacketFlag     = 1 << 30
	retransmissionFlag = 1 << 26
)

// fragment is the position of a packet in its message. The zero value is a whole message.
type fragment struct{ index, lastIndex uint8 }

// fragmentTable joins the packets of a message that exceeds the segment size.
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

func (t *fragmentTable) hasFragments() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.entries != nil
}

// markPacket corrects the header of a data packet, which gosrt has marked as a whole message with its own number.
func (t *fragmentTable) markPacket(datagram []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.entries == nil {
		return
	}
	entry := t.entries[binary.BigEndian.Uint32(datagram)%MaxBufferedPacketCount]
	word := binary.BigEndian.Uint32(datagram[messageWordOffset:])
	if entry.index > 0 {
		word &^= firstPacketFlag
	}
	if entry.index < entry.lastIndex {
		word &^= lastPacketFlag
	}
	// Message number 0 is reserved, so the subtraction stops at 1 after a wrap.
	word -= min(uint32(entry.index), word&packet.MAX_MESSAGENUMBER-1)
	binary.BigEndian.PutUint32(datagram[messageWordOffset:], word)
}
