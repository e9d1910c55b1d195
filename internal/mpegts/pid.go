package mpegts

import (
	"encoding/binary"
	"time"
)

// pidState describes the latest packets of one PID.
type pidState struct {
	pid uint16
	// occurrenceCount is 2 if the latest packet was a duplicate, and 0 if any counter may follow.
	counter, occurrenceCount uint8
	// isProgramme is false for tables. A multiplexer keeps sending those after it has lost its encoder.
	isProgramme bool
	// isScrambled applies to the latest unit.
	isScrambled bool
	// packetCount and unitCount wrap.
	packetCount, unitCount uint32
	// fingerprint tells a duplicate from another packet with its counter.
	fingerprint uint64
	// payloadAt and pcrAt are the multiplex's clock at the latest payload and PCR, or zero.
	payloadAt, pcrAt time.Duration
	// sections is set for the PID of the PAT or a PMT, and reference for that of a programme's PCR.
	sections  *sectionAssembler
	reference *clockReference
}

func newPIDState(pid uint16) pidState { return pidState{pid: pid, isProgramme: !isReserved(pid)} }

func isReserved(pid uint16) bool { return pid < firstProgrammePID || pid == atscTablePID }

// checkContinuity reports whether p, which has a payload, may follow the PID's previous packet. It allows one duplicate.
func (s *pidState) checkContinuity(p *packet) bool {
	// A duplicate may have another PCR, and these two words follow it.
	const firstWordOffset = headerSize + 1 + pcrFieldSize
	fingerprint := binary.LittleEndian.Uint64(p[firstWordOffset:]) + binary.LittleEndian.Uint64(p[PacketSize-8:])
	counter := p[3] & counterMask
	isValid := s.occurrenceCount == 0 || counter == (s.counter+1)&counterMask
	occurrenceCount := uint8(1)
	if !isValid && counter == s.counter {
		isValid = s.occurrenceCount == 1 && fingerprint == s.fingerprint
		occurrenceCount = 2
	}
	s.counter = counter
	s.fingerprint = fingerprint
	s.occurrenceCount = occurrenceCount
	return isValid
}

// classifyUnit takes a packet with a payload. It needs no table, so that it works while one is missing.
func (s *pidState) classifyUnit(p *packet) {
	// sectionSyntaxBits are the upper four bits of the second byte of a PMT section.
	const sectionSyntaxBits = 0xb
	if !p.startsUnit() {
		return
	}
	payload := p.getPayload()
	section := payload[min(1+int(payload[0]), len(payload)):]
	isPMT := len(section) > 1 && section[0] == pmtTableID && section[1]>>4 == sectionSyntaxBits
	s.unitCount++
	s.isScrambled = p.isScrambled()
	s.isProgramme = s.sections == nil && (s.isScrambled || p.startsPES() || (!isPMT && !isReserved(s.pid)))
}
