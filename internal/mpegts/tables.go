package mpegts

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"
)

// maxProgrammeCount and maxStreamCount bound the memory and the time that any tables can cost. Further entries are not checked.
const (
	maxProgrammeCount = 253 // one section of the PAT
	maxStreamCount    = 64
)

// tables holds the current PAT and PMTs. Its times are readings of the multiplex's clock.
type tables struct {
	// patSections is indexed by section number. It has copies, and nil for one that has not arrived.
	patSections []section
	// patSeenAt is the time of the latest section, and listChangedAt that of the latest change of programmes.
	patSeenAt, listChangedAt time.Duration
	programmes               []*programme
}

// programme is one entry of the PAT, with its PMT.
type programme struct {
	number, pmtPID, pcrPID uint16
	// pmt is nil until it has arrived. pmtSeenAt is then when the PAT first listed the programme.
	pmt       section
	pmtSeenAt time.Duration
	streams   []listedStream
}

type listedStream struct {
	elementaryStream
	listedAt time.Duration
}

func (m *multiplex) forgetTables() {
	m.tables = tables{patSeenAt: m.clock, listChangedAt: m.clock}
	m.condition = Condition{}
	m.assignPIDs()
}

// checkTablePacket takes a packet with a payload on the PID of the PAT or a PMT.
func (m *multiplex) checkTablePacket(state *pidState, p *packet, isContinuous bool, result *Result) {
	pid := state.pid
	indicator, addSection := InvalidPMT, (*multiplex).addPMTSection
	if pid == patPID {
		indicator, addSection = InvalidPAT, (*multiplex).addPATSection
	}
	if !isContinuous || p.isScrambled() {
		state.sections.discard()
	}
	switch isDuplicate := isContinuous && state.occurrenceCount == 2; {
	case p.isScrambled():
		result.addError(indicator, pid)
	case !isDuplicate:
		state.sections.addPacket(p, func(received section) {
			if !addSection(m, pid, received) {
				result.addError(indicator, pid)
			}
		})
	}
}

// addPATSection reports whether received is valid. It compares bytes, because a restarted encoder may reuse a version number.
func (m *multiplex) addPATSection(_ uint16, received section) bool {
	if slices.ContainsFunc(m.patSections, func(known section) bool { return bytes.Equal(known, received) }) {
		m.patSeenAt = m.clock
		return true
	}
	if received.getTableID() != patTableID || !received.isIntact() || received.getNumber() > received.getLastNumber() {
		return false
	}
	if !received.isCurrent() {
		return true
	}
	sections := make([]section, int(received.getLastNumber())+1)
	copy(sections, m.patSections)
	sections[received.getNumber()] = slices.Clone(received)
	m.patSections = sections
	m.patSeenAt = m.clock
	m.listProgrammes()
	return true
}

// listProgrammes keeps the deadlines of each programme whose entry has not changed.
func (m *multiplex) listProgrammes() {
	const entrySize = 4
	previous := m.programmes
	m.programmes = nil
	for _, known := range m.patSections {
		if known == nil {
			continue
		}
		for entries := known.getBody(); len(entries) >= entrySize && len(m.programmes) < maxProgrammeCount; entries = entries[entrySize:] {
			number := binary.BigEndian.Uint16(entries)
			pid := parsePID(entries[2:])
			// Programme 0 names the PID of the network information.
			if number != 0 && findProgramme(m.programmes, number, pid) == nil {
				added := &programme{number: number, pmtPID: pid, pcrPID: nullPID, pmtSeenAt: m.clock}
				m.programmes = append(m.programmes, cmp.Or(findProgramme(previous, number, pid), added))
			}
		}
	}
	if len(previous) > 0 {
		m.listChangedAt = m.clock
	}
	m.assignPIDs()
}

func findProgramme(programmes []*programme, number, pmtPID uint16) *programme {
	for _, listed := range programmes {
		if listed.number == number && listed.pmtPID == pmtPID {
			return listed
		}
	}
	return nil
}

// addPMTSection reports whether received is valid. The PID may also have private tables, and PMTs that the PAT does not list.
func (m *multiplex) addPMTSection(pid uint16, received section) bool {
	if received.getTableID() != pmtTableID {
		return true
	}
	if !received.hasSpaceForHeaders() {
		return false
	}
	listed := findProgramme(m.programmes, received.getExtensionID(), pid)
	switch {
	case listed != nil && bytes.Equal(listed.pmt, received):
	case !received.isIntact():
		return false
	case listed == nil || !received.isCurrent():
		return true
	case !listed.parsePMT(received, m.clock):
		return false
	default:
		m.assignPIDs()
	}
	listed.pmtSeenAt = m.clock
	return true
}

// parsePMT reports whether pmt is well-formed. It keeps the deadline of each stream that the previous one had.
func (p *programme) parsePMT(pmt section, clock time.Duration) bool {
	const prefixSize, entrySize = 4, 5
	body := pmt.getBody()
	if len(body) < prefixSize || prefixSize+parseLength(body[2:]) > len(body) {
		return false
	}
	var streams []listedStream
	for entries := body[prefixSize+parseLength(body[2:]):]; len(entries) >= entrySize && len(streams) < maxStreamCount; {
		end := entrySize + parseLength(entries[3:])
		if end > len(entries) {
			return false
		}
		stream := listedStream{parseElementaryStream(entries[0], parsePID(entries[1:]), entries[entrySize:end]), clock}
		if index := slices.IndexFunc(p.streams, func(known listedStream) bool { return known.pid == stream.pid }); index >= 0 {
			stream.listedAt = p.streams[index].listedAt
		}
		streams = append(streams, stream)
		entries = entries[end:]
	}
	p.pmt = slices.Clone(pmt)
	p.pcrPID = parsePID(body)
	p.streams = streams
	return true
}

// assignPIDs gives a section assembler and a clock reference to exactly the PIDs that the tables name for those.
func (m *multiplex) assignPIDs() {
	var hasSections, hasPCR [nullPID + 1]bool
	hasSections[patPID] = true
	m.getPID(patPID)
	for _, listed := range m.programmes {
		hasSections[m.getPID(listed.pmtPID).pid] = true
		hasPCR[m.getPID(listed.pcrPID).pid] = true
	}
	for index := range m.pids {
		state := &m.pids[index]
		if !hasSections[state.pid] {
			state.sections = nil
		} else if state.sections == nil {
			state.sections = &sectionAssembler{}
		}
		if !hasPCR[state.pid] {
			state.reference = nil
		} else if state.reference == nil {
			state.reference = &clockReference{seenAt: m.clock, unitCount: state.unitCount}
		}
	}
}
