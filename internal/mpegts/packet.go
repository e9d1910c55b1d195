// Package mpegts parses MPEG transport streams (ISO/IEC 13818-1). A Checker applies the first-priority and PCR checks of
// ETSI TR 101 290, and FindAccessPoint tells where a decoder can start. The package does no I/O and reads no clock.
package mpegts

import (
	"bytes"
	"encoding/binary"
)

// PacketSize is the size of a transport stream packet in bytes.
const PacketSize = 188

// The layout of a packet (section 2.4.3).
const (
	headerSize = 4
	syncByte   = 0x47

	transportErrorBit = 0x80
	unitStartBit      = 0x40
	scramblingMask    = 0xc0
	adaptationBit     = 0x20
	payloadBit        = 0x10
	counterMask       = 0x0f

	discontinuityBit = 0x80
	randomAccessBit  = 0x40
	pcrBit           = 0x10
	// pcrFieldSize is the size of an adaptation field with only its flags and a PCR.
	pcrFieldSize = 7

	patPID = 0
	// The PIDs below firstProgrammePID are reserved for the tables of MPEG and DVB.
	firstProgrammePID = 0x20
	atscTablePID      = 0x1ffb
	nullPID           = 0x1fff
)

// packetStrides holds the distances between two sync bytes. DVB may add 16 Reed-Solomon bytes to each packet.
var packetStrides = [...]int{PacketSize, PacketSize + 16}

var startCode = []byte{0, 0, 1}

type packet [PacketSize]byte

// parsePID reads the 13 bits of a PID from the first two bytes of data.
func parsePID(data []byte) uint16 { return binary.BigEndian.Uint16(data) & nullPID }

func (p *packet) getPID() uint16    { return parsePID(p[1:]) }
func (p *packet) isDamaged() bool   { return p[1]&transportErrorBit != 0 }
func (p *packet) startsUnit() bool  { return p[1]&unitStartBit != 0 }
func (p *packet) isScrambled() bool { return p[3]&scramblingMask != 0 }

// getAdaptationFlags returns zero for a packet without them.
func (p *packet) getAdaptationFlags() byte {
	if p[3]&adaptationBit == 0 || p[headerSize] == 0 {
		return 0
	}
	return p[headerSize+1]
}

func (p *packet) hasPCR() bool {
	return p.getAdaptationFlags()&pcrBit != 0 && p[headerSize] >= pcrFieldSize
}

// getPCRBase returns the 33 bits of the PCR that count at 90 kHz.
func (p *packet) getPCRBase() uint64 { return binary.BigEndian.Uint64(p[headerSize+2:]) >> 31 }

func (p *packet) getPayload() []byte {
	switch {
	case p[3]&payloadBit == 0:
		return nil
	case p[3]&adaptationBit == 0:
		return p[headerSize:]
	}
	return p[min(headerSize+1+int(p[headerSize]), PacketSize):]
}

// startsPES is false for a scrambled packet, whose payload cannot be read.
func (p *packet) startsPES() bool {
	return p.startsUnit() && !p.isScrambled() && bytes.HasPrefix(p.getPayload(), startCode)
}

// hasSyncBytes checks up to the five packets that TR 101 290 proposes for synchronization.
func hasSyncBytes(data []byte, stride int) bool {
	const packetCount = 5
	for offset := 0; offset < min(len(data), packetCount*stride); offset += stride {
		if data[offset] != syncByte {
			return false
		}
	}
	return true
}

// findPacketStart returns the offset of the first packet in data, if that is at most maxOffset. Otherwise stride is zero.
func findPacketStart(data []byte, maxOffset int) (offset, stride int) {
	for offset := range min(len(data), maxOffset+1) {
		for _, stride := range packetStrides {
			if (offset == 0 || offset+stride < len(data)) && hasSyncBytes(data[offset:], stride) {
				return offset, stride
			}
		}
	}
	return 0, 0
}
