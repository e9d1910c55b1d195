package mpegtstest

import (
	"encoding/binary"
	"slices"
	"time"
)

const packetSize = 188

// Message is a part of a transport stream, with its time since the stream's start.
type Message struct {
	At   time.Duration
	Data []byte
}

// GetPID returns the PID of a packet.
func GetPID(packet []byte) uint16 { return binary.BigEndian.Uint16(packet[1:]) & NullPID }

// HasPCR reports whether a packet has a PCR.
func HasPCR(packet []byte) bool { return packet[3]&0x20 != 0 && packet[4] >= 7 && packet[5]&0x10 != 0 }

func getPCRBase(packet []byte) uint64 { return binary.BigEndian.Uint64(packet[6:]) >> 31 }

// Schedule splits stream into messages of seven packets. It spreads them evenly between the PCRs of the first
// PID that has any, and omits the packets after its last one. A jump of those PCRs takes 40 ms.
func Schedule(stream []byte) (messages []Message) {
	packets := slices.Collect(slices.Chunk(stream[:len(stream)/packetSize*packetSize], packetSize))
	var times []time.Duration
	var previous []byte
	var elapsed time.Duration
	for index, packet := range packets {
		if packet[0] != 0x47 || packet[1]&0x80 != 0 || !HasPCR(packet) || (previous != nil && GetPID(packet) != GetPID(previous)) {
			continue
		}
		var step time.Duration
		if previous != nil {
			step = time.Duration((getPCRBase(packet)-getPCRBase(previous))%(1<<33)) * time.Second / 90_000
		}
		if step > 3*time.Second {
			step = 40 * time.Millisecond
		}
		count := index - len(times)
		for offset := range count {
			times = append(times, elapsed+step*time.Duration(offset)/time.Duration(count))
		}
		elapsed += step
		previous = packet
	}
	for end := 7; end <= len(times); end += 7 {
		messages = append(messages, Message{times[end-1], slices.Clone(stream[(end-7)*packetSize : end*packetSize])})
	}
	return messages
}
