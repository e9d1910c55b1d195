package mpegts

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// maxClockStep is the most that one pause between two messages adds to the clock of a multiplex.
// A sender that emits bursts, or that stalls, thus misses no deadline. A pause is not a fault of the tables.
const maxClockStep = 250 * time.Millisecond

// multiplex is the state of a stream that is known to be MPEG-TS.
type multiplex struct {
	// clock measures the time in which messages have arrived, up to arrival. It is never zero.
	clock, reviewAt time.Duration
	arrival         monotime.Time
	condition       Condition
	// pids holds a state for each PID that has had a packet or that a table has listed.
	pids []pidState
	tables
	rates rateMeter
	// pidIndices holds one more than the index in pids, or zero.
	pidIndices [nullPID + 1]uint16
}

func newMultiplex(arrival monotime.Time) *multiplex {
	m := &multiplex{clock: 1, arrival: arrival}
	m.rates.samples = []rateSample{{at: arrival}}
	m.forgetTables()
	return m
}

// getPID adds a state that is missing. The result is valid until the next call.
func (m *multiplex) getPID(pid uint16) *pidState {
	if m.pidIndices[pid&nullPID] == 0 {
		m.addPID(pid)
	}
	return &m.pids[m.pidIndices[pid&nullPID]-1]
}

func (m *multiplex) addPID(pid uint16) {
	m.pids = append(m.pids, newPIDState(pid))
	m.pidIndices[pid] = uint16(len(m.pids))
}

func (m *multiplex) advanceClock(arrival monotime.Time) {
	m.clock += min(max(arrival.Sub(m.arrival), 0), maxClockStep)
	m.arrival = arrival
}

// restart accepts any continuity counter and any PCR after a loss.
func (m *multiplex) restart() {
	for index := range m.pids {
		m.pids[index].restart()
	}
}

func (s *pidState) restart() {
	s.occurrenceCount = 0
	if s.sections != nil {
		s.sections.discard()
	}
	if s.reference != nil {
		s.reference.arrival = 0
	}
}

func (m *multiplex) checkPacket(p *packet, result *Result) {
	pid := p.getPID()
	if p.isDamaged() {
		// TR 101 290 derives no further error from such a packet. Its PID may be wrong, and gets no new state.
		result.addError(TransportError, pid)
		if index := m.pidIndices[pid]; index != 0 {
			m.pids[index-1].restart()
		}
		return
	}
	state := m.getPID(pid)
	state.packetCount++
	if pid == nullPID {
		return
	}
	if p[3]&adaptationBit != 0 && !m.checkAdaptationField(state, p, result) {
		return
	}
	if p[3]&payloadBit == 0 {
		return
	}
	isContinuous := state.checkContinuity(p)
	if !isContinuous {
		result.addError(ContinuityError, pid)
	}
	state.payloadAt = m.clock
	if p.startsUnit() {
		state.classifyUnit(p)
	}
	result.HasProgramme = result.HasProgramme || state.isProgramme
	if state.sections != nil {
		m.checkTablePacket(state, p, isContinuous, result)
	}
}

// checkAdaptationField reports whether the field leaves room for a payload.
func (m *multiplex) checkAdaptationField(state *pidState, p *packet, result *Result) bool {
	if p.getAdaptationFlags()&discontinuityBit != 0 {
		state.restart()
	}
	if p.hasPCR() {
		state.pcrAt = m.clock
		if state.reference != nil && !state.reference.checkPCR(p, m.arrival, m.clock, state.unitCount) {
			result.addError(PCRDiscontinuityError, state.pid)
		}
	}
	if len(p.getPayload()) > 0 {
		return true
	}
	// A packet may announce a payload and have an empty one. Its counter then advances.
	if p[3]&payloadBit != 0 && !state.checkContinuity(p) {
		result.addError(ContinuityError, state.pid)
	}
	return false
}
