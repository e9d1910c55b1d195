package mpegtstest

import (
	"encoding/binary"
	"slices"
)

// Edit changes one packet.
type Edit func(packet []byte)

// Apply runs edit on each packet of message.
func (edit Edit) Apply(message []byte) {
	for packet := range slices.Chunk(message, packetSize) {
		edit(packet)
	}
}

func onPID(pid uint16, edit Edit) Edit {
	return func(packet []byte) {
		if GetPID(packet) == pid {
			edit(packet)
		}
	}
}

// RemovePID turns the packets of pid into null packets.
func RemovePID(pid uint16) Edit {
	return onPID(pid, func(packet []byte) {
		binary.BigEndian.PutUint16(packet[1:], NullPID)
		packet[3] = 0x10
	})
}

// RemovePayload leaves only the adaptation fields of pid, as a multiplexer does that has lost its encoder.
func RemovePayload(pid uint16) Edit {
	return onPID(pid, func(packet []byte) {
		if !HasPCR(packet) {
			RemovePID(pid)(packet)
			return
		}
		packet[1] &^= 0x40
		packet[3] = 0x20
		packet[4] = packetSize - 5
	})
}

// RemovePCRs clears the flag of each PCR.
func RemovePCRs(packet []byte) {
	if HasPCR(packet) {
		packet[5] &^= 0x10
	}
}

// ShiftPCRs adds getShift, in units of 90 kHz, to each PCR.
func ShiftPCRs(getShift func() int64) Edit {
	return func(packet []byte) {
		if HasPCR(packet) {
			binary.BigEndian.PutUint64(packet[6:], binary.BigEndian.Uint64(packet[6:])+uint64(getShift())<<31)
		}
	}
}

// Scramble marks the packets of pid as scrambled, and changes their payloads.
func Scramble(pid uint16) Edit {
	return onPID(pid, func(packet []byte) {
		if packet[3]&0x10 == 0 {
			return
		}
		packet[3] |= 0x80
		start := 4
		if packet[3]&0x20 != 0 {
			start += 1 + int(packet[4])
		}
		for index := start; index < packetSize; index++ {
			packet[index] ^= byte(151*index + 7)
		}
	})
}

// FlipByte inverts one byte in each packet of pid.
func FlipByte(pid uint16, offset int) Edit {
	return onPID(pid, func(packet []byte) { packet[offset] ^= 0xff })
}
