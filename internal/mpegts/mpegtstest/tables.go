package mpegtstest

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// BuildSection returns section 0 of a current table.
func BuildSection(tableID byte, extensionID uint16, version byte, body []byte) []byte {
	section := binary.BigEndian.AppendUint16([]byte{tableID}, 0xb000|uint16(len(body)+9))
	section = binary.BigEndian.AppendUint16(section, extensionID)
	return AppendChecksum(slices.Concat(section, []byte{0xc1 | version<<1, 0, 0}, body))
}

// AppendChecksum appends the CRC-32/MPEG-2 of section, computed bit by bit.
func AppendChecksum(section []byte) []byte {
	checksum := ^uint32(0)
	for _, value := range section {
		checksum ^= uint32(value) << 24
		for range 8 {
			checksum = checksum<<1 ^ 0x04c11db7*(checksum>>31)
		}
	}
	return binary.BigEndian.AppendUint32(section, checksum)
}

// BuildPAT numbers the programmes from 1.
func BuildPAT(version byte, pmtPIDs ...uint16) []byte {
	var body []byte
	for index, pid := range pmtPIDs {
		body = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(body, uint16(index+1)), 0xe000|pid)
	}
	return BuildSection(0, 1, version, body)
}

// Stream is an entry of a PMT.
type Stream struct {
	Type        byte
	PID         uint16
	Descriptors []byte
}

// BuildPMT takes NullPID for a programme without a clock.
func BuildPMT(programme uint16, version byte, pcrPID uint16, streams ...Stream) []byte {
	body := append(binary.BigEndian.AppendUint16(nil, 0xe000|pcrPID), 0xf0, 0)
	for _, stream := range streams {
		body = binary.BigEndian.AppendUint16(append(body, stream.Type), 0xe000|stream.PID)
		body = append(binary.BigEndian.AppendUint16(body, 0xf000|uint16(len(stream.Descriptors))), stream.Descriptors...)
	}
	return BuildSection(2, programme, version, body)
}

// Packetizer holds the continuity counter of each PID.
type Packetizer map[uint16]byte

// AppendSections appends packets of pid that hold sections without a gap between them. Only the first starts a unit.
func (p Packetizer) AppendSections(packets []byte, pid uint16, sections ...[]byte) []byte {
	start := len(packets)
	packets = p.AppendPayload(packets, pid, append([]byte{0}, slices.Concat(sections...)...))
	packets[start+1] |= 0x40
	return packets
}

// AppendPayload appends packets of pid, and fills the last one with stuffing bytes.
func (p Packetizer) AppendPayload(packets []byte, pid uint16, payload []byte) []byte {
	for part := range slices.Chunk(payload, packetSize-4) {
		p[pid]++
		packets = append(binary.BigEndian.AppendUint16(append(packets, 0x47), pid), 0x10|p[pid]%16)
		packets = append(append(packets, part...), bytes.Repeat([]byte{0xff}, packetSize-4-len(part))...)
	}
	return packets
}

// AppendTables appends the PAT and the PMT of one programme with only video, and without a clock.
func (p Packetizer) AppendTables(packets []byte) []byte {
	packets = p.AppendSections(packets, PATPID, BuildPAT(0, PMTPID))
	return p.AppendSections(packets, PMTPID, BuildPMT(1, 0, NullPID, Stream{Type: 0x1b, PID: VideoPID}))
}
