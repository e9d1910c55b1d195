package inspection

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

// The layout of a transport stream packet (ISO/IEC 13818-1, section 2.4.3).
const (
	packetSize = 188
	headerSize = 4
	syncByte   = 0x47

	transportErrorBit = 0x80
	unitStartBit      = 0x40
	scramblingMask    = 0xc0
	adaptationBit     = 0x20
	payloadBit        = 0x10
	counterMask       = 0x0f
	discontinuityBit  = 0x80

	// The PIDs below firstProgrammePID are reserved for the tables of MPEG and DVB.
	firstProgrammePID = 0x20
	atscTablePID      = 0x1ffb
	nullPID           = 0x1fff

	programMapTableID = 0x02
	// sectionSyntaxBits are the upper four bits of the second byte of a program map section.
	sectionSyntaxBits = 0xb
)

var (
	pesStartCode  = []byte{0, 0, 1}
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

type transportPacket [packetSize]byte

func (p *transportPacket) getPID() uint16 { return binary.BigEndian.Uint16(p[1:]) & nullPID }

func (p *transportPacket) hasDiscontinuity() bool {
	return p[3]&adaptationBit != 0 && p[headerSize] > 0 && p[headerSize+1]&discontinuityBit != 0
}

func (p *transportPacket) getPayload() []byte {
	switch {
	case p[3]&payloadBit == 0:
		return nil
	case p[3]&adaptationBit == 0:
		return p[headerSize:]
	}
	return p[min(headerSize+1+int(p[headerSize]), packetSize):]
}

// pidState describes the latest packets of one PID.
type pidState struct {
	// checksum covers the latest payload. occurrenceCount is 2 if that was a duplicate, and 0 if any counter may follow.
	checksum                 uint8
	counter, occurrenceCount uint8
	content                  contentType
}

type contentType uint8

const (
	contentUnknown contentType = iota
	contentElementaryStream
	contentProgramMap
)

// checkContinuity reports whether packet may follow the PID's previous one (TR 101 290, indicator 1.4).
// It allows one identical duplicate, and any counter after a signalled discontinuity.
func (s *pidState) checkContinuity(packet *transportPacket) bool {
	if packet.hasDiscontinuity() {
		s.occurrenceCount = 0
	}
	if packet[3]&payloadBit == 0 {
		return true
	}
	previous := *s
	s.counter, s.checksum, s.occurrenceCount = packet[3]&counterMask, uint8(crc32.Checksum(packet.getPayload(), checksumTable)), 1
	switch {
	case previous.occurrenceCount == 0:
		return true
	case s.counter == previous.counter:
		s.occurrenceCount = 2
		return previous.occurrenceCount == 1 && s.checksum == previous.checksum
	}
	return s.counter == (previous.counter+1)&counterMask
}

// detectProgramme reports whether packet has a payload other than tables. A multiplexer keeps sending those after it has lost its encoder.
func (s *pidState) detectProgramme(packet *transportPacket) bool {
	payload := packet.getPayload()
	if len(payload) == 0 {
		return false
	}
	if packet[1]&unitStartBit != 0 {
		switch section := payload[min(1+int(payload[0]), len(payload)):]; {
		case packet[3]&scramblingMask != 0 || bytes.HasPrefix(payload, pesStartCode):
			s.content = contentElementaryStream
		case len(section) > 1 && section[0] == programMapTableID && section[1]>>4 == sectionSyntaxBits:
			s.content = contentProgramMap
		default:
			s.content = contentUnknown
		}
	}
	pid := packet.getPID()
	return s.content == contentElementaryStream || (s.content == contentUnknown && pid >= firstProgrammePID && pid != atscTablePID)
}
