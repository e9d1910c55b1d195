package mpegts

import "encoding/binary"

// The layout of a section of the PAT or a PMT (section 2.4.4).
const (
	patTableID      = 0x00
	pmtTableID      = 0x02
	stuffingTableID = 0xff

	// sectionPrefixSize covers the table id and the length, and sectionHeaderSize the fields up to last_section_number.
	sectionPrefixSize = 3
	sectionHeaderSize = 8
	checksumSize      = 4
)

// section is complete, and at least sectionPrefixSize bytes long. Its other methods need isIntact.
type section []byte

func (s section) getTableID() byte         { return s[0] }
func (s section) getExtensionID() uint16   { return binary.BigEndian.Uint16(s[3:]) }
func (s section) isCurrent() bool          { return s[5]&1 != 0 }
func (s section) getNumber() uint8         { return s[6] }
func (s section) getLastNumber() uint8     { return s[7] }
func (s section) getBody() []byte          { return s[sectionHeaderSize : len(s)-checksumSize] }
func (s section) hasSpaceForHeaders() bool { return len(s) >= sectionHeaderSize+checksumSize }
func (s section) isIntact() bool           { return s.hasSpaceForHeaders() && computeChecksum(s) == 0 }

// parseLength reads the 12 bits of a length from the first two bytes of data.
func parseLength(data []byte) int { return int(binary.BigEndian.Uint16(data) & 0xfff) }

// checksumTable is for CRC-32/MPEG-2, whose bit order hash/crc32 lacks.
var checksumTable = func() (table [256]uint32) {
	const polynomial = 0x04c11db7
	for index := range table {
		remainder := uint32(index) << 24
		for range 8 {
			remainder = remainder<<1 ^ polynomial*(remainder>>31)
		}
		table[index] = remainder
	}
	return table
}()

// computeChecksum returns the CRC that ends a section with the bytes data. That of an intact section is zero.
func computeChecksum(data []byte) uint32 {
	checksum := ^uint32(0)
	for _, value := range data {
		checksum = checksum<<8 ^ checksumTable[byte(checksum>>24)^value]
	}
	return checksum
}

// sectionAssembler joins the sections of one PID, which may share and span packets.
type sectionAssembler struct {
	// pending is the start of a section, or empty.
	pending []byte
}

func (a *sectionAssembler) discard() { a.pending = a.pending[:0] }

// addPacket passes each section that p completes to handle, which must not keep it. p must have a payload.
func (a *sectionAssembler) addPacket(p *packet, handle func(section)) {
	payload := p.getPayload()
	if !p.startsUnit() {
		if len(a.pending) > 0 {
			a.addBytes(payload, handle)
		}
		return
	}
	start := min(1+int(payload[0]), len(payload))
	if len(a.pending) > 0 {
		a.addBytes(payload[1:start], handle)
	}
	a.discard()
	for data := payload[start:]; len(data) > 0 && data[0] != stuffingTableID; {
		data = a.addBytes(data, handle)
	}
}

// addBytes returns the part of data that follows the end of the pending section.
func (a *sectionAssembler) addBytes(data []byte, handle func(section)) []byte {
	previousSize := len(a.pending)
	a.pending = append(a.pending, data...)
	if len(a.pending) < sectionPrefixSize {
		return nil
	}
	size := sectionPrefixSize + parseLength(a.pending[1:])
	if len(a.pending) < size {
		return nil
	}
	handle(a.pending[:size])
	a.discard()
	return data[size-previousSize:]
}
